package policy

import (
	"slices"

	"fathom.example/fathom/internal/model"
)

// ServiceSet is a set of services, each numbered protocol<<16 | port. It lists,
// in ascending order, the first number of each run of members and the first number
// after the run. Equal sets have equal slices.
type ServiceSet []uint32

const (
	portCount    = 1 << 16
	serviceCount = 256 * portCount
)

// Contains reports whether service is in the set.
func (s ServiceSet) Contains(service Service) bool {
	count, _ := slices.BinarySearch(s, uint32(service.Protocol)*portCount+uint32(service.Port)+1)
	return count%2 == 1
}

// assign adds or removes the services numbered from start up to, but excluding, end.
func (s ServiceSet) assign(start, end uint32, isMember bool) ServiceSet {
	low, _ := slices.BinarySearch(s, start)
	high, _ := slices.BinarySearch(s, end+1)
	boundaries := make([]uint32, 0, 2)
	if (low%2 == 1) != isMember {
		boundaries = append(boundaries, start)
	}
	if (high%2 == 1) != isMember {
		boundaries = append(boundaries, end)
	}
	return slices.Replace(s, low, high, boundaries...)
}

// applyRule adds or removes the services that rule matches.
func (s ServiceSet) applyRule(rule model.Rule) ServiceSet {
	base := uint32(rule.Protocol()) * portCount
	switch {
	case rule.Protocol() == 0:
		return s.assign(0, serviceCount, !rule.Deny())
	case len(rule.PortRanges()) == 0:
		return s.assign(base, base+portCount, !rule.Deny())
	}
	for _, packed := range rule.PortRanges() {
		first, last := model.UnpackPortRange(packed)
		s = s.assign(base+uint32(first), base+uint32(last)+1, !rule.Deny())
	}
	return s
}

// intersect removes the services that are not in other.
func (s ServiceSet) intersect(other ServiceSet) ServiceSet {
	gaps := slices.Concat(ServiceSet{0}, other, ServiceSet{serviceCount})
	for gap := range slices.Chunk(gaps, 2) {
		if gap[0] < gap[1] {
			s = s.assign(gap[0], gap[1], false)
		}
	}
	return s
}

// Permissions is the firewall's result for every packet of a path. It does not
// refer to the tenant's state, so a direct rule can store it.
type Permissions struct {
	// Forward holds the services that the source may send to.
	Forward ServiceSet
	// Reply holds the services of the source that the destination may open connections to.
	Reply ServiceSet
}

// Permits gives the result of Path.Permits for the path to destinationPortID. It does not allocate.
func (p Permissions) Permits(traffic Traffic, destinationPortID uint64) bool {
	return p.Forward.Contains(traffic.Service) || traffic.isReplyTo(destinationPortID) && p.Reply.Contains(traffic.Opening)
}

// Equal reports whether both permit the same traffic.
func (p Permissions) Equal(other Permissions) bool {
	return slices.Equal(p.Forward, other.Forward) && slices.Equal(p.Reply, other.Reply)
}

// Permissions returns what the path permits: nothing unless it is Resolved.
func (p *Path) Permissions() Permissions {
	if p.Outcome != Resolved {
		return Permissions{}
	}
	return Permissions{
		Forward: p.computeAllowedServices(false, false).intersect(p.computeAllowedServices(false, true)),
		Reply:   p.computeAllowedServices(true, false).intersect(p.computeAllowedServices(true, true)),
	}
}

// computeAllowedServices applies the matching rules from the last in precedence to the first.
func (p *Path) computeAllowedServices(isReversed, isEgress bool) ServiceSet {
	query := model.RuleQuery{AnyService: true}
	p.setQuery(&query, isReversed, isEgress)
	rules := make([]model.Rule, 0, 32)
	p.tenant.VisitCandidateRules(&query, func(rule model.Rule) {
		if matchesEndpoints(rule, &query) {
			rules = append(rules, rule)
		}
	})
	slices.SortFunc(rules, func(a, b model.Rule) int {
		if precedes(a, b) {
			return 1
		}
		return -1
	})
	services := make(ServiceSet, 0, 8).assign(0, serviceCount, isAllowedByDefault(isEgress))
	for _, rule := range rules {
		services = services.applyRule(rule)
	}
	return services
}
