// Package sessiontick encodes and authenticates the datagrams that carry versions from a frontend to a group of hosts.
// session.proto says how they are used. The first byte of each is not a valid first byte of Geneve, so they share a
// host's underlay socket. Numbers without a stated length are unsigned varints.
//
//	bundle, frontend to relay:   0xf4, tag (12), relay's index (1), length of header, header, members
//	  member:                    length of address (1), address and port, tag (12), length of part, part
//	tick, to a member:           0xf5, tag (12), member's index (1), header, part
//	  header:                    number (8), is padded (1), interval in ms, staleness in ms, count, Raft indexes,
//	                             count, hashes of suspected gateways
//	  part:                      2 * sequence + check underlay, pairs of tenant ID and version, optional receipt delay in ms
//	receipts, to the sender:     0xf6, number (8), pairs of a member's index (1) and its token (8)
//	padded, relay and member:    0xf7, length (2), a tick or receipts of that length, zeros up to the underlay's MTU
//	hint, standby to host:       0xf8, number (8), encrypted sessionv1.Hint, tag (12); answered by receipts
//	link probe, to any frontend: 0xf9, zeros (8), nonce (8); not authenticated
//	link answer:                 0xfa, the rest of the probe
//
// A member's tag and token come from one AES-128-GCM operation under the key of its session. Its nonce is the kind and
// the number, its additional data the header and the part, and its plaintext 8 zero bytes. The ciphertext is the token,
// which is not sent, so a relay can forge neither. A bundle's tag is under the relay's key, so nobody else can make that
// host send.
package sessiontick

import (
	"crypto/aes"
	"crypto/cipher"
	"crypto/subtle"
	"encoding/binary"
	"time"
)

// Kind is the first byte of a datagram.
type Kind byte

// The kinds of datagrams.
const (
	KindBundle   Kind = 0xf4
	KindTick     Kind = 0xf5
	KindReceipts Kind = 0xf6
	KindPadded   Kind = 0xf7
	KindHint     Kind = 0xf8

	KindLinkProbe  Kind = 0xf9
	KindLinkAnswer Kind = 0xfa
)

const (
	// KeyLength is the length of a session's key.
	KeyLength = 16
	// MaxMemberCount is the number of members of a bundle at most.
	MaxMemberCount = 64
	// MaxVersionCount is the number of tenants in a part at most.
	MaxVersionCount = 32

	tagLength    = 12
	numberLength = 8
	tokenLength  = 8
	nonceLength  = 12
	// prefixLength covers the kind, the tag and the index.
	prefixLength = 1 + tagLength + 1
)

// GetKind returns the unauthenticated kind of datagram, and whether it belongs to this package.
func GetKind(datagram []byte) (Kind, bool) {
	if len(datagram) <= prefixLength {
		return 0, false
	}
	kind := Kind(datagram[0])
	return kind, kind >= KindBundle && kind <= KindLinkAnswer
}

// Token proves that a member has authenticated a tick.
type Token uint64

// Key authenticates the datagrams of one session. It is not safe for concurrent use.
type Key struct {
	aead   cipher.AEAD
	nonce  [nonceLength]byte
	sealed [tokenLength + tagLength]byte
}

// NewKey returns nil unless secret has KeyLength bytes.
func NewKey(secret []byte) *Key {
	if len(secret) != KeyLength {
		return nil
	}
	// Both calls fail only for other lengths.
	block, _ := aes.NewCipher(secret)
	aead, _ := cipher.NewGCMWithTagSize(block, tagLength)
	return &Key{aead: aead}
}

// authenticate returns the tag of content, which is valid until the next call, and its token. header starts with the
// number. A sender uses each kind and number once with a key.
func (k *Key) authenticate(kind Kind, header, content []byte) (tag []byte, token Token) {
	k.nonce[0] = byte(kind)
	copy(k.nonce[1:], header[:numberLength])
	clear(k.sealed[:tokenLength])
	sealed := k.aead.Seal(k.sealed[:0], k.nonce[:], k.sealed[:tokenLength], content)
	return sealed[tokenLength:], Token(binary.LittleEndian.Uint64(sealed))
}

// verifyTag reports whether datagram has the tag of content.
func (k *Key) verifyTag(datagram, header, content []byte) (token Token, isAuthentic bool) {
	tag, token := k.authenticate(Kind(datagram[0]), header, content)
	return token, subtle.ConstantTimeCompare(tag, datagram[1:1+tagLength]) == 1
}

// Header is what all members of a bundle are told.
type Header struct {
	// Number increases with each bundle or single tick of a frontend.
	Number uint64
	// IsPadded makes the relay pad the ticks that it passes on, so that each receipt proves the MTU in both directions.
	IsPadded bool
	// Interval is the period of the member's ticks.
	Interval time.Duration
	// StalenessMs and Indexes are those of a sessionv1.Update.
	StalenessMs uint32
	Indexes     []uint64
	// SuspectedGateways has the sessioncodec.HashGateway of each gateway that a pool would name as suspected, or has
	// just ceased to prefer. The pool itself can be seconds late on a connection that loses packets. It also has the
	// sessionorder.HashAddress of each frontend that has recently failed.
	SuspectedGateways []uint64
}

func (h *Header) appendTo(buffer []byte) []byte {
	buffer = appendNumbers(binary.LittleEndian.AppendUint64(buffer, h.Number), encodeFlag(h.IsPadded))
	buffer = appendNumbers(buffer, uint64(h.Interval.Milliseconds()), uint64(h.StalenessMs), uint64(len(h.Indexes)))
	buffer = appendNumbers(appendNumbers(buffer, h.Indexes...), uint64(len(h.SuspectedGateways)))
	return appendNumbers(buffer, h.SuspectedGateways...)
}

// Part is what one member is told.
type Part struct {
	// Sequence is that of the Update which the member must have applied.
	Sequence uint64
	// Versions holds pairs of a tenant ID and an applied version.
	Versions []uint64
	// CheckUnderlay is that of a sessionv1.Update.
	CheckUnderlay bool
	// ReceiptDelay, unless it is 0, is how much later than its neighbors' the member's last receipt arrived. Its next tick may
	// then be omitted. Only a member that accepts hints can decode it.
	ReceiptDelay time.Duration
	// IsPrompt says that the member's last receipt met no queue. It is encoded as a ReceiptDelay of 0, and so is lost with another.
	IsPrompt bool
}

func (p Part) appendTo(buffer []byte) []byte {
	buffer = appendNumbers(binary.AppendUvarint(buffer, p.Sequence<<1|encodeFlag(p.CheckUnderlay)), p.Versions...)
	if p.ReceiptDelay != 0 || p.IsPrompt {
		buffer = appendNumbers(buffer, uint64(p.ReceiptDelay.Milliseconds()))
	}
	return buffer
}

func encodeFlag(isSet bool) uint64 {
	if isSet {
		return 1
	}
	return 0
}

func appendNumbers(buffer []byte, numbers ...uint64) []byte {
	for _, number := range numbers {
		buffer = binary.AppendUvarint(buffer, number)
	}
	return buffer
}

// Tick is an authenticated tick.
type Tick struct {
	Header
	Part
	Receipt Receipt
}

// Open decodes a datagram of KindTick into tick, whose arrays it reuses. It returns false unless the frontend sealed the
// datagram with k.
func (k *Key) Open(datagram []byte, tick *Tick) bool {
	if len(datagram) < prefixLength+numberLength {
		return false
	}
	content := datagram[prefixLength:]
	token, isAuthentic := k.verifyTag(datagram, content, content)
	if !isAuthentic {
		return false
	}
	tick.Number = binary.LittleEndian.Uint64(content)
	tick.Receipt = Receipt{Index: datagram[prefixLength-1], Token: token}
	input := reader{rest: content[numberLength:]}
	tick.IsPadded = input.readNumber() != 0
	tick.Interval = time.Duration(input.readNumber()) * time.Millisecond
	tick.StalenessMs = uint32(input.readNumber())
	tick.Indexes = input.appendList(tick.Indexes[:0])
	tick.SuspectedGateways = input.appendList(tick.SuspectedGateways[:0])
	sequenceAndFlag := input.readNumber()
	tick.Sequence = sequenceAndFlag >> 1
	tick.CheckUnderlay = sequenceAndFlag&1 != 0
	tick.Versions = tick.Versions[:0]
	tick.ReceiptDelay, tick.IsPrompt = 0, false
	for len(input.rest) > 0 {
		if first := input.readNumber(); len(input.rest) > 0 {
			tick.Versions = append(tick.Versions, first, input.readNumber())
		} else {
			tick.ReceiptDelay, tick.IsPrompt = time.Duration(first)*time.Millisecond, first == 0
		}
	}
	return !input.hasFailed
}

// reader consumes a buffer. After the first error it is empty.
type reader struct {
	rest      []byte
	hasFailed bool
}

func (r *reader) readNumber() uint64 {
	number, length := binary.Uvarint(r.rest)
	if length <= 0 {
		*r = reader{hasFailed: true}
		return 0
	}
	r.rest = r.rest[length:]
	return number
}

func (r *reader) readBytes(length uint64) []byte {
	if length > uint64(len(r.rest)) {
		*r = reader{hasFailed: true}
		return nil
	}
	content := r.rest[:length]
	r.rest = r.rest[length:]
	return content
}

// appendList reads a count, and appends that many numbers to list.
func (r *reader) appendList(list []uint64) []uint64 {
	for count := r.readNumber(); count > 0 && !r.hasFailed; count-- {
		list = append(list, r.readNumber())
	}
	return list
}
