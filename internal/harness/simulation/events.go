package simulation

import (
	"container/heap"
	"time"
)

type event struct {
	dueAt    time.Duration
	sequence uint64
	action   func()
}

// eventQueue implements heap.Interface, by due time and then by order of scheduling.
type eventQueue []*event

func (q eventQueue) Len() int      { return len(q) }
func (q eventQueue) Swap(i, j int) { q[i], q[j] = q[j], q[i] }

func (q eventQueue) Less(i, j int) bool {
	return q[i].dueAt < q[j].dueAt || q[i].dueAt == q[j].dueAt && q[i].sequence < q[j].sequence
}

func (q *eventQueue) Push(value any) { *q = append(*q, value.(*event)) }

func (q *eventQueue) Pop() any {
	last := (*q)[len(*q)-1]
	*q = (*q)[:len(*q)-1]
	return last
}

func (s *simulation) scheduleAt(dueAt time.Duration, action func()) {
	s.eventCount++
	heap.Push(&s.events, &event{dueAt, s.eventCount, action})
}

func (s *simulation) scheduleAfter(delay time.Duration, action func()) {
	s.scheduleAt(s.now+delay, action)
}

// scheduleRepeatedly runs action at random intervals with the given mean, until activeDuration.
func (s *simulation) scheduleRepeatedly(meanInterval time.Duration, action func()) {
	for dueAt := s.drawDuration(2 * meanInterval); dueAt < activeDuration; dueAt += s.drawDuration(2 * meanInterval) {
		s.scheduleAt(dueAt, action)
	}
}

// armTimer runs action at dueAt, unless the timer is armed for that time or an earlier one.
// *armedAt is 0 while the timer is not armed.
func (s *simulation) armTimer(armedAt *time.Duration, dueAt time.Duration, action func()) {
	dueAt = max(dueAt, s.now)
	if *armedAt != 0 && *armedAt <= dueAt {
		return
	}
	*armedAt = dueAt
	s.scheduleAt(dueAt, func() {
		if *armedAt == dueAt {
			*armedAt = 0
			action()
		}
	})
}
