package model

import (
	"iter"
	"net/netip"

	"fathom.example/fathom/internal/model/ruleset"
)

// Tenant is the state of one tenant network.
type Tenant struct {
	id, version uint64
	shard       *Shard
	rules       ruleset.Table
	tables
	// rules and tables may be shared with a capture if captureCount differs from the low bits of the shard's.
	captureCount  uint32
	firstPortSlot uint32
	portCount     uint32
	// isIndexQueued is set while the tenant is in Shard.unindexedTenants.
	isIndexQueued   bool
	labelIndexState labelIndexState
	// hasLabelIndexFailed keeps each further name query from repeating a panic, and the rebuild of the shard's port table.
	hasLabelIndexFailed bool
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

// unshareTables must precede a change to anything but a port.
func (t *Tenant) unshareTables() {
	if captureCount := uint32(t.shard.captureCount.Load()); t.captureCount != captureCount {
		t.rules.Unshare()
		t.tables = t.cloneTables()
		t.captureCount = captureCount
	}
}
