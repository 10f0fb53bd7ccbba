package core

import (
	"fmt"
	"slices"
	"time"

	sessionv1 "fathom.example/fathom/api/fathom/session/v1"
	"fathom.example/fathom/internal/frontend/offload"
	"fathom.example/fathom/internal/model"
)

const (
	// catchUpTimeout is how long a host waits for this replica to reach its positions. While
	// the replica advances it waits up to maxCatchUpDuration, because a refusal costs another handshake.
	catchUpTimeout     = time.Second
	maxCatchUpDuration = 10 * time.Second
	// acknowledgementTimeout ends the session of a host that makes no progress.
	acknowledgementTimeout = 15 * time.Second
	// A closed session is kept, so that queries can name a host that is cut off,
	// for closedSessionRetention or until maxClosedSessionCount newer ones exist.
	closedSessionRetention = time.Hour
	maxClosedSessionCount  = 20_000
)

type phase uint8

const (
	// phaseCatchingUp: the replica is behind the host, which is sent only empty heartbeats.
	phaseCatchingUp phase = iota
	// phaseAwaitingBarrier: the host is sent heartbeats until its linearizable read completes.
	phaseAwaitingBarrier
	// phaseActive: the host is sent its slice.
	phaseActive
	// phaseClosed: the session only remembers what the host last held.
	phaseClosed
)

// Session is the frontend's view of one connection of one host.
type Session struct {
	// Transport belongs to the caller, which finds the connection through it.
	Transport any

	hostID    uint64
	phase     phase
	listIndex int
	position  schedulerPosition
	times     sessionTimes
	datagram  datagramState
	// hello is kept until the session becomes active.
	hello         *sessionv1.Hello
	barrierTicket uint64
	// refusal is the last message of a closed session, until Poll returns it.
	refusal *sessionv1.Refusal

	// phaseChangedAt is the time of opening or of closing.
	phaseChangedAt time.Duration
	lastContactAt  time.Duration
	// lastProgressAt is the time of the last acknowledgement, or of the last update
	// that was sent while none was outstanding.
	lastProgressAt time.Duration

	sentSequence, acknowledgedSequence uint64
	// replaceSequence is that of the last update with the whole slice.
	replaceSequence uint64
	// sentKeySetVersion went out in the update with keySetSequence.
	keySetSequence, sentKeySetVersion, acknowledgedKeySetVersion uint64

	// What the host holds once it has applied every update that was sent.
	ports   map[uint64]slicePort
	tenants map[uint64]*hostTenant
	// rules is nil while the host has no direct rule.
	rules *offload.Table[*directRule]
	// leadingGatewaysHash is that of the host's gateway pool; see orderGateways.
	leadingGatewaysHash uint64

	// What the next update must cover.
	needsReplace    bool
	dirtyPortIDs    []uint64
	dirtyRuleKeys   []offload.Key
	dirtyTenants    []*hostTenant
	dirtyParts      partSet
	redirectAddress string
	redirectedAt    time.Duration
	// removedTenants await the acknowledgement of their removal.
	removedTenants []*hostTenant

	dropCounters map[dropKey]uint64
}

// HostID returns the ID of the session's host.
func (s *Session) HostID() uint64 { return s.hostID }

func (s *Session) getListIndex() *int { return &s.listIndex }

// isSynchronized reports whether the host has acknowledged a whole slice of the current replica.
func (s *Session) isSynchronized() bool {
	return s.phase == phaseActive && !s.needsReplace && s.acknowledgedSequence >= s.replaceSequence
}

// Greet returns the first message for an authenticated host: a Greeting, or a
// Refusal after which the caller closes the connection. The replica must be loaded.
func (f *Frontend) Greet(hostID uint64) *sessionv1.FrontendMessage {
	if refusal := f.checkAdmission(hostID); refusal != nil {
		f.counters.RefusalCount++
		return &sessionv1.FrontendMessage{Refusal: refusal}
	}
	return &sessionv1.FrontendMessage{Greeting: &sessionv1.Greeting{StalenessMs: f.encodeStaleness()}}
}

func (f *Frontend) checkAdmission(hostID uint64) *sessionv1.Refusal {
	switch {
	case f.isHostExcluded(hostID):
		return newFencedRefusal(hostID)
	case f.membership.isDraining:
		return newRefusal(sessionv1.Refusal_REASON_UNAVAILABLE, "frontend %s is draining", f.config.Name)
	case len(f.openSessions) >= f.config.MaxSessionCount:
		return newRefusal(sessionv1.Refusal_REASON_UNAVAILABLE, "frontend %s has reached max-sessions %d", f.config.Name, f.config.MaxSessionCount)
	}
	return nil
}

func (f *Frontend) isHostExcluded(hostID uint64) bool {
	host, found := f.state.Registry.Host(hostID)
	return found && host.Fenced || f.state.Registry.IsDeleted(hostID)
}

func newRefusal(reason sessionv1.Refusal_Reason, format string, arguments ...any) *sessionv1.Refusal {
	return &sessionv1.Refusal{Reason: reason, Detail: fmt.Sprintf(format, arguments...)}
}

func newFencedRefusal(hostID uint64) *sessionv1.Refusal {
	return newRefusal(sessionv1.Refusal_REASON_FENCED, "host %d is fenced or deleted", hostID)
}

// OpenSession starts the session of a greeted host, and ends its previous one. It
// retains hello. Poll returns the session's messages, a Refusal included.
func (f *Frontend) OpenSession(now time.Duration, hostID uint64, hello *sessionv1.Hello, transport any) *Session {
	f.advanceTime(now)
	if previous := f.sessions[hostID]; previous != nil {
		f.refuseSession(previous, newRefusal(sessionv1.Refusal_REASON_SUPERSEDED, "host %d opened another session", hostID))
		f.forgetSession(previous)
	}
	refusal := f.checkAdmission(hostID)
	session := &Session{
		Transport: transport, hostID: hostID, hello: hello, phaseChangedAt: f.now, dirtyParts: allParts,
		ports: map[uint64]slicePort{}, tenants: map[uint64]*hostTenant{},
		position: schedulerPosition{heapIndex: notInHeap}, times: sessionTimes{versionAt: never, heartbeatAt: f.now + catchUpTimeout + 2*TickInterval},
	}
	session.datagram.isAccepted = hello.AcceptsDatagrams
	f.counters.OpenedSessionCount++
	f.sessions[hostID] = session
	f.openSessions.add(session)
	f.loadHeldPorts(session, hello.Ports)
	if hello.Report != nil {
		f.HandleReport(now, session, hello.Report)
	}
	session.lastContactAt = f.now
	if hello.Restarted {
		f.lastBarrierTicket++
		session.barrierTicket = f.lastBarrierTicket
	}
	if refusal != nil {
		f.refuseSession(session, refusal)
	}
	if !f.tryActivateSession(session) {
		f.waitingSessions = append(f.waitingSessions, session)
		f.scheduleSession(session)
	}
	return session
}

// FindOpenSession returns the host's open session, or nil.
func (f *Frontend) FindOpenSession(hostID uint64) *Session {
	if session := f.sessions[hostID]; session != nil && session.phase != phaseClosed {
		return session
	}
	return nil
}

// GetBarrierTicket returns a ticket, and whether a session awaits a linearizable
// read. If so, the caller starts one after this call, waits for the replica to reach
// its positions, and passes the ticket to CompleteBarrier.
func (f *Frontend) GetBarrierTicket() (ticket uint64, isRequired bool) {
	return f.lastBarrierTicket, f.lastBarrierTicket > f.completedBarrierTicket
}

// CompleteBarrier releases the sessions that were open when ticket was issued.
func (f *Frontend) CompleteBarrier(now time.Duration, ticket uint64) {
	f.advanceTime(now)
	f.completedBarrierTicket = max(f.completedBarrierTicket, ticket)
	f.activateWaitingSessions()
}

func (f *Frontend) activateWaitingSessions() {
	f.waitingSessions = slices.DeleteFunc(f.waitingSessions, f.tryActivateSession)
}

// tryActivateSession advances a waiting session, and reports whether it has stopped waiting.
func (f *Frontend) tryActivateSession(session *Session) bool {
	if session.phase == phaseCatchingUp {
		_, isRegistered := f.state.Registry.Host(session.hostID)
		held := model.Positions{Epoch: session.hello.Epoch, Indexes: session.hello.Indexes}
		switch {
		case isRegistered && f.state.Positions.Covers(held):
			session.phase, session.times.heartbeatAt = phaseAwaitingBarrier, f.now
			f.scheduleSession(session)
		case f.now-max(session.phaseChangedAt, f.lastBatchAt) >= catchUpTimeout || f.now-session.phaseChangedAt >= maxCatchUpDuration:
			f.refuseSession(session, newRefusal(sessionv1.Refusal_REASON_BEHIND,
				"frontend %s is at %v, host %d is at %v (registered here: %t)", f.config.Name, f.state.Positions, session.hostID, held, isRegistered))
		}
	}
	if session.phase == phaseAwaitingBarrier && session.barrierTicket <= f.completedBarrierTicket {
		session.phase = phaseActive
		f.markWholeSlice(session)
		f.adoptHeldFlows(session, session.hello.Flows)
		session.hello = nil
	}
	return session.phase >= phaseActive
}

// CloseSession is called when the session's connection has ended. Repeated calls have no effect.
func (f *Frontend) CloseSession(now time.Duration, session *Session) {
	f.advanceTime(now)
	f.closeSession(session)
	session.refusal, session.Transport = nil, nil
}

func (f *Frontend) closeSession(session *Session) {
	if session.phase == phaseClosed {
		return
	}
	f.dropAllRules(session)
	session.phase, session.phaseChangedAt = phaseClosed, f.now
	session.hello, session.dirtyPortIDs, session.dirtyRuleKeys, session.dirtyTenants = nil, nil, nil, nil
	session.datagram = datagramState{}
	f.scheduler.cancel(session)
	f.openSessions.remove(session)
	f.closedSessions = append(f.closedSessions, session)
}

// refuseSession closes an open session and makes refusal its last message.
func (f *Frontend) refuseSession(session *Session, refusal *sessionv1.Refusal) {
	if session.phase != phaseClosed {
		f.counters.RefusalCount++
		f.closeSession(session)
		session.refusal = refusal
		f.scheduler.enqueueUrgent(session)
	}
}

func (f *Frontend) refuseFencedHost(session *Session) {
	f.refuseSession(session, newFencedRefusal(session.hostID))
}

func (f *Frontend) checkAcknowledgementTimeout(session *Session) {
	if session.acknowledgedSequence < session.sentSequence && f.now-session.lastProgressAt >= acknowledgementTimeout {
		f.refuseSession(session, newRefusal(sessionv1.Refusal_REASON_PROTOCOL,
			"update %d was not acknowledged within %v", session.acknowledgedSequence+1, acknowledgementTimeout))
	}
}

func (f *Frontend) forgetOldSessions() {
	for len(f.closedSessions) > 0 {
		oldest := f.closedSessions[0]
		if len(f.closedSessions) <= maxClosedSessionCount && f.now-oldest.phaseChangedAt < closedSessionRetention {
			return
		}
		f.forgetSession(oldest)
		f.closedSessions[0], f.closedSessions = nil, f.closedSessions[1:]
	}
}

// forgetSession removes a closed session from every index. Repeated calls have no effect.
func (f *Frontend) forgetSession(session *Session) {
	if f.sessions[session.hostID] != session {
		return
	}
	for _, tenantID := range sortKeys(session.tenants) {
		f.deleteHostTenant(session.tenants[tenantID])
	}
	session.ports, session.tenants, session.removedTenants, session.dropCounters = nil, nil, nil, nil
	delete(f.sessions, session.hostID)
}
