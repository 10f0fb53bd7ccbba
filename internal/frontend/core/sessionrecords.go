package core

import (
	"cmp"
	"slices"

	queryv1 "fathom.example/fathom/api/fathom/query/v1"
	sessionv1 "fathom.example/fathom/api/fathom/session/v1"
	"fathom.example/fathom/internal/model"
	"fathom.example/fathom/internal/session/sessioncodec"
)

// isOvertaken reports whether a later Hello of the same agent process has arrived before hello. Accepting hello would
// discard the rules that the later session lists.
func (t *clearanceTracker) isOvertaken(hostID uint64, hello *sessionv1.Hello) bool {
	latest := t.describeHost(hostID)
	return hello.AgentProcessId != 0 && latest.GetAgentProcessId() == hello.AgentProcessId && latest.Number > hello.SessionNumber
}

// startRecord lists a new session, whose held ports are loaded, with every rule that its host may hold. previous is the
// host's record after the closing of its previous session, or nil.
func (t *clearanceTracker) startRecord(session *Session, hello *sessionv1.Hello, previous *queryv1.SessionRecord) {
	delete(t.evictedRecords, session.hostID)
	state := &session.clearance
	state.sessionOrder = makeSessionOrder(hello)
	t.listSession(session)
	for _, flow := range hello.Flows {
		tenantID := session.ports.Get(flow.GetKey().GetPortId()).tenantID
		t.addChange(session, changeKey{changeOfRule, tenantID, flow.PeerHostId}, 0)
	}
	if hello.AgentProcessId != 0 && hello.AgentProcessId == previous.GetAgentProcessId() {
		return
	}
	// hello may be the delayed one of a process that has ended. Only an acknowledgement shows that it is not.
	state.hasLostRules = previous.GetHasLostRules()
	state.isInheriting = state.hasLostRules || len(previous.GetListedRules()) > 0
	state.inheritedEpoch, state.inheritedMark = previous.GetEpoch(), previous.GetMark()
	for _, rule := range previous.GetListedRules() {
		t.addChange(session, changeKey{changeOfRule, rule.TenantId, rule.PeerHostId}, rule.ExactVersion)
	}
}

// closeRecord is called before the frontend forgets the rules of a session that closes.
func (t *clearanceTracker) closeRecord(session *Session) {
	t.listSession(session)
	for _, flow := range session.listFlows() {
		t.addRuleChange(flow.Value)
	}
	t.listWithheldPorts(session)
	t.untrackIfBeforeBaseline(session)
}

// evictRecord frees what a closed session lists. Its host is untracked unless a later session supersedes this one.
func (t *clearanceTracker) evictRecord(session *Session) {
	t.untrackSession(session)
	// A session without a mark may never be superseded, so that the loss of its rules would untrack the host permanently.
	if state := &session.clearance; state.hasPublishedMark() {
		state.hasLostRules = state.hasLostRules || len(state.changes) > 0
		state.changes = nil
	}
}

// forgetRecord is called before the frontend forgets a host's latest session. The record remains, because an earlier
// session at another frontend would otherwise count as the host's latest.
func (t *clearanceTracker) forgetRecord(session *Session) {
	t.evictRecord(session)
	t.evictedRecords[session.hostID] = t.describeSession(session)
}

// EvictSessions frees the closed sessions that records describe, which a controller has found superseded.
func (f *Frontend) EvictSessions(records []*queryv1.SessionRecord) {
	for _, record := range records {
		loop := f.GetLoop(record.HostId)
		loop.clearance.evictInheritedRecord(record)
		if session := loop.sessions.byHost[record.HostId]; session != nil && session.phase == phaseClosed {
			order := &session.clearance.sessionOrder
			if _, mark := order.getPublishedMark(); order.number == record.Number && mark == record.Mark {
				loop.clearance.evictRecord(session)
			}
		}
	}
}

// handleTenantDeletion has the records revised that may list a port of a deleted tenant.
func (t *clearanceTracker) handleTenantDeletion(tenantID uint64) {
	for hostID := range t.selfListingHostIDs {
		session := t.loop.sessions.byHost[hostID]
		if session != nil && slices.ContainsFunc(session.clearance.changes, func(change pendingChange) bool {
			return change.tenantID == tenantID
		}) {
			t.changedHostIDs[hostID] = true
		}
	}
}

func (t *clearanceTracker) appendChangedRecords(records []*queryv1.SessionRecord) []*queryv1.SessionRecord {
	if len(t.changedHostIDs) == 0 {
		return records
	}
	for _, hostID := range sortKeys(t.changedHostIDs) {
		if record := t.describeHost(hostID); record != nil {
			records = append(records, record)
		}
	}
	t.changedHostIDs = map[uint64]bool{}
	return records
}

// describeHost returns nil if the host has had no session here.
func (t *clearanceTracker) describeHost(hostID uint64) *queryv1.SessionRecord {
	if session := t.loop.sessions.byHost[hostID]; session != nil {
		return t.describeSession(session)
	}
	return t.evictedRecords[hostID]
}

func (t *clearanceTracker) describeSession(session *Session) *queryv1.SessionRecord {
	state := &session.clearance
	record := &queryv1.SessionRecord{
		HostId: session.hostID, Number: state.number, SynchronizedIndex: state.synchronizedIndex,
		IsListed: state.isListed, IsClosed: session.phase == phaseClosed, HasLostRules: state.hasLostRules,
	}
	record.Epoch, record.Mark = state.getPublishedMark()
	if !state.isInheriting {
		record.AgentProcessId = state.agentProcessID
	}
	delete(t.selfListingHostIDs, session.hostID)
	if state.isListed {
		t.compactChanges(session)
		record.ListedRules = t.listRules(session)
	}
	record.RegisteredRules = t.listRegisteredRules(session)
	return record
}

// compactChanges leaves a listed session one pending change per key, and none that its host does not lack.
func (t *clearanceTracker) compactChanges(session *Session) {
	changes := session.clearance.changes
	slices.SortFunc(changes, func(a, b pendingChange) int {
		return cmp.Or(cmp.Compare(a.tenantID, b.tenantID), cmp.Compare(a.kind, b.kind), cmp.Compare(a.subjectID, b.subjectID))
	})
	remaining := changes[:0]
	for _, change := range changes {
		lastIndex := len(remaining) - 1
		switch {
		case !t.isChangeRelevant(session, change):
		case lastIndex >= 0 && remaining[lastIndex].changeKey == change.changeKey:
			last := &remaining[lastIndex]
			last.exactVersion = min(last.exactVersion, change.exactVersion)
			last.sequence = max(last.sequence, change.sequence)
		default:
			remaining = append(remaining, change)
		}
	}
	session.clearance.changes = remaining
}

// isChangeRelevant is false for a change that leaves the host's ports as it has saved them, and for one of ports that are no
// longer bound to it. Gateways name the binding in each packet, so a host that keeps such a port delivers to it only under a
// direct rule, and those are listed by themselves.
func (t *clearanceTracker) isChangeRelevant(session *Session, change pendingChange) bool {
	if t.loop.frontend.isQuarantined(change.tenantID) {
		return true // Its ports may return.
	}
	state := t.loop.frontend.state
	switch change.kind {
	case changeOfPort:
		port, exists := findPort(state, change.subjectID)
		return exists && port.HostID() == session.hostID && !t.hasSavedPort(session, port)
	case changeOfTenant:
		for port := range state.Shards[model.ShardOfID(change.tenantID)].PortsOnHost(session.hostID) {
			if port.TenantID() == change.tenantID && !t.hasSavedPort(session, port) {
				return true
			}
		}
		if entry := session.tenants.Get(change.tenantID); entry != nil {
			entry.tenant.recordSentPorts(entry) // The next change of a subnet must visit the entry again.
		}
		return false
	}
	return true
}

// hasSavedPort reports whether the host has acknowledged port as it is now, and has been sent no other form of it since.
func (t *clearanceTracker) hasSavedPort(session *Session, port model.Port) bool {
	held := session.ports.Get(port.ID())
	_, isWithheld := session.withheldPorts[port.ID()]
	return !isWithheld && held.digestSequence <= session.acknowledgedSequence && t.hasDigest(port, held.digest.Complete)
}

// computeDigest returns the complete digest of port as its host should hold it. isEncoded is false if encoding panics.
func (t *clearanceTracker) computeDigest(port model.Port) (digest uint64, isEncoded bool) {
	if message := t.loop.frontend.encodePortContained(port); message != nil {
		return sessioncodec.HashPort(message).Complete, true
	}
	return 0, false
}

func (t *clearanceTracker) hasDigest(port model.Port, expected uint64) bool {
	digest, isEncoded := t.computeDigest(port)
	return isEncoded && digest == expected
}

// listRules returns queryv1.SessionRecord.listed_rules, sorted.
func (t *clearanceTracker) listRules(session *Session) (rules []*queryv1.ListedRule) {
	addRule := func(key changeKey, exactVersion uint64) {
		peerHostID := cmp.Or(key.subjectID, session.hostID)
		if key.kind != changeOfRule {
			peerHostID = session.hostID
			t.selfListingHostIDs[session.hostID] = true
		}
		rules = append(rules, &queryv1.ListedRule{TenantId: key.tenantID, PeerHostId: peerHostID, ExactVersion: exactVersion})
	}
	for _, change := range session.clearance.changes {
		addRule(change.changeKey, change.exactVersion)
	}
	for _, flow := range session.listFlows() {
		if rule := flow.Value; rule.isHeld {
			addRule(rule.getChangeKey(), t.getExactVersion(rule))
		}
	}
	return compactListedRules(rules)
}

// compactListedRules sorts rules, and keeps the lowest version of each tenant and peer.
func compactListedRules(rules []*queryv1.ListedRule) []*queryv1.ListedRule {
	slices.SortFunc(rules, func(a, b *queryv1.ListedRule) int {
		return cmp.Or(cmp.Compare(a.TenantId, b.TenantId), cmp.Compare(a.PeerHostId, b.PeerHostId), cmp.Compare(a.ExactVersion, b.ExactVersion))
	})
	return slices.CompactFunc(rules, func(a, b *queryv1.ListedRule) bool { return a.TenantId == b.TenantId && a.PeerHostId == b.PeerHostId })
}
