package guest

import (
	"encoding/binary"
	"net/netip"
	"time"

	"golang.org/x/net/ipv6"

	"fathom.example/fathom/internal/network/packet"
)

// AnnouncementInterval is the longest time between two transmissions of Link.BuildAnnouncements. Without them a
// guest's IPv6 default route expires.
const AnnouncementInterval = 10 * time.Minute

// Fields of IPv6 neighbor discovery (RFC 4861, RFC 8106). An option's second byte is its length in units of 8 bytes.
const (
	discoveryHopLimit     = 255
	routerLifetimeSeconds = 9000
	neighborFlagsOffset   = 4

	optionSourceMAC  = 1
	optionTargetMAC  = 2
	optionPrefix     = 3
	optionMTU        = 5
	optionDNSServer  = 25
	optionSearchList = 31

	prefixFlagOnLink      = 0x80
	routerFlagManaged     = 1 << 23
	routerFlagOther       = 1 << 22
	neighborFlagRouter    = 1 << 31
	neighborFlagSolicited = 1 << 30
	neighborFlagOverride  = 1 << 29
)

var allNodesMAC = MAC{0x33, 0x33, 0, 0, 0, 1}

func buildDiscoveryPacket(source, destination netip.Addr, messageType ipv6.ICMPType, parameter uint32, body []byte) []byte {
	data := packet.AppendICMP(nil, source, destination, uint8(messageType), 0, parameter, body)
	data[7] = discoveryHopLimit
	return data
}

func appendMACOption(body []byte, optionType byte) []byte {
	return append(append(body, optionType, 1), routerMAC[:]...)
}

func buildNeighborSolicitation(destination, target netip.Addr) []byte {
	body := appendMACOption(target.AsSlice(), optionSourceMAC)
	return buildDiscoveryPacket(LinkLocalRouter, destination, ipv6.ICMPTypeNeighborSolicitation, 0, body)
}

// answerNeighborSolicitation resolves the router and the global addresses outside the guest to routerMAC. Another
// link-local address can only be the guest's, because those are not routed.
func answerNeighborSolicitation(r *request) ([]byte, packet.DropReason) {
	if len(r.body) < 16 {
		return nil, packet.DropMalformed
	}
	target := netip.AddrFrom16([16]byte(r.body))
	if r.info.Source.IsUnspecified() {
		r.link.Neighbors.recordConflictCheck(target, r.sourceMAC)
	}
	isRouted := target == LinkLocalRouter || target.IsGlobalUnicast() && !target.Is4In6()
	if !isRouted || !isNeighborQuery(r.port, r.info.Source, target) {
		return nil, packet.DropNone
	}
	// A proxy's answer has no Override flag, so that the answer of a station with the address prevails (RFC 4861, 7.2.8).
	flags := uint32(neighborFlagSolicited)
	if isRouterAddress(r.port, target) {
		flags |= neighborFlagRouter | neighborFlagOverride
	}
	body := appendMACOption(target.AsSlice(), optionTargetMAC)
	return buildDiscoveryPacket(target, r.info.Source, ipv6.ICMPTypeNeighborAdvertisement, flags, body), packet.DropNone
}

// receiveNeighborAdvertisement learns the MAC of the target, which need not be the source of the packet.
func receiveNeighborAdvertisement(r *request) ([]byte, packet.DropReason) {
	if len(r.body) < 16 {
		return nil, packet.DropMalformed
	}
	target := netip.AddrFrom16([16]byte(r.body))
	flags := binary.BigEndian.Uint32(r.data[r.info.TransportOffset+neighborFlagsOffset:])
	if isAnnouncement := flags&(neighborFlagSolicited|neighborFlagOverride) == neighborFlagOverride; isAnnouncement {
		r.link.Neighbors.transferAddress(target, r.sourceMAC)
	}
	r.link.Neighbors.learnMAC(target, r.sourceMAC, basisEstablished, r.batch)
	return nil, packet.DropNone
}

func answerRouterSolicitation(r *request) ([]byte, packet.DropReason) {
	return r.link.advertiser.buildAdvertisement(), packet.DropNone
}
