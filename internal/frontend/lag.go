package frontend

import (
	"errors"
	"slices"
	"time"

	feedv1 "fathom.example/fathom/api/fathom/feed/v1"
)

const (
	// maxAcceptingLag is the lag behind the feed beyond which a frontend takes no further hosts.
	maxAcceptingLag = 2 * time.Second
	// toleratedStaleness is the highest staleness at which no host looks for another frontend.
	toleratedStaleness = time.Second
)

// getFeedLag returns the staleness that overload causes. It is 0 during a partition or an outage of the controllers.
func (s *server) getFeedLag() time.Duration {
	if !s.follower.IsBehindSources() {
		return 0
	}
	return s.follower.GetMinStaleness()
}

// checkAcceptsHosts saves the handshakes of hosts that a lagging replica would refuse for being ahead of it.
func (s *server) checkAcceptsHosts() error {
	if s.getFeedLag() > maxAcceptingLag {
		return errors.New("the frontend is behind the feed")
	}
	return s.follower.CheckReadiness()
}

// getStalenessForHosts lets hosts search only if another frontend can be fresher. None is in a shard that lacks its
// quorum. If several frontends are overloaded, the handshakes of searching hosts would keep all of them behind.
func (s *server) getStalenessForHosts() time.Duration {
	staleness := s.follower.GetMinStaleness()
	isPeerDegraded := func(member *feedv1.Member) bool {
		return member.Info.GetAddress() != s.sessionAddress && member.State != feedv1.MemberState_MEMBER_STATE_SERVING
	}
	frontends := s.follower.GetStatus().Membership.GetFrontends()
	if s.follower.IsBehindSources() && slices.ContainsFunc(frontends, isPeerDegraded) {
		return min(staleness, toleratedStaleness)
	}
	return staleness
}
