package guest

import (
	"net/netip"
	"slices"

	"github.com/insomniacslk/dhcp/dhcpv4"
	"github.com/insomniacslk/dhcp/dhcpv6"
	"golang.org/x/net/ipv6"

	"fathom.example/fathom/internal/agent/core"
	"fathom.example/fathom/internal/network/packet"
)

// maxRequestLength is the longest IP packet that the virtual router answers: the MTU of an unconfigured guest.
const maxRequestLength = 1500

// LinkLocalRouter is the IPv6 default router of every guest.
var LinkLocalRouter = netip.MustParseAddr("fe80::1")

// service returns the IP packet that answers a request, or nil. body follows the request's UDP or ICMP header.
type service func(port *core.Port, info *packet.Info, body []byte) []byte

// findService returns the virtual router's service for a packet, or nil if the packet is to be forwarded.
func findService(port *core.Port, info *packet.Info) service {
	if info.Protocol == packet.ProtocolTCP || info.IsFragment() || info.Length > maxRequestLength {
		return nil
	}
	isForRouter := isRouterAddress(port, info.Destination)
	isUDP := info.Protocol == packet.ProtocolUDP
	isDiscovery := info.Source.Is6() && info.IsICMP() && info.TTL == discoveryHopLimit
	messageType := ipv6.ICMPType(info.ICMPType)
	switch {
	case isUDP && info.DestinationPort == dhcpv4.ServerPort && info.Source.Is4() && (isForRouter || info.Destination == limitedBroadcast):
		return answerDHCPv4
	case isUDP && info.DestinationPort == dhcpv6.DefaultServerPort && info.Destination == allDHCPv6Servers:
		return answerDHCPv6
	case isDiscovery && messageType == ipv6.ICMPTypeRouterSolicitation:
		return answerRouterSolicitation
	case isDiscovery && messageType == ipv6.ICMPTypeNeighborSolicitation:
		return answerNeighborSolicitation
	case isDiscovery && messageType >= ipv6.ICMPTypeRouterAdvertisement && messageType <= ipv6.ICMPTypeRedirect:
		return ignoreRequest // A guest's advertisements and redirects must not configure another guest.
	case isForRouter && info.IsEchoRequest():
		return answerEcho
	}
	return nil
}

func isRouterAddress(port *core.Port, address netip.Addr) bool {
	return address == LinkLocalRouter || slices.Contains(port.Routers, address)
}

func ignoreRequest(*core.Port, *packet.Info, []byte) []byte { return nil }

func answerEcho(_ *core.Port, info *packet.Info, body []byte) []byte {
	return packet.AppendEchoReply(nil, info.Destination, info.Source, info.EchoID, info.EchoSequence, body)
}
