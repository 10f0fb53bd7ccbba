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

// maxRequestLength is the longest IP packet that the virtual router answers, unless the port's MTU is higher. It is
// the MTU of an unconfigured guest.
const maxRequestLength = 1500

// LinkLocalRouter is the IPv6 default router of every guest.
var LinkLocalRouter = netip.MustParseAddr("fe80::1")

// GetDefaultRouter returns the next hop of the guest's default route for port.Addresses[index].
func GetDefaultRouter(port *core.Port, index int) netip.Addr {
	if port.Addresses[index].Is6() {
		return LinkLocalRouter
	}
	return port.Routers[index]
}

// request is a guest's packet for the virtual router.
type request struct {
	link      *Link
	port      *core.Port
	batch     *Batch
	sourceMAC MAC
	info      packet.Info
	// data is the IP packet. body follows its UDP or ICMP header.
	data, body []byte
	// isDeferred is true if the request cannot be answered until a probe has been answered or has timed out.
	isDeferred bool
}

// claimLease reports whether the sender of a DHCP request may lease address. It sets isDeferred if that is not known yet.
func (r *request) claimLease(address netip.Addr) bool {
	result := r.link.Neighbors.claimLease(address, r.sourceMAC, r.batch)
	if result == claimGranted {
		r.link.Neighbors.invalidateOtherMACs(r.sourceMAC)
	}
	r.isDeferred = r.isDeferred || result == claimPending
	return result == claimGranted
}

// service returns the IP packet that answers a request, or nil, and the reason if the request is invalid.
type service func(*request) ([]byte, packet.DropReason)

// findService returns the virtual router's service for a packet, or nil if the packet is to be forwarded.
func findService(port *core.Port, sourceMAC MAC, info *packet.Info, body []byte) service {
	if info.Protocol == packet.ProtocolTCP || info.Length > max(maxRequestLength, port.MTU) {
		return nil
	}
	if info.IsFragment() {
		mayBeEcho := info.IsEchoRequest() || info.IsICMP() && !info.HasTransportHeader()
		if mayBeEcho && port != unboundPort && isRouterAddress(port, info.Destination) {
			return answerEchoFragment
		}
		return nil
	}
	isUDP := info.Protocol == packet.ProtocolUDP
	isDiscovery := info.Source.Is6() && info.IsICMP() && info.TTL == discoveryHopLimit
	messageType := ipv6.ICMPType(info.ICMPType)
	switch {
	case isDiscovery && messageType == ipv6.ICMPTypeNeighborSolicitation:
		return answerNeighborSolicitation
	case port == unboundPort:
		return nil
	case isUDP && info.DestinationPort == dhcpv4.ServerPort && isForDHCPv4Server(port, sourceMAC, info, body):
		return answerDHCPv4
	case isUDP && info.DestinationPort == dhcpv6.DefaultServerPort &&
		(info.Destination == allDHCPv6Servers || info.Destination == LinkLocalRouter):
		return answerDHCPv6
	case isDiscovery && messageType == ipv6.ICMPTypeRouterSolicitation:
		return answerRouterSolicitation
	case isDiscovery && messageType == ipv6.ICMPTypeNeighborAdvertisement:
		return receiveNeighborAdvertisement
	case isDiscovery && (messageType == ipv6.ICMPTypeRouterAdvertisement || messageType == ipv6.ICMPTypeRedirect):
		return refuseRequest // A guest must not configure another guest.
	case info.IsEchoRequest() && isRouterAddress(port, info.Destination):
		return answerEcho
	}
	return nil
}

// isRouterSegment reports whether a packet is for the virtual router's TCP stack. One with a forged source is left to be dropped.
func isRouterSegment(port *core.Port, info *packet.Info) bool {
	if info.Protocol != packet.ProtocolTCP || !slices.Contains(port.Routers, info.Destination) || info.IsFragment() {
		return false
	}
	return port.HasResolver && (slices.Contains(port.Addresses, info.Source) || port.Message.IpForwarding) ||
		port.IsHealthCheckTarget(netip.AddrPortFrom(info.Source, info.SourcePort))
}

func isRouterAddress(port *core.Port, address netip.Addr) bool {
	return address == LinkLocalRouter || slices.Contains(port.Routers, address)
}

func refuseRequest(*request) ([]byte, packet.DropReason) { return nil, packet.DropUnsupported }

func answerEcho(r *request) ([]byte, packet.DropReason) {
	info := &r.info
	return packet.AppendEchoReply(nil, info.Destination, info.Source, info.EchoID, info.EchoSequence, r.body), packet.DropNone
}

func answerEchoFragment(r *request) ([]byte, packet.DropReason) {
	return packet.BuildEchoReplyFragment(r.data, &r.info), packet.DropNone
}
