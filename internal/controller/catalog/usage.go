package catalog

import (
	"net/netip"

	statev1 "fathom.example/fathom/api/fathom/state/v1"
	"fathom.example/fathom/internal/base/densemap"
	"fathom.example/fathom/internal/model"
)

// maxScannedPortCount is the size up to which a tenant's hosts are found by visiting its ports.
const maxScannedPortCount = 1024

// tenantUsage is what the catalog derives from one tenant's resources. Deleting the tenant discards it whole.
// Most of a million tenants have a few resources, so nothing in it is a Go map, whose smallest size is 200 bytes.
type tenantUsage struct {
	// allocator holds address offsets by subnet ID, and tag IDs under the tenant's ID.
	allocator allocator
	// tagUseCounts is keyed by tag ID.
	tagUseCounts counters
	subnetIndex
	// indexes has the result of each kinds.Kind.BuildIndex.
	indexes []any
	// referenceCounts is keyed by the ID of the resource that is referred to.
	referenceCounts counters
	// portCountByHost is nil until the tenant has more than maxScannedPortCount ports. Host 0 has the unbound ones.
	portCountByHost hostCounts
	// tagHints is nil until such a tenant gets a new backend tag.
	tagHints *tagHints
}

// counters holds no zero count. Its zero value is empty.
type counters struct{ densemap.Map[uint64, int32] }

// add returns the new count of key.
func (c *counters) add(key uint64, delta int32) int32 {
	count := c.Get(key) + delta
	if count == 0 {
		c.Delete(key)
	} else {
		c.Set(key, count)
	}
	return count
}

// hostCounts holds no zero count. It is only kept for large tenants, where a Go map is the smaller table.
type hostCounts map[uint64]int32

func (c hostCounts) add(hostID uint64, delta int32) {
	if c[hostID] += delta; c[hostID] == 0 {
		delete(c, hostID)
	}
}

func computeUsage(tenant *model.Tenant, settings *statev1.TenantSettings) *tenantUsage {
	usage := new(tenantUsage)
	countTags := func(ids []uint32) {
		for _, id := range ids {
			usage.countTagUse(tenant.ID(), uint64(id), 1)
		}
	}
	usage.indexSubnets(tenant)
	usage.indexKinds(tenant)
	for _, bits := range settings.GetFormerBroadcastAddresses() {
		subnet, _ := tenant.MatchRoute(convertIPv4Bits(bits))
		usage.countAllocation(subnet, convertIPv4Bits(bits), 1)
	}
	for rule := range tenant.Rules() {
		countTags(listRuleTags(rule))
	}
	var addresses [model.MaxAddressesPerPort]netip.Addr
	for port := range tenant.Ports() {
		for _, tagID := range port.Tags() {
			usage.countTagUse(tenant.ID(), uint64(tagID), 1)
		}
		for _, address := range port.AppendAddresses(addresses[:0]) {
			subnet, _ := tenant.MatchRoute(address)
			usage.countAddressUse(subnet, address, isFormerBroadcast(settings, address), 1)
		}
	}
	usage.countBalancerUse(tenant, settings)
	usage.indexHostsIfLarge(tenant)
	return usage
}

func (u *tenantUsage) indexKinds(tenant *model.Tenant) {
	u.indexes = make([]any, indexedKindCount)
	for _, kind := range registeredKinds {
		if kind.BuildIndex != nil {
			u.indexes[kind.indexOffset] = kind.BuildIndex(tenant)
		}
		if kind.ListReferences != nil {
			for targetID := range kind.ListReferences(tenant) {
				u.referenceCounts.add(targetID, 1)
			}
		}
	}
}

func (u *tenantUsage) indexHostsIfLarge(tenant *model.Tenant) {
	if u.portCountByHost == nil && tenant.PortCount() > maxScannedPortCount {
		u.portCountByHost = u.countPortsByHost(tenant)
	}
}

// countPortsByHost takes a bounded time. The caller must not modify the result.
func (u *tenantUsage) countPortsByHost(tenant *model.Tenant) hostCounts {
	counts := u.portCountByHost
	if counts == nil {
		counts = hostCounts{}
		for port := range tenant.Ports() {
			counts.add(port.HostID(), 1)
		}
	}
	return counts
}

func (w *write) changeHostUse(hostID uint64, delta int32) {
	if w.usage.portCountByHost != nil {
		w.usage.portCountByHost.add(hostID, delta)
		w.OnRollback(func() { w.usage.portCountByHost.add(hostID, -delta) })
	}
}

// ListHostIDs returns each host that has a port of tenant, in no particular order.
func (s *Shard) ListHostIDs(tenant *model.Tenant) []uint64 {
	portCountByHost := s.usages[tenant.ID()].countPortsByHost(tenant)
	hostIDs := make([]uint64, 0, len(portCountByHost))
	for hostID := range portCountByHost {
		if hostID != 0 {
			hostIDs = append(hostIDs, hostID)
		}
	}
	return hostIDs
}
