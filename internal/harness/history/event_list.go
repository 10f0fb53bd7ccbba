package history

import (
	"slices"
	"sync/atomic"

	simv1 "fathom.example/fathom/api/fathom/sim/v1"
)

// maxBufferedEventBytes is maxBufferedRecords for events.
const maxBufferedEventBytes = 64 << 20

// eventList collects events between flushes, each encoded while it is in the processor's cache. It has no mutex, behind
// which the thousands of goroutines of an overloaded generator would queue.
type eventList struct {
	last      atomic.Pointer[encodedEvent]
	byteCount atomic.Int64
}

type encodedEvent struct {
	// data is an EventBatch of one event. Their concatenation is an EventBatch too.
	data     []byte
	previous *encodedEvent
}

// add reports whether the list is over its limit.
func (l *eventList) add(event *simv1.Event) bool {
	added := &encodedEvent{}
	added.data, _ = (&simv1.EventBatch{Events: []*simv1.Event{event}}).MarshalVT() // It cannot fail.
	for {
		added.previous = l.last.Load()
		if l.last.CompareAndSwap(added.previous, added) {
			return l.byteCount.Add(int64(len(added.data))) > maxBufferedEventBytes
		}
	}
}

// take empties the list, and returns its events in the order of their addition.
func (l *eventList) take() (events [][]byte) {
	l.byteCount.Store(0)
	for event := l.last.Swap(nil); event != nil; event = event.previous {
		events = append(events, event.data)
	}
	slices.Reverse(events)
	return events
}
