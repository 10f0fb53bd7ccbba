//go:build !race

package connections

import (
	"slices"
	"sort"
	"sync"
	"time"

	"gvisor.dev/gvisor/pkg/tcpip"
)

// virtualClock is the event queue of a run. Unlike gVisor's manual clock, it runs events of equal time in the order of their creation.
type virtualClock struct {
	// mutex is for the goroutines of the TCP stacks, which run only while the event loop waits for them.
	mutex  sync.Mutex
	now    time.Duration
	timers []*virtualTimer
}

type virtualTimer struct {
	clock    *virtualClock
	dueAt    time.Duration
	callback func()
}

func (c *virtualClock) Now() time.Time { return time.Unix(0, int64(c.now)) }

func (c *virtualClock) NowMonotonic() tcpip.MonotonicTime { return tcpip.MonotonicTime{}.Add(c.now) }

func (c *virtualClock) AfterFunc(delay time.Duration, callback func()) tcpip.Timer {
	timer := &virtualTimer{clock: c, callback: callback}
	timer.Reset(delay)
	return timer
}

func (t *virtualTimer) Stop() bool {
	t.clock.mutex.Lock()
	defer t.clock.mutex.Unlock()
	index := slices.Index(t.clock.timers, t)
	if index >= 0 {
		t.clock.timers = slices.Delete(t.clock.timers, index, index+1)
	}
	return index >= 0
}

func (t *virtualTimer) Reset(delay time.Duration) {
	t.Stop()
	c := t.clock
	c.mutex.Lock()
	defer c.mutex.Unlock()
	t.dueAt = c.now + max(delay, 0)
	c.timers = slices.Insert(c.timers, sort.Search(len(c.timers), func(index int) bool { return c.timers[index].dueAt > t.dueAt }), t)
}

// runFor runs the events of the next duration.
func (c *virtualClock) runFor(duration time.Duration) {
	end := c.now + duration
	for len(c.timers) > 0 && c.timers[0].dueAt <= end {
		next := c.timers[0]
		c.timers, c.now = c.timers[1:], next.dueAt
		next.callback()
	}
	c.now = end
}
