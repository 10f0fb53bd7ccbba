package follower

import (
	"sync"
	"time"
)

// A sink keeps the lock for minSinkLockDuration, or for sinkWaitFactor times its wait for the readers if that is
// longer, plus one batch. So the feed can have most of the time, however long the readers' steps are.
const (
	minSinkLockDuration = 500 * time.Microsecond
	sinkWaitFactor      = 2
)

// sinkLock lets batches that arrived together share one acquisition of a lock. Each acquisition puts
// busy readers to sleep, which costs more than applying a change (journal/decisions/gateway-packet-path.md).
type sinkLock struct {
	locker sync.Locker
	// releaseAt is zero while locker is not held.
	releaseAt time.Time
	// lastWait is the time that the last acquisition took.
	lastWait time.Duration
}

// acquire returns with the lock held. If it has been held for long, waiting readers go first.
func (l *sinkLock) acquire() {
	requestedAt := time.Now()
	if requestedAt.After(l.releaseAt) {
		l.release()
		l.locker.Lock()
		l.lastWait = time.Since(requestedAt)
		l.releaseAt = time.Now().Add(max(minSinkLockDuration, sinkWaitFactor*l.lastWait))
	}
}

func (l *sinkLock) release() {
	if !l.releaseAt.IsZero() {
		l.releaseAt = time.Time{}
		l.locker.Unlock()
	}
}
