package frontend

import (
	"errors"
	"slices"
	"time"

	feedv1 "fathom.example/fathom/api/fathom/feed/v1"
	"fathom.example/fathom/internal/frontend/core"
)

// maxAcceptingLag is the lag behind the feed beyond which a frontend takes no further hosts. Admission keeps the lag of
// most frontends far below it.
const maxAcceptingLag = 2 * time.Second

// isReceivingFeed is false during a partition or an outage of the controllers. Otherwise only overload causes staleness.
func (s *server) isReceivingFeed() bool { return s.follower.GetFreshOfferAge() < core.MaxStaleness }

// checkAcceptsHosts saves the handshakes of hosts that a lagging replica would refuse for being ahead of it.
func (s *server) checkAcceptsHosts() error {
	if s.isReceivingFeed() && s.follower.GetMinStaleness() > maxAcceptingLag {
		return errors.New("the frontend is behind the feed")
	}
	return s.follower.CheckReadiness()
}

// getStalenessForHosts lets hosts leave a frontend that is cut from the feed, or that lags far more than its peers. Lag
// from load makes it look neither fresh nor stale, because hosts that move would only add to the load.
func (s *server) getStalenessForHosts() time.Duration {
	staleness := s.follower.GetMinStaleness()
	isPeerDegraded := func(member *feedv1.Member) bool {
		return member.Info.GetAddress() != s.sessionAddress && member.State != feedv1.MemberState_MEMBER_STATE_SERVING
	}
	frontends := s.follower.GetStatus().Membership.GetFrontends()
	if s.isReceivingFeed() && (staleness <= maxAcceptingLag || slices.ContainsFunc(frontends, isPeerDegraded)) {
		return min(staleness, core.MaxStaleness)
	}
	return staleness
}
