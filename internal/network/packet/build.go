package packet

import (
	"encoding/binary"
	"net/netip"
)

// DefaultTTL is the TTL or hop limit of built packets.
const DefaultTTL = 64

// GetIPHeaderLength returns the length of the header that AppendIPHeader writes for address.
func GetIPHeaderLength(address netip.Addr) int {
	if address.Is4() {
		return IPv4HeaderLength
	}
	return IPv6HeaderLength
}

// AppendIPHeader appends an IPv4 header (with DF set) or an IPv6 header, for a transport segment of
// segmentLength bytes. Both addresses must be of one family.
func AppendIPHeader(buffer []byte, source, destination netip.Addr, protocol, ttl uint8, segmentLength int) []byte {
	if source.Is4() {
		header := [IPv4HeaderLength]byte{0: 0x45, 6: 0x40, 8: ttl, 9: protocol}
		binary.BigEndian.PutUint16(header[2:], uint16(IPv4HeaderLength+segmentLength))
		*(*[4]byte)(header[12:]) = source.As4()
		*(*[4]byte)(header[16:]) = destination.As4()
		SetIPv4Checksum(header[:])
		return append(buffer, header[:]...)
	}
	header := [IPv6HeaderLength]byte{0: 0x60, 6: protocol, 7: ttl}
	binary.BigEndian.PutUint16(header[4:], uint16(segmentLength))
	*(*[16]byte)(header[8:]) = source.As16()
	*(*[16]byte)(header[24:]) = destination.As16()
	return append(buffer, header[:]...)
}

// AppendUDP appends an IP packet with a UDP datagram and correct checksums.
func AppendUDP(buffer []byte, source, destination netip.AddrPort, payload []byte) []byte {
	var header [UDPHeaderLength]byte
	binary.BigEndian.PutUint16(header[:], source.Port())
	binary.BigEndian.PutUint16(header[2:], destination.Port())
	binary.BigEndian.PutUint16(header[4:], uint16(UDPHeaderLength+len(payload)))
	return appendPacket(buffer, source.Addr(), destination.Addr(), ProtocolUDP, header[:], payload)
}

// AppendTCP appends an IP packet with a TCP segment that has the given flags, sequence numbers of
// zero and correct checksums.
func AppendTCP(buffer []byte, source, destination netip.AddrPort, flags uint8, payload []byte) []byte {
	header := [TCPHeaderLength]byte{12: TCPHeaderLength / 4 << 4, 13: flags, 14: 0xff, 15: 0xff}
	binary.BigEndian.PutUint16(header[:], source.Port())
	binary.BigEndian.PutUint16(header[2:], destination.Port())
	return appendPacket(buffer, source.Addr(), destination.Addr(), ProtocolTCP, header[:], payload)
}

// AppendTCPReset appends the RST with which a host without the connection answers a segment that has the headers info and TCPAck.
func AppendTCPReset(buffer []byte, info *Info) []byte {
	source, destination := netip.AddrPortFrom(info.Destination, info.DestinationPort), netip.AddrPortFrom(info.Source, info.SourcePort)
	return AppendNumberedTCP(buffer, source, destination, TCPRst, info.TCPAcknowledgement, 0)
}

// AppendNumberedTCP appends a segment without data.
func AppendNumberedTCP(buffer []byte, source, destination netip.AddrPort, flags uint8, sequence, acknowledgement uint32) []byte {
	buffer = AppendTCP(buffer, source, destination, flags, nil)
	segment := buffer[len(buffer)-TCPHeaderLength:]
	binary.BigEndian.PutUint32(segment[4:], sequence)
	binary.BigEndian.PutUint32(segment[8:], acknowledgement)
	SetTransportChecksum(segment, source.Addr(), destination.Addr(), ProtocolTCP)
	return buffer
}

func appendPacket(buffer []byte, source, destination netip.Addr, protocol uint8, header, payload []byte) []byte {
	buffer = AppendIPHeader(buffer, source, destination, protocol, DefaultTTL, len(header)+len(payload))
	segmentOffset := len(buffer)
	buffer = append(append(buffer, header...), payload...)
	SetTransportChecksum(buffer[segmentOffset:], source, destination, protocol)
	return buffer
}
