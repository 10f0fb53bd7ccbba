package geneve

import (
	"encoding/binary"
	"net/netip"

	"fathom.example/fathom/internal/network/packet"
)

const (
	// SubpathCount is the number of outer source ports over which a host or a gateway spreads flows.
	SubpathCount = 16
	// RelayAddressLength is the length of the address in the body of a ControlRelay message.
	RelayAddressLength = LocationLength
)

// GetOuterFields returns what the outer headers of datagram take from its content. The ECN field is that of the inner
// packet, as in the normal mode of RFC 6040. The result is zero for a datagram of another protocol.
func GetOuterFields(datagram []byte) (fields packet.OuterFields) {
	if !hasHeader(datagram) {
		return fields
	}
	fields.SourcePortIndex = datagram[offsetSubpathIndex] % SubpathCount
	if ControlType(datagram[OffsetControl]) == ControlNone {
		fields.ECN = packet.GetECN(datagram[HeaderLength:])
	}
	return fields
}

// GetDestinationPortID returns the port whose receive queue takes datagram, or 0 if it is neither a data packet nor the
// answer to a name query.
func GetDestinationPortID(datagram []byte) uint64 {
	if !hasHeader(datagram) {
		return 0
	}
	if control := ControlType(datagram[OffsetControl]); control != ControlNone && control != ControlNameQuery {
		return 0
	}
	return binary.BigEndian.Uint64(datagram[OffsetDestinationPortID:])
}

func hasHeader(datagram []byte) bool {
	if len(datagram) < HeaderLength || datagram[0] != versionAndOptionLength {
		return false
	}
	option := binary.BigEndian.Uint32(datagram[offsetOption:])
	return option == optionHeader || option == optionHeader2
}

// GetReplyAddress returns the address on which the sender of a datagram from source receives.
func (header *Header) GetReplyAddress(source netip.AddrPort) netip.AddrPort {
	if header.ReplyPort == 0 {
		return source
	}
	return netip.AddrPortFrom(source.Addr(), header.ReplyPort)
}

// AppendRelayAddress appends the start of the body of a ControlRelay message.
func AppendRelayAddress(body []byte, address netip.AddrPort) []byte {
	location := EncodeLocation(address)
	return append(body, location[:]...)
}

// CutRelayAddress splits the body of a ControlRelay message. address is invalid if body is too short.
func CutRelayAddress(body []byte) (address netip.AddrPort, content []byte) {
	if len(body) < RelayAddressLength {
		return address, nil
	}
	return DecodeLocation(body[:RelayAddressLength]), body[RelayAddressLength:]
}
