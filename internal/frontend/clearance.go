package frontend

import (
	"context"
	"time"

	"fathom.example/fathom/internal/base/notify"
	"fathom.example/fathom/internal/replication/link"
)

// clearanceShareDivisor limits the clearances that waits ask for to this fraction of the time of the write lock.
const clearanceShareDivisor = 10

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
		s.follower.Lock()
		due = s.follower.ClearanceDue.Next()
		startedAt := time.Now()
		s.publishClearance()
		duration := time.Since(startedAt)
		s.follower.Unlock()
		interval := link.ComputeClearanceInterval(len(s.follower.GetStatus().Membership.GetFrontends()))
		_ = notify.Sleep(ctx, max(interval, duration*clearanceShareDivisor)) // The loop ends with ctx.
	}
}
