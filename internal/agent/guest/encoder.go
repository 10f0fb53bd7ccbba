package guest

import (
	"bytes"
	"encoding/binary"
	"math"

	"golang.org/x/sys/unix"

	"fathom.example/fathom/internal/network/packet"
)

const (
	maxCoalescedCount = 128
	// maxCoalescedLength keeps a frame below the default gso_max_size, at which the kernel would segment it again.
	maxCoalescedLength = math.MaxUint16 - ethernetHeaderLength
)

// Encoder builds the frames for packets to a guest. Consecutive segments of one TCP connection become one frame with
// segmentation offload, which the guest's stack processes once. The kernel segments it again for a guest without that
// offload. The zero value is ready for use; it is not safe for concurrent use.
type Encoder struct {
	// TrustsChecksums skips the verification of the packets' checksums.
	TrustsChecksums bool

	frames  []Frame
	parts   [][]byte
	headers []byte
}

// Encode returns the frames for packets, which must be valid IP packets. The frames refer to the packets, and
// are valid until the next call.
func (e *Encoder) Encode(destination MAC, packets [][]byte) []Frame {
	e.frames = e.frames[:0]
	e.parts = e.parts[:0]
	e.headers = e.headers[:0]
	for len(packets) > 0 {
		first := packets[0]
		headerStart := len(e.headers)
		partStart := len(e.parts)
		header := frameHeader{destination: destination, source: routerMAC, etherType: getEtherType(first)}
		var info packet.Info
		count, length := e.measureTCPRun(packets, &info)
		sharedLength := 0
		if count == 1 {
			e.headers = header.appendTo(e.headers)
		} else {
			sharedLength = info.PayloadOffset
			e.appendCoalescedHeaders(header, first, packets[count-1], &info, length)
		}
		e.parts = append(e.parts, e.headers[headerStart:])
		for _, data := range packets[:count] {
			e.parts = append(e.parts, data[sharedLength:])
		}
		e.frames = append(e.frames, e.parts[partStart:])
		packets = packets[count:]
	}
	return e.frames
}

// appendCoalescedHeaders appends all headers of the IP packet of length bytes that joins the segments first to last.
func (e *Encoder) appendCoalescedHeaders(header frameHeader, first, last []byte, info *packet.Info, length int) {
	header.offloadHeader = offloadHeader{
		flags:            unix.VIRTIO_NET_HDR_F_NEEDS_CSUM,
		segmentationType: getSegmentationType(info),
		headerLength:     uint16(ethernetHeaderLength + info.PayloadOffset),
		segmentLength:    uint16(info.Length - info.PayloadOffset),
		checksumStart:    uint16(ethernetHeaderLength + info.TransportOffset),
		checksumOffset:   tcpChecksumOffset,
	}
	e.headers = append(header.appendTo(e.headers), first[:info.PayloadOffset]...)
	ipHeader := e.headers[len(e.headers)-info.PayloadOffset:]
	setIPLength(ipHeader, length)
	tcpHeader := ipHeader[info.TransportOffset:]
	tcpHeader[tcpFlagsOffset] = last[info.TransportOffset+tcpFlagsOffset]
	binary.BigEndian.PutUint16(tcpHeader[tcpChecksumOffset:], sumPseudoHeader(info, length))
}

// measureTCPRun returns how many leading packets, at least 1, can be joined so that segmentation restores them
// exactly. For a count above 1, length is that of the joined IP packet and info describes the first segment.
func (e *Encoder) measureTCPRun(packets [][]byte, info *packet.Info) (count, length int) {
	first := packets[0]
	if len(packets) == 1 || info.Parse(first) != nil || info.Protocol != packet.ProtocolTCP || info.IsFragment() ||
		info.TransportOffset != packet.GetIPHeaderLength(info.Source) || info.Length != len(first) ||
		info.TCPFlags&^tcpFlagECE != packet.TCPAck || !e.hasValidChecksums(first, info) {
		return 1, 0
	}
	firstHeader := first[info.TransportOffset:info.PayloadOffset]
	count = 1
	length = len(first)
	for count < min(len(packets), maxCoalescedCount) {
		next := packets[count]
		payloadLength := len(next) - info.PayloadOffset
		if payloadLength <= 0 || len(next) > len(first) || length+payloadLength > maxCoalescedLength ||
			!continuesIPHeader(first, next, info, count) ||
			!continuesTCPHeader(firstHeader, next[info.TransportOffset:info.PayloadOffset], length-info.PayloadOffset) ||
			!e.hasValidChecksums(next, info) {
			break
		}
		count++
		length += payloadLength
		if len(next) < len(first) || next[info.TransportOffset+tcpFlagsOffset]&tcpFlagPSH != 0 {
			break
		}
	}
	return count, length
}

// continuesIPHeader reports whether next has the IP header that segmentation gives the segment at index.
func continuesIPHeader(first, next []byte, info *packet.Info, index int) bool {
	if info.Source.Is6() {
		return bytes.Equal(first[:4], next[:4]) && bytes.Equal(first[6:40], next[6:40]) &&
			int(binary.BigEndian.Uint16(next[4:])) == len(next)-packet.IPv6HeaderLength
	}
	return bytes.Equal(first[:2], next[:2]) && bytes.Equal(first[6:10], next[6:10]) && bytes.Equal(first[12:20], next[12:20]) &&
		int(binary.BigEndian.Uint16(next[2:])) == len(next) &&
		binary.BigEndian.Uint16(next[4:]) == uint16(info.FragmentID)+uint16(index)
}

// continuesTCPHeader reports whether the header next is that of the segment payloadOffset bytes after first.
func continuesTCPHeader(first, next []byte, payloadOffset int) bool {
	expectedSequence := binary.BigEndian.Uint32(first[tcpSequenceOffset:]) + uint32(payloadOffset)
	return binary.BigEndian.Uint32(next[tcpSequenceOffset:]) == expectedSequence &&
		next[tcpFlagsOffset]&^tcpFlagPSH == first[tcpFlagsOffset] &&
		bytes.Equal(first[:4], next[:4]) && bytes.Equal(first[8:13], next[8:13]) &&
		bytes.Equal(first[14:16], next[14:16]) &&
		bytes.Equal(first[18:], next[18:])
}

// hasValidChecksums guards coalescing, because the guest does not verify the checksum of a joined packet.
func (e *Encoder) hasValidChecksums(data []byte, info *packet.Info) bool {
	if e.TrustsChecksums {
		return true
	}
	return packet.Sum(data[info.TransportOffset:], sumPseudoHeader(info, len(data))) == 0xffff &&
		(info.Source.Is6() || packet.Sum(data[:info.TransportOffset], 0) == 0xffff)
}

func sumPseudoHeader(info *packet.Info, packetLength int) uint16 {
	return packet.SumPseudoHeader(info.Source, info.Destination, packet.ProtocolTCP, packetLength-info.TransportOffset)
}
