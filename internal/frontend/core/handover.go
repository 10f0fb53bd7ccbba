package core

// Only the frontend of a host's last session knows which direct rules a dead host may hold. If a restart lost that, every
// host would have to acknowledge a new baseline, which dead hosts cannot. So a stopping frontend hands its records to its
// next process. The changes of ports in between are not replayed there, and show as differences from the saved digests.

import (
	"cmp"
	"maps"
	"slices"

	queryv1 "fathom.example/fathom/api/fathom/query/v1"
	sessionv1 "fathom.example/fathom/api/fathom/session/v1"
	"fathom.example/fathom/internal/model"
)

// inheritedHosts follows the ports of the tracked hosts of a handover. Their current records are in evictedRecords.
type inheritedHosts struct {
	byID map[uint64]*inheritedHost
	// hostIDsByTenant has at least the hosts with a port of each tenant.
	hostIDsByTenant map[uint64]map[uint64]bool
}

type inheritedHost struct {
	*queryv1.HandedOverHost
	// published is the host's entry in evictedRecords. Any other entry there is that of a later session.
	published *queryv1.SessionRecord
	tenantIDs []uint64
}

// HandOverSessions closes all sessions of a draining frontend, and returns them without a process ID.
func (f *Frontend) HandOverSessions() *queryv1.Handover {
	handover := &queryv1.Handover{}
	for _, loop := range f.loops {
		for _, session := range loop.sessions.open.snapshot() {
			loop.sessions.refuseSession(session, newRefusal(sessionv1.Refusal_REASON_UNAVAILABLE, "frontend %s is stopping", f.config.Name))
		}
		for _, hostID := range sortKeys(loop.sessions.byHost) {
			handover.Hosts = append(handover.Hosts, loop.clearance.handOverSession(loop.sessions.byHost[hostID]))
		}
		for _, hostID := range sortKeys(loop.clearance.evictedRecords) {
			host := &queryv1.HandedOverHost{Record: loop.clearance.evictedRecords[hostID]}
			if inherited := loop.clearance.findInheritedHost(hostID); inherited != nil {
				host = inherited.HandedOverHost
			}
			handover.Hosts = append(handover.Hosts, host)
		}
	}
	return handover
}

func (t *clearanceTracker) handOverSession(session *Session) *queryv1.HandedOverHost {
	host := &queryv1.HandedOverHost{Record: t.describeSession(session)}
	if !session.isTrackedWhileClosed() {
		return host
	}
	host.Record.ListedRules = nil
	changedKeys := map[changeKey]bool{}
	for _, change := range session.clearance.changes {
		if changedKeys[change.changeKey] = true; change.kind == changeOfRule {
			host.Record.ListedRules = append(host.Record.ListedRules, &queryv1.ListedRule{
				TenantId: change.tenantID, PeerHostId: cmp.Or(change.subjectID, session.hostID), ExactVersion: change.exactVersion,
			})
		}
	}
	host.PortDigests = map[uint64]uint64{}
	state := t.loop.frontend.state
	for port := range iteratePortsOnHost(state, session.hostID) {
		if !changedKeys[changeKey{changeOfPort, port.TenantID(), port.ID()}] && !changedKeys[changeKey{changeOfTenant, port.TenantID(), 0}] {
			if digest, isEncoded := t.computeDigest(port); isEncoded {
				host.PortDigests[port.ID()] = digest
			}
		}
	}
	return host
}

// InheritSessions takes the result of the previous process's HandOverSessions. It must be the first call after New.
func (f *Frontend) InheritSessions(handover *queryv1.Handover) {
	for _, loop := range f.loops {
		loop.clearance.inherited = inheritedHosts{byID: map[uint64]*inheritedHost{}, hostIDsByTenant: map[uint64]map[uint64]bool{}}
	}
	for _, host := range handover.GetHosts() {
		hostID := host.GetRecord().GetHostId()
		tracker := f.GetLoop(hostID).clearance
		tracker.publishInheritedRecord(hostID, host.Record)
		if host.Record.GetSynchronizedIndex() != 0 {
			tracker.inherited.byID[hostID] = &inheritedHost{HandedOverHost: host, published: host.Record}
		}
	}
	for _, loop := range f.loops {
		loop.clearance.reviseInheritedHosts()
	}
}

func (t *clearanceTracker) publishInheritedRecord(hostID uint64, record *queryv1.SessionRecord) {
	t.evictedRecords[hostID] = record
	t.changedHostIDs[hostID] = true
}

// findInheritedHost returns nil unless the host's latest session here is an inherited, tracked one.
func (t *clearanceTracker) findInheritedHost(hostID uint64) *inheritedHost {
	host := t.inherited.byID[hostID]
	if host != nil && t.evictedRecords[hostID] != host.published {
		t.inherited.removeHost(host)
		return nil
	}
	return host
}

func (h *inheritedHosts) removeHost(host *inheritedHost) {
	h.setTenants(host, nil)
	delete(h.byID, host.Record.HostId)
}

func (h *inheritedHosts) setTenants(host *inheritedHost, tenantIDs []uint64) {
	for _, tenantID := range host.tenantIDs {
		if delete(h.hostIDsByTenant[tenantID], host.Record.HostId); len(h.hostIDsByTenant[tenantID]) == 0 {
			delete(h.hostIDsByTenant, tenantID)
		}
	}
	host.tenantIDs = tenantIDs
	for _, tenantID := range tenantIDs {
		if h.hostIDsByTenant[tenantID] == nil {
			h.hostIDsByTenant[tenantID] = map[uint64]bool{}
		}
		h.hostIDsByTenant[tenantID][host.Record.HostId] = true
	}
}

// reviseInheritedHosts is called after a snapshot. A replica without state publishes no positions, so its records decide nothing.
func (t *clearanceTracker) reviseInheritedHosts() {
	if len(t.loop.frontend.state.Shards) > 0 {
		for _, hostID := range sortKeys(t.inherited.byID) {
			t.reviseInheritedHost(hostID)
		}
	}
}

// handleInheritedChange is called after the replica has applied delta.
func (t *clearanceTracker) handleInheritedChange(delta *model.Delta, affectsAllPorts bool) {
	if len(t.inherited.byID) == 0 {
		return
	}
	var hostIDs []uint64
	if affectsAllPorts {
		hostIDs = slices.Collect(maps.Keys(t.inherited.hostIDsByTenant[delta.TenantID]))
	}
	for _, change := range delta.Ports {
		for _, port := range [...]model.Port{change.Before, change.After} {
			if port.Exists() && t.inherited.byID[port.HostID()] != nil {
				hostIDs = append(hostIDs, port.HostID())
			}
		}
	}
	slices.Sort(hostIDs)
	for _, hostID := range slices.Compact(hostIDs) {
		t.reviseInheritedHost(hostID)
	}
}

// reviseInheritedHost lists the host as its own peer in each tenant of which it may lack a port.
func (t *clearanceTracker) reviseInheritedHost(hostID uint64) {
	host := t.findInheritedHost(hostID)
	if host == nil {
		return
	}
	record := host.Record.CloneVT()
	var tenantIDs []uint64
	for port := range iteratePortsOnHost(t.loop.frontend.state, hostID) {
		tenantIDs = append(tenantIDs, port.TenantID())
		if digest, isSaved := host.PortDigests[port.ID()]; !isSaved || !t.hasDigest(port, digest) {
			record.ListedRules = append(record.ListedRules, &queryv1.ListedRule{TenantId: port.TenantID(), PeerHostId: hostID})
		}
	}
	slices.Sort(tenantIDs)
	t.inherited.setTenants(host, slices.Compact(tenantIDs))
	if record.ListedRules = compactListedRules(record.ListedRules); !record.EqualVT(host.published) {
		host.published = record
		t.publishInheritedRecord(hostID, record)
	}
}

// evictInheritedRecord is evictRecord for the inherited session that superseded describes, if there is one.
func (t *clearanceTracker) evictInheritedRecord(superseded *queryv1.SessionRecord) {
	hostID := superseded.HostId
	host := t.findInheritedHost(hostID)
	if host == nil || host.Record.Number != superseded.Number || host.Record.Mark != superseded.Mark {
		return
	}
	record := host.Record.CloneVT()
	if record.SynchronizedIndex = 0; record.Mark != 0 {
		record.HasLostRules = record.HasLostRules || len(record.ListedRules) > 0
		record.ListedRules = nil
	}
	t.publishInheritedRecord(hostID, record)
	t.inherited.removeHost(host)
}
