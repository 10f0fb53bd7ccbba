package virtio

import (
	"encoding/binary"
	"math"

	"golang.org/x/sys/unix"

	"fathom.example/fathom/internal/network/packet"
)

// Offsets and flags in the UDP and GRE headers.
const (
	udpLengthOffset   = 4
	udpChecksumOffset = 6
	greChecksumOffset = 4
	greFlagChecksum   = 0x80
)

// findSegmentedPacket returns the IP packet whose payload is to be segmented, and its offset in data. That is outer
// itself unless the sender uses tunnel offload. The result is zero for an unsupported tunnel.
//
// A packet socket reports only the offset of the inner transport header. The inner packet is therefore the one that
// has its transport header there and ends with data, whichever encapsulation precedes it.
func findSegmentedPacket(offload Header, transportOffset int, data []byte, outer *packet.Info) (inner packet.Info, offset int) {
	if offload.Flags&unix.VIRTIO_NET_HDR_F_NEEDS_CSUM == 0 || transportOffset <= outer.TransportOffset {
		return *outer, 0
	}
	if !isTunnelProtocol(outer.Protocol) || outer.IsFragment() || transportOffset > min(len(data), maxSegmentHeaderLength) {
		return packet.Info{}, 0
	}
	for offset = transportOffset - packet.IPv4HeaderLength; offset >= outer.PayloadOffset; offset -= 4 {
		if parseInnerPacket(data[offset:], &inner) && offset+inner.TransportOffset == transportOffset {
			return inner, offset
		}
	}
	return packet.Info{}, 0
}

// parseInnerPacket reports whether data is exactly one IP packet, without modifying it. A packet that is too long for
// its length field is recognized by its other fields.
func parseInnerPacket(data []byte, info *packet.Info) bool {
	if len(data) <= math.MaxUint16 {
		return info.Parse(data) == nil && info.Length == len(data)
	}
	headers := [maxSegmentHeaderLength]byte(data)
	setIPLength(headers[:], len(headers))
	err := info.Parse(headers[:])
	info.Length = len(data)
	return err == nil
}

func isTunnelProtocol(protocol uint8) bool {
	switch protocol {
	case unix.IPPROTO_UDP, unix.IPPROTO_GRE, unix.IPPROTO_IPIP, unix.IPPROTO_IPV6:
		return true
	}
	return false
}

// finishTunnelHeader sets the length and any checksum in the header with which tunnel, the payload of outer, starts.
func finishTunnelHeader(tunnel []byte, outer *packet.Info) {
	switch {
	case outer.Protocol == unix.IPPROTO_UDP:
		binary.BigEndian.PutUint16(tunnel[udpLengthOffset:], uint16(len(tunnel)))
		if binary.BigEndian.Uint16(tunnel[udpChecksumOffset:]) != 0 {
			packet.SetTransportChecksum(tunnel, outer.Source, outer.Destination, outer.Protocol)
		}
	case outer.Protocol == unix.IPPROTO_GRE && tunnel[0]&greFlagChecksum != 0:
		binary.BigEndian.PutUint16(tunnel[greChecksumOffset:], 0)
		binary.BigEndian.PutUint16(tunnel[greChecksumOffset:], ^packet.Sum(tunnel, 0))
	}
}
