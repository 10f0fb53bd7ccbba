package core

import (
	"maps"
	"slices"

	sessionv1 "fathom.example/fathom/api/fathom/session/v1"
)

// tenantIndex lists what this frontend's sessions hold of one tenant.
type tenantIndex struct {
	id    uint64
	hosts indexedList[*hostTenant]
	// currentHosts have been sent the tenant's stable version; the others are marked already.
	// A version advance visits only these, so each visit is paid for by one earlier
	// message, and a change costs the same in a tenant of any size.
	currentHosts indexedList[*currentHost]
	rules        indexedList[*directRule]
}

// hostTenant is the state of one tenant on one host. It exists from the moment a
// port of the tenant is bound to the host until the host acknowledges its removal.
type hostTenant struct {
	session   *Session
	tenant    *tenantIndex
	listIndex int
	// currentIndex is the index in tenant.currentHosts, if isCurrent.
	currentIndex int
	isCurrent    bool
	// portCount counts the ports that the host has been sent.
	portCount int
	// isSliceChanged makes the next update list the tenant, even if its applied version stays.
	isSliceChanged bool
	// removalSequence is that of the update that removed the tenant, or 0.
	removalSequence uint64

	sentSliceVersion, sentStableVersion, reportedVersion uint64
}

func (h *hostTenant) getListIndex() *int { return &h.listIndex }

// currentHost is a hostTenant as an element of tenantIndex.currentHosts.
type currentHost hostTenant

func (h *currentHost) getListIndex() *int { return &h.currentIndex }

func (h *hostTenant) setCurrent(isCurrent bool) {
	switch {
	case isCurrent == h.isCurrent:
	case isCurrent:
		h.tenant.currentHosts.add((*currentHost)(h))
	default:
		h.tenant.currentHosts.remove((*currentHost)(h))
	}
	h.isCurrent = isCurrent
}

func sortKeys[V any](values map[uint64]V) []uint64 { return slices.Sorted(maps.Keys(values)) }

// ensureHostTenant returns the session's entry for a tenant, which it creates if necessary.
func (f *Frontend) ensureHostTenant(session *Session, tenantID uint64) *hostTenant {
	if entry := session.tenants[tenantID]; entry != nil {
		return entry
	}
	tenant := f.tenants[tenantID]
	if tenant == nil {
		tenant = &tenantIndex{id: tenantID}
		f.tenants[tenantID] = tenant
	}
	entry := &hostTenant{session: session, tenant: tenant}
	tenant.hosts.add(entry)
	entry.setCurrent(true)
	session.tenants[tenantID] = entry
	return entry
}

func (f *Frontend) deleteHostTenant(entry *hostTenant) {
	tenant := entry.tenant
	entry.setCurrent(false)
	tenant.hosts.remove(entry)
	delete(entry.session.tenants, tenant.id)
	if len(tenant.hosts) == 0 {
		delete(f.tenants, tenant.id)
	}
}

// markTenantAdvance marks the hosts that do not know of the tenant's new stable version.
func (f *Frontend) markTenantAdvance(tenantID uint64) {
	tenant := f.tenants[tenantID]
	if tenant == nil {
		return
	}
	for _, current := range tenant.currentHosts {
		entry := (*hostTenant)(current)
		entry.isCurrent = false
		if session := entry.session; session.phase != phaseClosed {
			session.dirtyTenants = append(session.dirtyTenants, entry)
			if len(session.dirtyTenants) == 1 {
				f.scheduleSession(session)
			}
		}
	}
	clear(tenant.currentHosts)
	tenant.currentHosts = tenant.currentHosts[:0]
}

// markTenantSliceChange makes the session's next update list the tenant.
func (f *Frontend) markTenantSliceChange(session *Session, tenantID uint64) {
	entry := f.ensureHostTenant(session, tenantID)
	if entry.isCurrent || entry.removalSequence != 0 {
		entry.setCurrent(false)
		session.dirtyTenants = append(session.dirtyTenants, entry)
	}
	entry.isSliceChanged, entry.removalSequence = true, 0
}

// appendVersions adds the numbers of the session's marked tenants to update, whose
// ports are complete, and removes the tenants that have no port left.
func (f *Frontend) appendVersions(session *Session, update *sessionv1.Update) {
	for _, entry := range session.dirtyTenants {
		tenantID := entry.tenant.id
		if entry.portCount == 0 {
			update.RemovedTenantIds = append(update.RemovedTenantIds, tenantID)
			entry.removalSequence, entry.isSliceChanged = update.Sequence, false
			session.removedTenants = append(session.removedTenants, entry)
			continue
		}
		sliceVersion := f.getTenantVersion(tenantID)
		stableVersion := f.stable.getStableVersion(tenantID, sliceVersion)
		if entry.isSliceChanged || stableVersion > max(entry.sentStableVersion, entry.reportedVersion) {
			update.Versions = append(update.Versions, tenantID, sliceVersion, sliceVersion-stableVersion)
			entry.sentSliceVersion, entry.sentStableVersion, entry.isSliceChanged = sliceVersion, stableVersion, false
		}
		entry.setCurrent(true)
	}
	clear(session.dirtyTenants)
	session.dirtyTenants = session.dirtyTenants[:0]
}

// deleteRemovedTenants deletes the entries whose removal the host has acknowledged.
func (f *Frontend) deleteRemovedTenants(session *Session) {
	session.removedTenants = slices.DeleteFunc(session.removedTenants, func(entry *hostTenant) bool {
		if entry.removalSequence > session.acknowledgedSequence {
			return false
		}
		if entry.removalSequence != 0 {
			entry.removalSequence = 0
			f.deleteHostTenant(entry)
		}
		return true
	})
}
