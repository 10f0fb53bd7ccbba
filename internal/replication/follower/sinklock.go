package follower

import (
	"sync"
	"time"
)

// maxSinkLockDuration is how long the readers of a sink wait, plus one batch.
const maxSinkLockDuration = 500 * time.Microsecond

// sinkLock lets batches that arrived together share one acquisition of a lock. Each acquisition puts
// busy readers to sleep, which costs more than applying a change (journal/gateway-packet-path.md).
type sinkLock struct {
	locker sync.Locker
	// acquiredAt is zero while locker is not held.
	acquiredAt time.Time
}

// acquire returns with the lock held. If it has been held for long, waiting readers go first.
func (l *sinkLock) acquire() {
	if time.Since(l.acquiredAt) > maxSinkLockDuration {
		l.release()
		l.locker.Lock()
		l.acquiredAt = time.Now()
	}
}

func (l *sinkLock) release() {
	if !l.acquiredAt.IsZero() {
		l.acquiredAt = time.Time{}
		l.locker.Unlock()
	}
}
