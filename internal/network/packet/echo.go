package packet

import (
	"encoding/binary"
	"slices"
)

// BuildEchoReplyFragment returns the fragment of an echo reply for the fragment of its request in data. The reply needs
// no reassembly, because its checksum differs only by the type.
func BuildEchoReplyFragment(data []byte, info *Info) []byte {
	const ipv4AddressesOffset, ipv6AddressesOffset = 12, 8
	reply := slices.Clone(data)
	addresses := reply[selectByFamily(info.Source, ipv4AddressesOffset, ipv6AddressesOffset):]
	copy(addresses, append(info.Destination.AsSlice(), info.Source.AsSlice()...))
	if info.HasTransportHeader() {
		header := reply[info.TransportOffset:]
		header[0] = selectByFamily(info.Source, ICMPEchoReply, ICMPv6EchoReply)
		// RFC 1624, equation 3.
		sum := Sum([]byte{^info.ICMPType, 0xff, header[0], 0}, ^binary.BigEndian.Uint16(header[2:]))
		binary.BigEndian.PutUint16(header[2:], ^sum)
	}
	return reply
}
