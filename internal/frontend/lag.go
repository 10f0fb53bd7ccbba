package frontend

import (
	"log/slog"
	"slices"
	"time"

	feedv1 "fathom.example/fathom/api/fathom/feed/v1"
	"fathom.example/fathom/internal/frontend/core"
)

// A frontend has one measure of overload, its lag: that of its replica, or the delay of its loop behind the replica.
const (
	// Beyond maxUnpacedLag, each handshake waits for 1/acceptDelayDivisor of the excess. A delayed loop then also
	// acknowledges only the changes that it has sent, so that the controllers see its backlog and admit fewer writes.
	maxUnpacedLag      = 100 * time.Millisecond
	acceptDelayDivisor = 20
	// maxLoopDelay is the delay beyond which a frontend has no room for hosts. The arrival of a zone's hosts causes less.
	maxLoopDelay = 600 * time.Millisecond
	// maxToleratedLag is far above the lag at which admission holds most frontends.
	maxToleratedLag = 2 * time.Second
)

// measureLoopDelay requires the write lock, as does acknowledgeReplica.
func (s *server) measureLoopDelay() {
	progress := s.core.MeasureProgress()
	s.loopDelay.Store(int64(progress.Delay))
	s.follower.Acknowledge(progress.Positions)
}

func (s *server) acknowledgeReplica() {
	if time.Duration(s.loopDelay.Load()) < maxUnpacedLag {
		s.follower.Acknowledge(s.follower.State.Positions)
	}
}

// isReceivingFeed is false during a partition or an outage of the controllers. Otherwise only overload causes staleness.
func (s *server) isReceivingFeed() bool { return s.follower.GetFreshOfferAge() < core.MaxStaleness }

// getAcceptDelay makes handshakes yield to the feed and to the hosts that have a session. Other connections wait in the
// listen backlog, which costs nothing.
func (s *server) getAcceptDelay() time.Duration {
	lag := time.Duration(s.loopDelay.Load())
	if s.isReceivingFeed() {
		lag = max(lag, s.follower.GetMinStaleness())
	}
	return (min(lag, maxToleratedLag) - maxUnpacedLag) / acceptDelayDivisor
}

// getStalenessForHosts lets hosts leave a frontend that is cut from the feed, or that lags far more than its peers. Lag
// from load makes it look neither fresh nor stale, because hosts that move would only add to the load.
func (s *server) getStalenessForHosts() time.Duration {
	staleness := s.follower.GetMinStaleness()
	isStarved := s.core.IsStarved(s.readClock())
	if isStarved || time.Duration(s.loopDelay.Load()) > maxLoopDelay {
		staleness = max(staleness, core.MaxStaleness)
	}
	isPeerDegraded := func(member *feedv1.Member) bool {
		return member.Info.GetAddress() != s.sessionAddress && member.State != feedv1.MemberState_MEMBER_STATE_SERVING
	}
	frontends := s.follower.GetStatus().Membership.GetFrontends()
	if (isStarved || s.isReceivingFeed()) && (staleness <= maxToleratedLag || slices.ContainsFunc(frontends, isPeerDegraded)) {
		return min(staleness, core.MaxStaleness)
	}
	return staleness
}

// logSpeedChange requires the lock.
func (s *server) logSpeedChange(isSlow bool) {
	logger := slog.With("stall_percent", s.core.GetStallPercent(), "session_count", s.core.GetSessionCount())
	if isSlow {
		logger.Warn("this frontend is much slower than the others, and passes its hosts on")
	} else {
		logger.Info("this frontend is no longer slow")
	}
}
