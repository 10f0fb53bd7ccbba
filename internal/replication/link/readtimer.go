package link

import (
	"sync/atomic"
	"time"
)

// readTimer measures the wait for a message. One goroutine starts and stops it, and any may call hasExceeded.
type readTimer struct {
	// startedAt is nil while the timer is stopped.
	startedAt atomic.Pointer[time.Time]
}

// start has no effect on a running timer.
func (t *readTimer) start() { t.startedAt.CompareAndSwap(nil, new(time.Now())) }

func (t *readTimer) stop() { t.startedAt.Store(nil) }

func (t *readTimer) hasExceeded(timeout time.Duration) bool {
	startedAt := t.startedAt.Load()
	return startedAt != nil && time.Since(*startedAt) >= timeout
}
