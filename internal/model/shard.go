package model

import (
	"iter"
	"sync/atomic"
)

// Options selects the optional behavior of a Shard.
type Options struct {
	// IndexHosts enables PortsOnHost.
	IndexHosts bool
	// IndexRules makes the lookups of a tenant with many rules fast, at some cost in memory and in time per change.
	IndexRules bool
	// IndexLabels keeps the DNS labels of ports, if the snapshot and the changes have them. See HasPortLabels.
	IndexLabels bool
}

// Shard is the state of all tenants of one shard.
type Shard struct {
	index        int
	options      Options
	nextCounter  uint64
	tenants      tenantTable
	ports        portTable
	captureCount atomic.Uint64

	// deletedTenants holds the deleted tenants that still have ports in the table, deletedPortCount in total.
	deletedTenants   []*Tenant
	deletedPortCount int
	// unindexedTenants holds the tenants whose rule index is incomplete.
	unindexedTenants []*Tenant
	// transaction is the memory of each result of Begin in turn.
	transaction Transaction
	quarantine  quarantine
}

// NewShard returns the empty state of the tenant shard with this index.
func NewShard(index int, options Options) *Shard {
	return &Shard{index: index, options: options, nextCounter: 1, ports: makePortTable(options)}
}

// Index returns the shard's index.
func (s *Shard) Index() int { return s.index }

// Tenant returns the tenant with this ID, or nil.
func (s *Shard) Tenant(id uint64) *Tenant { return s.tenants.get(id) }

// Tenants iterates over the tenants in no particular order.
func (s *Shard) Tenants() iter.Seq[*Tenant] { return s.tenants.iterate }

// TenantCount returns the number of tenants.
func (s *Shard) TenantCount() int { return s.tenants.byID.count }

// Port returns the port with this ID.
func (s *Shard) Port(id uint64) (Port, bool) {
	port := s.ports.get(s.ports.findByID(id))
	if !port.Exists() || s.isOfDeletedTenant(port) {
		return Port{}, false
	}
	return port, true
}

// PortCount returns the number of ports of all tenants.
func (s *Shard) PortCount() int { return s.ports.byID.count - s.deletedPortCount }

// PortsOnHost iterates over the ports bound to a host, in no particular order.
// It requires Options.IndexHosts.
func (s *Shard) PortsOnHost(hostID uint64) iter.Seq[Port] {
	if !s.ports.indexHosts {
		panic("model: PortsOnHost requires Options.IndexHosts")
	}
	return func(yield func(Port) bool) {
		for port := range s.ports.iterateList(&s.ports.hostLists, s.ports.findHostHead(hostID)) {
			if !s.isOfDeletedTenant(port) && !yield(port) {
				return
			}
		}
	}
}

// IsDeleted reports whether no tenant or port has this ID and none ever will.
// An absent ID that is not deleted may appear in a later change.
func (s *Shard) IsDeleted(id uint64) bool {
	_, isPort := s.Port(id)
	return CounterOfID(id) < s.nextCounter && s.Tenant(id) == nil && !isPort && !s.quarantine.tenantIDs[id]
}

// AdvanceCounter replaces the ID counter with the result of advance, which must not be lower.
func (s *Shard) AdvanceCounter(advance func(uint64) uint64) { s.nextCounter = advance(s.nextCounter) }

// JumpEpoch raises the ID counter and every tenant's version to at least epoch.
func (s *Shard) JumpEpoch(epoch uint64) {
	s.nextCounter = max(s.nextCounter, epoch)
	for tenant := range s.Tenants() {
		tenant.version = max(tenant.version, epoch)
	}
}

func (s *Shard) addTenant(id, version uint64) *Tenant {
	tenant := &Tenant{id: id, version: version, shard: s, captureCount: uint32(s.captureCount.Load())}
	s.tenants.insert(tenant)
	s.recordID(id)
	return tenant
}

func (s *Shard) recordID(id uint64) { s.nextCounter = max(s.nextCounter, CounterOfID(id)+1) }
