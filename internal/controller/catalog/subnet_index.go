package catalog

import (
	"net/netip"
	"slices"

	"fathom.example/fathom/internal/model"
	"fathom.example/fathom/internal/model/route"
)

// subnetIndex spares each operation a scan of its tenant's routing table.
type subnetIndex struct {
	// prefixes has those of all subnets, by ID.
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
func (r *subnetIndex) findSubnet(prefix netip.Prefix) int {
	index, _ := slices.BinarySearchFunc(r.subnets, prefix.Addr(), func(subnet indexedSubnet, address netip.Addr) int {
		return subnet.prefix.Addr().Compare(address)
	})
	return index
}

func (u *tenantUsage) indexSubnets(tenant *model.Tenant) {
	for entry := range tenant.RoutingTable().All() {
		if entry.Subnet {
			u.addSubnet(entry)
		}
	}
}

func (u *tenantUsage) addSubnet(subnet model.Route) {
	if u.prefixes == nil {
		u.prefixes = map[uint64]netip.Prefix{}
	}
	u.prefixes[subnet.ID] = subnet.Prefix
	const maxCountedBits = 30
	capacity := int32(1)<<min(subnet.Prefix.Addr().BitLen()-subnet.Prefix.Bits(), maxCountedBits) - reservedAddressCount
	if subnet.Prefix.Addr().Is4() {
		capacity--
	}
	indexed := indexedSubnet{subnet.ID, subnet.Prefix, capacity - u.allocatedCounts[subnet.ID]}
	u.subnets = slices.Insert(u.subnets, u.findSubnet(subnet.Prefix), indexed)
}

func (u *tenantUsage) removeSubnet(subnet model.Route) {
	delete(u.prefixes, subnet.ID)
	index := u.findSubnet(subnet.Prefix)
	u.subnets = slices.Delete(u.subnets, index, index+1)
}

// getSubnet returns the routing table entry of an existing subnet.
func (v *tenantView) getSubnet(id uint64) model.Route {
	subnet, _ := v.tenant.RoutingTable().Get(v.usage.prefixes[id])
	return subnet
}

// insertSubnet adds a subnet whose prefix is not in the routing table.
func (w *write) insertSubnet(subnet model.Route) {
	w.Mutate(route.NewPut(subnet))
	w.usage.addSubnet(subnet)
	w.OnRollback(func() { w.usage.removeSubnet(subnet) })
}

func (w *write) removeSubnet(subnet model.Route) {
	w.Mutate(route.NewDeletion(subnet.Prefix))
	w.usage.removeSubnet(subnet)
	w.OnRollback(func() { w.usage.addSubnet(subnet) })
}
