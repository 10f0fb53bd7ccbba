package core

import (
	"time"

	queryv1 "fathom.example/fathom/api/fathom/query/v1"
	sessionv1 "fathom.example/fathom/api/fathom/session/v1"
	"fathom.example/fathom/internal/base/hoptrace"
	"fathom.example/fathom/internal/model"
)

// lateMessageDelay is the delay beyond which a timed message is counted as late.
const lateMessageDelay = 100 * time.Millisecond

// maxImmediateAdvanceCount tenants take about as long to mark as a loop takes to wake up.
const maxImmediateAdvanceCount = 64

// Loop serves a fixed share of the hosts. After any call of its methods or the Frontend's, the caller calls Poll no
// later than GetNextPollTime.
type Loop struct {
	frontend  *Frontend
	scheduler *scheduler
	tenants   tenantTable
	sessions  sessionTable
	rules     directRules
	versions  versionScheduler
	builder   updateBuilder
	waits     waitTable
	counters  Counters
	lateness  latenessMeter
	// gatewayReports holds those since the last tick.
	gatewayReports []gatewayReport
	// advancedTenantIDs lists the tenants whose stable version has risen, and whose hosts the next Poll marks.
	advancedTenantIDs []uint64
}

func newLoop(f *Frontend) *Loop {
	l := &Loop{frontend: f, scheduler: newScheduler(f.config), tenants: tenantTable{}}
	l.sessions = sessionTable{frontend: f, loop: l, byHost: map[uint64]*Session{}}
	l.rules = newDirectRules(f, l.scheduler, &l.counters)
	l.versions = versionScheduler{
		state: f.state, stable: &f.stable, scheduler: l.scheduler, maxInterval: f.config.VersionInterval,
	}
	l.builder = updateBuilder{frontend: f, loop: l}
	l.waits = waitTable{state: f.state, loop: l, byMissingTenant: map[uint64][]*wait{}}
	return l
}

func (l *Loop) advanceTime(now time.Duration) { l.scheduler.now = max(l.scheduler.now, now) }

// Greet returns the first message for an authenticated host: a Greeting, or a Refusal after which the caller closes
// the connection. The replica must be loaded.
func (l *Loop) Greet(hostID uint64) *sessionv1.FrontendMessage {
	if refusal := l.sessions.checkAdmission(hostID); refusal != nil {
		return &sessionv1.FrontendMessage{Refusal: refusal}
	}
	return &sessionv1.FrontendMessage{Greeting: &sessionv1.Greeting{StalenessMs: encodeStaleness(l.frontend.staleness)}}
}

// OpenSession starts the session of a greeted host, and ends its previous one. Poll returns the session's messages, a
// Refusal included.
func (l *Loop) OpenSession(now time.Duration, hostID uint64, hello *sessionv1.Hello, transport any) *Session {
	l.advanceTime(now)
	session := l.sessions.openSession(hostID, hello, transport)
	if hello.Report != nil {
		l.HandleReport(now, session, hello.Report)
	}
	return session
}

// CloseSession is called when the session's connection has ended. Repeated calls have no effect.
func (l *Loop) CloseSession(now time.Duration, session *Session) {
	l.advanceTime(now)
	l.sessions.closeSession(session)
	session.refusal = nil
	session.Transport = nil
}

func (l *Loop) handleChange(delta *model.Delta) {
	l.waits.handleTenantChange(delta.TenantID)
	affectsAllPorts := delta.SubnetsChanged || delta.TenantDeleted
	if !affectsAllPorts && l.rules.invalidator.ruleCountByTenant[delta.TenantID] == 0 {
		return
	}
	tenant := l.tenants[delta.TenantID]
	if tenant == nil {
		return
	}
	l.rules.invalidator.handleChange(tenant, delta)
	if !affectsAllPorts {
		return
	}
	for _, entry := range tenant.takeHostsWithSentPorts() {
		if entry.session.phase == phaseActive && entry.session.tenants.Get(tenant.id) == entry {
			entry.markAllPorts()
			l.scheduler.enqueueEntry(entry, classPorts)
		}
	}
}

// handleAdvance takes the tenants whose stable version has risen. A few are marked at once, which usually saves
// waking the loop. Many are left to Poll, where the loops share the work and do not delay the feed.
func (l *Loop) handleAdvance(tenantIDs []uint64) {
	l.advancedTenantIDs = append(l.advancedTenantIDs, tenantIDs...)
	if len(l.advancedTenantIDs) <= maxImmediateAdvanceCount {
		l.markAdvancedTenants()
	}
}

func (l *Loop) markAdvancedTenants() {
	for _, tenantID := range l.advancedTenantIDs {
		if tenant := l.tenants[tenantID]; tenant != nil {
			l.versions.markAdvance(tenant)
		}
	}
	l.advancedTenantIDs = l.advancedTenantIDs[:0]
}

func (l *Loop) markParts(session *Session, parts partSet) {
	session.dirtyParts |= parts
	l.versions.advanceTimer(session)
}

func (l *Loop) tick(now time.Duration) {
	l.advanceTime(now)
	l.versions.setSessionCounts(len(l.sessions.open), l.frontend.GetSessionCount())
	governor := &l.frontend.governor
	l.versions.interval = governor.scaleDuration(l.versions.interval)
	l.versions.isStarved = governor.isStarved()
	l.scheduler.pacer.messageCost = governor.newPacer(len(l.frontend.loops), len(l.sessions.open)).messageCost
	l.sessions.activateWaiting()
	l.sessions.forgetOldSessions()
	l.lateness.tick(now, l.counters)
	l.scheduler.deleteIdleQueues()
	l.scheduler.overdueBefore = 0
	l.scheduler.promotedBefore = 0
	if l.frontend.membership.hasGatewayCapacity() {
		l.scheduler.overdueBefore = now - maxRuleStaleness
		l.scheduler.promotedBefore = now - maxRuleStaleness/3
	}
}

// Output is what one step sends to a host. Its messages are valid until the next call of any method of the Loop, or
// change to the replica.
type Output struct {
	Session *Session
	// Retransmission, if set, precedes Message on the connection.
	Retransmission *sessionv1.FrontendMessage
	Message        *sessionv1.FrontendMessage
	// IsDatagram is true if Message.Update is to be sent as a datagram, which may be lost, repeated or late. It is
	// only set if the host's Hello accepts datagrams.
	IsDatagram bool
	// Hops lists the stages that the step has completed, also if it made no message.
	Hops []Hop
}

// Hop is an event of a trace, with the time at which it happened.
type Hop struct {
	hoptrace.Event
	At time.Duration
}

// Poll runs one step, and returns false if none is due. The output's Session is nil if the step made no message. The
// caller writes a session's messages to its connection in order, and closes that after a Refusal.
func (l *Loop) Poll(now time.Duration) (output Output, hasRun bool) {
	l.advanceTime(now)
	l.markAdvancedTenants()
	l.versions.startDueRounds()
	l.waits.expireWaits()
	queue, next := l.scheduler.startStep()
	switch {
	case queue == nil:
		return Output{}, false
	case next.job != nil:
		next.job()
	case queue.id == timerQueueID:
		output = l.serveTimer(next.session, next.queuedAt)
	default:
		output = l.serveTask(next)
	}
	l.chargeStep(queue, output)
	output.Hops = l.takeHops(output.Message.GetUpdate())
	return output, true
}

// takeHops returns the hops of the current step, whose message has update or nil.
func (l *Loop) takeHops(update *sessionv1.Update) []Hop {
	hops := l.rules.hops
	for _, port := range update.GetPorts() {
		if !update.Replace {
			event := hoptrace.Event{
				TenantID: port.TenantId,
				Subject:  port.BoundVersion,
				Stage:    queryv1.HopEvent_STAGE_PORT_SENT,
			}
			hops = append(hops, Hop{event, l.scheduler.now})
		}
	}
	l.rules.hops = hops[:0]
	return hops
}

func (l *Loop) chargeStep(queue *workQueue, output Output) {
	byteCount := output.Message.SizeVT()
	update := output.Message.GetUpdate()
	if update != nil && !update.Replace &&
		len(update.Ports)+len(update.Departures)+len(update.Rules)+len(update.RemovedRules) > 0 {
		l.counters.SliceUpdateByteCount += uint64(byteCount)
	}
	sendCost := time.Duration(byteCount) * byteCost
	if output.IsDatagram {
		sendCost += datagramCost
	} else if output.Session != nil {
		sendCost += frameCost
	}
	rangeCount := l.rules.resolver.compiler.TakeSweptRangeCount()
	if rangeCount > 0 && queue.id > operatorQueueID {
		queue.budget.charge(l.scheduler.now, computeLongSweepCost(rangeCount, l.frontend.config.LoopCount))
	}
	cost := l.scheduler.finishStep(queue, sendCost)
	if queue.id > operatorQueueID {
		l.frontend.config.ChargeTenant(queue.id, cost, byteCount)
	}
}

func (l *Loop) serveTimer(session *Session, dueAt time.Duration) Output {
	if l.scheduler.now-dueAt > lateMessageDelay {
		l.counters.LateMessageCount++
	}
	l.sessions.checkAcknowledgementTimeout(session)
	if session.phase == phaseClosed {
		return Output{}
	}
	return l.builder.buildOutput(task{session: session})
}

func (l *Loop) serveTask(next task) Output {
	session := next.session
	if session.phase != phaseClosed && !session.canServe(next.class) {
		session.blockedTasks = append(session.blockedTasks, next)
		l.versions.expectReport(session)
		return Output{}
	}
	if next.entry != nil {
		next.entry.isQueued[next.class] = false
	} else {
		session.isQueued = false
	}
	if session.phase != phaseClosed {
		return l.builder.buildOutput(next)
	}
	if refusal := session.refusal; refusal != nil {
		session.refusal = nil
		return Output{Session: session, Message: &sessionv1.FrontendMessage{Refusal: refusal}}
	}
	return Output{}
}

// unblockTasks queues the tasks again that waited for an acknowledgement or for the session's next phase.
func (l *Loop) unblockTasks(session *Session) {
	for _, blocked := range session.blockedTasks {
		if blocked.entry == nil {
			l.scheduler.enqueueTask(sessionQueueID, blocked)
			continue
		}
		if blocked.class == classIdleRules {
			session.times.unblockedAt = l.scheduler.now
		}
		l.scheduler.enqueueTask(blocked.entry.tenant.id, blocked)
	}
	session.blockedTasks = nil
}

// GetNextPollTime returns the earliest time at which Poll may run a step, unless another call comes first. A time in
// the past means at once.
func (l *Loop) GetNextPollTime() time.Duration {
	if len(l.advancedTenantIDs) > 0 {
		return l.scheduler.now
	}
	// Timers are rounded up, so that one wake-up serves many sessions.
	resolution := l.versions.getTimerResolution()
	timerAt := min(l.scheduler.getTimerTime(), l.scheduler.now+heartbeatInterval)
	return min((timerAt + resolution - 1).Truncate(resolution), l.scheduler.getTaskTime(),
		l.versions.rounds.getMinKey(), l.waits.deadlines.getMinKey())
}

// IsReportAwaited reports whether the caller should read the hosts' datagrams promptly, because work waits for one.
func (l *Loop) IsReportAwaited() bool { return l.versions.isReportAwaited() }
