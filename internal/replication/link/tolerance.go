package link

import (
	"sync"
	"time"
)

const (
	// A member is overloaded for overloadDuration after two stalls, at least
	// minStallInterval apart, within that time. Its timeouts then grow by overloadTimeoutFactor.
	overloadDuration      = 5 * time.Second
	minStallInterval      = 250 * time.Millisecond
	overloadTimeoutFactor = 40
)

// stallTolerance lengthens the timeouts of a member that is short of CPU time or bandwidth. All its
// links then seem to fail in turn, and new ones would cost handshakes and repeat data, but work no better.
type stallTolerance struct {
	mutex           sync.Mutex
	lastStallAt     time.Time
	overloadedUntil time.Time
}

func (t *stallTolerance) recordStall() {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	interval := time.Since(t.lastStallAt)
	if interval < minStallInterval {
		return
	}
	t.lastStallAt = time.Now()
	if interval < overloadDuration {
		t.overloadedUntil = t.lastStallAt.Add(overloadDuration)
	}
}

func (t *stallTolerance) isOverloaded() bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return time.Now().Before(t.overloadedUntil)
}

func (t *stallTolerance) scaleTimeout(timeout time.Duration) time.Duration {
	if t.isOverloaded() {
		return min(overloadTimeoutFactor*timeout, linkTimeout)
	}
	return timeout
}
