// Package packet parses, builds and edits the IP packets of tenants. No function allocates,
// except to grow a buffer that the caller passed with too little capacity.
package packet

import (
	"encoding/binary"
	"errors"
	"math"
	"net/netip"
)

// IP protocol numbers.
const (
	ProtocolICMP   uint8 = 1
	ProtocolTCP    uint8 = 6
	ProtocolUDP    uint8 = 17
	ProtocolICMPv6 uint8 = 58
	ProtocolSCTP   uint8 = 132
)

// Header lengths in bytes, without options or extension headers.
const (
	IPv4HeaderLength = 20
	IPv6HeaderLength = 40
	TCPHeaderLength  = 20
	UDPHeaderLength  = 8
	ICMPHeaderLength = 8
	sctpHeaderLength = 12
)

// Bits of Info.TCPFlags.
const (
	TCPFin uint8 = 0x01
	TCPSyn uint8 = 0x02
	TCPRst uint8 = 0x04
	TCPAck uint8 = 0x10
)

// IPv6 extension headers that Parse skips.
const (
	extensionHopByHop    = 0
	extensionRouting     = 43
	extensionFragment    = 44
	extensionDestination = 60
	// maxExtensionCount bounds the work that one packet can cause.
	maxExtensionCount = 8
)

// embeddedTransportLength is how much of the transport header an ICMP error must quote (RFC 792).
const embeddedTransportLength = 8

// Errors of Parse and ParseEmbedded.
var (
	ErrTruncated = errors.New("packet is shorter than its headers or its length field")
	ErrMalformed = errors.New("packet has an invalid header field")
	ErrNotIP     = errors.New("packet has an IP version other than 4 or 6")
)

// Info holds the header fields of one IP packet. It does not reference the packet.
type Info struct {
	Source      netip.Addr
	Destination netip.Addr
	// Length is the packet's length according to its IP header. Bytes beyond it are padding.
	Length int
	// TransportOffset is the index of the transport header, or of a non-first fragment's data.
	TransportOffset int
	// PayloadOffset is the index of the data after a TCP, UDP, SCTP or ICMP header. For other
	// protocols and for non-first fragments it equals TransportOffset.
	PayloadOffset int

	// FragmentID and FragmentOffset (in bytes) are valid if IsFragment returns true.
	FragmentID     uint32
	FragmentOffset uint16
	MoreFragments  bool
	// DontFragment is the IPv4 DF bit; it is always true for IPv6.
	DontFragment bool

	// Protocol follows all IPv6 extension headers. In a non-first IPv6 fragment it is the next
	// header of the fragment header, which can differ from the first fragment's Protocol.
	Protocol uint8
	// TTL is the IPv4 time to live or the IPv6 hop limit.
	TTL uint8

	// The remaining fields are zero in a non-first fragment and in protocols that lack them.
	SourcePort      uint16
	DestinationPort uint16
	TCPSequence     uint32
	// TCPAcknowledgement is meaningful only with TCPAck.
	TCPAcknowledgement uint32
	TCPFlags           uint8
	ICMPType           uint8
	ICMPCode           uint8
	// EchoID and EchoSequence are set in ICMP echo requests and replies.
	EchoID       uint16
	EchoSequence uint16
}

// IsFragment reports whether the packet is a part of a larger datagram.
func (info *Info) IsFragment() bool { return info.MoreFragments || info.FragmentOffset != 0 }

// HasTransportHeader reports whether the packet is unfragmented or a first fragment.
func (info *Info) HasTransportHeader() bool { return info.FragmentOffset == 0 }

// Parse overwrites info with the headers of the IP packet in data. It verifies no checksum.
// A first fragment must contain the whole transport header (RFC 1858, RFC 7112).
func (info *Info) Parse(data []byte) error {
	data, err := info.parseNetwork(data)
	if err != nil {
		return err
	}
	if len(data) < info.Length {
		return ErrTruncated
	}
	if !info.HasTransportHeader() {
		// If a fragment beyond the longest datagram were split, the offset of a part could wrap around to 0.
		if int(info.FragmentOffset)+info.Length-info.TransportOffset > math.MaxUint16 {
			return ErrMalformed
		}
		// An offset inside the fixed TCP header could overwrite the flags of the first fragment.
		if info.Protocol == ProtocolTCP && info.FragmentOffset < 16 {
			return ErrMalformed
		}
		return nil
	}
	segment := data[info.TransportOffset:]
	headerLength := getTransportHeaderLength(info)
	if len(segment) < headerLength {
		return ErrTruncated
	}
	if info.Protocol == ProtocolTCP {
		info.TCPSequence = binary.BigEndian.Uint32(segment[4:])
		info.TCPAcknowledgement = binary.BigEndian.Uint32(segment[8:])
		info.TCPFlags = segment[13]
		headerLength = int(segment[12]>>4) * 4
		if headerLength < TCPHeaderLength || headerLength > len(segment) {
			return ErrMalformed
		}
	}
	info.PayloadOffset += headerLength
	info.parseFlowFields(segment)
	return nil
}

// ParseEmbedded overwrites info with the headers that an ICMP error quotes. The argument quoted is
// data[outer.PayloadOffset:outer.Length] of a packet for which outer.IsICMPError returns true.
// Offsets are relative to quoted; the TCP fields are not set, and Length can exceed len(quoted).
func (info *Info) ParseEmbedded(quoted []byte) error {
	quoted, err := info.parseNetwork(quoted)
	if err != nil || !info.HasTransportHeader() {
		return err
	}
	segment := quoted[info.TransportOffset:]
	if len(segment) < min(getTransportHeaderLength(info), embeddedTransportLength) {
		return ErrTruncated
	}
	info.parseFlowFields(segment)
	return nil
}

// ParseQuote overwrites quoted with the headers that the packet in data quotes. It returns false unless the packet is
// an ICMP error that quotes a transport header and is addressed to the source of the quoted packet.
func (info *Info) ParseQuote(data []byte, quoted *Info) bool {
	return info.IsICMPError() && quoted.ParseEmbedded(data[info.PayloadOffset:info.Length]) == nil &&
		quoted.HasTransportHeader() && quoted.Source == info.Destination
}

// parseNetwork parses the IP headers and returns data without padding.
func (info *Info) parseNetwork(data []byte) ([]byte, error) {
	*info = Info{}
	if len(data) < IPv4HeaderLength {
		return nil, ErrTruncated
	}
	var err error
	switch data[0] >> 4 {
	case 4:
		err = info.parseIPv4(data)
	case 6:
		err = info.parseIPv6(data)
	default:
		err = ErrNotIP
	}
	if err != nil {
		return nil, err
	}
	data = data[:min(len(data), info.Length)]
	if info.TransportOffset > len(data) {
		return nil, ErrTruncated
	}
	info.PayloadOffset = info.TransportOffset
	return data, nil
}

func (info *Info) parseIPv4(data []byte) error {
	info.TransportOffset = int(data[0]&0x0f) * 4
	if info.TransportOffset < IPv4HeaderLength {
		return ErrMalformed
	}
	info.Length = int(binary.BigEndian.Uint16(data[2:]))
	info.FragmentID = uint32(binary.BigEndian.Uint16(data[4:]))
	fragmentField := binary.BigEndian.Uint16(data[6:])
	info.DontFragment = fragmentField&0x4000 != 0
	info.MoreFragments = fragmentField&0x2000 != 0
	info.FragmentOffset = fragmentField << 3
	info.TTL = data[8]
	info.Protocol = data[9]
	info.Source = netip.AddrFrom4([4]byte(data[12:16]))
	info.Destination = netip.AddrFrom4([4]byte(data[16:20]))
	return nil
}

func (info *Info) parseIPv6(data []byte) error {
	if len(data) < IPv6HeaderLength {
		return ErrTruncated
	}
	info.Length = IPv6HeaderLength + int(binary.BigEndian.Uint16(data[4:]))
	info.Protocol = data[6]
	info.TTL = data[7]
	info.DontFragment = true
	info.Source = netip.AddrFrom16([16]byte(data[8:24]))
	info.Destination = netip.AddrFrom16([16]byte(data[24:40]))
	// An IPv4-mapped address would be a second spelling of an IPv4 address in every lookup.
	if info.Source.Is4In6() || info.Destination.Is4In6() {
		return ErrMalformed
	}
	info.TransportOffset = IPv6HeaderLength
	return info.skipExtensionHeaders(data)
}

func (info *Info) skipExtensionHeaders(data []byte) error {
	hasFragmentHeader := false
	for count := 0; isExtensionHeader(info.Protocol) && info.HasTransportHeader(); count++ {
		if count == maxExtensionCount {
			return ErrMalformed
		}
		if len(data) < info.TransportOffset+8 {
			return ErrTruncated
		}
		header := data[info.TransportOffset:]
		info.TransportOffset += 8
		if info.Protocol == extensionFragment {
			if hasFragmentHeader {
				return ErrMalformed
			}
			hasFragmentHeader = true
			fragmentField := binary.BigEndian.Uint16(header[2:])
			info.FragmentOffset = fragmentField &^ 7
			info.MoreFragments = fragmentField&1 != 0
			info.FragmentID = binary.BigEndian.Uint32(header[4:])
		} else {
			info.TransportOffset += int(header[1]) * 8
		}
		info.Protocol = header[0]
	}
	return nil
}

func isExtensionHeader(protocol uint8) bool {
	switch protocol {
	case extensionHopByHop, extensionRouting, extensionFragment, extensionDestination:
		return true
	}
	return false
}

// getTransportHeaderLength returns the fixed header length, or 0 for a protocol that is not parsed.
func getTransportHeaderLength(info *Info) int {
	switch {
	case info.Protocol == ProtocolUDP:
		return UDPHeaderLength
	case info.Protocol == ProtocolTCP:
		return TCPHeaderLength
	case info.Protocol == ProtocolSCTP:
		return sctpHeaderLength
	case info.IsICMP():
		return ICMPHeaderLength
	}
	return 0
}

// parseFlowFields reads the fields in the first 8 bytes of the transport header.
func (info *Info) parseFlowFields(segment []byte) {
	switch {
	case info.Protocol == ProtocolUDP, info.Protocol == ProtocolTCP, info.Protocol == ProtocolSCTP:
		info.SourcePort = binary.BigEndian.Uint16(segment)
		info.DestinationPort = binary.BigEndian.Uint16(segment[2:])
	case info.IsICMP():
		info.ICMPType = segment[0]
		info.ICMPCode = segment[1]
		if info.IsEchoRequest() || info.IsEchoReply() {
			info.EchoID = binary.BigEndian.Uint16(segment[4:])
			info.EchoSequence = binary.BigEndian.Uint16(segment[6:])
		}
	}
}
