package virtio

import (
	"bytes"
	"encoding/binary"
	"math"

	"golang.org/x/sys/unix"

	"fathom.example/fathom/internal/network/packet"
)

const (
	maxCoalescedCount = 128
	// maxCoalescedLength keeps an Ethernet frame below the default gso_max_size, at which the kernel would segment it again.
	maxCoalescedLength = math.MaxUint16 - 14
)

// Coalescer builds frames. Consecutive segments of one TCP connection become one frame with segmentation offload, which the
// receiver's stack processes once. The kernel segments it again for a device without that offload. The zero value is ready
// for use; it is not safe for concurrent use.
type Coalescer struct {
	// TrustsChecksums skips the verification of the packets' checksums.
	TrustsChecksums bool

	frames  [][][]byte
	parts   [][]byte
	headers []byte
}

// Coalesce returns the frames for packets, which must be valid IP packets, with the link header of their family. A frame is the
// concatenation of its headers and of the rest of each packet. It refers to the packets, and is valid until the next call.
func (c *Coalescer) Coalesce(packets [][]byte, ipv4LinkHeader, ipv6LinkHeader []byte) [][][]byte {
	c.frames = c.frames[:0]
	c.parts = c.parts[:0]
	c.headers = c.headers[:0]
	for len(packets) > 0 {
		first := packets[0]
		headerStart := len(c.headers)
		partStart := len(c.parts)
		linkHeader := ipv4LinkHeader
		if isIPv6(first) {
			linkHeader = ipv6LinkHeader
		}
		var info packet.Info
		count, length := c.measureTCPRun(packets, &info)
		sharedLength := 0
		if count == 1 {
			c.headers = append(Header{}.AppendTo(c.headers), linkHeader...)
		} else {
			sharedLength = info.PayloadOffset
			c.appendCoalescedHeaders(linkHeader, first, packets[count-1], &info, length)
		}
		c.parts = append(c.parts, c.headers[headerStart:])
		for _, data := range packets[:count] {
			c.parts = append(c.parts, data[sharedLength:])
		}
		c.frames = append(c.frames, c.parts[partStart:])
		packets = packets[count:]
	}
	return c.frames
}

// appendCoalescedHeaders appends all headers of the IP packet of length bytes that joins the segments first to last.
func (c *Coalescer) appendCoalescedHeaders(linkHeader, first, last []byte, info *packet.Info, length int) {
	header := Header{
		Flags:            unix.VIRTIO_NET_HDR_F_NEEDS_CSUM,
		SegmentationType: getSegmentationType(info),
		HeaderLength:     uint16(len(linkHeader) + info.PayloadOffset),
		SegmentLength:    uint16(info.Length - info.PayloadOffset),
		ChecksumStart:    uint16(len(linkHeader) + info.TransportOffset),
		ChecksumOffset:   tcpChecksumOffset,
	}
	c.headers = append(append(header.AppendTo(c.headers), linkHeader...), first[:info.PayloadOffset]...)
	ipHeader := c.headers[len(c.headers)-info.PayloadOffset:]
	setIPLength(ipHeader, length)
	tcpHeader := ipHeader[info.TransportOffset:]
	tcpHeader[tcpFlagsOffset] = last[info.TransportOffset+tcpFlagsOffset]
	binary.BigEndian.PutUint16(tcpHeader[tcpChecksumOffset:], sumPseudoHeader(info, length))
}

// measureTCPRun returns how many leading packets, at least 1, can be joined so that segmentation restores them
// exactly. For a count above 1, length is that of the joined IP packet and info describes the first segment.
func (c *Coalescer) measureTCPRun(packets [][]byte, info *packet.Info) (count, length int) {
	first := packets[0]
	if len(packets) == 1 || info.Parse(first) != nil || info.Protocol != packet.ProtocolTCP || info.IsFragment() ||
		info.TransportOffset != packet.GetIPHeaderLength(info.Source) || info.Length != len(first) ||
		info.TCPFlags&^tcpFlagECE != packet.TCPAck || !c.hasValidChecksums(first, info) {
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
			!c.hasValidChecksums(next, info) {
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

// hasValidChecksums guards coalescing, because the receiver does not verify the checksum of a joined packet.
func (c *Coalescer) hasValidChecksums(data []byte, info *packet.Info) bool {
	if c.TrustsChecksums {
		return true
	}
	return packet.Sum(data[info.TransportOffset:], sumPseudoHeader(info, len(data))) == 0xffff &&
		(info.Source.Is6() || packet.Sum(data[:info.TransportOffset], 0) == 0xffff)
}

func sumPseudoHeader(info *packet.Info, packetLength int) uint16 {
	return packet.SumPseudoHeader(info.Source, info.Destination, packet.ProtocolTCP, packetLength-info.TransportOffset)
}
