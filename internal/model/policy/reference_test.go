package policy

import (
	"net/netip"
	"slices"
)

// referenceNetwork is a naive evaluator of the documented semantics.
type referenceNetwork struct {
	ports []referencePort
	rules []referenceRule
	// routes includes the subnets.
	routes []referenceRoute
}

type referencePort struct {
	id                    uint64
	addresses             []netip.Addr
	tags                  []uint32
	isBound, ipForwarding bool
}

type referenceRule struct {
	id                     uint64
	priority               uint32
	egress, deny           bool
	remoteInternal         bool
	protocol               uint8
	portRanges             [][2]uint16
	remotePrefixes         []netip.Prefix
	remoteTags, targetTags []uint32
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
	egress bool, target, remote *referencePort, remoteAddress netip.Addr, service Service,
) Decision {
	hasTag := func(tags []uint32, port *referencePort) bool {
		return slices.ContainsFunc(tags, func(tag uint32) bool { return slices.Contains(port.tags, tag) })
	}
	isInternal := slices.ContainsFunc(n.routes, func(route referenceRoute) bool {
		return route.isSubnet && route.prefix.Contains(remoteAddress)
	})
	decision := Decision{Allowed: egress}
	bestRank := []uint64{1 << 16}
	for _, rule := range n.rules {
		isMatch := rule.egress == egress &&
			(rule.protocol == 0 || rule.protocol == service.Protocol) &&
			(len(rule.portRanges) == 0 ||
				slices.ContainsFunc(rule.portRanges, func(r [2]uint16) bool { return r[0] <= service.Port && service.Port <= r[1] })) &&
			(len(rule.targetTags) == 0 || hasTag(rule.targetTags, target)) &&
			(len(rule.remoteTags)+len(rule.remotePrefixes) == 0 && !rule.remoteInternal ||
				rule.remoteInternal && isInternal || hasTag(rule.remoteTags, remote) ||
				slices.ContainsFunc(rule.remotePrefixes, func(prefix netip.Prefix) bool { return prefix.Contains(remoteAddress) }))
		rank := []uint64{uint64(rule.priority), map[bool]uint64{true: 0, false: 1}[rule.deny], rule.id}
		if isMatch && slices.Compare(rank, bestRank) < 0 {
			decision = Decision{Allowed: !rule.deny, RuleID: rule.id}
			bestRank = rank
		}
	}
	return decision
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
		Egress:  n.decide(true, source, destination, destinationAddress, traffic.Service),
		Ingress: n.decide(false, destination, source, sourceAddress, traffic.Service),
	}
	isPermittedReply := traffic.Reply && traffic.OpenerPortID == destination.id &&
		n.decide(true, destination, source, sourceAddress, traffic.Opening).Allowed &&
		n.decide(false, source, destination, destinationAddress, traffic.Opening).Allowed
	if traffic.Guessed && (!result.Egress.Allowed || !result.Ingress.Allowed && result.Ingress.RuleID != 0) {
		isPermittedReply = false
	}
	result.Permitted = destination.isBound && (result.Egress.Allowed && result.Ingress.Allowed || isPermittedReply)
	return destination.id, result
}
