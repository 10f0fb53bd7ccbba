package core

import "time"

const (
	// heartbeatInterval is the longest time between two messages to a host.
	heartbeatInterval = time.Second
	// livenessInterval is the silence after which a heartbeat asks for an acknowledgement.
	livenessInterval = 5 * time.Second
	// A host is sent no slice change while sliceWindow updates are unacknowledged.
	sliceWindow = 64

	// A frontend with few sessions shortens the version interval to intervalPerSession for each,
	// in whole units of TimerResolution (journal/ovn-comparison.md).
	intervalPerSession = 250 * time.Microsecond
	// Each changeRatePerInterval changes per second add one version interval, up to maxIntervalFactor
	// in all, which leaves the lock and the network to the feed and to slice changes.
	changeRatePerInterval = 20_000
	maxIntervalFactor     = 3
	changeRateWindow      = 250 * time.Millisecond
	// A host is idle after idleIntervalCount version intervals without a coalesced message.
	// Per TimerResolution, maxWakeUpCount idle hosts are sent one at once.
	idleIntervalCount = 2
	maxWakeUpCount    = 128
)

// sessionTimes holds the times that decide a session's next message.
type sessionTimes struct {
	// heartbeatAt is the latest time of the next message.
	heartbeatAt time.Duration
	// versionAt is the time at which the coalesced work is due, or never if there is none.
	versionAt time.Duration
	// idleAt is the time from which the host counts as idle.
	idleAt time.Duration
	// expeditedUntil ends a period without coalescing.
	expeditedUntil time.Duration
}

// rateMeter measures the rate of a counter over consecutive windows of changeRateWindow.
type rateMeter struct {
	startedAt             time.Duration
	startCount, perSecond uint64
}

func (m *rateMeter) observeCount(now time.Duration, count uint64) {
	if elapsed := now - m.startedAt; elapsed >= changeRateWindow {
		*m = rateMeter{startedAt: now, startCount: count, perSecond: uint64(float64(count-m.startCount) / elapsed.Seconds())}
	}
}

// wakeUpLimiter counts the idle hosts that were made due in the current TimerResolution.
type wakeUpLimiter struct {
	resetAt time.Duration
	count   int
}

func (l *wakeUpLimiter) allowWakeUp(now time.Duration) bool {
	if now >= l.resetAt {
		l.resetAt, l.count = now+TimerResolution, 0
	}
	l.count++
	return l.count <= maxWakeUpCount
}

func (s *Session) hasSliceChange() bool {
	return s.needsReplace || len(s.dirtyPortIDs) > 0 || len(s.dirtyRuleKeys) > 0
}

// canSendSliceChange reports whether the session has a slice change and room for it.
func (s *Session) canSendSliceChange() bool {
	return s.phase == phaseActive && s.hasSliceChange() && s.sentSequence-s.acknowledgedSequence < sliceWindow
}

// hasCoalescedWork reports whether the session has work that waits for its version interval.
func (s *Session) hasCoalescedWork() bool {
	return s.phase == phaseActive && (len(s.dirtyTenants) > 0 || s.dirtyParts&promptParts != 0)
}

// canSendCoalescedWork reports whether the session has coalesced work and no unacknowledged
// update. Sending earlier would need the connection, whose cost delays acknowledgements further.
func (s *Session) canSendCoalescedWork() bool {
	return s.hasCoalescedWork() && s.sentSequence == s.acknowledgedSequence
}

// getVersionInterval returns the longest time for which work is coalesced.
func (f *Frontend) getVersionInterval() time.Duration {
	shortenedInterval := (time.Duration(len(f.openSessions)) * intervalPerSession).Truncate(TimerResolution)
	interval := min(f.config.VersionInterval, max(TimerResolution, shortenedInterval))
	return min(heartbeatInterval, interval*time.Duration(min(1+f.changeRate.perSecond/changeRatePerInterval, maxIntervalFactor)))
}

// chooseVersionTime returns the due time of coalesced work that has just arrived. Each host
// has a fixed slot in the interval, so neither a stall nor a change that concerns
// many hosts can group their later messages.
func (f *Frontend) chooseVersionTime(session *Session) time.Duration {
	slotCount := uint64(f.getVersionInterval() / TimerResolution)
	if slotCount == 0 || f.now >= session.times.idleAt && f.wakeUps.allowWakeUp(f.now) {
		return f.now
	}
	elapsedSlotCount := (uint64(f.now/TimerResolution) + mixHash(session.hostID, 0)>>1) % slotCount
	return f.now.Truncate(TimerResolution) + time.Duration(slotCount-elapsedSlotCount)*TimerResolution
}

// computeDueTime returns the time of the session's next message that is not a slice change.
func (f *Frontend) computeDueTime(session *Session) time.Duration {
	times := &session.times
	switch {
	case !session.hasCoalescedWork():
		times.versionAt = never
	case f.now < times.expeditedUntil:
		times.versionAt = f.now
	case times.versionAt == never:
		times.versionAt = f.chooseVersionTime(session)
	}
	dueAt := times.heartbeatAt
	if session.canSendCoalescedWork() {
		dueAt = min(dueAt, times.versionAt)
	}
	if session.datagram.isOutstanding() {
		dueAt = min(dueAt, session.datagram.retransmitAt)
	}
	// Overdue sessions are served in the order in which they could first be sent a message.
	return max(dueAt, f.now)
}

// scheduleSession is called after any change to a session's work. It never postpones
// the session, because Poll does that for one that it takes too early.
func (f *Frontend) scheduleSession(session *Session) {
	if session.phase == phaseClosed {
		return
	}
	if session.canSendSliceChange() {
		f.scheduler.enqueueUrgent(session)
	} else if dueAt := f.computeDueTime(session); dueAt < f.scheduler.getDueTime(session) {
		f.scheduler.setDueTime(session, dueAt)
	}
}

// mixHash returns a well-distributed hash of two numbers.
func mixHash(a, b uint64) uint64 {
	const multiplier = 0x9e3779b97f4a7c15
	hash := a*multiplier ^ b
	for range 2 {
		hash = (hash ^ hash>>32) * multiplier
	}
	return hash ^ hash>>29
}
