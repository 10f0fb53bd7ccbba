package frontend

import (
	"slices"
	"time"

	feedv1 "fathom.example/fathom/api/fathom/feed/v1"
	"fathom.example/fathom/internal/frontend/core"
)

const (
	// Each handshake waits for 1/acceptDelayDivisor of the lag beyond maxUnpacedLag.
	maxUnpacedLag      = 100 * time.Millisecond
	acceptDelayDivisor = 20
	// maxToleratedLag is far above the lag at which admission holds most frontends.
	maxToleratedLag = 2 * time.Second
)

// isReceivingFeed is false during a partition or an outage of the controllers. Otherwise only overload causes staleness.
func (s *server) isReceivingFeed() bool { return s.follower.GetFreshOfferAge() < core.MaxStaleness }

// getAcceptDelay makes handshakes yield to the feed and to the hosts that have a session. Other connections wait in the
// listen backlog, which costs nothing.
func (s *server) getAcceptDelay() time.Duration {
	if !s.isReceivingFeed() {
		return 0
	}
	return (min(s.follower.GetMinStaleness(), maxToleratedLag) - maxUnpacedLag) / acceptDelayDivisor
}

// getStalenessForHosts lets hosts leave a frontend that is cut from the feed, or that lags far more than its peers. Lag
// from load makes it look neither fresh nor stale, because hosts that move would only add to the load.
func (s *server) getStalenessForHosts() time.Duration {
	staleness := s.follower.GetMinStaleness()
	isPeerDegraded := func(member *feedv1.Member) bool {
		return member.Info.GetAddress() != s.sessionAddress && member.State != feedv1.MemberState_MEMBER_STATE_SERVING
	}
	frontends := s.follower.GetStatus().Membership.GetFrontends()
	if s.isReceivingFeed() && (staleness <= maxToleratedLag || slices.ContainsFunc(frontends, isPeerDegraded)) {
		return min(staleness, core.MaxStaleness)
	}
	return staleness
}
