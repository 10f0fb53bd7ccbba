package policy

import (
	"net/netip"
	"slices"
	"sort"

	"fathom.example/fathom/internal/model"
	"fathom.example/fathom/internal/model/ruleset"
)

// tagMask has bit tag%64 set for each tag of a set, so sets with disjoint masks are disjoint.
type tagMask uint64

const allTags = ^tagMask(0)

func makeTagMask[T uint32 | model.TagID](tags []T) (mask tagMask) {
	for _, tag := range tags {
		mask |= 1 << (tag % 64)
	}
	return mask
}

// Dependency summarizes which changes can affect the results of Resolve,
// Scope and Permissions between two ports, in both directions. Its tests may err
// only towards true. It is valid until one of the ports changes.
type Dependency struct {
	tags      [2]tagMask
	addresses [2]netip.Prefix
}

// NewDependency returns the dependency of the traffic between two ports, each with the addresses that it uses.
func NewDependency(
	first model.Port, firstAddresses netip.Prefix, second model.Port, secondAddresses netip.Prefix,
) Dependency {
	return Dependency{
		tags:      [2]tagMask{makeTagMask(first.Tags()), makeTagMask(second.Tags())},
		addresses: [2]netip.Prefix{firstAddresses, secondAddresses},
	}
}

// IncludesPrefix reports whether a change with prefix in its resource.Effect may change the results.
func (d *Dependency) IncludesPrefix(prefix netip.Prefix) bool {
	return prefix.Overlaps(d.addresses[0]) || prefix.Overlaps(d.addresses[1])
}

// RuleSelector is the part of a firewall rule that selects ports, addresses and services.
type RuleSelector struct {
	// A mask is allTags if the rule does not restrict that end.
	targetTags, remoteTags tagMask
	// remotePrefixes are disjoint and in ascending order.
	remotePrefixes []netip.Prefix
	protocol       uint8
	portRanges     []uint32
}

// NewRuleSelector returns the selector of rule.
func NewRuleSelector(rule model.Rule) RuleSelector {
	selector := RuleSelector{targetTags: makeTagMask(rule.TargetTags()), remoteTags: makeTagMask(rule.RemoteTags())}
	selector.protocol = rule.Protocol()
	selector.portRanges = rule.PortRanges()
	if len(rule.TargetTags()) == 0 {
		selector.targetTags = allTags
	}
	if !rule.RestrictsRemote() || rule.RemoteInternal() {
		selector.remoteTags = allTags
	}
	var previous netip.Prefix
	for index := range rule.RemotePrefixCount() {
		if prefix := rule.RemotePrefix(index); !previous.Overlaps(prefix) {
			selector.remotePrefixes = append(selector.remotePrefixes, prefix)
			previous = prefix
		}
	}
	return selector
}

// IncludesServices reports whether the rule's protocol and ports contain a service from first up to lastPort.
func (s *RuleSelector) IncludesServices(first Service, lastPort uint16) bool {
	overlapsPorts := func(packed uint32) bool {
		low, high := ruleset.UnpackPortRange(packed)
		return low <= lastPort && first.Port <= high
	}
	return (s.protocol == 0 || s.protocol == first.Protocol) &&
		(len(s.portRanges) == 0 || slices.ContainsFunc(s.portRanges, overlapsPorts))
}

func (s *RuleSelector) overlapsRemotePrefix(addresses netip.Prefix) bool {
	prefixes := s.remotePrefixes
	successor := sort.Search(len(prefixes), func(index int) bool {
		return addresses.Addr().Less(prefixes[index].Addr())
	})
	return successor > 0 && prefixes[successor-1].Contains(addresses.Addr()) ||
		successor < len(prefixes) && addresses.Contains(prefixes[successor].Addr())
}

// IncludesRule reports whether adding or removing a firewall rule with selector may change the results.
func (d *Dependency) IncludesRule(selector *RuleSelector) bool {
	for target := range d.tags {
		remote := 1 - target
		if selector.targetTags.selects(d.tags[target]) &&
			(selector.remoteTags.selects(d.tags[remote]) || selector.overlapsRemotePrefix(d.addresses[remote])) {
			return true
		}
	}
	return false
}

func (m tagMask) selects(portTags tagMask) bool { return m == allTags || m&portTags != 0 }
