package link

import (
	"sync/atomic"
	"time"
)

// readTimer measures the wait for a message, by a clock that its user supplies.
// One goroutine starts and stops it, and any may call getElapsed.
type readTimer struct {
	// startedAt is nil while the timer is stopped.
	startedAt atomic.Pointer[time.Duration]
}

// start has no effect on a running timer.
func (t *readTimer) start(now time.Duration) { t.startedAt.CompareAndSwap(nil, &now) }

func (t *readTimer) stop() { t.startedAt.Store(nil) }

// getElapsed returns 0 for a stopped timer.
func (t *readTimer) getElapsed(now time.Duration) time.Duration {
	if startedAt := t.startedAt.Load(); startedAt != nil {
		return now - *startedAt
	}
	return 0
}
