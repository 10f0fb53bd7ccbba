package catalog

import (
	"net/netip"
	"slices"

	"fathom.example/fathom/internal/model"
)

// routeIndex spares each operation a scan of its tenant's routing table.
type routeIndex struct {
	// prefixes has those of all routes and subnets, by ID.
	prefixes map[uint64]netip.Prefix
	// subnets is ordered by prefix, IPv4 first.
	subnets []indexedSubnet
}

type indexedSubnet struct {
	id     uint64
	prefix netip.Prefix
	// unusedCount counts the assignable addresses that no port has, without former broadcast addresses.
	unusedCount int32
}

// findSubnet returns the index in subnets at which prefix is, or would be inserted.
func (r *routeIndex) findSubnet(prefix netip.Prefix) int {
	index, _ := slices.BinarySearchFunc(r.subnets, prefix.Addr(), func(subnet indexedSubnet, address netip.Addr) int {
		return subnet.prefix.Addr().Compare(address)
	})
	return index
}

func (u *tenantUsage) addRoute(route model.Route) {
	if u.prefixes == nil {
		u.prefixes = map[uint64]netip.Prefix{}
	}
	u.prefixes[route.ID] = route.Prefix
	if !route.Subnet {
		return
	}
	const maxCountedBits = 30
	capacity := int32(1)<<min(route.Prefix.Addr().BitLen()-route.Prefix.Bits(), maxCountedBits) - reservedAddressCount
	if route.Prefix.Addr().Is4() {
		capacity--
	}
	subnet := indexedSubnet{route.ID, route.Prefix, capacity - u.allocatedCounts[route.ID]}
	u.subnets = slices.Insert(u.subnets, u.findSubnet(route.Prefix), subnet)
}

func (u *tenantUsage) removeRoute(route model.Route) {
	delete(u.prefixes, route.ID)
	if route.Subnet {
		index := u.findSubnet(route.Prefix)
		u.subnets = slices.Delete(u.subnets, index, index+1)
	}
}

// getRoute returns the route or subnet that entry names.
func (s *Shard) getRoute(entry nameEntry) model.Route {
	tenantID := entry.scope.tenantID()
	route, _ := s.replica.Tenant(tenantID).RouteByPrefix(s.usages[tenantID].prefixes[entry.id])
	return route
}

// insertRoute adds a route or subnet whose prefix is not in the routing table.
func (w *write) insertRoute(route model.Route) {
	w.transaction.PutRoute(route)
	w.indexRoute(route)
}

func (w *write) indexRoute(route model.Route) {
	w.usage.addRoute(route)
	w.onRollback(func() { w.usage.removeRoute(route) })
}

func (w *write) removeRoute(route model.Route) {
	w.transaction.DeleteRoute(route.Prefix)
	w.usage.removeRoute(route)
	w.onRollback(func() { w.usage.addRoute(route) })
}
