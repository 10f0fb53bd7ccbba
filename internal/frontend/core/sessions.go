package core

import (
	"fmt"
	"slices"
	"time"
	"unique"

	sessionv1 "fathom.example/fathom/api/fathom/session/v1"
	"fathom.example/fathom/internal/base/densemap"
	"fathom.example/fathom/internal/frontend/offload"
	"fathom.example/fathom/internal/model"
	"fathom.example/fathom/internal/model/feature"
)

const (
	// catchUpTimeout is how long a host waits for this replica to reach its positions. While the replica advances it
	// waits up to maxCatchUpDuration, because a refusal costs another handshake.
	catchUpTimeout     = time.Second
	maxCatchUpDuration = 10 * time.Second
	// maxWaitingSessionsPerBatch is the number of waiting sessions beyond which only RunTimers checks them, so that they do
	// not slow the replica for which they wait.
	maxWaitingSessionsPerBatch = 32
	// acknowledgementTimeout ends the session of a host that makes no progress.
	acknowledgementTimeout = 15 * time.Second
	// A closed session is kept, so that queries can name a host that is cut off, for closedSessionRetention or until
	// the frontend has about maxClosedSessionCount newer ones. As many are kept longer, to keep dead hosts tracked.
	closedSessionRetention = time.Hour
	maxClosedSessionCount  = 20_000
	// maxEvictedSessionCount bounds the duration of RunTimers.
	maxEvictedSessionCount = 200
)

// sessionTable takes the sessions through their phases.
type sessionTable struct {
	frontend *Frontend
	loop     *Loop
	// byHost holds each host's latest session, open or closed.
	byHost map[uint64]*Session
	open   indexedList[*Session]
	// waiting holds the open sessions that are not active yet.
	waiting []*Session
	// partlyRead holds the active sessions whose last replace named unread shards.
	partlyRead []partlyReadSession
	// closed is in order of closing.
	closed []*Session
	// retained holds the sessions that have left closed while their hosts were tracked, in the same order.
	retained []*Session
	// newlyClosed holds the sessions that have closed since the last PublishSettlement.
	newlyClosed []*Session
	// requiredBarrier is the highest of any session.
	requiredBarrier uint64
	// historyStartedAt is the closing time of the newest session that was forgotten for its age.
	historyStartedAt time.Duration
}

func newRefusal(reason sessionv1.Refusal_Reason, format string, arguments ...any) *sessionv1.Refusal {
	return &sessionv1.Refusal{Reason: reason, Detail: fmt.Sprintf(format, arguments...)}
}

func (t *sessionTable) checkAdmission(hostID, sliceEpoch uint64) *sessionv1.Refusal {
	config := &t.frontend.config
	switch refusal := t.checkFencing(hostID, sliceEpoch); {
	case refusal != nil:
		return refusal
	case t.frontend.IsDraining():
		return newRefusal(sessionv1.Refusal_REASON_UNAVAILABLE, "frontend %s is draining", config.Name)
	case t.frontend.GetSessionCount() >= config.MaxSessionCount:
		return newRefusal(sessionv1.Refusal_REASON_UNAVAILABLE,
			"frontend %s has reached max-sessions %d", config.Name, config.MaxSessionCount)
	}
	return nil
}

func (t *sessionTable) openSession(hostID uint64, hello *sessionv1.Hello, tickKey []byte, transport any) *Session {
	superseded := newRefusal(sessionv1.Refusal_REASON_SUPERSEDED, "host %d opened another session", hostID)
	if t.loop.clearance.isOvertaken(hostID, hello) {
		overtaken := &Session{Transport: transport, hostID: hostID, phase: phaseClosed, refusal: superseded}
		t.loop.scheduler.enqueueTask(sessionQueueID, task{session: overtaken})
		return overtaken
	}
	previous := t.byHost[hostID]
	var tracking hostTracking
	if previous != nil {
		t.refuseSession(previous, superseded)
		tracking = t.loop.clearance.takeTracking(previous, hello)
	}
	previousRecord := t.loop.clearance.describeHost(hostID)
	if previous != nil {
		t.forgetSession(previous)
	}
	helloPositions := model.Positions{Epoch: hello.Epoch, Indexes: hello.Indexes}
	refusal := t.checkAdmission(hostID, getSliceEpoch(helloPositions))
	if len(hello.Flows) > offload.MaxRulesPerHostLimit {
		refusal = newRefusal(sessionv1.Refusal_REASON_PROTOCOL,
			"flows has %d elements: expected at most %d", len(hello.Flows), offload.MaxRulesPerHostLimit)
	}
	build := internBuild(hello)
	if err := build.Value().CheckSupported(); err != nil {
		// Such an agent would report versions whose fields it ignores.
		refusal = newRefusal(sessionv1.Refusal_REASON_PROTOCOL, "the agent of host %d %v", hostID, err)
	}
	now := t.loop.scheduler.now
	session := &Session{
		Transport: transport,
		hostID:    hostID,
		times: sessionTimes{
			phaseChangedAt: now,
			lastContactAt:  now,
			heartbeatAt:    now + catchUpTimeout + 2*TimerInterval + t.loop.groups.interval,
		},
		build:          build,
		dirtyParts:     allParts,
		helloPositions: helloPositions,
		helloDigests:   hello.PortDigests,
	}
	if hello.Restarted {
		session.requiredBarrier = t.frontend.startedBarrier + 1
		t.requiredBarrier = session.requiredBarrier
	}
	t.loop.counters.OpenedSessionCount++
	t.frontend.sessionCount.Add(1)
	t.byHost[hostID] = session
	t.open.add(session)
	t.loop.groups.addMember(session, hello, tickKey)
	t.loop.tenants.loadHeldPorts(session, hello.Ports)
	t.loop.clearance.startRecord(session, hello, previousRecord)
	session.continueTracking(tracking)
	if refusal != nil {
		t.refuseSession(session, refusal)
		return session
	}
	t.loop.rules.adoptHeldFlows(session, hello.Flows)
	if !t.tryActivateSession(session) {
		t.waiting = append(t.waiting, session)
	}
	return session
}

func (t *sessionTable) activateWaiting() {
	t.waiting = slices.DeleteFunc(t.waiting, t.tryActivateSession)
}

type partlyReadSession struct {
	session          *Session
	unreadShardCount int
}

func (t *sessionTable) handleBarrier() {
	t.partlyRead = slices.DeleteFunc(t.partlyRead, func(entry partlyReadSession) bool {
		session := entry.session
		hasProgress := len(t.frontend.listUnreadShards(session)) < entry.unreadShardCount
		if hasProgress && session.phase == phaseActive {
			t.markWholeSlice(session)
		}
		return hasProgress || session.phase != phaseActive
	})
	t.activateWaiting()
}

// takeUnreadShards returns the unread shards for the session's next replace.
func (t *sessionTable) takeUnreadShards(session *Session) []uint32 {
	shards := t.frontend.listUnreadShards(session)
	if len(shards) > 0 {
		t.partlyRead = append(t.partlyRead, partlyReadSession{session, len(shards)})
	}
	return shards
}

// tryActivateSession advances a waiting session, and reports whether it has stopped waiting.
func (t *sessionTable) tryActivateSession(session *Session) bool {
	previousPhase := session.phase
	if session.phase == phaseCatchingUp {
		t.checkPositions(session)
	}
	if session.phase == phaseAwaitingBarrier && session.requiredBarrier <= t.frontend.completedBarrier {
		session.phase = phaseActive
		t.markWholeSlice(session)
	}
	if session.phase != previousPhase {
		t.loop.unblockTasks(session)
	}
	if session.phase != previousPhase && session.phase == phaseAwaitingBarrier {
		t.loop.scheduler.enqueueMaintenance(session)
	}
	return session.phase >= phaseActive
}

// checkPositions ends phaseCatchingUp, with a refusal if the replica takes too long.
func (t *sessionTable) checkPositions(session *Session) {
	state := t.frontend.state
	now := t.loop.scheduler.now
	openedAt := session.times.phaseChangedAt
	_, isRegistered := state.Registry.Host(session.hostID)
	switch {
	case isRegistered && state.Positions.Covers(session.helloPositions):
		session.phase = phaseAwaitingBarrier
		session.times.heartbeatAt = now
		session.helloPositions = model.Positions{}
	case now-max(openedAt, t.frontend.lastBatchAt) >= catchUpTimeout || now-openedAt >= maxCatchUpDuration:
		t.refuseSession(session, newRefusal(sessionv1.Refusal_REASON_BEHIND,
			"frontend %s is at %v, host %d is at %v (registered here: %t)",
			t.frontend.config.Name, state.Positions, session.hostID, session.helloPositions, isRegistered))
	}
}

// markWholeSlice makes the session's next update replace the host's ports and versions.
func (t *sessionTable) markWholeSlice(session *Session) {
	session.address = t.frontend.FindHostAddress(session.hostID)
	session.needsReplace = true
	session.hasPortChange = true
	session.dirtyParts |= partPacketKeys
	t.loop.scheduler.enqueueSession(session)
}

// markShards makes the session's next update cover the host's ports in tenant shards, and any new packet keys.
func (t *sessionTable) markShards(session *Session, shards []int) {
	state := t.frontend.state
	session.settlement.requiredPositionNumber = t.frontend.settlement.snapshotCount + 1
	for _, tenantID := range sortIDs(&session.tenants) {
		if slices.Contains(shards, model.ShardOfID(tenantID)) {
			session.tenants.Get(tenantID).markAllPorts()
		}
	}
	for _, shard := range shards {
		for port := range state.Shards[shard].PortsOnHost(session.hostID) {
			t.loop.tenants.ensureEntry(session, port.TenantID()).markPort(port.ID(), 0)
		}
	}
	if session.hasPortChange {
		session.hasSnapshotMarks = true
		t.loop.scheduler.enqueueSession(session)
	}
	if session.sentKeySetVersion != state.Registry.PacketKeys().Version {
		t.loop.markParts(session, partPacketKeys)
	}
}

func (t *sessionTable) handleSnapshot(shards []int) {
	t.loop.clearance.handleSnapshot()
	for _, session := range t.open.snapshot() {
		t.handleHostChange(session.hostID)
		switch {
		case session.phase != phaseActive:
		case slices.Contains(shards, model.SystemShard):
			t.markWholeSlice(session)
		default:
			t.markShards(session, shards)
		}
	}
	t.activateWaiting()
}

func (t *sessionTable) handleHostChange(hostID uint64) {
	session := t.byHost[hostID]
	if session == nil {
		return
	}
	if address := t.frontend.FindHostAddress(hostID); address != session.address {
		session.address = address
		t.loop.markParts(session, partSettings)
	}
	if refusal := t.checkFencing(hostID, session.getEnrollmentEpoch()); refusal != nil {
		t.refuseSession(session, refusal)
	}
	if t.frontend.state.Registry.IsDeleted(hostID) {
		t.forgetSession(session)
	}
}

func (t *sessionTable) closeSession(session *Session) {
	if session.phase == phaseClosed {
		return
	}
	t.loop.clearance.closeRecord(session)
	t.loop.rules.dropAllRules(session)
	session.phase = phaseClosed
	session.times.phaseChangedAt = t.loop.scheduler.now
	session.helloDigests = nil
	session.dirtyPortIDs = nil
	session.dirtyTenants = nil
	session.unsentBindings = nil
	session.blockedTasks = nil
	session.roundTrips = nil
	t.loop.groups.removeMember(session)
	session.settlement = sessionSettlement{settled: session.settlement.settled}
	t.newlyClosed = append(t.newlyClosed, session)
	t.open.remove(session)
	t.closed = append(t.closed, session)
	t.frontend.sessionCount.Add(-1)
	t.loop.waits.handleProgress(session)
}

// refuseSession closes an open session and makes refusal its last message.
func (t *sessionTable) refuseSession(session *Session, refusal *sessionv1.Refusal) {
	if session.phase != phaseClosed {
		t.closeSession(session)
		session.refusal = refusal
		t.loop.scheduler.enqueueTask(sessionQueueID, task{session: session})
	}
}

func (t *sessionTable) checkAcknowledgementTimeout(session *Session) {
	hasTimedOut := t.loop.scheduler.now-session.times.lastProgressAt >= acknowledgementTimeout
	if hasTimedOut && session.appliedSequence < session.sentSequence {
		t.refuseSession(session, newRefusal(sessionv1.Refusal_REASON_PROTOCOL,
			"update %d was not acknowledged within %v", session.appliedSequence+1, acknowledgementTimeout))
	}
}

func (t *sessionTable) forgetOldSessions() {
	for range min(len(t.closed), maxEvictedSessionCount) {
		oldest := t.closed[0]
		hasCapacity := len(t.closed) <= maxClosedSessionCount/t.frontend.config.LoopCount
		if hasCapacity && t.loop.scheduler.now-oldest.times.phaseChangedAt < closedSessionRetention {
			return
		}
		t.historyStartedAt = oldest.times.phaseChangedAt
		t.closed[0] = nil
		t.closed = t.closed[1:]
		t.retainOrForget(oldest)
	}
}

func (t *sessionTable) retainOrForget(session *Session) {
	if !session.isTrackedWhileClosed() {
		t.forgetSession(session)
		return
	}
	t.retained = append(t.retained, session)
	if len(t.retained) > maxClosedSessionCount/t.frontend.config.LoopCount {
		t.forgetSession(t.retained[0])
		t.retained[0] = nil
		t.retained = t.retained[1:]
	}
}

// forgetSession removes a closed session from every index. Repeated calls have no effect.
func (t *sessionTable) forgetSession(session *Session) {
	if t.byHost[session.hostID] != session {
		return
	}
	t.loop.clearance.forgetRecord(session)
	for _, tenantID := range sortIDs(&session.tenants) {
		t.loop.tenants.deleteEntry(session.tenants.Get(tenantID))
	}
	session.ports = densemap.Map[uint64, slicePort]{}
	session.tenants = densemap.Map[uint64, *hostTenant]{}
	session.removedTenants = nil
	session.dropCounters = nil
	delete(t.byHost, session.hostID)
}

func internBuild(hello *sessionv1.Hello) unique.Handle[feature.Build] {
	const maxReleaseLength = 64
	return unique.Make(feature.DecodeBuild(fmt.Sprintf("%.*s", maxReleaseLength, hello.Release), hello.FeatureVersion))
}
