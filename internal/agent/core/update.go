package core

import (
	"fmt"
	"maps"
	"math"
	"net/netip"
	"slices"
	"time"

	sessionv1 "fathom.example/fathom/api/fathom/session/v1"
	"fathom.example/fathom/internal/model"
	"fathom.example/fathom/internal/session/sessioncodec"
)

// ApplyUpdate applies one message of the current session atomically. If it returns an error nothing has changed, and
// the caller must end the session. The Machine retains the sub-messages of update, but not its arrays of numbers.
// havePortsChanged is true if the result of ListPorts may have changed.
func (m *Machine) ApplyUpdate(now Time, update *sessionv1.Update, output Output) (havePortsChanged bool, err error) {
	if update.Sequence > m.connectionSequence && update.Sequence <= m.sequence.applied {
		m.connectionSequence = update.Sequence
		m.repeatReport()
		return false, nil
	}
	if havePortsChanged, err = m.applyNextUpdate(now, update, output); err == nil && update.Sequence != 0 {
		m.connectionSequence = update.Sequence
	}
	return havePortsChanged, err
}

func (m *Machine) applyNextUpdate(now Time, update *sessionv1.Update, output Output) (havePortsChanged bool, err error) {
	if err := m.validateSequence(update); err != nil {
		return false, err
	}
	decoded, err := m.decodeUpdate(update)
	if err != nil {
		return false, fmt.Errorf("update %d: %w", update.Sequence, err)
	}
	m.applyHostSettings(now, update, &decoded)
	if update.StalenessMs == 0 {
		m.gateways.currentUntil = now + time.Duration(m.settings.GetSilenceTimeoutMs())*time.Millisecond
	}
	if update.Sequence == 0 {
		return false, nil
	}
	havePortsChanged = update.Replace || len(update.Ports)+len(update.Departures)+len(update.RemovedTenantIds) > 0
	m.applySlice(now, update, &decoded, output)
	m.sequence.applied = update.Sequence
	m.isSynchronized = m.isSynchronized || update.Replace
	m.hasUnsavedVersions, m.hasUnsavedSlice = true, m.hasUnsavedSlice || havePortsChanged
	if havePortsChanged && m.holds.totalCount > 0 {
		m.expireHolds(now, output)
	}
	return havePortsChanged, nil
}

// ApplyDatagramUpdate applies a version update that arrived as a datagram of the current session, and returns true.
// It ignores one that is out of sequence or invalid, because the frontend repeats it on the connection.
func (m *Machine) ApplyDatagramUpdate(now Time, update *sessionv1.Update, output Output) bool {
	if update.Sequence == 0 {
		return false
	}
	versionsOnly := sessionv1.Update{Sequence: update.Sequence, Versions: update.Versions, Indexes: update.Indexes, StalenessMs: update.StalenessMs}
	if _, err := m.applyNextUpdate(now, &versionsOnly, output); err != nil {
		return false
	}
	m.datagramSequence = update.Sequence
	return true
}

func (m *Machine) validateSequence(update *sessionv1.Update) error {
	switch {
	case update.Sequence == 0:
		return nil
	case update.Sequence != m.sequence.applied+1:
		return fmt.Errorf("update has sequence %d: expected %d", update.Sequence, m.sequence.applied+1)
	case update.Replace:
	case !m.isSynchronized && len(update.Versions)+len(update.Departures)+len(update.RemovedTenantIds) > 0:
		return fmt.Errorf("update %d has more than direct rules: expected replace first", update.Sequence)
	case !m.needsBarrier() && update.Sequence == 1:
		return fmt.Errorf("update has sequence %d without replace", update.Sequence)
	}
	return nil
}

// applyHostSettings applies the parts of update that belong to no tenant.
func (m *Machine) applyHostSettings(now Time, update *sessionv1.Update, decoded *decodedUpdate) {
	if update.Settings != nil {
		m.settings = update.Settings
	}
	if len(decoded.gateways) > 0 {
		m.gateways.replacePool(now, decoded.gateways, update.Gateways, m.newLiveness())
		update.Gateways.SuspectedIndexes = nil // A suspicion is not saved.
		m.gatewayPool, m.hasUnsavedSlice = update.Gateways, true
	}
	if update.Frontends != nil {
		m.frontends, m.hasUnsavedSlice = update.Frontends, true
	}
	if update.PacketKeys != nil {
		m.packetKeys, m.keyRing, m.hasUnsavedSlice = update.PacketKeys, decoded.keyRing, true
	}
}

func (m *Machine) applySlice(now Time, update *sessionv1.Update, decoded *decodedUpdate, output Output) {
	for index, departure := range update.Departures {
		m.applyDeparture(now, departure, decoded.newHosts[index], output)
	}
	if update.Replace || len(update.RemovedTenantIds) > 0 {
		m.removeObsoleteState(now, update, decoded, output)
	}
	m.applyVersions(update)
	for _, description := range decoded.ports {
		m.applyPort(now, description, output)
	}
	for _, flow := range decoded.removedRules {
		if p := m.ports.Get(flow.portID); p != nil {
			if rule := p.rules.findByKey(flow.key); rule != nil {
				m.removeRule(now, p, rule, output)
			}
		}
	}
	for index := range decoded.rules {
		spec := &decoded.rules[index]
		if p := m.ports.Get(spec.local.PortID); p != nil && p.getBinding() == spec.local && p.TenantID == update.Rules[index].TenantId {
			m.installRule(now, p, spec, output)
		}
	}
	m.applyPermissionSets(decoded.permissionSets, update.RemovedPermissionSetIds)
	if len(update.Indexes) > 0 {
		m.indexes = append(m.indexes[:0], update.Indexes...)
	}
	if update.Replace {
		m.epoch = update.Epoch
	}
}

func (m *Machine) applyPermissionSets(added permissionSets, removedIDs []uint64) {
	if m.permissionSets == nil {
		m.permissionSets = added
	}
	maps.Copy(m.permissionSets, added)
	for _, id := range removedIDs {
		delete(m.permissionSets, id)
	}
}

// applyVersions raises the versions of the listed tenants. A slice version is at or above anything that the host has
// reported, so a tenant that is new on the host starts there. After a restart, a saved tenant is only not reported below
// it: stamping that version would stop the tenant's flows for as long as no gateway has it.
func (m *Machine) applyVersions(update *sessionv1.Update) {
	previouslyUnread := m.unreadShards
	if update.Replace {
		m.unreadShards = update.UnreadShards
	}
	for versions := range sessioncodec.IterateVersions(update.Versions) {
		t := m.tenants.Find(versions.TenantID)
		if t == nil {
			versions.Applied = versions.Slice
			t = m.tenants.Set(versions.TenantID, tenant{})
		}
		shard := uint32(model.ShardOfID(versions.TenantID))
		if slices.Contains(m.unreadShards, shard) {
			t.minReportedVersion = math.MaxUint64
		} else if !m.isSynchronized || slices.Contains(previouslyUnread, shard) {
			t.minReportedVersion = versions.Slice
		}
		t.sliceVersion = max(t.sliceVersion, versions.Slice)
		t.version.applied = max(t.version.applied, versions.Applied)
	}
}

func (m *Machine) applyDeparture(now Time, departure *sessionv1.Departure, newHost netip.AddrPort, output Output) {
	binding := makeBinding(departure.GetPortId(), departure.GetGeneration())
	if entries := m.tombstones.Entries(); len(entries) >= maxTombstoneCount {
		m.tombstones.DeleteAt(int(binding.PortID >> 8 % maxTombstoneCount)) // Any entry will do: tombstones only shorten holds.
	}
	m.tombstones.Set(binding, tombstone{departure.GetVersion(), now + tombstoneLifetime})
	m.scheduleSweep(now)
	if p := m.ports.Get(binding.PortID); p != nil && p.getBinding() == binding {
		m.removePort(now, p, output)
	}
	if newHost.IsValid() {
		target := makeBinding(binding.PortID, departure.NewGeneration)
		m.handoffs.setTarget(now, target, newHost, departure.Version, controlLink{m, output})
	}
}

// removeObsoleteState removes the tenants in removed_tenant_ids and, if update replaces the slice, all that it omits.
func (m *Machine) removeObsoleteState(now Time, update *sessionv1.Update, decoded *decodedUpdate, output Output) {
	m.tenants.DeleteFunc(func(tenantID uint64, _ *tenant) bool {
		return slices.Contains(update.RemovedTenantIds, tenantID) || update.Replace && !isTenantListed(update, tenantID)
	})
	listedRules := make(map[portFlow]bool, len(decoded.rules))
	for _, spec := range decoded.rules {
		listedRules[portFlow{spec.local.PortID, spec.key}] = true
	}
	for _, entry := range slices.Clone(m.ports.Entries()) {
		p := entry.Value
		if m.tenants.Find(p.TenantID) == nil || update.Replace && !slices.ContainsFunc(decoded.ports, func(listed *Port) bool { return listed.ID == p.ID }) {
			m.removePort(now, p, output)
			continue
		}
		for _, rule := range slices.Collect(p.rules.all()) {
			if update.Replace && !update.KeepsRules && !listedRules[portFlow{p.ID, rule.key}] {
				m.removeRule(now, p, rule, output)
			}
		}
	}
}

// applyPort adds a binding, or updates it and keeps its connections and rules.
func (m *Machine) applyPort(now Time, description *Port, output Output) {
	p := m.ports.Get(description.ID)
	if p != nil && p.Generation == description.Generation && p.TenantID == description.TenantID {
		if !p.Equal(description) {
			p.Port = description
		}
		return
	}
	if p != nil {
		m.removePort(now, p, output)
	}
	p = &port{Port: description, learnedAt: now, isAttached: m.attachedPorts.Find(description.ID) != nil}
	p.connections = m.handoffs.reclaim(p.ID)
	if p.connections != nil {
		m.scheduleSweep(now)
	}
	m.ports.Set(p.ID, p)
	m.tombstones.Delete(p.getBinding())
	if p.isAttached {
		m.report.attachments.Set(p.ID, true)
	}
}

func (m *Machine) removePort(now Time, p *port, output Output) {
	for _, rule := range slices.Collect(p.rules.all()) {
		m.removeRule(now, p, rule, output)
	}
	m.handoffs.retain(now, p.connections, p.BoundVersion+1)
	m.counters.add(&p.counters)
	m.ports.Delete(p.ID)
	m.report.attachments.Delete(p.ID)
}

// Settings returns the frontend's parameters, or nil before the first session.
func (m *Machine) Settings() *sessionv1.Settings { return m.settings }

// needsBarrier returns true until every shard has been read linearizably since the host's start.
func (m *Machine) needsBarrier() bool { return !m.isSynchronized || len(m.unreadShards) > 0 }

// IsSynchronized returns true once a frontend has sent a slice that it read linearizably after the host's start.
func (m *Machine) IsSynchronized() bool { return m.isSynchronized }

// ListPorts returns the ports that are bound to the host. They are immutable.
func (m *Machine) ListPorts() []*Port {
	ports := make([]*Port, m.ports.Len())
	for index, entry := range m.ports.Entries() {
		ports[index] = entry.Value.Port
	}
	return ports
}
