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
	default:
		return false
	}
	return true
}

func (p *tracedPacket) isAnsweredByAgent(tenant *model.Tenant, source model.Port) bool {
	destination := p.destinationAddress
	subnet, isInSubnet := tenant.SubnetOf(destination)
	isRouter := destination == linkLocalRouter || isInSubnet && destination == model.RouterAddress(subnet) &&
		slices.ContainsFunc(source.AppendAddresses(nil), subnet.Contains)
	switch p.service {
	case policy.Service{Protocol: unix.IPPROTO_ICMP}, policy.Service{Protocol: unix.IPPROTO_ICMPV6}:
		return isRouter
	case dhcpv4Service:
		return destination == limitedBroadcast || isRouter && destination.Is4()
	case dhcpv6Service:
		return destination == allDHCPv6Servers || destination == linkLocalRouter
	}
	return false
}
