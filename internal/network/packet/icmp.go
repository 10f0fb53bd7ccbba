package packet

import (
	"encoding/binary"
	"net/netip"
)

// ICMP and ICMPv6 message types.
const (
	ICMPEchoReply        uint8 = 0
	ICMPUnreachable      uint8 = 3
	ICMPEchoRequest      uint8 = 8
	ICMPTimeExceeded     uint8 = 11
	ICMPParameterProblem uint8 = 12

	ICMPv6Unreachable      uint8 = 1
	ICMPv6PacketTooBig     uint8 = 2
	ICMPv6TimeExceeded     uint8 = 3
	ICMPv6ParameterProblem uint8 = 4
	ICMPv6EchoRequest      uint8 = 128
	ICMPv6EchoReply        uint8 = 129
)

const (
	icmpSourceQuench            = 4
	icmpRedirect                = 5
	icmpv6Redirect              = 137
	icmpCodeFragmentationNeeded = 4
	// Largest ICMP error packets: RFC 1812 section 4.3.2.3 and RFC 4443 section 2.4.
	maxIPv4ErrorLength = 576
	maxIPv6ErrorLength = 1280
)

// GetICMPProtocol returns the ICMP protocol number of the family of address.
func GetICMPProtocol(address netip.Addr) uint8 {
	if address.Is4() {
		return ProtocolICMP
	}
	return ProtocolICMPv6
}

// IsICMP reports whether the packet is ICMP in IPv4 or ICMPv6 in IPv6.
func (info *Info) IsICMP() bool { return info.Protocol == GetICMPProtocol(info.Source) }

// IsEchoRequest reports whether the packet has the header of an ICMP or ICMPv6 echo request.
func (info *Info) IsEchoRequest() bool { return info.hasICMPType(ICMPEchoRequest, ICMPv6EchoRequest) }

// IsEchoReply reports whether the packet has the header of an ICMP or ICMPv6 echo reply.
func (info *Info) IsEchoReply() bool { return info.hasICMPType(ICMPEchoReply, ICMPv6EchoReply) }

// IsICMPError reports whether the packet is an ICMP error, which quotes the packet that caused it.
func (info *Info) IsICMPError() bool {
	return info.hasICMPType(ICMPUnreachable, ICMPv6Unreachable) ||
		info.hasICMPType(ICMPUnreachable, ICMPv6PacketTooBig) ||
		info.hasICMPType(ICMPTimeExceeded, ICMPv6TimeExceeded) ||
		info.hasICMPType(ICMPParameterProblem, ICMPv6ParameterProblem)
}

// HasInvalidQuote reports whether the packet in data is an ICMP message that its receiver applies to the connection that it
// quotes, although ParseQuote does not accept it. A receiver does that for every ICMPv6 error type (RFC 4443, section 2.4).
func (info *Info) HasInvalidQuote(data []byte) bool {
	if !info.IsICMP() || !info.HasTransportHeader() {
		return false
	}
	isQuoting := info.IsICMPError() || selectByFamily(info.Source,
		info.ICMPType == icmpSourceQuench || info.ICMPType == icmpRedirect,
		info.ICMPType < ICMPv6EchoRequest || info.ICMPType == icmpv6Redirect)
	var quoted Info
	return isQuoting && !info.ParseQuote(data, &quoted)
}

func (info *Info) hasICMPType(ipv4Type, ipv6Type uint8) bool {
	return info.IsICMP() && info.HasTransportHeader() && info.ICMPType == selectByFamily(info.Source, ipv4Type, ipv6Type)
}

func selectByFamily[T any](address netip.Addr, ipv4Value, ipv6Value T) T {
	if address.Is4() {
		return ipv4Value
	}
	return ipv6Value
}

// AppendICMP appends an IP packet with an ICMP or ICMPv6 message, according to the family of source.
// The argument parameter is the 4 bytes that follow the checksum.
func AppendICMP(
	buffer []byte, source, destination netip.Addr, messageType, code uint8, parameter uint32, payload []byte,
) []byte {
	header := [ICMPHeaderLength]byte{messageType, code}
	binary.BigEndian.PutUint32(header[4:], parameter)
	return appendPacket(buffer, source, destination, GetICMPProtocol(source), header[:], payload)
}

// AppendEchoRequest appends an IP packet with an echo request.
func AppendEchoRequest(buffer []byte, source, destination netip.Addr, id, sequence uint16, payload []byte) []byte {
	messageType := selectByFamily(source, ICMPEchoRequest, ICMPv6EchoRequest)
	return AppendICMP(buffer, source, destination, messageType, 0, uint32(id)<<16|uint32(sequence), payload)
}

// AppendEchoReply appends an IP packet with an echo reply.
func AppendEchoReply(buffer []byte, source, destination netip.Addr, id, sequence uint16, payload []byte) []byte {
	messageType := selectByFamily(source, ICMPEchoReply, ICMPv6EchoReply)
	return AppendICMP(buffer, source, destination, messageType, 0, uint32(id)<<16|uint32(sequence), payload)
}

// MayCauseICMPError reports whether an ICMP error may be sent about the packet (RFC 1122 section 3.2.2).
func (info *Info) MayCauseICMPError() bool {
	return info.HasTransportHeader() && !info.IsICMPError() &&
		!info.Source.IsUnspecified() && !info.Source.IsMulticast() && !info.Destination.IsMulticast()
}

// AppendPacketTooBig appends the ICMP error from source that reports mtu to the sender of the
// packet in data, whose parsed headers are info.
func AppendPacketTooBig(buffer []byte, source netip.Addr, data []byte, info *Info, mtu int) []byte {
	messageType := selectByFamily(source, ICMPUnreachable, ICMPv6PacketTooBig)
	code := selectByFamily[uint8](source, icmpCodeFragmentationNeeded, 0)
	return AppendICMP(buffer, source, info.Source, messageType, code, uint32(mtu), getQuotedBytes(data, info))
}

func getQuotedBytes(data []byte, info *Info) []byte {
	limit := selectByFamily(info.Source, maxIPv4ErrorLength, maxIPv6ErrorLength)
	return data[:min(info.Length, limit-GetIPHeaderLength(info.Source)-ICMPHeaderLength)]
}
