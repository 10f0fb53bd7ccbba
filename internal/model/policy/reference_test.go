package policy

import (
	"net/netip"
	"slices"

	"fathom.example/fathom/internal/model/policy/policytest"
)

// referenceNetwork is a naive evaluator of the documented semantics.
type referenceNetwork struct {
	ports []referencePort
	rules []*policytest.Rule[uint32]
	// routes includes the subnets.
	routes []referenceRoute
}

type referencePort struct {
	id                    uint64
	addresses             []netip.Addr
	tags                  []uint32
	isBound, ipForwarding bool
}

type referenceRoute struct {
	prefix    netip.Prefix
	nextHopID uint64
	isSubnet  bool
}

func (n *referenceNetwork) findPort(matches func(referencePort) bool) *referencePort {
	if index := slices.IndexFunc(n.ports, matches); index >= 0 {
		return &n.ports[index]
	}
	return nil
}

func (n *referenceNetwork) findDestination(address netip.Addr) *referencePort {
	best := referenceRoute{}
	for _, route := range n.routes {
		if route.prefix.Contains(address) && route.isSubnet {
			return n.findPort(func(port referencePort) bool { return slices.Contains(port.addresses, address) })
		}
		if route.prefix.Contains(address) && route.prefix.Bits() > best.prefix.Bits() {
			best = route
		}
	}
	return n.findPort(func(port referencePort) bool { return port.id == best.nextHopID })
}

func (n *referenceNetwork) decide(
	direction policytest.Direction, target, remote *referencePort, remoteAddress netip.Addr, service Service,
) Decision {
	return Decision(policytest.Decide(slices.Values(n.rules), &policytest.Packet[uint32]{
		Direction: direction, Protocol: service.Protocol, Port: service.Port,
		RemoteAddress: remoteAddress, RemoteTags: remote.tags, TargetTags: target.tags,
	}))
}

// evaluate returns the ID of the destination port, or 0, and the expected explanation.
func (n *referenceNetwork) evaluate(
	sourceID uint64, sourceAddress, destinationAddress netip.Addr, traffic Traffic,
) (uint64, Explanation) {
	source := n.findPort(func(port referencePort) bool { return port.id == sourceID })
	destination := n.findDestination(destinationAddress)
	if source == nil || destination == nil || !source.ipForwarding && !slices.Contains(source.addresses, sourceAddress) {
		return 0, Explanation{}
	}
	result := Explanation{
		Egress:  n.decide(policytest.Egress, source, destination, destinationAddress, traffic.Service),
		Ingress: n.decide(policytest.Ingress, destination, source, sourceAddress, traffic.Service),
	}
	isSourceInternal := slices.ContainsFunc(n.routes, func(route referenceRoute) bool { return route.isSubnet && route.prefix.Contains(sourceAddress) })
	isPermittedReply := traffic.Reply && traffic.OpenerPortID == destination.id && (isSourceInternal || n.findDestination(sourceAddress) != nil) &&
		n.decide(policytest.Egress, destination, source, sourceAddress, traffic.Opening).Allowed &&
		n.decide(policytest.Ingress, source, destination, destinationAddress, traffic.Opening).Allowed
	if traffic.Guessed && (!result.Egress.Allowed || !result.Ingress.Allowed && result.Ingress.RuleID != 0) {
		isPermittedReply = false
	}
	result.Permitted = destination.isBound && (result.Egress.Allowed && result.Ingress.Allowed || isPermittedReply)
	return destination.id, result
}
