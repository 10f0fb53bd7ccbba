package core

import (
	"container/heap"
	"math"
	"time"
)

const (
	// TimerResolution groups due times, so that one wake-up serves many sessions.
	TimerResolution = 2 * time.Millisecond
	// maxTimedDelay is the delay beyond which timed messages alternate with slice changes,
	// so that no host reaches its silence timeout.
	maxTimedDelay = 400 * time.Millisecond
	// lateMessageDelay is the delay beyond which a timed message is counted as late.
	lateMessageDelay = 50 * time.Millisecond

	never     = time.Duration(math.MaxInt64)
	notInHeap = -1
)

// schedulerPosition is a session's position in the scheduler.
type schedulerPosition struct {
	heapIndex int
	isUrgent  bool
}

// scheduler orders sessions: first those with a slice change, in order of arrival,
// then the others by due time. So overload lengthens the interval of version
// advances before it delays a slice change.
type scheduler struct {
	urgent []*Session
	timed  sessionHeap
	pacer  pacer
	// wasLastUrgent is true if the last session was taken from urgent.
	wasLastUrgent bool
	lateCount     uint64
}

func (s *scheduler) enqueueUrgent(session *Session) {
	if !session.position.isUrgent {
		session.position.isUrgent = true
		s.urgent = append(s.urgent, session)
	}
}

// getDueTime returns the time at which the session is taken, or never.
func (s *scheduler) getDueTime(session *Session) time.Duration {
	if session.position.heapIndex == notInHeap {
		return never
	}
	return s.timed[session.position.heapIndex].dueAt
}

func (s *scheduler) setDueTime(session *Session, dueAt time.Duration) {
	if index := session.position.heapIndex; index == notInHeap {
		heap.Push(&s.timed, timedSession{dueAt, session})
	} else {
		s.timed[index].dueAt = dueAt
		heap.Fix(&s.timed, index)
	}
}

func (s *scheduler) cancel(session *Session) {
	if session.position.heapIndex != notInHeap {
		heap.Remove(&s.timed, session.position.heapIndex)
	}
}

// getNextTimes returns the times at which the next urgent and the next timed session may be taken.
func (s *scheduler) getNextTimes() (urgentAt, timedAt time.Duration) {
	urgentAt, timedAt = never, never
	if len(s.urgent) > 0 {
		urgentAt = s.pacer.getSendTime(urgentBurstSize)
	}
	if len(s.timed) > 0 {
		timedAt = max(s.timed[0].dueAt, s.pacer.getSendTime(timedBurstSize))
	}
	return urgentAt, timedAt
}

// takeDueSession returns the next session that is due, or nil. A timed session
// stays in the heap until the caller schedules it again.
func (s *scheduler) takeDueSession(now time.Duration) *Session {
	urgentAt, timedAt := s.getNextTimes()
	if min(urgentAt, timedAt) > now {
		return nil
	}
	isTimedStarved := s.wasLastUrgent && len(s.timed) > 0 && now-s.timed[0].dueAt > maxTimedDelay
	if s.wasLastUrgent = urgentAt <= now && !isTimedStarved; !s.wasLastUrgent {
		if now-s.timed[0].dueAt > lateMessageDelay {
			s.lateCount++
		}
		return s.timed[0].session
	}
	session := s.urgent[0]
	s.urgent[0], s.urgent = nil, s.urgent[1:]
	session.position.isUrgent = false
	return session
}

// GetNextPollTime returns the earliest time at which Poll may have output, unless
// another call comes first. A time in the past means at once.
func (f *Frontend) GetNextPollTime() time.Duration {
	urgentAt, timedAt := f.scheduler.getNextTimes()
	dueAt := min(urgentAt, timedAt, f.now+heartbeatInterval)
	if dueAt <= f.now || f.rules.hasStaleRules() {
		return 0
	}
	return (dueAt + TimerResolution - 1).Truncate(TimerResolution)
}

// timedSession holds its due time itself, so that comparisons read no Session.
type timedSession struct {
	dueAt   time.Duration
	session *Session
}

// sessionHeap implements heap.Interface, by due time.
type sessionHeap []timedSession

func (h sessionHeap) Len() int           { return len(h) }
func (h sessionHeap) Less(i, j int) bool { return h[i].dueAt < h[j].dueAt }

func (h sessionHeap) Swap(i, j int) {
	h[i], h[j] = h[j], h[i]
	h[i].session.position.heapIndex, h[j].session.position.heapIndex = i, j
}

func (h *sessionHeap) Push(value any) {
	entry := value.(timedSession)
	entry.session.position.heapIndex = len(*h)
	*h = append(*h, entry)
}

func (h *sessionHeap) Pop() any {
	lastIndex := len(*h) - 1
	entry := (*h)[lastIndex]
	(*h)[lastIndex], *h = timedSession{}, (*h)[:lastIndex]
	entry.session.position.heapIndex = notInHeap
	return entry
}
