package guest

import (
	"encoding/binary"

	"golang.org/x/sys/unix"

	"fathom.example/fathom/internal/network/packet"
)

// These limits bound the memory and the time that one frame can cost.
const (
	maxSegmentCount        = 2048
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

// addPacket performs the offloads that the guest requested for the IP packet in data, and adds the result.
func (b *Batch) addPacket(offload offloadHeader, data []byte, info *packet.Info) packet.DropReason {
	if offload.segmentationType != unix.VIRTIO_NET_HDR_GSO_NONE {
		return b.addSegments(offload, data, info)
	}
	if offload.flags&unix.VIRTIO_NET_HDR_F_NEEDS_CSUM != 0 {
		start := int(offload.checksumStart) - ethernetHeaderLength
		fieldOffset := start + int(offload.checksumOffset)
		if start < info.TransportOffset || fieldOffset+2 > len(data) || info.IsICMP() && fieldOffset < info.TransportOffset+2 {
			return packet.DropMalformed // The checksum would overwrite a field by which the packet was classified.
		}
		// The field holds the sum of the pseudo-header.
		checksum := ^packet.Sum(data[start:], 0)
		if checksum == 0 && info.Protocol == packet.ProtocolUDP {
			checksum = 0xffff
		}
		binary.BigEndian.PutUint16(data[fieldOffset:], checksum)
	}
	b.AddCopy(data)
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

// addSegments divides the payload of a TCP or UDP packet among packets with offload.segmentLength bytes of it.
func (b *Batch) addSegments(offload offloadHeader, data []byte, info *packet.Info) packet.DropReason {
	headers, payload, segmentLength := data[:info.PayloadOffset], data[info.PayloadOffset:], int(offload.segmentLength)
	if offload.segmentationType&^unix.VIRTIO_NET_HDR_GSO_ECN != getSegmentationType(info) || getSegmentationType(info) == unix.VIRTIO_NET_HDR_GSO_NONE {
		return packet.DropUnsupported
	}
	if len(payload) == 0 || len(payload) > segmentLength*maxSegmentCount || len(headers) > maxSegmentHeaderLength {
		return packet.DropMalformed
	}
	for index, offset := uint16(0), 0; offset < len(payload); index, offset = index+1, offset+segmentLength {
		start, end := len(b.memory), min(offset+segmentLength, len(payload))
		b.memory = append(append(b.memory, headers...), payload[offset:end]...)
		segment := b.memory[start:]
		if info.Source.Is4() {
			binary.BigEndian.PutUint16(segment[4:], uint16(info.FragmentID)+index)
		}
		setIPLength(segment, len(segment))
		transport := segment[info.TransportOffset:]
		if info.Protocol == packet.ProtocolUDP {
			binary.BigEndian.PutUint16(transport[4:], uint16(len(transport)))
		} else {
			advanceTCPHeader(transport, offset, end == len(payload))
		}
		packet.SetTransportChecksum(transport, info.Source, info.Destination, info.Protocol)
		b.Packets = append(b.Packets, segment)
	}
	return packet.DropNone
}

// advanceTCPHeader turns a copy of an unsegmented packet's header into that of the segment at payloadOffset.
func advanceTCPHeader(header []byte, payloadOffset int, isLast bool) {
	binary.BigEndian.PutUint32(header[tcpSequenceOffset:], binary.BigEndian.Uint32(header[tcpSequenceOffset:])+uint32(payloadOffset))
	if payloadOffset > 0 {
		header[tcpFlagsOffset] &^= tcpFlagCWR
	}
	if !isLast {
		header[tcpFlagsOffset] &^= packet.TCPFin | tcpFlagPSH
	}
}

// setIPLength sets the length field, and any checksum, of the IP header of a packet of packetLength bytes.
func setIPLength(header []byte, packetLength int) {
	if getEtherType(header) == etherTypeIPv6 {
		binary.BigEndian.PutUint16(header[4:], uint16(packetLength-packet.IPv6HeaderLength))
		return
	}
	binary.BigEndian.PutUint16(header[2:], uint16(packetLength))
	packet.SetIPv4Checksum(header)
}
