package model

import (
	"iter"
	"net/netip"
	"slices"
)

// Tenant is the state of one tenant network.
type Tenant struct {
	id, version uint64
	shard       *Shard
	rules       ruleTable
	routes      routeTable
	// The rule records and routes may be shared with a capture if captureCount
	// differs from the shard's.
	captureCount  uint64
	firstPortSlot uint32
	portCount     uint32
}

// ID returns the tenant's ID.
func (t *Tenant) ID() uint64 { return t.id }

// Version returns the version of the last applied change.
func (t *Tenant) Version() uint64 { return t.version }

// PortCount returns the number of ports.
func (t *Tenant) PortCount() int { return int(t.portCount) }

// Port returns the tenant's port with this ID. Another tenant's port is not found.
func (t *Tenant) Port(id uint64) (Port, bool) {
	if port, found := t.shard.Port(id); found && port.TenantID() == t.id {
		return port, true
	}
	return Port{}, false
}

// PortByAddress returns the port that owns address.
func (t *Tenant) PortByAddress(address netip.Addr) (Port, bool) {
	port := t.shard.ports.get(t.shard.ports.findByAddress(t.id, address))
	return port, port.Exists()
}

// Ports iterates over the tenant's ports in no particular order.
func (t *Tenant) Ports() iter.Seq[Port] {
	return t.shard.ports.iterateList(&t.shard.ports.tenantLists, t.firstPortSlot)
}

// RuleCount returns the number of firewall rules.
func (t *Tenant) RuleCount() int { return len(t.rules.records) }

// Rules iterates over the firewall rules in no particular order.
func (t *Tenant) Rules() iter.Seq[Rule] { return t.rules.iterate() }

// Rule returns the firewall rule with this ID.
func (t *Tenant) Rule(id uint64) (Rule, bool) {
	if position := t.rules.find(id); position >= 0 {
		return t.rules.get(position), true
	}
	return Rule{}, false
}

// VisitCandidateRules calls visit, in no particular order, for a subset of the
// rules of the query's direction that includes every rule matching the query.
func (t *Tenant) VisitCandidateRules(query *RuleQuery, visit func(Rule)) {
	if t.rules.index != nil {
		t.rules.index.visitCandidates(&t.rules, query, visit)
	} else {
		t.rules.scanCandidates(query, visit)
	}
}

// RouteCount returns the number of routing table entries, subnets included.
func (t *Tenant) RouteCount() int { return len(t.routes) }

// Routes iterates over the routing table, subnets included, ordered by prefix.
func (t *Tenant) Routes() iter.Seq[Route] {
	return func(yield func(Route) bool) {
		for i := range t.routes {
			if !yield(t.routes[i].toRoute()) {
				return
			}
		}
	}
}

// Subnets iterates over the subnets, ordered by prefix, IPv4 first.
func (t *Tenant) Subnets() iter.Seq[Route] {
	return func(yield func(Route) bool) {
		for i := range t.routes {
			if t.routes[i].nextHopPortID == subnetMarker && !yield(t.routes[i].toRoute()) {
				return
			}
		}
	}
}

// Route returns the routing table entry with this ID.
func (t *Tenant) Route(id uint64) (Route, bool) {
	for i := range t.routes {
		if t.routes[i].id == id {
			return t.routes[i].toRoute(), true
		}
	}
	return Route{}, false
}

// RouteByPrefix returns the routing table entry with exactly this prefix.
func (t *Tenant) RouteByPrefix(prefix netip.Prefix) (Route, bool) {
	if index, found := t.routes.find(prefix); found {
		return t.routes[index].toRoute(), true
	}
	return Route{}, false
}

// MatchRoute returns the routing table entry with the longest prefix that contains address.
func (t *Tenant) MatchRoute(address netip.Addr) (Route, bool) {
	if record := t.routes.findLongestMatch(address); record != nil {
		return record.toRoute(), true
	}
	return Route{}, false
}

// SubnetOf returns the prefix of the subnet that contains address.
func (t *Tenant) SubnetOf(address netip.Addr) (netip.Prefix, bool) {
	// No route lies inside a subnet, so a subnet is always the longest match.
	if route, _ := t.MatchRoute(address); route.Subnet {
		return route.Prefix, true
	}
	return netip.Prefix{}, false
}

// unshareTables must precede a change to the rules or routes.
func (t *Tenant) unshareTables() {
	if captureCount := t.shard.captureCount.Load(); t.captureCount != captureCount {
		t.rules.records, t.routes, t.captureCount = slices.Clone(t.rules.records), slices.Clone(t.routes), captureCount
	}
}
