package frontend

import (
	"context"
	"time"

	"fathom.example/fathom/internal/base/notify"
	"fathom.example/fathom/internal/replication/link"
)

const (
	// clearanceShareDivisor limits the clearances that waits ask for to this fraction of the time of the write lock.
	clearanceShareDivisor = 10
	// A pending writer blocks the feed and the loops too, so the next one follows after this multiple of its wait.
	clearanceWaitFactor = 3
)

// publishClearance requires the write lock.
func (s *server) publishClearance() {
	s.follower.PublishClearance(s.core.PublishClearance(), s.core.DescribeSessions)
}

// publishAwaitedClearances publishes after each progress while a controller awaits a version, until ctx ends.
func (s *server) publishAwaitedClearances(ctx context.Context) {
	due := s.follower.ClearanceDue.Next()
	for {
		select {
		case <-ctx.Done():
			return
		case <-due:
		}
		requestedAt := time.Now()
		s.follower.Lock()
		due = s.follower.ClearanceDue.Next()
		startedAt := time.Now()
		s.publishClearance()
		duration := time.Since(startedAt)
		s.follower.Unlock()
		interval := link.ComputeClearanceInterval(len(s.follower.GetStatus().Membership.GetFrontends()))
		interval = max(interval, duration*clearanceShareDivisor, startedAt.Sub(requestedAt)*clearanceWaitFactor)
		_ = notify.Sleep(ctx, interval) // The loop ends with ctx.
	}
}
