package geneve

import (
	"crypto/rand"
	"crypto/subtle"
	"encoding/binary"

	"fathom.example/fathom/internal/network/packet"
)

const (
	nonceLength = offsetTag - offsetNonce
	tagLength   = HeaderLength - offsetTag

	// HeadLength covers what a gateway changes: the header, the TTL and the IPv4 checksum.
	HeadLength = HeaderLength + 16
	// maxUnsplitLength is the datagram length up to which a second GMAC call costs a gateway more than it saves.
	maxUnsplitLength = 512
)

var tailNonce [nonceLength]byte

// Codec seals and opens datagrams. The zero value is ready for use. A Codec is not safe for
// concurrent use and must not be copied after its first Seal, because the copies would repeat nonces.
//
// The tag covers the whole datagram, with the tag field set to zero. For a short datagram it is
// AES-GMAC. For a long one it is the GMAC of the head XOR a digest of the tail, so that a gateway
// reads the tail once instead of twice. The digest is GMAC under a second key with a constant nonce,
// which makes it a universal hash. That is safe only because it is never sent by itself: the sum of
// two independent universal hashes, masked by AES of a unique nonce, is a Wegman-Carter MAC as GMAC is.
//
// All senders share a key, and GMAC is broken by a repeated nonce. Each Codec therefore counts up
// from a random 96-bit value, which needs no stored state and no coordination. With S Codecs that
// seal N datagrams in total under one key, two ranges overlap with probability below S*N/2^96:
// 2^-31 for a million process starts and 35 trillion packets.
type Codec struct {
	_         noCopy
	nonceHigh uint32
	isSeeded  bool
	nonceLow  uint64
	// tag is scratch space: a local array would escape through cipher.AEAD.
	tag [tagLength]byte
}

// noCopy makes go vet report copies of the struct that contains it.
type noCopy struct{}

func (*noCopy) Lock()   {}
func (*noCopy) Unlock() {}

// TailDigest is the part of a tag that covers the bytes after HeadLength. The zero value is unknown.
type TailDigest struct {
	key   *ringKey
	value [tagLength]byte
}

// Seal writes header into datagram[:HeaderLength] and authenticates it together with the payload,
// which the caller has already put in datagram[HeaderLength:]. The ring must not be nil.
func (codec *Codec) Seal(ring *KeyRing, header *Header, datagram []byte) {
	codec.Reseal(ring, header, datagram, &TailDigest{})
}

// Reseal is Seal for a datagram that has changed only in its first HeadLength bytes since Verify
// set digest. It does not read the other bytes again, unless digest is unknown or of another key.
func (codec *Codec) Reseal(ring *KeyRing, header *Header, datagram []byte, digest *TailDigest) {
	header.encode(datagram)
	binary.BigEndian.PutUint32(datagram[offsetKeyID:], ring.sendKey.id)
	codec.writeNonce(datagram[offsetNonce:offsetTag])
	codec.computeTag(ring.sendKey, datagram, digest)
	*(*[tagLength]byte)(datagram[offsetTag:]) = codec.tag
}

// Open authenticates datagram and decodes it into header. It returns packet.DropNone on success;
// the payload is then datagram[HeaderLength:]. It writes to datagram, but restores it before it returns.
func (codec *Codec) Open(ring *KeyRing, header *Header, datagram []byte) packet.DropReason {
	if header.Decode(datagram) != nil {
		return packet.DropMalformed
	}
	return codec.Verify(ring, datagram, &TailDigest{})
}

// Authenticate is Open for a caller that decodes the header later.
func (codec *Codec) Authenticate(ring *KeyRing, datagram []byte) packet.DropReason {
	if !isWellFormed(datagram) {
		return packet.DropMalformed
	}
	return codec.Verify(ring, datagram, &TailDigest{})
}

// Verify is the second half of Open: it authenticates a datagram that Header.Decode accepted, and overwrites digest.
func (codec *Codec) Verify(ring *KeyRing, datagram []byte, digest *TailDigest) packet.DropReason {
	key := ring.findKey(binary.BigEndian.Uint32(datagram[offsetKeyID:]))
	if key == nil {
		return packet.DropUnknownKey
	}
	tagField := (*[tagLength]byte)(datagram[offsetTag:])
	received := *tagField
	digest.key = nil
	codec.computeTag(key, datagram, digest)
	*tagField = received
	if subtle.ConstantTimeCompare(received[:], codec.tag[:]) != 1 {
		return packet.DropAuthentication
	}
	return packet.DropNone
}

// computeTag clears the tag field of datagram and puts its tag in codec.tag.
func (codec *Codec) computeTag(key *ringKey, datagram []byte, digest *TailDigest) {
	*(*[tagLength]byte)(datagram[offsetTag:]) = [tagLength]byte{}
	nonce := datagram[offsetNonce:offsetTag]
	if len(datagram) <= maxUnsplitLength {
		key.headMAC.Seal(codec.tag[:0], nonce, nil, datagram)
		return
	}
	if digest.key != key {
		key.tailMAC.Seal(codec.tag[:0], tailNonce[:], nil, datagram[HeadLength:])
		digest.key = key
		digest.value = codec.tag
	}
	key.headMAC.Seal(codec.tag[:0], nonce, nil, datagram[:HeadLength])
	subtle.XORBytes(codec.tag[:], codec.tag[:], digest.value[:])
}

func (codec *Codec) writeNonce(nonce []byte) {
	if !codec.isSeeded {
		seed := codec.tag[:nonceLength]
		_, _ = rand.Read(seed) // It never returns an error.
		codec.nonceHigh = binary.BigEndian.Uint32(seed)
		codec.nonceLow = binary.BigEndian.Uint64(seed[4:])
		codec.isSeeded = true
	}
	codec.nonceLow++
	if codec.nonceLow == 0 {
		codec.nonceHigh++
	}
	binary.BigEndian.PutUint32(nonce, codec.nonceHigh)
	binary.BigEndian.PutUint64(nonce[4:], codec.nonceLow)
}
