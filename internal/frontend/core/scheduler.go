package core

import (
	"container/heap"
	"time"
)

const (
	// heartbeatInterval is the longest time between two messages to a host.
	heartbeatInterval = time.Second
	// livenessInterval is the silence after which a heartbeat asks for an acknowledgement.
	livenessInterval = 5 * time.Second
	// timerResolution groups due times, so that one wake-up serves many sessions.
	timerResolution = 4 * time.Millisecond
	// A host is sent no version advance while versionWindow updates are
	// unacknowledged, and no slice change while sliceWindow are.
	versionWindow = 4
	sliceWindow   = 64

	notInHeap = -1
)

// sessionSchedule holds the times that decide a session's next message.
type sessionSchedule struct {
	// nextHeartbeatAt and nextVersionAt are the latest time of the next message and
	// the earliest time of the next coalesced one.
	nextHeartbeatAt, nextVersionAt time.Duration
	// expeditedUntil ends a period without coalescing.
	expeditedUntil time.Duration
	// wasIdle is true if coalesced work arrived after nextVersionAt.
	wasIdle bool

	dueAt     time.Duration
	heapIndex int
	isUrgent  bool
}

// scheduler orders sessions: first those with a slice change, in order of arrival,
// then the others by due time. So overload lengthens the interval of version
// advances before it delays a slice change.
type scheduler struct {
	urgent []*Session
	timed  sessionHeap
}

func (s *scheduler) enqueueUrgent(session *Session) {
	if !session.schedule.isUrgent {
		session.schedule.isUrgent = true
		s.urgent = append(s.urgent, session)
	}
}

func (s *scheduler) setDueTime(session *Session, dueAt time.Duration) {
	schedule := &session.schedule
	switch {
	case schedule.heapIndex == notInHeap:
		schedule.dueAt = dueAt
		heap.Push(&s.timed, session)
	case schedule.dueAt != dueAt:
		schedule.dueAt = dueAt
		heap.Fix(&s.timed, schedule.heapIndex)
	}
}

func (s *scheduler) cancel(session *Session) {
	if session.schedule.heapIndex != notInHeap {
		heap.Remove(&s.timed, session.schedule.heapIndex)
	}
}

// takeDueSession returns the next session that is due, or nil. A timed session
// stays in the heap until the caller schedules it again.
func (s *scheduler) takeDueSession(now time.Duration) *Session {
	if len(s.urgent) > 0 {
		session := s.urgent[0]
		s.urgent[0], s.urgent = nil, s.urgent[1:]
		session.schedule.isUrgent = false
		return session
	}
	if len(s.timed) > 0 && s.timed[0].schedule.dueAt <= now {
		return s.timed[0]
	}
	return nil
}

// GetNextPollTime returns the earliest time at which Poll may have output, unless
// another call comes first. A time in the past means at once.
func (f *Frontend) GetNextPollTime() time.Duration {
	switch {
	case len(f.scheduler.urgent) > 0 || f.rules.hasStaleRules():
		return 0
	case len(f.scheduler.timed) > 0:
		return f.scheduler.timed[0].schedule.dueAt
	}
	return f.now + heartbeatInterval
}

func (s *Session) hasSliceChange() bool {
	return s.needsReplace || len(s.dirtyPortIDs) > 0 || len(s.dirtyRuleKeys) > 0
}

// canSendSliceChange reports whether the session has a slice change and room for it.
func (s *Session) canSendSliceChange() bool {
	return s.phase == phaseActive && s.hasSliceChange() && s.sentSequence-s.acknowledgedSequence < sliceWindow
}

// canSendCoalescedWork reports whether the session has work that waits for its version interval, and room for it.
func (s *Session) canSendCoalescedWork() bool {
	return s.phase == phaseActive && (len(s.dirtyTenants) > 0 || s.dirtyParts&promptParts != 0) &&
		s.sentSequence-s.acknowledgedSequence < versionWindow && !s.datagram.isOutstanding()
}

// getVersionDueTime returns the earliest time for the session's coalesced work.
func (f *Frontend) getVersionDueTime(session *Session) time.Duration {
	if f.now < session.schedule.expeditedUntil {
		return 0
	}
	return session.schedule.nextVersionAt
}

// scheduleSession gives a session its position in the scheduler, after any change to its work.
func (f *Frontend) scheduleSession(session *Session) {
	if session.phase == phaseCatchingUp || session.phase == phaseClosed {
		return
	}
	schedule := &session.schedule
	if session.canSendSliceChange() {
		f.scheduler.enqueueUrgent(session)
	}
	dueAt := schedule.nextHeartbeatAt
	if session.canSendCoalescedWork() {
		dueAt = min(dueAt, f.getVersionDueTime(session))
	}
	if session.datagram.isOutstanding() {
		dueAt = min(dueAt, session.datagram.retransmitAt)
	}
	if dueAt < f.now {
		// Overdue sessions are served in the order in which they became due.
		if schedule.heapIndex != notInHeap && schedule.dueAt <= f.now {
			return
		}
		dueAt, schedule.wasIdle = f.now, true
	}
	f.scheduler.setDueTime(session, dueAt)
}

// startVersionInterval is called when a session is sent coalesced work. One change
// wakes many idle hosts together, so their first interval has a random length of
// one half to one; that spreads their later messages.
func (f *Frontend) startVersionInterval(session *Session) {
	interval := f.config.VersionInterval
	if session.schedule.wasIdle {
		interval -= time.Duration(mixHash(session.hostID, session.sentSequence) % uint64(interval/2+1))
	}
	session.schedule.nextVersionAt, session.schedule.wasIdle = (f.now + interval).Truncate(timerResolution), false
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

// sessionHeap implements heap.Interface, by due time.
type sessionHeap []*Session

func (h sessionHeap) Len() int           { return len(h) }
func (h sessionHeap) Less(i, j int) bool { return h[i].schedule.dueAt < h[j].schedule.dueAt }

func (h sessionHeap) Swap(i, j int) {
	h[i], h[j] = h[j], h[i]
	h[i].schedule.heapIndex, h[j].schedule.heapIndex = i, j
}

func (h *sessionHeap) Push(value any) {
	session := value.(*Session)
	session.schedule.heapIndex = len(*h)
	*h = append(*h, session)
}

func (h *sessionHeap) Pop() any {
	lastIndex := len(*h) - 1
	session := (*h)[lastIndex]
	(*h)[lastIndex], *h = nil, (*h)[:lastIndex]
	session.schedule.heapIndex = notInHeap
	return session
}
