package geneve

import (
	"crypto/rand"
	"encoding/binary"

	"fathom.example/fathom/internal/packet"
)

const (
	nonceLength = offsetTag - offsetNonce
	tagLength   = HeaderLength - offsetTag
)

// Codec seals and opens datagrams. The tag is AES-GMAC over the whole datagram with the tag field
// set to zero. The zero value is ready for use. A Codec is not safe for concurrent use and must not
// be copied after its first Seal, because the copies would repeat nonces.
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

// Seal writes header into datagram[:HeaderLength] and authenticates it together with the payload,
// which the caller has already put in datagram[HeaderLength:]. The ring must not be nil.
func (codec *Codec) Seal(ring *KeyRing, header *Header, datagram []byte) {
	header.encode(datagram)
	binary.BigEndian.PutUint32(datagram[offsetKeyID:], ring.sendKey.id)
	nonce := datagram[offsetNonce:offsetTag]
	codec.writeNonce(nonce)
	tagField := (*[tagLength]byte)(datagram[offsetTag:])
	*tagField = [tagLength]byte{}
	ring.sendKey.mac.Seal(codec.tag[:0], nonce, nil, datagram)
	*tagField = codec.tag
}

// Open authenticates datagram and decodes it into header. It returns packet.DropNone on success;
// the payload is then datagram[HeaderLength:]. It writes to datagram, but restores it before it returns.
func (codec *Codec) Open(ring *KeyRing, header *Header, datagram []byte) packet.DropReason {
	if header.Decode(datagram) != nil {
		return packet.DropMalformed
	}
	return codec.Verify(ring, datagram)
}

// Verify is the second half of Open: it authenticates a datagram that Header.Decode accepted.
func (codec *Codec) Verify(ring *KeyRing, datagram []byte) packet.DropReason {
	mac := ring.findKey(binary.BigEndian.Uint32(datagram[offsetKeyID:]))
	if mac == nil {
		return packet.DropUnknownKey
	}
	tagField := (*[tagLength]byte)(datagram[offsetTag:])
	codec.tag, *tagField = *tagField, [tagLength]byte{}
	_, err := mac.Open(nil, datagram[offsetNonce:offsetTag], codec.tag[:], datagram)
	*tagField = codec.tag
	if err != nil {
		return packet.DropAuthentication
	}
	return packet.DropNone
}

func (codec *Codec) writeNonce(nonce []byte) {
	if !codec.isSeeded {
		seed := codec.tag[:nonceLength]
		_, _ = rand.Read(seed) // It never returns an error.
		codec.nonceHigh, codec.nonceLow = binary.BigEndian.Uint32(seed), binary.BigEndian.Uint64(seed[4:])
		codec.isSeeded = true
	}
	codec.nonceLow++
	if codec.nonceLow == 0 {
		codec.nonceHigh++
	}
	binary.BigEndian.PutUint32(nonce, codec.nonceHigh)
	binary.BigEndian.PutUint64(nonce[4:], codec.nonceLow)
}
