package virtio

import (
	"bytes"
	"encoding/binary"
	"math"
	"slices"

	"golang.org/x/sys/unix"

	"fathom.example/fathom/internal/network/packet"
)

const (
	// MaxSegmentCount and maxSegmentHeaderLength bound the memory and the time that one frame can cost.
	MaxSegmentCount        = 2048
	maxSegmentHeaderLength = 256
)

// Offsets and flags in the TCP header.
const (
	tcpSequenceOffset = 4
	tcpFlagsOffset    = 13
	tcpChecksumOffset = 16

	tcpFlagPSH = 0x08
	tcpFlagECE = 0x40
	tcpFlagCWR = 0x80
)

// jumboOptionPrefix follows the next header field in a hop-by-hop header with only a jumbo payload option (RFC 2675).
var jumboOptionPrefix = []byte{0, 0xc2, 4}

// ParsePacket parses the IP packet of a frame into info, and returns it without padding. A packet for segmentation
// can be too long for its length field, which is then zero (BIG TCP); info.Length is its true length.
func ParsePacket(offload Header, data []byte, info *packet.Info) ([]byte, error) {
	const jumboHeaderLength = 8
	isOversized := offload.SegmentationType != unix.VIRTIO_NET_HDR_GSO_NONE && len(data) > math.MaxUint16
	if isOversized {
		extension := data[packet.IPv6HeaderLength:]
		if isIPv6(data) && data[6] == unix.IPPROTO_HOPOPTS &&
			bytes.HasPrefix(extension[1:], jumboOptionPrefix) {
			data[6] = extension[0]
			copy(data[jumboHeaderLength:], data[:packet.IPv6HeaderLength])
			data = data[jumboHeaderLength:]
		}
		setIPLength(data, min(len(data), math.MaxUint16))
	}
	if err := info.Parse(data); err != nil {
		return nil, err
	}
	if isOversized {
		info.Length = len(data)
	}
	return data[:info.Length], nil
}

// Segmenter collects complete IP packets. The zero value is empty.
type Segmenter struct {
	// Headroom is the number of unused bytes with which each element of Packets starts.
	Headroom int
	Packets  [][]byte
	// HasUnverifiedChecksums is true if the sender computed the transport checksum of one of Packets, which may be wrong.
	HasUnverifiedChecksums bool
	// memory holds the elements of Packets.
	memory []byte
}

// Reset empties s and invalidates its packets.
func (s *Segmenter) Reset() {
	*s = Segmenter{Headroom: s.Headroom, Packets: s.Packets[:0], memory: s.memory[:0]}
}

// AddCopy adds a copy of an IP packet to Packets.
func (s *Segmenter) AddCopy(data []byte) { s.addConcatenation(nil, data) }

// addConcatenation returns the added packet without its headroom.
func (s *Segmenter) addConcatenation(headers, payload []byte) []byte {
	start := len(s.memory)
	s.memory = append(append(slices.Grow(s.memory, s.Headroom)[:start+s.Headroom], headers...), payload...)
	s.Packets = append(s.Packets, s.memory[start:])
	return s.memory[start+s.Headroom:]
}

// AddPacket performs the offloads that the sender requested for a result of ParsePacket, and adds the outcome.
func (s *Segmenter) AddPacket(offload Header, linkHeaderLength int, data []byte, info *packet.Info) packet.DropReason {
	start := int(offload.ChecksumStart) - linkHeaderLength
	if offload.SegmentationType != unix.VIRTIO_NET_HDR_GSO_NONE {
		return s.addSegments(offload, start, data, info)
	}
	if offload.Flags&unix.VIRTIO_NET_HDR_F_NEEDS_CSUM != 0 {
		fieldOffset := start + int(offload.ChecksumOffset)
		if start < info.TransportOffset || fieldOffset+2 > len(data) ||
			info.IsICMP() && fieldOffset < info.TransportOffset+2 {
			return packet.DropMalformed // The checksum would overwrite a field by which the packet was classified.
		}
		// The field holds the sum of the pseudo-header.
		checksum := ^packet.Sum(data[start:], 0)
		// In UDP, zero means that there is no checksum. Only the field's offset identifies a datagram inside a tunnel.
		if checksum == 0 && offload.ChecksumOffset == udpChecksumOffset {
			checksum = 0xffff
		}
		binary.BigEndian.PutUint16(data[fieldOffset:], checksum)
	} else {
		s.HasUnverifiedChecksums = true
	}
	s.AddCopy(data)
	return packet.DropNone
}

// getSegmentationType returns the virtio segmentation type that applies to a packet.
func getSegmentationType(info *packet.Info) uint8 {
	switch {
	case info.IsFragment():
	case info.Protocol == packet.ProtocolUDP:
		return unix.VIRTIO_NET_HDR_GSO_UDP_L4
	case info.Protocol == packet.ProtocolTCP && info.Source.Is4():
		return unix.VIRTIO_NET_HDR_GSO_TCPV4
	case info.Protocol == packet.ProtocolTCP:
		return unix.VIRTIO_NET_HDR_GSO_TCPV6
	}
	return unix.VIRTIO_NET_HDR_GSO_NONE
}

// matchesSegmentationType reports whether the segmentation that offload requests applies to the packet info.
func matchesSegmentationType(offload Header, info *packet.Info) bool {
	applicable := getSegmentationType(info)
	requested := offload.SegmentationType &^ unix.VIRTIO_NET_HDR_GSO_ECN
	return applicable != unix.VIRTIO_NET_HDR_GSO_NONE && requested == applicable
}

// addSegments divides the payload of a TCP or UDP packet, which may be inside a tunnel, among packets with
// offload.SegmentLength bytes of it.
func (s *Segmenter) addSegments(offload Header, checksumStart int, data []byte, outer *packet.Info) packet.DropReason {
	inner, innerOffset := findSegmentedPacket(offload, checksumStart, data, outer)
	if !matchesSegmentationType(offload, &inner) {
		return packet.DropUnsupported
	}
	headers := data[:innerOffset+inner.PayloadOffset]
	payload := data[len(headers):]
	segmentLength := int(offload.SegmentLength)
	if len(payload) == 0 || len(payload) > segmentLength*MaxSegmentCount || len(headers) > maxSegmentHeaderLength {
		return packet.DropMalformed
	}
	for index := range (len(payload) + segmentLength - 1) / segmentLength {
		offset := index * segmentLength
		segment := s.addConcatenation(headers, payload[offset:min(offset+segmentLength, len(payload))])
		transport := finishIPHeader(segment[innerOffset:], &inner, index)
		if inner.Protocol == packet.ProtocolUDP {
			binary.BigEndian.PutUint16(transport[udpLengthOffset:], uint16(len(transport)))
		} else {
			advanceTCPHeader(transport, offload, offset, len(payload))
		}
		packet.SetTransportChecksum(transport, inner.Source, inner.Destination, inner.Protocol)
		if innerOffset > 0 {
			finishTunnelHeader(finishIPHeader(segment, outer, index), outer)
		}
	}
	return packet.DropNone
}

// finishIPHeader turns the copy of the IP header of the packet info into that of its segment with this index. It
// returns the part of segment that follows the IP headers.
func finishIPHeader(segment []byte, info *packet.Info, index int) []byte {
	if info.Source.Is4() {
		binary.BigEndian.PutUint16(segment[4:], uint16(info.FragmentID)+uint16(index))
	}
	setIPLength(segment, len(segment))
	return segment[info.TransportOffset:]
}

// advanceTCPHeader turns a copy of an unsegmented packet's header into that of the segment at payloadOffset.
func advanceTCPHeader(header []byte, offload Header, payloadOffset, payloadLength int) {
	sequence := header[tcpSequenceOffset:]
	binary.BigEndian.PutUint32(sequence, binary.BigEndian.Uint32(sequence)+uint32(payloadOffset))
	// Without the ECN offload the flag is a bit of the counter of Accurate ECN, which every segment carries.
	if payloadOffset > 0 && offload.SegmentationType&unix.VIRTIO_NET_HDR_GSO_ECN != 0 {
		header[tcpFlagsOffset] &^= tcpFlagCWR
	}
	if payloadOffset+int(offload.SegmentLength) < payloadLength {
		header[tcpFlagsOffset] &^= packet.TCPFin | tcpFlagPSH
	}
}

// setIPLength sets the length field, and any checksum, of the IP header of a packet of packetLength bytes.
func setIPLength(header []byte, packetLength int) {
	if isIPv6(header) {
		binary.BigEndian.PutUint16(header[4:], uint16(packetLength-packet.IPv6HeaderLength))
		return
	}
	binary.BigEndian.PutUint16(header[2:], uint16(packetLength))
	packet.SetIPv4Checksum(header)
}
