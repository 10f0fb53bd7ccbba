package policy

import (
	"net/netip"

	statev1 "fathom.example/fathom/api/fathom/state/v1"
	"fathom.example/fathom/internal/model"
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

// Dependency summarizes which rules and routes can affect the results of Resolve,
// Scope and Permissions between two ports, in both directions. Its tests may err
// only towards true. It is valid until one of the ports changes.
type Dependency struct {
	tags      [2]tagMask
	addresses [2]netip.Prefix
}

// NewDependency returns the dependency of the traffic between two ports, each with the addresses that it uses.
func NewDependency(first model.Port, firstAddresses netip.Prefix, second model.Port, secondAddresses netip.Prefix) Dependency {
	return Dependency{
		tags:      [2]tagMask{makeTagMask(first.Tags()), makeTagMask(second.Tags())},
		addresses: [2]netip.Prefix{firstAddresses, secondAddresses},
	}
}

// IncludesRoute reports whether adding or removing a route or subnet with prefix may change the results.
func (d *Dependency) IncludesRoute(prefix netip.Prefix) bool {
	return prefix.Overlaps(d.addresses[0]) || prefix.Overlaps(d.addresses[1])
}

// RuleSelector is the part of a firewall rule that selects ports and addresses.
type RuleSelector struct {
	// A mask is allTags if the rule does not restrict that end.
	targetTags, remoteTags tagMask
	remotePrefixes         []netip.Prefix
}

// NewRuleSelector returns the selector of rule.
func NewRuleSelector(rule *statev1.Rule) RuleSelector {
	selector := RuleSelector{targetTags: makeTagMask(rule.TargetTagIds), remoteTags: makeTagMask(rule.RemoteTagIds)}
	if len(rule.TargetTagIds) == 0 {
		selector.targetTags = allTags
	}
	if len(rule.RemoteTagIds)+len(rule.RemotePrefixes) == 0 {
		selector.remoteTags = allTags
	}
	for _, encoded := range rule.RemotePrefixes {
		var prefix netip.Prefix
		if prefix.UnmarshalBinary(encoded) != nil {
			selector.remoteTags = allTags
		}
		selector.remotePrefixes = append(selector.remotePrefixes, prefix)
	}
	return selector
}

// IncludesRule reports whether adding or removing a firewall rule with selector may change the results.
func (d *Dependency) IncludesRule(selector *RuleSelector) bool {
	for target := range d.tags {
		if !selector.targetTags.selects(d.tags[target]) {
			continue
		}
		if selector.remoteTags.selects(d.tags[1-target]) {
			return true
		}
		for _, prefix := range selector.remotePrefixes {
			if prefix.Overlaps(d.addresses[1-target]) {
				return true
			}
		}
	}
	return false
}

func (m tagMask) selects(portTags tagMask) bool { return m == allTags || m&portTags != 0 }
