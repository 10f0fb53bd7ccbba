package guest

import (
	"encoding/binary"
	"net/netip"
	"slices"

	"fathom.example/fathom/internal/network/virtio"
)

// A frame is a virtio_net_hdr in native byte order, an Ethernet header and a payload.
const (
	ethernetHeaderLength = 14
	frameHeaderLength    = virtio.HeaderLength + ethernetHeaderLength

	etherTypeIPv4 = 0x0800
	etherTypeARP  = 0x0806
	etherTypeIPv6 = 0x86dd
)

// MAC is an Ethernet address.
type MAC = [6]byte

var (
	// routerMAC is the address of every neighbor of every guest. It is the same on all hosts, so a guest's neighbor
	// cache stays valid when it or a peer moves.
	routerMAC    = MAC{0x0e, 0xfa, 0x70, 0, 0, 1}
	broadcastMAC = MAC{0xff, 0xff, 0xff, 0xff, 0xff, 0xff}
)

// frameHeader is everything in a frame before the ARP or IP packet.
type frameHeader struct {
	offload             virtio.Header
	destination, source MAC
	etherType           uint16
}

// parseFrameHeader requires len(frame) >= frameHeaderLength.
func parseFrameHeader(frame []byte) frameHeader {
	return frameHeader{
		offload:     virtio.ParseHeader(frame),
		destination: MAC(frame[10:]), source: MAC(frame[16:]), etherType: binary.BigEndian.Uint16(frame[22:]),
	}
}

func (h frameHeader) appendTo(buffer []byte) []byte {
	return appendEthernetHeader(h.offload.AppendTo(buffer), h.destination, h.source, h.etherType)
}

func appendEthernetHeader(buffer []byte, destination, source MAC, etherType uint16) []byte {
	return binary.BigEndian.AppendUint16(append(append(buffer, destination[:]...), source[:]...), etherType)
}

func getEtherType(ipPacket []byte) uint16 {
	if ipPacket[0]>>4 == 4 {
		return etherTypeIPv4
	}
	return etherTypeIPv6
}

// Frame is a frame for a guest: the concatenation of its elements. The first holds headers, and each further one
// holds the rest of one packet.
type Frame = [][]byte

// buildIPFrame returns a frame with an IP packet from the virtual router for the station at mac. A packet for all nodes
// gets their group MAC instead, because some stacks discard a unicast frame for an address other than their own.
func buildIPFrame(mac MAC, ipPacket []byte) Frame {
	switch GetDestination(ipPacket) {
	case limitedBroadcast:
		mac = broadcastMAC
	case netip.IPv6LinkLocalAllNodes():
		mac = allNodesMAC
	}
	return buildFrame(mac, getEtherType(ipPacket), ipPacket)
}

// buildFrame returns a frame from the virtual router, without offloads.
func buildFrame(destination MAC, etherType uint16, payloadParts ...[]byte) Frame {
	header := frameHeader{destination: destination, source: routerMAC, etherType: etherType}
	return Frame{header.appendTo(nil), slices.Concat(payloadParts...)}
}
