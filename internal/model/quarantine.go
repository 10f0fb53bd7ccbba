package model

// A frontend or gateway that cannot apply a tenant's change or snapshot quarantines the tenant. The replica then has none
// of its state, and ignores its changes until a snapshot replaces the shard. A quarantined tenant is neither present nor
// deleted, like one that is not yet known, so a reader cannot give an answer about it.

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"

	"google.golang.org/protobuf/encoding/protowire"

	feedv1 "fathom.example/fathom/api/fathom/feed/v1"
	statev1 "fathom.example/fathom/api/fathom/state/v1"
	"fathom.example/fathom/internal/base/containment"
)

const (
	// changeTenantIDField is the number of statev1.Change.TenantId.
	changeTenantIDField = 1
	// quarantinedVersion marks a quarantined tenant in a snapshot. Every other tenant has at least version 1.
	quarantinedVersion = 0
)

// quarantine holds the quarantined tenants of a shard.
type quarantine struct {
	tenantIDs map[uint64]bool
	// mayBeRepairable is true if one of them has not failed to load from a snapshot at its present version.
	mayBeRepairable bool
}

// HasQuarantinedTenant reports whether the shard lacks a tenant that it should have.
func (s *Shard) HasQuarantinedTenant() bool { return s != nil && len(s.quarantine.tenantIDs) > 0 }

// NeedsRepair reports whether a new snapshot might restore a quarantined tenant.
func (s *Shard) NeedsRepair() bool { return s.HasQuarantinedTenant() && s.quarantine.mayBeRepairable }

// ListQuarantinedTenants returns the IDs of the quarantined tenants of all shards.
func (s *State) ListQuarantinedTenants() map[uint64]bool {
	tenantIDs := map[uint64]bool{}
	for _, shard := range s.Shards {
		if shard != nil {
			maps.Copy(tenantIDs, shard.quarantine.tenantIDs)
		}
	}
	return tenantIDs
}

// quarantineTenant reads nothing of the tenant but its ID and its number of ports, since the rest may be inconsistent.
func (s *Shard) quarantineTenant(tenantID uint64) {
	if tenant := s.Tenant(tenantID); tenant != nil {
		s.removeTenant(tenant)
		s.unindexedTenants = slices.DeleteFunc(s.unindexedTenants, func(queued *Tenant) bool { return queued == tenant })
	}
	if s.quarantine.tenantIDs == nil {
		s.quarantine.tenantIDs = map[uint64]bool{}
	}
	s.quarantine.tenantIDs[tenantID] = true
	s.recordID(tenantID)
	if s.ports.isChanging {
		s.rebuildPortTable()
	}
}

// rebuildPortTable derives the indexes, which all tenants share, from the records again. A record is written whole.
func (s *Shard) rebuildPortTable() {
	records, overflows := s.ports.records.pages, s.ports.overflows.pages
	labels := s.ports.labels
	s.ports = makePortTable(Options{IndexHosts: s.options.IndexHosts, IndexLabels: labels != nil})
	s.deletedTenants, s.deletedPortCount = nil, 0
	for tenant := range s.Tenants() {
		tenant.firstPortSlot, tenant.portCount, tenant.labelIndexState = 0, 0, labelIndexAbsent
	}
	var message statev1.Port
	var label labelBuffer
	for pageIndex, page := range records {
		for index := range page {
			if tenant := s.Tenant(page[index].tenantID); tenant != nil {
				viewPort(&page[index], overflows).encodeInto(&message)
				if labels != nil {
					message.DnsLabel = labels.getPages().appendLabel(label[:0], uint32(pageIndex*slabPageSize+index))
				}
				_, _ = s.ports.insert(tenant, &message) // It succeeded for the same port before.
			}
		}
	}
}

// decodeContained is decode, except that a panic for the registry, or for a change whose tenant can be read, makes the record a failed one.
func (r *DecodedRecord) decodeContained(shard int, record *feedv1.Record) (err error) {
	defer func() {
		value := recover()
		if value == nil {
			return
		}
		*r = DecodedRecord{index: record.Index, change: &statev1.Change{}, failure: containment.NewPanicError(value)}
		if shard == SystemShard {
			return
		}
		_ = visitFields(record.Data, func(field protowire.Number, number uint64, _ []byte) error { // Any later damage does not matter.
			if field == changeTenantIDField {
				r.change.TenantId = number
			}
			return nil
		})
		if ShardOfID(r.change.TenantId) != shard {
			panic(value)
		}
	}()
	return r.decode(shard, record)
}

// applyTenantRecord returns false if the observer is not to be told of the record.
func (s *State) applyTenantRecord(shard *Shard, record *DecodedRecord) (hasDelta bool, err error) {
	change := record.change
	if shard.quarantine.tenantIDs[change.TenantId] {
		shard.quarantine.mayBeRepairable = true
		if change.DeleteTenant {
			delete(shard.quarantine.tenantIDs, change.TenantId)
		}
		return false, nil
	}
	var version uint64
	isComplete := s.Failures.Run(containment.StageReplica, change.TenantId, func() {
		if version = change.Version; record.failure != nil {
			version = shard.getNextVersion(change.TenantId)
			panic(record.failure)
		}
		err = shard.applyDecoded(change, record.rules, &s.delta)
	})
	if !isComplete {
		s.quarantineTenant(shard, change.TenantId, version)
	}
	return true, err
}

func (s *Shard) getNextVersion(tenantID uint64) uint64 {
	if tenant := s.Tenant(tenantID); tenant != nil {
		return tenant.version + 1
	}
	return 1
}

// quarantineTenant sets s.delta to a deletion at version. That makes an observer withdraw everything of the tenant.
func (s *State) quarantineTenant(shard *Shard, tenantID, version uint64) {
	shard.quarantineTenant(tenantID)
	shard.quarantine.mayBeRepairable = true
	s.delta = Delta{TenantID: tenantID, Version: version, TenantDeleted: true}
}

// prefetchChanges reads the changes' ports, and so may panic. Applying the change at fault then does too, if it matters.
func (s *State) prefetchChanges(shard *Shard, records []DecodedRecord) {
	defer func() {
		if s.Failures != nil && recover() != nil {
			s.prefetcher = changePrefetcher{}
		}
	}()
	s.prefetcher.loadChanges(shard, records)
}

// runDeferredStep is Shard.RunDeferredWork. It tells observer of a tenant whose rules cannot be indexed.
func (s *State) runDeferredStep(shard *Shard, observer Observer) {
	if shard.deletedPortCount > 0 {
		tenantID := shard.deletedTenants[0].id
		if !s.Failures.Run(containment.StageReplica, tenantID, func() { shard.removeDeletedPorts(portRemovalsPerStep) }) {
			shard.rebuildPortTable()
		}
	}
	getLabeledTenant := func() *Tenant { return cmp.Or(shard.ports.labels.queue.currentTenant, &Tenant{}) }
	if !s.Failures.RunAndIdentify(containment.StageReplica, shard.indexLabels, func() uint64 { return getLabeledTenant().id }) {
		// A quarantine would stop the tenant's packets for the sake of its names, on every gateway that a guest asks.
		getLabeledTenant().hasLabelIndexFailed = true
		shard.rebuildPortTable()
	}
	if len(shard.unindexedTenants) == 0 {
		return
	}
	tenant := shard.unindexedTenants[0]
	if !s.Failures.Run(containment.StageReplica, tenant.id, shard.indexNextTenant) && shard.Tenant(tenant.id) != nil {
		s.quarantineTenant(shard, tenant.id, tenant.version+1)
		observer.HandleChange(shard.index, s.Positions.Indexes[shard.index], &s.delta)
		observer.HandleBatchEnd(shard.index)
	}
}

// loadContained calls load for a part of the snapshot of the tenant that getTenantID then returns. If the Loader contains
// failures, one of load quarantines that tenant.
func (l *Loader) loadContained(load func() error, getTenantID func() uint64) (err error) {
	isComplete := l.Failures.RunAndIdentify(containment.StageReplica, func() { err = load() }, getTenantID)
	if isComplete && (err == nil || l.Failures == nil || errors.Is(err, ErrUnknownContent)) {
		return err
	}
	tenantID := getTenantID()
	if ShardOfID(tenantID) != l.shard.index {
		return errors.Join(fmt.Errorf("cannot load tenant %d", tenantID), err)
	}
	if isComplete {
		l.Failures.Record(containment.StageReplica, tenantID, err)
	}
	l.hasUnknownFields = true // Content of a later release may be the cause, which Load then finds.
	l.tenant = Tenant{}
	l.shard.quarantineTenant(tenantID)
	return nil
}
