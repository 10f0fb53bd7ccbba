package catalog

import (
	"net/netip"
	"slices"

	"fathom.example/fathom/internal/model"
	"fathom.example/fathom/internal/model/route"
)

// subnetIndex spares each operation a scan of its tenant's routing table, which can be ten times as long.
type subnetIndex struct {
	// subnets is ordered by prefix, IPv4 first.
	subnets []indexedSubnet
}

type indexedSubnet struct {
	id     uint64
	prefix netip.Prefix
	addressCounts
}

type addressCounts struct {
	// usedCount counts the addresses that ports have.
	usedCount int32
	// allocatedCount is usedCount with the subnet's former broadcast addresses, whether ports have them or not.
	allocatedCount int32
}

func (s *indexedSubnet) isFull() bool {
	const maxCountedBits = 30
	capacity := int32(1)<<min(s.prefix.Addr().BitLen()-s.prefix.Bits(), maxCountedBits) - reservedAddressCount
	if s.prefix.Addr().Is4() {
		capacity--
	}
	return s.allocatedCount == capacity
}

// findSubnet returns the index in subnets at which prefix is, or would be inserted.
func (r *subnetIndex) findSubnet(prefix netip.Prefix) int {
	index, _ := slices.BinarySearchFunc(r.subnets, prefix.Addr(), func(subnet indexedSubnet, address netip.Addr) int {
		return subnet.prefix.Addr().Compare(address)
	})
	return index
}

// findSubnetByID returns the zero value if the tenant has no such subnet.
func (r *subnetIndex) findSubnetByID(id uint64) indexedSubnet {
	for index := range r.subnets {
		if r.subnets[index].id == id {
			return r.subnets[index]
		}
	}
	return indexedSubnet{}
}

// getCounts returns the counts of an existing subnet.
func (r *subnetIndex) getCounts(subnet model.Route) *addressCounts {
	return &r.subnets[r.findSubnet(subnet.Prefix)].addressCounts
}

func (r *subnetIndex) indexSubnets(tenant *model.Tenant) {
	for entry := range tenant.RoutingTable().All() {
		if entry.Subnet {
			r.addSubnet(entry, addressCounts{})
		}
	}
}

func (r *subnetIndex) addSubnet(subnet model.Route, counts addressCounts) {
	r.subnets = slices.Insert(r.subnets, r.findSubnet(subnet.Prefix), indexedSubnet{subnet.ID, subnet.Prefix, counts})
}

func (r *subnetIndex) removeSubnet(subnet model.Route) addressCounts {
	index := r.findSubnet(subnet.Prefix)
	counts := r.subnets[index].addressCounts
	r.subnets = slices.Delete(r.subnets, index, index+1)
	return counts
}

// getSubnet returns the routing table entry of an existing subnet.
func (v *tenantView) getSubnet(id uint64) model.Route {
	subnet, _ := v.tenant.RoutingTable().Get(v.usage.findSubnetByID(id).prefix)
	return subnet
}

// insertSubnet adds a subnet whose prefix is not in the routing table.
func (w *write) insertSubnet(subnet model.Route, counts addressCounts) {
	w.Mutate(route.NewPut(subnet))
	w.usage.addSubnet(subnet, counts)
	w.OnRollback(func() { w.usage.removeSubnet(subnet) })
}

// removeSubnet returns the counts with which a subnet that grows is inserted again.
func (w *write) removeSubnet(subnet model.Route) addressCounts {
	w.Mutate(route.NewDeletion(subnet.Prefix))
	counts := w.usage.removeSubnet(subnet)
	w.OnRollback(func() { w.usage.addSubnet(subnet, counts) })
	return counts
}
