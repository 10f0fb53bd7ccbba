// Package catalog is the controller's layer over package model. It owns names,
// validation, quotas and address allocation, and turns API operations into the
// resolved changes that replicas apply.
//
// It is deterministic: the result of a write depends only on the state and the
// request. Any number of goroutines may read or capture a Shard or Registry, but
// not concurrently with a write, a dry run included.
package catalog

import (
	"slices"

	statev1 "fathom.example/fathom/api/fathom/state/v1"
	"fathom.example/fathom/internal/model"
)

// Shard is a controller's state of one tenant shard.
type Shard struct {
	addressReleases AddressReleases

	replica *model.Shard
	names   nameTable
	// settings has an immutable value for each tenant that differs from the defaults.
	settings map[uint64]*statev1.TenantSettings
	epoch    uint64

	// directory is derived from the other fields.
	directory tenantDirectory
	// usages is derived from the replica, and keyed by tenant ID.
	usages map[uint64]*tenantUsage
	// deletedTenantIDs lists the deleted tenants whose resources still have entries in names.
	deletedTenantIDs []uint64
	// recentRenames is in the order of the writes. It is in no snapshot, so it may differ between replicas, and only lists use it.
	recentRenames []portRename
	// currentWrite is the memory of each write in turn.
	currentWrite write
}

var replicaOptions = model.Options{IndexHosts: true}

// NewShard returns the empty state of the tenant shard with this index.
func NewShard(index int) *Shard {
	return &Shard{
		replica:  model.NewShard(index, replicaOptions),
		settings: map[uint64]*statev1.TenantSettings{},
		usages:   map[uint64]*tenantUsage{},

		directory: tenantDirectory{entries: map[nameDigest]directoryEntry{}},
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
			settings.VersionGaps = append(settings.VersionGaps,
				&statev1.VersionGap{After: tenant.Version(), Before: epoch})
			s.settings[tenant.ID()] = settings
		}
	}
	s.epoch = max(s.epoch, epoch)
	s.replica.JumpEpoch(epoch)
}

// AdvanceCounter replaces the ID counter with the result of advance, which must not be lower.
func (s *Shard) AdvanceCounter(advance func(uint64) uint64) { s.replica.AdvanceCounter(advance) }

// IsVersionDiscarded reports whether an epoch skipped this version of the tenant.
func (s *Shard) IsVersionDiscarded(tenantID, version uint64) bool {
	return slices.ContainsFunc(s.settings[tenantID].GetVersionGaps(), func(gap *statev1.VersionGap) bool {
		return gap.After < version && version < gap.Before
	})
}
