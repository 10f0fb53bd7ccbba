package core

import "slices"

// maxRefreshedPortCount is the number of ports that one update repeats for a change to their subnets.
const maxRefreshedPortCount = 8192

// portRefresh sends a tenant's ports on a crowded host again, in several updates, so that other tenants' changes get in
// between. The bindings are exact meanwhile; only the subnets' settings are not.
type portRefresh struct {
	// All ports on the host have the settings of exactVersion or later, which limits the tenant's version there.
	exactVersion uint64
	// portIDs holds the rest of the current pass, which started at passVersion.
	portIDs     []uint64
	passVersion uint64
	// needsPass is true if a subnet has changed since then.
	needsPass bool
}

// handleSubnetChange has all the tenant's ports on the host sent again. version is that of the change.
func (h *hostTenant) handleSubnetChange(version uint64) {
	if h.portCount <= maxRefreshedPortCount || h.areAllPortsDirty {
		h.markAllPorts()
		return
	}
	if h.refresh == nil {
		h.refresh = &portRefresh{exactVersion: version - 1}
	}
	h.refresh.needsPass = true
	h.tenant.recordSentPorts(h) // The tenant's deletion must still mark all its ports.
}

// continueRefresh marks the next ports of the refresh of entry. The caller must send them in the same step.
func (l *Loop) continueRefresh(entry *hostTenant) {
	refresh, ports := entry.refresh, &entry.session.ports
	isOfOtherTenant := func(portID uint64) bool { return ports.Get(portID).tenantID != entry.tenant.id }
	if len(refresh.portIDs) == 0 {
		refresh.portIDs = slices.DeleteFunc(sortIDs(ports), isOfOtherTenant)
		refresh.passVersion = getTenantVersion(l.frontend.state, entry.tenant.id)
		refresh.needsPass = false
	}
	portCount := min(len(refresh.portIDs), maxRefreshedPortCount)
	for _, portID := range refresh.portIDs[:portCount] {
		if port := ports.Find(portID); port != nil {
			port.digest.Own = 0 // omitHeldPorts must not defer it again.
			entry.markPort(portID, 0)
		}
	}
	refresh.portIDs = refresh.portIDs[portCount:]
	if len(refresh.portIDs) == 0 {
		refresh.exactVersion = refresh.passVersion
	}
	if len(refresh.portIDs) > 0 || refresh.needsPass {
		l.scheduler.enqueueEntry(entry, classPorts)
	} else {
		entry.refresh = nil
	}
}
