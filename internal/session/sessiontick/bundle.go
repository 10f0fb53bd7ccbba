package sessiontick

import (
	"encoding/binary"
	"net/netip"
)

// maxBundleLength keeps a bundle within an IPv6 packet of 1,500 bytes, with room for a tunnel.
const maxBundleLength = 1400

// Sealer encodes one bundle at a time, in storage that each one reuses.
type Sealer struct {
	// content holds the header, of headerLength bytes, and the last member's part. tag is that member's.
	content      []byte
	headerLength int
	tag          [tagLength]byte
	part         []byte
	bundle       []byte
	memberCount  int
}

// Start begins a bundle without members.
func (s *Sealer) Start(header *Header) {
	s.content = header.appendTo(s.content[:0])
	s.headerLength = len(s.content)
	s.bundle = append(s.bundle[:0], make([]byte, prefixLength)...)
	s.bundle = append(appendNumbers(s.bundle, uint64(s.headerLength)), s.content...)
	s.memberCount = 0
}

// Add appends a member, and returns the token of its receipt. It returns false if the bundle is full.
func (s *Sealer) Add(address netip.AddrPort, key *Key, part Part) (token Token, isAdded bool) {
	s.part = part.appendTo(s.part[:0])
	start := len(s.bundle)
	s.bundle, _ = address.AppendBinary(append(s.bundle, 0)) // It cannot fail.
	s.bundle[start] = byte(len(s.bundle) - start - 1)
	length := len(s.bundle) + tagLength + binary.MaxVarintLen16 + len(s.part)
	if s.memberCount == MaxMemberCount || s.memberCount > 0 && length > maxBundleLength {
		s.bundle = s.bundle[:start]
		return 0, false
	}
	s.content = append(s.content[:s.headerLength], s.part...)
	tag, token := key.authenticate(KindTick, s.content, s.content)
	copy(s.tag[:], tag)
	s.bundle = append(appendNumbers(append(s.bundle, tag...), uint64(len(s.part))), s.part...)
	s.memberCount++
	return token, true
}

// IsNearlyFull reports whether the bundle may lack room for two members with a few versions each.
func (s *Sealer) IsNearlyFull() bool { return len(s.bundle) > maxBundleLength*5/6 }

// Finish appends the datagram for the member at relayIndex to buffer. That is a plain tick if it is the only member.
func (s *Sealer) Finish(buffer []byte, relayIndex int, relayKey *Key) []byte {
	if s.memberCount == 1 {
		return appendTick(buffer, s.tag[:], 0, s.content, nil)
	}
	s.bundle[0] = byte(KindBundle)
	s.bundle[prefixLength-1] = byte(relayIndex)
	tag, _ := relayKey.authenticate(KindBundle, s.content, s.bundle[prefixLength-1:])
	copy(s.bundle[1:], tag)
	return append(buffer, s.bundle...)
}

func appendTick(buffer, tag []byte, index int, header, part []byte) []byte {
	buffer = append(append(buffer, byte(KindTick)), tag...)
	return append(append(append(buffer, byte(index)), header...), part...)
}

// Bundle is an authenticated bundle. It refers to its datagram.
type Bundle struct {
	Number     uint64
	IsPadded   bool
	RelayIndex int
	header     []byte
	members    []byte
}

// OpenBundle returns false unless the frontend sealed datagram, of KindBundle, for the relay with k.
func (k *Key) OpenBundle(datagram []byte) (Bundle, bool) {
	input := reader{rest: datagram[prefixLength:]}
	header := input.readBytes(input.readNumber())
	if len(header) <= numberLength {
		return Bundle{}, false
	}
	if _, isAuthentic := k.verifyTag(datagram, header, datagram[prefixLength-1:]); !isAuthentic {
		return Bundle{}, false
	}
	return Bundle{
		Number: binary.LittleEndian.Uint64(header), RelayIndex: int(datagram[prefixLength-1]),
		IsPadded: header[numberLength] != 0, header: header, members: input.rest,
	}, true
}

// VisitTicks calls visit with each member's datagram of KindTick, which is valid only during the call.
func (b Bundle) VisitTicks(visit func(index int, address netip.AddrPort, tick []byte)) {
	tick := make([]byte, 0, 2*len(b.header)+prefixLength)
	input := reader{rest: b.members}
	for index := 0; len(input.rest) > 0 && index < MaxMemberCount; index++ {
		var address netip.AddrPort
		err := address.UnmarshalBinary(input.readBytes(input.readNumber()))
		tag := input.readBytes(tagLength)
		part := input.readBytes(input.readNumber())
		if err != nil || input.hasFailed {
			return
		}
		tick = appendTick(tick[:0], tag, index, b.header, part)
		visit(index, address, tick)
	}
}
