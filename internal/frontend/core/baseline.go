package core

import (
	"maps"
	"slices"

	queryv1 "fathom.example/fathom/api/fathom/query/v1"
	sessionv1 "fathom.example/fathom/api/fathom/session/v1"
	"fathom.example/fathom/internal/model"
	"fathom.example/fathom/internal/model/feature"
)

// sessionBaseline says whether a host is tracked. A host that has saved the baseline's index and gateway pool uses only
// listed servers, and its session has adopted every rule that it holds. Only the acknowledgement of a sequenced update
// shows that: a claim also advances without an answer.
type sessionBaseline struct {
	// isSynchronized is true if the host has acknowledged its whole slice, and every later change of that is pending or
	// acknowledged. synchronizedIndex is that of queryv1.SessionRecord.
	isSynchronized    bool
	synchronizedIndex uint64
	// The acknowledgement of baselineSequence, unless that is 0, synchronizes the session at proposedIndex.
	baselineSequence, proposedIndex uint64
}

// followsPorts reports whether the session records the changes of its host's ports.
func (s *Session) followsPorts() bool {
	return s.phase == phaseActive || s.isTrackedWhileClosed() || s.phase < phaseActive && s.clearance.synchronizedIndex != 0
}

func (s *Session) isTrackedWhileClosed() bool {
	return s.phase == phaseClosed && s.clearance.synchronizedIndex != 0
}

func (s *Session) sendsRemovalStamp() bool { return s.build.Value().Version >= feature.Version6 }

// getBaseline returns the index of shard 0 that the session's host must acknowledge, or 0 if it cannot be tracked.
func (t *clearanceTracker) getBaseline(session *Session) uint64 {
	list := t.loop.frontend.state.Registry.Servers()
	// An agent of release 5 sends no removal stamp.
	if session.clearance.agentProcessID == 0 || list.RemovalCount != 0 && !session.sendsRemovalStamp() {
		return 0
	}
	return list.Baseline
}

// needsBaseline reports whether the session's next sequenced update must propose its synchronization.
func (t *clearanceTracker) needsBaseline(session *Session) bool {
	state := &session.clearance
	isProposed := state.isSynchronized || state.baselineSequence != 0
	return session.phase == phaseActive && (!isProposed || state.proposedIndex < t.getBaseline(session))
}

// prepareUpdate is called before the marked parts are added to a sequenced update.
func (t *clearanceTracker) prepareUpdate(session *Session) {
	if t.needsBaseline(session) && t.getBaseline(session) != 0 {
		session.dirtyParts |= partStandbyGateways
	}
}

// recordSentUpdate is called for each sequenced update.
func (t *clearanceTracker) recordSentUpdate(session *Session, update *sessionv1.Update) {
	t.recordSentChanges(session)
	if session.phase == phaseActive {
		t.proposeMark(session)
	}
	if !t.needsBaseline(session) {
		return
	}
	state := &session.clearance
	state.baselineSequence = update.Sequence
	// An empty pool leaves the host its previous one, which may have a removed gateway.
	if t.getBaseline(session) != 0 && len(update.Gateways.GetAddresses()) > 0 {
		state.proposedIndex = update.Indexes[model.SystemShard]
	}
}

// confirmBaseline is called after each acknowledgement, and after confirmOrder, which sets the record's epoch.
func (t *clearanceTracker) confirmBaseline(session *Session) {
	state := &session.clearance
	if state.baselineSequence != 0 && session.acknowledgedSequence >= state.baselineSequence {
		state.baselineSequence = 0
		state.isSynchronized, state.synchronizedIndex = true, state.proposedIndex
		t.changedHostIDs[session.hostID] = true
	}
}

// untrackSession stops following the ports of a host until its session is synchronized again.
func (t *clearanceTracker) untrackSession(session *Session) {
	state := &session.clearance
	state.sessionBaseline = sessionBaseline{}
	state.changes = slices.DeleteFunc(state.changes, func(change pendingChange) bool {
		return change.kind != changeOfRule && !session.isRefreshing(change.changeKey)
	})
	t.listSession(session)
}

// hostTracking is what a host's next session needs to keep it tracked. The zero value leaves it untracked.
type hostTracking struct {
	synchronizedIndex uint64
	portChanges       []pendingChange
}

// takeTracking untracks the closed session that hello replaces. A slow host reconnects again and again, and would otherwise
// block all its tenants from each Hello to the first acknowledgement.
func (t *clearanceTracker) takeTracking(previous *Session, hello *sessionv1.Hello) (tracking hostTracking) {
	defer t.untrackSession(previous)
	state := &previous.clearance
	// Another process may have lost its disk. A crowded host's Hello omits ports, and so tenants whose subnets may change.
	if hello.AgentProcessId != state.agentProcessID || hello.Epoch != state.epoch || len(hello.PortDigests) > 0 || !previous.isTrackedWhileClosed() {
		return hostTracking{}
	}
	tracking.synchronizedIndex = state.synchronizedIndex
	for _, change := range state.changes {
		if change.kind != changeOfRule {
			tracking.portChanges = append(tracking.portChanges, pendingChange{change.changeKey, change.exactVersion, unsentSequence})
		}
	}
	return tracking
}

// continueTracking is called after startRecord.
func (s *Session) continueTracking(tracking hostTracking) {
	s.clearance.synchronizedIndex = tracking.synchronizedIndex
	s.clearance.changes = append(s.clearance.changes, tracking.portChanges...)
}

// untrackIfBeforeBaseline takes a session that will acknowledge nothing more.
func (t *clearanceTracker) untrackIfBeforeBaseline(session *Session) {
	if baseline := t.getBaseline(session); baseline == 0 || session.clearance.synchronizedIndex < baseline {
		t.untrackSession(session)
	}
}

// handleSnapshot follows a snapshot, which has skipped changes of the hosts' ports. A connected host is untracked until it has
// acknowledged them. A dead host never would, so its ports are compared with those that it was sent.
func (t *clearanceTracker) handleSnapshot() {
	for _, session := range t.loop.sessions.byHost {
		if session.isTrackedWhileClosed() && session.clearance.epoch == t.loop.frontend.state.Positions.Epoch {
			t.addSkippedChanges(session)
		} else if session.followsPorts() {
			t.untrackSession(session)
		}
	}
	t.isRequested = false
	t.reviseInheritedHosts()
}

// addSkippedChanges adds a pending change for each port that differs from what the closed session has sent. What it has sent
// without an acknowledgement is pending already.
func (t *clearanceTracker) addSkippedChanges(session *Session) {
	t.changedHostIDs[session.hostID] = true // A listed port may have left.
	for port := range iteratePortsOnHost(t.loop.frontend.state, session.hostID) {
		if held := session.ports.Get(port.ID()); !held.isHeld || !t.hasDigest(port, held.digest.Complete) {
			t.addChange(session, changeKey{changeOfPort, port.TenantID(), port.ID()}, 0)
		}
	}
}

// followBaseline has every connected host acknowledge a new baseline.
func (t *clearanceTracker) followBaseline() {
	f := t.loop.frontend
	baseline := f.state.Registry.Servers().Baseline
	if t.isRequested && t.requestedBaseline == baseline || baseline != 0 && !f.HasGateways() {
		return
	}
	t.requestedBaseline, t.isRequested = baseline, true
	maps.DeleteFunc(t.evictedRecords, func(hostID uint64, _ *queryv1.SessionRecord) bool { return f.state.Registry.IsDeleted(hostID) })
	for _, session := range t.loop.sessions.byHost {
		if session.isTrackedWhileClosed() {
			t.untrackIfBeforeBaseline(session)
		}
	}
	for _, session := range t.loop.sessions.open {
		if t.needsBaseline(session) && t.getBaseline(session) != 0 {
			session.times.connectionCheckAt = 0
			t.loop.scheduler.enqueueMaintenance(session)
		}
	}
}
