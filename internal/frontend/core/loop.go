package core

import (
	"time"

	queryv1 "fathom.example/fathom/api/fathom/query/v1"
	sessionv1 "fathom.example/fathom/api/fathom/session/v1"
	"fathom.example/fathom/internal/base/hoptrace"
	"fathom.example/fathom/internal/model"
	"fathom.example/fathom/internal/session/sessiontick"
)

// Loop serves a share of the hosts. After any call of its methods or the Frontend's, the caller calls Poll no
// later than GetNextPollTime.
type Loop struct {
	frontend  *Frontend
	scheduler *scheduler
	tenants   tenantTable
	sessions  sessionTable
	rules     directRules
	versions  versionScheduler
	groups    groupTable
	ticks     tickSender
	hints     hintSender
	underlay  underlayScheduler
	builder   updateBuilder
	waits     waitTable
	clearance *clearanceTracker
	counters  Counters
	// withholdingSessions has at least the open sessions with a withheld port, by host ID.
	withholdingSessions map[uint64]*Session
	// gatewayReports holds those since the last RunTimers.
	gatewayReports []gatewayReport
	// fenceConfirmations holds those since the last PublishSettlement.
	fenceConfirmations []*queryv1.FenceConfirmation
	// taskCredit is the time that tasks get before the next tick, which is what the last one took. So neither starves the
	// other in an overload.
	taskCredit time.Duration
}

func newLoop(f *Frontend, index int) *Loop {
	l := &Loop{frontend: f, scheduler: newScheduler(f.config), tenants: tenantTable{f, map[uint64]*tenantIndex{}}}
	l.sessions = sessionTable{frontend: f, loop: l, byHost: map[uint64]*Session{}}
	l.clearance = newClearanceTracker(l)
	l.rules = newDirectRules(f, l.scheduler, &l.counters, l.clearance)
	l.versions = versionScheduler{tenants: l.tenants, scheduler: l.scheduler}
	l.groups = newGroupTable(f.config.VersionInterval, l.scheduler)
	l.ticks = tickSender{loop: l, firstNumber: sessiontick.MakeFirstNumber(f.config.FirstTickNumber, index)}
	l.withholdingSessions = map[uint64]*Session{}
	l.hints = newHintSender(l, index)
	l.underlay = underlayScheduler{loop: l}
	l.builder = updateBuilder{frontend: f, loop: l}
	l.waits = waitTable{state: f.state, loop: l, byMissingTenant: map[uint64][]*wait{}}
	return l
}

func (l *Loop) advanceTime(now time.Duration) { l.scheduler.now = max(l.scheduler.now, now) }

// Greet returns the first message for an authenticated host: a Greeting, or a Refusal after which the caller closes
// the connection. The replica must be loaded.
func (l *Loop) Greet(now time.Duration, hostID uint64) *sessionv1.FrontendMessage {
	if refusal := l.sessions.checkAdmission(hostID, model.UnknownEpoch); refusal != nil {
		return &sessionv1.FrontendMessage{Refusal: refusal}
	}
	staleness := l.frontend.staleness
	if l.frontend.IsStarved(now) {
		staleness = max(staleness, MaxStaleness) // The host's own frontend may be silent for the same reason.
	}
	return &sessionv1.FrontendMessage{Greeting: &sessionv1.Greeting{StalenessMs: encodeStaleness(staleness)}}
}

// OpenSession starts the session of a greeted host, and ends its previous one. Poll returns the session's messages, a
// Refusal included. tickKey is that of the Greeting.
func (l *Loop) OpenSession(
	now time.Duration, hostID uint64, hello *sessionv1.Hello, tickKey []byte, transport any,
) *Session {
	l.advanceTime(now)
	session := l.sessions.openSession(hostID, hello, tickKey, transport)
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
	// Hosts may still hold the rules of a quarantined tenant when it returns.
	if delta.TenantDeleted && l.frontend.state.IsTenantDeleted(delta.TenantID) {
		l.clearance.handleTenantDeletion(delta.TenantID)
	}
	affectsAllPorts := delta.SubnetsChanged || delta.TenantDeleted
	l.clearance.handleInheritedChange(delta, affectsAllPorts)
	if !affectsAllPorts && l.rules.invalidator.ruleCountByTenant[delta.TenantID] == 0 {
		return
	}
	tenant := l.tenants.byID[delta.TenantID]
	if tenant == nil {
		return
	}
	l.rules.invalidator.scanForChange(tenant, delta)
	if !affectsAllPorts {
		return
	}
	for _, entry := range tenant.takeHostsWithSentPorts() {
		l.clearance.addTenantChange(entry, delta.Version-1)
		if entry.session.phase == phaseActive && entry.session.tenants.Get(tenant.id) == entry {
			if delta.TenantDeleted {
				entry.markAllPorts()
			} else {
				entry.handleSubnetChange(delta.Version)
			}
			l.scheduler.enqueueEntry(entry, classPorts)
		}
	}
}

func (l *Loop) markParts(session *Session, parts partSet) {
	session.dirtyParts |= parts
	if parts&urgentParts != 0 {
		l.scheduler.enqueueMaintenance(session)
	}
}

func (l *Loop) runTimers(now time.Duration) {
	l.advanceTime(now)
	l.ticks.forgetOldTicks()
	l.sessions.activateWaiting()
	l.sessions.forgetOldSessions()
	l.clearance.followBaseline()
	l.rules.reviewDeferredRules()
	l.scheduler.deleteIdleQueues()
	l.scheduler.overdueBefore = 0
	l.scheduler.promotedBefore = 0
	if l.frontend.membership.hasGatewayCapacity() {
		l.scheduler.overdueBefore = now - maxRuleStaleness
		l.scheduler.promotedBefore = now - maxRuleStaleness/3
	}
}

// Output is what one step sends. Its content is valid until the next call of any method of the Loop, or change to the
// replica.
type Output struct {
	// Message is for the connection of Session. Both are nil if the step made no message.
	Session *Session
	Message *sessionv1.FrontendMessage
	// Datagrams may be lost, repeated or late.
	Datagrams []Datagram
	// Hops lists the stages that the step has completed, also if it made no message.
	Hops []Hop
}

// Hop is an event of a trace, with the time at which it happened.
type Hop struct {
	hoptrace.Event
	At time.Duration
}

// Poll runs one step, and returns false if none is due. The caller writes a session's messages to its connection in
// order, and closes that after a Refusal.
func (l *Loop) Poll(now time.Duration) (output Output, hasRun bool) {
	l.advanceTime(now)
	l.versions.startDueRounds()
	l.waits.expireWaits()
	now = l.scheduler.now
	if l.hints.getDueTime() <= now {
		return Output{Datagrams: l.hints.sendDueHint()}, true
	}
	if l.groups.getNextTickTime() <= now && (l.taskCredit <= 0 || l.scheduler.getTaskTime() > now) {
		startedAt := l.scheduler.readStopwatch()
		output.Datagrams = l.ticks.tickGroup(l.groups.takeDueGroup(l.frontend.staleness))
		l.taskCredit = max(l.scheduler.readStopwatch()-startedAt, time.Microsecond)
		return output, true
	}
	queue, next := l.scheduler.startStep()
	switch {
	case queue == nil:
		l.taskCredit = 0
		return Output{}, l.groups.getNextTickTime() <= now
	case next.job != nil:
		next.job()
	case next.entry == nil && next.class == classVersions:
		output = l.runMaintenanceTask(next)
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
	if len(output.Datagrams) > 0 {
		sendCost += datagramCost
	} else if output.Session != nil {
		sendCost += frameCost
	}
	rangeCount := l.rules.resolver.compiler.TakeSweptRangeCount()
	if rangeCount > 0 && queue.id > operatorQueueID {
		queue.budget.charge(l.scheduler.now, computeLongSweepCost(rangeCount, l.scheduler.loopCount))
	}
	cost := l.scheduler.finishStep(queue, sendCost)
	l.taskCredit -= cost
	if queue.id > operatorQueueID {
		l.frontend.config.ChargeTenant(queue.id, cost, byteCount)
	}
}

func (l *Loop) runMaintenanceTask(next task) Output {
	next.session.isMaintenanceQueued = false
	if next.session.phase == phaseClosed {
		return Output{}
	}
	return l.builder.buildOutput(next)
}

func (l *Loop) serveTask(next task) Output {
	session := next.session
	if session.phase != phaseClosed && !session.canServe(next.class) {
		session.blockedTasks = append(session.blockedTasks, next)
		return Output{}
	}
	if next.entry != nil {
		next.entry.isQueued[next.class] = false
	} else {
		session.isQueued = false
	}
	if next.class == classVersions && session.usesTicks() {
		return Output{Datagrams: l.ticks.tickHost(next.entry)}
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
		l.scheduler.enqueueTask(blocked.entry.getQueueID(blocked.class), blocked)
	}
	session.blockedTasks = nil
}

// GetNextPollTime returns the earliest time at which Poll may run a step, unless another call comes first. A time in
// the past means at once.
func (l *Loop) GetNextPollTime() time.Duration {
	return min(l.groups.getNextTickTime(), l.scheduler.getTaskTime(), l.versions.rounds.getMinKey(),
		l.hints.getDueTime(), l.waits.deadlines.getMinKey(), l.scheduler.now+heartbeatInterval)
}

// IsReceiptAwaited reports whether the caller should read the hosts' datagrams immediately, because a wait is running.
func (l *Loop) IsReceiptAwaited() bool { return len(l.waits.deadlines.entries) > 0 }
