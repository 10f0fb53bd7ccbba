// Package catalog is the controller's layer over package model. It owns names,
// validation, quotas and address allocation, and turns API operations into the
// resolved changes that replicas apply.
//
// It is deterministic: the result of a write depends only on the state and the
// request. Any number of goroutines may read or capture a Shard or Registry, but
// not concurrently with a write, a dry run included.
package catalog

import (
	"net/netip"
	"slices"

	statev1 "fathom.example/fathom/api/fathom/state/v1"
	"fathom.example/fathom/internal/model"
)

// Shard is a controller's state of one tenant shard.
type Shard struct {
	replica *model.Shard
	names   nameTable
	// settings has an immutable value for each tenant that differs from the defaults.
	settings map[uint64]*statev1.TenantSettings
	epoch    uint64

	// The remaining fields are derived from the replica.

	// allocator holds address offsets by subnet ID and tag IDs by tenant ID.
	allocator    allocator
	tagUseCounts map[tagKey]int32
	// addressCounts is keyed by subnet ID, subnetCounts by tenant ID.
	addressCounts, subnetCounts map[uint64]int32
}

var replicaOptions = model.Options{IndexHosts: true}

// NewShard returns the empty state of the tenant shard with this index.
func NewShard(index int) *Shard {
	return &Shard{
		replica:  model.NewShard(index, replicaOptions),
		settings: map[uint64]*statev1.TenantSettings{}, allocator: allocator{}, tagUseCounts: map[tagKey]int32{},
		addressCounts: map[uint64]int32{}, subnetCounts: map[uint64]int32{},
	}
}

// Replica returns the underlying state, for reading and capturing only.
func (s *Shard) Replica() *model.Shard { return s.replica }

// JumpEpoch starts a new epoch: the ID counter and every tenant's version rise
// to epoch, a Unix time in microseconds, and later moves get generations above
// any that a discarded history has issued.
func (s *Shard) JumpEpoch(epoch uint64) {
	for tenant := range s.replica.Tenants() {
		if tenant.Version() < epoch {
			settings := s.cloneSettings(tenant.ID())
			settings.VersionGaps = append(settings.VersionGaps, &statev1.VersionGap{After: tenant.Version(), Before: epoch})
			s.settings[tenant.ID()] = settings
		}
	}
	s.epoch = max(s.epoch, epoch)
	s.replica.JumpEpoch(epoch)
}

// IsVersionDiscarded reports whether an epoch skipped this version of the tenant.
func (s *Shard) IsVersionDiscarded(tenantID, version uint64) bool {
	return slices.ContainsFunc(s.settings[tenantID].GetVersionGaps(), func(gap *statev1.VersionGap) bool {
		return gap.After < version && version < gap.Before
	})
}

// countTenantUse adds (delta 1) or removes (delta -1) a whole tenant in the derived fields.
func (s *Shard) countTenantUse(tenant *model.Tenant, delta int32) {
	countTags := func(ids []uint32) {
		for _, id := range ids {
			s.countTagUse(tagKey{tenant.ID(), uint64(id)}, delta)
		}
	}
	for range tenant.Subnets() {
		addCount(s.subnetCounts, tenant.ID(), delta)
	}
	for rule := range tenant.Rules() {
		countTags(listRuleTags(rule))
	}
	var addresses [model.MaxAddressesPerPort]netip.Addr
	for port := range tenant.Ports() {
		countTags(listPortTags(port))
		for _, address := range port.AppendAddresses(addresses[:0]) {
			subnet, _ := tenant.MatchRoute(address)
			s.countAddressUse(subnet, address, delta)
		}
	}
}

// forgetTenant removes everything about a tenant except its replica state.
func (s *Shard) forgetTenant(tenant *model.Tenant, entry nameEntry) {
	s.countTenantUse(tenant, -1)
	for resource := kindSubnet; resource <= kindTag; resource++ {
		for _, owned := range slices.Collect(s.names.iterate(makeScope(tenant.ID(), resource), "")) {
			s.names.remove(owned)
		}
	}
	s.names.remove(entry)
	delete(s.settings, tenant.ID())
}
