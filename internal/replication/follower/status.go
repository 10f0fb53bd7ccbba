package follower

import (
	"sync"
	"time"

	feedv1 "fathom.example/fathom/api/fathom/feed/v1"
	"fathom.example/fathom/internal/model"
)

const (
	// From a wait of minContendedWait for the lock, stable positions wait for the next batches, but at most maxStatusDelay.
	minContendedWait = time.Millisecond
	maxStatusDelay   = 10 * time.Millisecond
)

// statusWriter passes the feed's status to the observer. Every controller sends stable positions, and an acquisition of the
// lock for each would leave the batches a fraction of the turns. See journal/decisions/change-rate.md.
type statusWriter struct {
	// lock belongs to the sink's caller. Its locker is held during each call of handleStatus.
	lock         *sinkLock
	handleStatus func(model.FeedStatus)
	// membership is that of the last submitted status.
	membership *feedv1.Membership

	mutex   sync.Mutex
	pending *model.FeedStatus
	// timer is nil unless it will apply pending.
	timer *time.Timer
}

// submitStatus applies status before it returns, unless the lock is contended and only the stable positions have changed.
func (w *statusWriter) submitStatus(status model.FeedStatus) {
	// Without a controller's membership, a status announces a relayed one.
	canWait := status.Membership != nil && status.Membership == w.membership && w.lock.lastWait >= minContendedWait
	w.membership = status.Membership
	w.mutex.Lock()
	w.pending = &status
	if canWait && w.timer == nil {
		w.timer = time.AfterFunc(maxStatusDelay, w.applyOverdue)
	}
	w.mutex.Unlock()
	if !canWait {
		w.lock.acquire()
		defer w.lock.release()
		w.applyPending()
	}
}

func (w *statusWriter) applyOverdue() {
	w.lock.locker.Lock()
	defer w.lock.locker.Unlock()
	w.applyPending()
}

// applyPending requires the lock.
func (w *statusWriter) applyPending() {
	w.mutex.Lock()
	status := w.pending
	if w.timer != nil {
		w.timer.Stop()
	}
	w.pending, w.timer = nil, nil
	w.mutex.Unlock()
	if status != nil {
		w.handleStatus(*status)
	}
}
