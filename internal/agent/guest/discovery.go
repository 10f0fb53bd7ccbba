package guest

import (
	"encoding/binary"
	"math"
	"net/netip"
	"slices"
	"time"

	"golang.org/x/net/ipv6"

	"fathom.example/fathom/internal/agent/core"
	"fathom.example/fathom/internal/network/geneve"
	"fathom.example/fathom/internal/network/packet"
)

// AnnouncementInterval is the longest time between two transmissions of Link.BuildAnnouncements. Without them a
// guest's IPv6 default route expires.
const AnnouncementInterval = 10 * time.Minute

// Fields of IPv6 neighbor discovery (RFC 4861). An option's second byte is its length in units of 8 bytes.
const (
	discoveryHopLimit     = 255
	routerLifetimeSeconds = 9000

	optionSourceMAC = 1
	optionTargetMAC = 2
	optionPrefix    = 3
	optionMTU       = 5

	prefixFlagOnLink      = 0x80
	routerFlagManaged     = 1 << 23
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

func buildNeighborSolicitation(target netip.Addr) []byte {
	body := appendMACOption(target.AsSlice(), optionSourceMAC)
	return buildDiscoveryPacket(LinkLocalRouter, netip.IPv6LinkLocalAllNodes(), ipv6.ICMPTypeNeighborSolicitation, 0, body)
}

// answerNeighborSolicitation resolves the router and every global address but the guest's own to routerMAC.
func answerNeighborSolicitation(port *core.Port, info *packet.Info, body []byte) []byte {
	if len(body) < 16 {
		return nil
	}
	target := netip.AddrFrom16([16]byte(body))
	if !isNeighborQuery(port, info.Source, target) || target.Is4In6() || !target.IsGlobalUnicast() && target != LinkLocalRouter {
		return nil
	}
	flags := uint32(neighborFlagSolicited | neighborFlagOverride)
	if isRouterAddress(port, target) {
		flags |= neighborFlagRouter
	}
	return buildDiscoveryPacket(target, info.Source, ipv6.ICMPTypeNeighborAdvertisement, flags, appendMACOption(target.AsSlice(), optionTargetMAC))
}

func answerRouterSolicitation(port *core.Port, _ *packet.Info, _ []byte) []byte {
	return buildRouterAdvertisement(port)
}

// buildRouterAdvertisement returns nil for a port without an IPv6 address. Prefixes are not marked for
// autoconfiguration, because a port may send only from its own addresses, which DHCPv6 assigns.
func buildRouterAdvertisement(port *core.Port) []byte {
	if !slices.ContainsFunc(port.Addresses, netip.Addr.Is6) {
		return nil
	}
	body := appendMACOption(make([]byte, 8), optionSourceMAC) // The reachable time and the retransmission timer are unspecified.
	body = binary.BigEndian.AppendUint32(append(body, optionMTU, 1, 0, 0), geneve.TenantMTU)
	for index, subnet := range port.Subnets {
		if subnet.Addr().Is6() && slices.Index(port.Subnets, subnet) == index {
			body = append(body, optionPrefix, 4, byte(subnet.Bits()), prefixFlagOnLink)
			body = binary.BigEndian.AppendUint64(body, math.MaxUint64) // Both lifetimes are infinite.
			body = append(append(body, 0, 0, 0, 0), subnet.Masked().Addr().AsSlice()...)
		}
	}
	const parameter = packet.DefaultTTL<<24 | routerFlagManaged | routerLifetimeSeconds
	return buildDiscoveryPacket(LinkLocalRouter, netip.IPv6LinkLocalAllNodes(), ipv6.ICMPTypeRouterAdvertisement, parameter, body)
}
