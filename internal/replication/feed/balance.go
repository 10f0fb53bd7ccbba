package feed

import (
	"context"
	"slices"
	"time"

	feedv1 "fathom.example/fathom/api/fathom/feed/v1"
)

// The interval doubles at each move, so a controller that keeps stalling seldom gets its subscribers back.
const (
	minRebalanceInterval = 2 * time.Second
	maxRebalanceInterval = 30 * time.Second
)

// balancer returns a subscriber to its assigned controller. Without it, subscribers
// gather on the controllers that were ready first; see journal/feed.md.
type balancer struct {
	interval time.Duration
	probedAt time.Time
	// wasFresh is the result of the previous probe.
	wasFresh bool
}

// getAssignedController divides the members evenly between the controllers. It returns "" for an unknown name.
func getAssignedController(membership *feedv1.Membership, name string) string {
	controllers := slices.Sorted(slices.Values(membership.GetControllerFeedAddresses()))
	members := slices.Concat(membership.GetGateways(), membership.GetFrontends())
	index := slices.IndexFunc(members, func(member *feedv1.Member) bool { return member.Name == name })
	if index < 0 || len(controllers) == 0 {
		return ""
	}
	return controllers[index%len(controllers)]
}

// findAssignedSource returns the assigned controller if the subscriber should move to it, or nil.
// It requires two fresh probes, because the log of a controller that has just started may begin after the subscriber's positions.
func (s *Subscriber) findAssignedSource(ctx context.Context, b *balancer) *subscription {
	if time.Since(b.probedAt) < b.interval || s.GetStaleness() > maxSourceDelay {
		return nil
	}
	wasFresh := b.wasFresh
	b.probedAt, b.wasFresh = time.Now(), false
	address := getAssignedController(s.GetStatus().Membership, s.config.Credentials.Identity().Name)
	if address == "" || address == s.current.address {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, maxSourceDelay)
	defer cancel()
	candidate := s.probeSource(ctx, address)
	b.wasFresh = candidate != nil && candidate.getOfferDelay() < maxSourceDelay-switchMargin
	if !wasFresh || !b.wasFresh {
		closeCandidate(candidate)
		return nil
	}
	b.interval = min(2*b.interval, maxRebalanceInterval)
	return candidate
}
