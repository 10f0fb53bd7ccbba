// Package virtio performs the segmentation and checksum offloads of packet sockets and TUN devices. Their frames are a
// virtio_net_hdr, a link header, which is empty for a TUN device, and an IP packet.
package virtio

import "encoding/binary"

// HeaderLength is that of an encoded Header.
const HeaderLength = 10

// Header is a virtio_net_hdr. Its offsets are relative to the link header.
type Header struct {
	Flags, SegmentationType       uint8
	HeaderLength, SegmentLength   uint16
	ChecksumStart, ChecksumOffset uint16
}

// ParseHeader requires len(frame) >= HeaderLength.
func ParseHeader(frame []byte) Header {
	native := binary.NativeEndian
	return Header{
		Flags: frame[0], SegmentationType: frame[1],
		HeaderLength: native.Uint16(frame[2:]), SegmentLength: native.Uint16(frame[4:]),
		ChecksumStart: native.Uint16(frame[6:]), ChecksumOffset: native.Uint16(frame[8:]),
	}
}

// AppendTo appends the header in native byte order.
func (h Header) AppendTo(buffer []byte) []byte {
	buffer = append(buffer, h.Flags, h.SegmentationType)
	for _, field := range [...]uint16{h.HeaderLength, h.SegmentLength, h.ChecksumStart, h.ChecksumOffset} {
		buffer = binary.NativeEndian.AppendUint16(buffer, field)
	}
	return buffer
}

func isIPv6(ipPacket []byte) bool { return ipPacket[0]>>4 != 4 }
