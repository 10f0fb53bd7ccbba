package packet

import (
	"cmp"
	"encoding/binary"
	"net/netip"
)

// end selects the source or the destination of a packet. Its value is the index of that end's address and port.
type end int

const (
	sourceEnd end = iota
	destinationEnd
)

const unchangedPort = -1

// TranslateSource replaces the source address of the packet in data, whose parsed headers are info, with address of the
// same family. Unless port is 0, it also replaces the TCP or UDP source port, or the echo identifier. In an ICMP error it
// replaces the quoted destination too. It updates info and every checksum; an incorrect one stays incorrect.
func TranslateSource(data []byte, info *Info, address netip.Addr, port uint16) {
	translatePacket(data, info, sourceEnd, address, cmp.Or(int(port), unchangedPort))
}

// TranslateDestination is TranslateSource for the other end.
func TranslateDestination(data []byte, info *Info, address netip.Addr, port uint16) {
	translatePacket(data, info, destinationEnd, address, cmp.Or(int(port), unchangedPort))
}

// ReplaceDestination is TranslateDestination for a port that may be 0, which is a valid echo identifier and UDP port.
func ReplaceDestination(data []byte, info *Info, destination netip.AddrPort) {
	translatePacket(data, info, destinationEnd, destination.Addr(), int(destination.Port()))
}

func translatePacket(data []byte, info *Info, selected end, address netip.Addr, port int) {
	var quoted Info
	if info.ParseQuote(data, &quoted) && info.getAddress(selected) == quoted.getAddress(1-selected) {
		quote := data[info.PayloadOffset:info.Length]
		previousSum := Sum(quote, 0)
		translateHeaders(quote, &quoted, 1-selected, address, port)
		adjustChecksum(data[info.TransportOffset+2:], previousSum, Sum(quote, 0))
	}
	translateHeaders(data[:info.Length], info, selected, address, port)
}

func (info *Info) getAddress(selected end) netip.Addr {
	return [...]netip.Addr{info.Source, info.Destination}[selected]
}

// translateHeaders also accepts a quoted packet, which may end before its transport checksum.
func translateHeaders(data []byte, info *Info, selected end, address netip.Addr, port int) {
	octets := address.As16()
	replacement := octets[selectByFamily(address, 12, 0):]
	field := data[selectByFamily(address, 12, 8)+int(selected)*len(replacement):][:len(replacement)]
	previousSum, newSum := Sum(field, 0), Sum(replacement, 0)
	copy(field, replacement)
	*[...]*netip.Addr{&info.Source, &info.Destination}[selected] = address
	if address.Is4() {
		adjustChecksum(data[10:], previousSum, newSum)
	}
	if !info.HasTransportHeader() {
		return
	}
	segment := data[info.TransportOffset:]
	checksumOffset, portOffset := 2, 2*int(selected)
	portField := [...]*uint16{&info.SourcePort, &info.DestinationPort}[selected]
	switch {
	case info.Protocol == ProtocolTCP:
		checksumOffset = 16
	case info.Protocol == ProtocolUDP:
		checksumOffset = 6
	case !info.IsICMP():
		return
	case info.IsEchoRequest() || info.IsEchoReply():
		portOffset, portField = 4, &info.EchoID
	default:
		port = unchangedPort
	}
	if info.Protocol == ProtocolICMP {
		previousSum, newSum = 0, 0 // Its checksum covers no pseudo-header.
	}
	if port != unchangedPort {
		previousSum = Sum(segment[portOffset:][:2], previousSum)
		binary.BigEndian.PutUint16(segment[portOffset:], uint16(port))
		newSum = Sum(segment[portOffset:][:2], newSum)
		*portField = uint16(port)
	}
	if len(segment) < checksumOffset+2 {
		return
	}
	checksum := segment[checksumOffset:]
	// In UDP, zero means that the datagram has no checksum.
	if isUDP := info.Protocol == ProtocolUDP; !isUDP || binary.BigEndian.Uint16(checksum) != 0 {
		adjustChecksum(checksum, previousSum, newSum)
		if isUDP && binary.BigEndian.Uint16(checksum) == 0 {
			binary.BigEndian.PutUint16(checksum, 0xffff)
		}
	}
}

// adjustChecksum updates the checksum at the start of field for words whose sum has changed (RFC 1624, equation 3).
func adjustChecksum(field []byte, previousSum, newSum uint16) {
	sum := uint32(^binary.BigEndian.Uint16(field)) + uint32(^previousSum) + uint32(newSum)
	sum = sum>>16 + sum&0xffff
	binary.BigEndian.PutUint16(field, ^uint16(sum+sum>>16))
}

// GetNATPorts returns the ports by which NAT identifies the packet's connection. Both are the identifier of an echo message,
// and 0 for a packet that NAT does not cover.
func (info *Info) GetNATPorts() (sourcePort, destinationPort uint16) {
	if info.Protocol == ProtocolSCTP {
		return 0, 0
	}
	return info.SourcePort | info.EchoID, info.DestinationPort | info.EchoID
}
