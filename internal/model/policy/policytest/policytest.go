// Package policytest is a naive firewall, as docs/network-model.md defines it, that tests compare the product with.
// It shares no code with the packages model, ruleset and policy.
package policytest

import (
	"cmp"
	"iter"
	"net/netip"
	"slices"
)

// Direction is that of a rule.
type Direction string

// The directions, by their names in the API.
const (
	Egress  Direction = "egress"
	Ingress Direction = "ingress"
)

// Rule is a firewall rule. A test chooses how tags are identified.
type Rule[Tag comparable] struct {
	ID             uint64
	Priority       uint32
	Direction      Direction
	IsDeny         bool
	Protocol       uint8
	PortRanges     [][2]uint16
	RemotePrefixes []netip.Prefix
	RemoteTags     []Tag
	TargetTags     []Tag
}

// Packet is what the rules of one port, the target, see of a packet.
type Packet[Tag comparable] struct {
	Direction     Direction
	Protocol      uint8
	Port          uint16
	RemoteAddress netip.Addr
	RemoteTags    []Tag
	TargetTags    []Tag
}

// Decision is the verdict of one port's rules.
type Decision struct {
	Allowed bool
	// RuleID is 0 for the implied rule.
	RuleID uint64
}

// Decide returns the verdict of rules on packet.
func Decide[Tag comparable](rules iter.Seq[*Rule[Tag]], packet *Packet[Tag]) Decision {
	var best *Rule[Tag]
	for rule := range rules {
		if rule.matches(packet) && (best == nil || rule.precedes(best)) {
			best = rule
		}
	}
	if best == nil {
		return Decision{Allowed: packet.Direction == Egress}
	}
	return Decision{Allowed: !best.IsDeny, RuleID: best.ID}
}

func (r *Rule[Tag]) precedes(other *Rule[Tag]) bool {
	if r.Priority == other.Priority && r.IsDeny != other.IsDeny {
		return r.IsDeny
	}
	return cmp.Or(cmp.Compare(r.Priority, other.Priority), cmp.Compare(r.ID, other.ID)) < 0
}

func (r *Rule[Tag]) matches(packet *Packet[Tag]) bool {
	hasPort := func(ports [2]uint16) bool { return ports[0] <= packet.Port && packet.Port <= ports[1] }
	hasAddress := func(prefix netip.Prefix) bool { return prefix.Contains(packet.RemoteAddress) }
	return r.Direction == packet.Direction &&
		(r.Protocol == 0 || r.Protocol == packet.Protocol) &&
		(len(r.PortRanges) == 0 || slices.ContainsFunc(r.PortRanges, hasPort)) &&
		(len(r.TargetTags) == 0 || hasCommonTag(r.TargetTags, packet.TargetTags)) &&
		(len(r.RemoteTags)+len(r.RemotePrefixes) == 0 || hasCommonTag(r.RemoteTags, packet.RemoteTags) ||
			slices.ContainsFunc(r.RemotePrefixes, hasAddress))
}

func hasCommonTag[Tag comparable](first, second []Tag) bool {
	return slices.ContainsFunc(first, func(tag Tag) bool { return slices.Contains(second, tag) })
}
