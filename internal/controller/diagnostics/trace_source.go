package diagnostics

// Some packets never leave their host: guest.findService answers them, or the agent's sender drops them.

import (
	"net/netip"
	"slices"

	"golang.org/x/sys/unix"

	fathomv1 "fathom.example/fathom/api/fathom/v1"
	"fathom.example/fathom/internal/model"
	"fathom.example/fathom/internal/model/policy"
	"fathom.example/fathom/internal/network/packet"
)

// localPath is the TraceResponse.Path of a packet that the source's agent answers.
const localPath = "local"

var (
	linkLocalRouter  = netip.MustParseAddr("fe80::1")
	allDHCPv6Servers = netip.MustParseAddr("ff02::1:2")
	limitedBroadcast = netip.MustParseAddr("255.255.255.255")
	dnsUDPService    = policy.Service{Protocol: unix.IPPROTO_UDP, Port: 53}
	dnsTCPService    = policy.Service{Protocol: unix.IPPROTO_TCP, Port: 53}
	dhcpv4Service    = policy.Service{Protocol: unix.IPPROTO_UDP, Port: 67}
	dhcpv6Service    = policy.Service{Protocol: unix.IPPROTO_UDP, Port: 547}
)

// evaluateAtSource sets the verdict of response, and returns true, if the agent of source does not forward the packet.
func (p *tracedPacket) evaluateAtSource(tenant *model.Tenant, source model.Port, response *fathomv1.TraceResponse) bool {
	switch {
	case p.isAnsweredByAgent(tenant, source):
		response.Verdict, response.Path = "deliver", localPath
	case p.destinationAddress.IsMulticast() || p.destinationAddress == limitedBroadcast:
		response.Reason = packet.DropUnsupported.String()
	case !p.mayUseSourceAddress(tenant, source):
		response.Reason = policy.SpoofedSource.String()
	default:
		return false
	}
	return true
}

// mayUseSourceAddress is the agent's source check.
func (p *tracedPacket) mayUseSourceAddress(tenant *model.Tenant, source model.Port) bool {
	selector := p.findSourceBalancer(tenant, source)
	return source.HasAddress(p.sourceAddress) || source.IPForwarding() || selector != nil && selector.IsPassthrough
}

// findSourceBalancer returns a load balancer of source with the packet's source address and protocol, or nil. It prefers one
// with passthrough, because only those let the guest use that address.
func (p *tracedPacket) findSourceBalancer(tenant *model.Tenant, source model.Port) (found *model.Balancer) {
	for _, selector := range tenant.ListBalancersByAddress(p.sourceAddress) {
		if source.CanServe(selector) && selector.MatchesService(p.service.Protocol, getFirstPort(selector)) && (found == nil || selector.IsPassthrough) {
			found = selector
		}
	}
	return found
}

func (p *tracedPacket) isAnsweredByAgent(tenant *model.Tenant, source model.Port) bool {
	destination := p.destinationAddress
	subnet, isInSubnet := tenant.SubnetOf(destination)
	isRouter := destination == linkLocalRouter || isInSubnet && destination == model.RouterAddress(subnet) &&
		slices.ContainsFunc(source.AppendAddresses(nil), subnet.Contains)
	switch p.service {
	case policy.Service{Protocol: unix.IPPROTO_ICMP}, policy.Service{Protocol: unix.IPPROTO_ICMPV6}:
		return isRouter
	case dnsUDPService, dnsTCPService:
		return isRouter && destination != linkLocalRouter && (source.HasAddress(p.sourceAddress) || source.IPForwarding())
	case dhcpv4Service:
		return destination == limitedBroadcast || isRouter && destination.Is4()
	case dhcpv6Service:
		return destination == allDHCPv6Servers || destination == linkLocalRouter
	}
	return false
}
