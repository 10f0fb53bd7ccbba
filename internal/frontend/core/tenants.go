package core

import (
	"maps"
	"slices"

	sessionv1 "fathom.example/fathom/api/fathom/session/v1"
	"fathom.example/fathom/internal/base/densemap"
	"fathom.example/fathom/internal/model"
)

// tenantIndex lists what the sessions hold of one tenant.
type tenantIndex struct {
	id uint64
	// stableVersion is the tenant's version at the stable position, or 0 while that is unknown.
	stableVersion uint64
	hosts         indexedList[*hostTenant]
	round         versionRound
	// While isListingSentPorts is true, hostsWithSentPorts has every host whose ports are not all marked, so that a
	// tenant that changes a subnet continually costs no more than the messages that its budget allows.
	isListingSentPorts bool
	hostsWithSentPorts []*hostTenant
	// rules is nil until the tenant has a direct rule.
	rules *tenantRules
}

// takeHostsWithSentPorts returns at least the hosts whose ports are not all marked. Some may be deleted entries.
func (t *tenantIndex) takeHostsWithSentPorts() []*hostTenant {
	entries := t.hostsWithSentPorts
	if !t.isListingSentPorts {
		entries = t.hosts
	}
	t.isListingSentPorts = true
	t.hostsWithSentPorts = nil
	return entries
}

func (t *tenantIndex) recordSentPorts(entry *hostTenant) {
	if len(t.hostsWithSentPorts) >= len(t.hosts) {
		t.isListingSentPorts = false
		t.hostsWithSentPorts = nil
	}
	if t.isListingSentPorts {
		t.hostsWithSentPorts = append(t.hostsWithSentPorts, entry)
	}
}

// hostTenant is the state of one tenant on one host. It exists from the moment a port of the tenant is bound to the
// host until the host acknowledges its removal.
type hostTenant struct {
	tenant          *tenantIndex
	reportedVersion uint64
	// rules is nil until the host has a direct rule of the tenant.
	rules *hostTenantRules
	// refresh is nil unless one is in progress.
	refresh *portRefresh

	session   *Session
	listIndex int
	// portCount counts the ports that the host has been sent.
	portCount int32
	// isSliceChanged is true while the host lacks a change of the tenant's ports, or the next update must list the
	// tenant for a direct rule. The entry is then in session.dirtyTenants.
	isSliceChanged bool
	// areAllPortsDirty makes the next update cover all the tenant's ports on the host.
	areAllPortsDirty bool
	isQueued         [classCount]bool
	// removalSequence is that of the update that removed the tenant, or 0.
	removalSequence uint64

	sentSliceVersion uint64
	// sentAppliedVersion keeps an immediate version from being sent twice. Only reportedVersion shows that it arrived.
	sentAppliedVersion uint64
	// awaitedVersion is the highest version of a wait that names this host.
	awaitedVersion uint64
}

func (h *hostTenant) getListIndex() *int { return &h.listIndex }

// markSliceChange makes the session's next update list the tenant.
func (h *hostTenant) markSliceChange() {
	if !h.isSliceChanged {
		h.session.dirtyTenants = append(h.session.dirtyTenants, h)
	}
	h.isSliceChanged = true
	h.removalSequence = 0
}

// tenantTable holds the tenants that have a host here.
type tenantTable struct {
	frontend *Frontend
	byID     map[uint64]*tenantIndex
}

func (t tenantTable) computeStableVersion(tenantID uint64) uint64 {
	return t.frontend.stable.getStableVersion(tenantID, getTenantVersion(t.frontend.state, tenantID))
}

// ensureEntry returns the session's entry for a tenant, which it creates if necessary.
func (t tenantTable) ensureEntry(session *Session, tenantID uint64) *hostTenant {
	if entry := session.tenants.Get(tenantID); entry != nil {
		return entry
	}
	tenant := t.byID[tenantID]
	if tenant == nil {
		tenant = &tenantIndex{id: tenantID, stableVersion: t.computeStableVersion(tenantID)}
		t.byID[tenantID] = tenant
	}
	entry := &hostTenant{session: session, tenant: tenant}
	tenant.hosts.add(entry)
	tenant.recordSentPorts(entry)
	session.tenants.Set(tenantID, entry)
	return entry
}

func (t tenantTable) deleteEntry(entry *hostTenant) {
	tenant := entry.tenant
	tenant.hosts.remove(entry)
	entry.session.tenants.Delete(tenant.id)
	if len(tenant.hosts) == 0 {
		delete(t.byID, tenant.id)
	}
}

func (t tenantTable) loadHeldPorts(session *Session, ports []*sessionv1.HeldPort) {
	for _, port := range ports {
		if session.ports.Find(port.PortId) == nil {
			session.ports.Set(port.PortId, slicePort{tenantID: port.TenantId, generation: port.Generation, isHeld: true})
			t.ensureEntry(session, port.TenantId).portCount++
		}
	}
}

// deleteRemovedEntries deletes the entries whose removal the host has acknowledged.
func (t tenantTable) deleteRemovedEntries(session *Session) {
	session.removedTenants = slices.DeleteFunc(session.removedTenants, func(entry *hostTenant) bool {
		if entry.removalSequence > session.acknowledgedSequence {
			return false
		}
		if entry.removalSequence != 0 {
			entry.removalSequence = 0
			t.deleteEntry(entry)
		}
		return true
	})
}

func sortKeys[V any](values map[uint64]V) []uint64 { return slices.Sorted(maps.Keys(values)) }

// getTenantVersion returns the tenant's current version, or 0 if state has no such tenant.
func getTenantVersion(state *model.State, tenantID uint64) uint64 {
	if tenant := state.GetTenant(tenantID); tenant != nil {
		return tenant.Version()
	}
	return 0
}

func sortIDs[V any](values *densemap.Map[uint64, V]) []uint64 {
	ids := make([]uint64, 0, values.Len())
	for id := range values.All() {
		ids = append(ids, id)
	}
	slices.Sort(ids)
	return ids
}
