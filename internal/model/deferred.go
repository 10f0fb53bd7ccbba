package model

import (
	"slices"

	"fathom.example/fathom/internal/base/containment"
)

// A large change takes effect at once but leaves work that affects no result: freeing the ports of a
// deleted tenant, and indexing many rules. These are the sizes of one step of it, about 0.3 ms.
const (
	portRemovalsPerStep = 512
	indexKeysPerStep    = 2048
)

// portRemovalsPerMutation exceeds 1, so that the port table shrinks even if RunDeferredWork is never called.
const portRemovalsPerMutation = 4

// HasDeferredWork reports whether RunDeferredWork has something to do.
func (s *Shard) HasDeferredWork() bool {
	return s != nil && (len(s.deletedTenants)+len(s.unindexedTenants) > 0 || s.ports.labels.getNextUnindexedTenant() != nil)
}

// RunDeferredWork does one step of each kind of deferred work. It needs the same locking as a change.
func (s *Shard) RunDeferredWork() {
	s.removeDeletedPorts(portRemovalsPerStep)
	s.indexLabels()
	if len(s.unindexedTenants) > 0 {
		s.indexNextTenant()
	}
}

func (s *Shard) indexNextTenant() {
	tenant := popTenant(&s.unindexedTenants)
	tenant.isIndexQueued = false
	containment.InjectPanic(containment.SiteRuleIndex, tenant.id)
	s.updateRuleIndex(tenant)
}

// HasDeferredWork reports whether RunDeferredWork has something to do.
func (s *State) HasDeferredWork() bool {
	return slices.ContainsFunc(s.Shards, (*Shard).HasDeferredWork)
}

// RunDeferredWork runs a step of the next shard that has deferred work. It needs the same locking as a change.
func (s *State) RunDeferredWork(observer Observer) {
	for range s.Shards {
		s.lastDeferredShard = (s.lastDeferredShard + 1) % len(s.Shards)
		if shard := s.Shards[s.lastDeferredShard]; shard.HasDeferredWork() {
			s.runDeferredStep(shard, observer)
			return
		}
	}
}

func (s *Shard) updateRuleIndex(tenant *Tenant) {
	if !s.options.IndexRules || tenant.isIndexQueued {
		return
	}
	isComplete := tenant.rules.UpdateIndex(indexKeysPerStep)
	if !isComplete {
		tenant.isIndexQueued = true
		s.unindexedTenants = append(s.unindexedTenants, tenant)
	}
}

// removeTenant takes constant time. The tenant's ports stay in the port table, where readers skip them.
func (s *Shard) removeTenant(tenant *Tenant) {
	s.tenants.remove(tenant.id)
	if tenant.portCount > 0 {
		s.deletedTenants = append(s.deletedTenants, tenant)
		s.deletedPortCount += tenant.PortCount()
	}
}

func (s *Shard) isOfDeletedTenant(port Port) bool {
	return s.deletedPortCount > 0 && s.Tenant(port.TenantID()) == nil
}

// removeDeletedPorts removes up to maxCount ports of deleted tenants.
func (s *Shard) removeDeletedPorts(maxCount int) {
	for range min(maxCount, s.deletedPortCount) {
		tenant := s.deletedTenants[0]
		s.ports.remove(tenant, tenant.firstPortSlot)
		s.deletedPortCount--
		if tenant.portCount == 0 {
			popTenant(&s.deletedTenants)
		}
	}
}

func popTenant(queue *[]*Tenant) *Tenant {
	tenant := (*queue)[0]
	(*queue)[0] = nil
	*queue = (*queue)[1:]
	return tenant
}
