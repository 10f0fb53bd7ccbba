package model

import (
	"iter"
	"net/netip"
	"slices"

	"fathom.example/fathom/internal/model/ruleset"
)

// Tenant is the state of one tenant network.
type Tenant struct {
	id, version uint64
	shard       *Shard
	rules       ruleset.Table
	routes      routeTable
	// The rule records and routes may be shared with a capture if captureCount
	// differs from the shard's.
	captureCount  uint64
	firstPortSlot uint32
	portCount     uint32
	// isIndexQueued is set while the tenant is in Shard.unindexedTenants.
	isIndexQueued bool
	// dnsByteCount is the sum of estimateDNSBytes over the subnets.
	dnsByteCount uint32
}

// ID returns the tenant's ID.
func (t *Tenant) ID() uint64 { return t.id }

// Version returns the version of the last applied change.
func (t *Tenant) Version() uint64 { return t.version }

// PortCount returns the number of ports.
func (t *Tenant) PortCount() int { return int(t.portCount) }

// Port returns the tenant's port with this ID. Another tenant's port is not found.
func (t *Tenant) Port(id uint64) (Port, bool) {
	if port := t.shard.ports.get(t.shard.ports.findByID(id)); port.Exists() && port.TenantID() == t.id {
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
func (t *Tenant) RuleCount() int { return t.rules.Len() }

// Rules iterates over the firewall rules in no particular order.
func (t *Tenant) Rules() iter.Seq[Rule] { return t.rules.All() }

// Rule returns the firewall rule with this ID.
func (t *Tenant) Rule(id uint64) (Rule, bool) { return t.rules.Get(id) }

// Firewall returns the rules for lookups. The caller must not modify the table.
func (t *Tenant) Firewall() *ruleset.Table { return &t.rules }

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

// FindRouteWithin returns the first routing table entry that equals prefix or lies inside it.
func (t *Tenant) FindRouteWithin(prefix netip.Prefix) (Route, bool) {
	if index, _ := t.routes.find(prefix); index < len(t.routes) {
		route := t.routes[index].toRoute()
		return route, prefix.Overlaps(route.Prefix)
	}
	return Route{}, false
}

// ComputeUniformRouteLength returns the length of the widest prefix around address that is entirely inside or
// entirely outside each routing table entry. The two neighbors of address in the table decide that.
func (t *Tenant) ComputeUniformRouteLength(address netip.Addr) (length int) {
	key := makeRouteKey(address, address.BitLen())
	successor := t.routes.countThrough(&key)
	for index := max(successor-1, 0); index < min(successor+1, len(t.routes)); index++ {
		if neighbor := &t.routes[index].key; neighbor.isIPv6 == key.isIPv6 {
			length = max(length, min(int(neighbor.length), neighbor.address.countCommonBits(key.address)+1))
		}
	}
	return length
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
		t.rules.Unshare()
		t.routes = slices.Clone(t.routes)
		t.captureCount = captureCount
	}
}
