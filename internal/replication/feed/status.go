package feed

import (
	"cmp"
	"time"

	feedv1 "fathom.example/fathom/api/fathom/feed/v1"
	"fathom.example/fathom/internal/model"
)

const (
	// statusSwitchDelay is how long another controller must be preferable before it becomes the status source.
	// Controllers notice a failed member at slightly different times, and that must not change the source.
	statusSwitchDelay = 250 * time.Millisecond
	// maxOvertakenCount is how often in succession other controllers may deliver the stable positions first.
	maxOvertakenCount = 5
)

// statusTracker follows the stable positions and the membership. Every controller sends stable positions with
// its heartbeats. One, the status source, sends them in every frame, and also the membership. All members prefer
// the same one, so that gateways acknowledge immediately to one controller, however many there are.
type statusTracker struct {
	status model.FeedStatus
	// isChanged is true until the sink has received status.
	isChanged bool
	// source is nil while there is none.
	source         *Upstream
	lastPreferred  time.Duration
	overtakenCount int
}

func (t *statusTracker) receiveFrame(now time.Duration, upstream *Upstream, frame *feedv1.Frame) {
	if stable := model.DecodePositions(frame.Stable); !t.status.Stable.Covers(stable) {
		t.status.Stable = t.status.Stable.Advance(stable)
		t.isChanged = true
		t.overtakenCount++
		if upstream == t.source || t.source == nil {
			t.overtakenCount = 0
		} else if t.overtakenCount > maxOvertakenCount {
			t.source.startAvoidance(now)
		}
	}
	if upstream == t.source && frame.Membership != nil && !frame.Membership.EqualVT(t.status.Membership) {
		t.status.Membership = frame.Membership
		t.isChanged = true
	}
}

func (t *statusTracker) selectSource(now time.Duration, upstreams []*Upstream) {
	var best *Upstream
	for _, upstream := range upstreams {
		isUsable := upstream.responsiveMemberCount > 0 && !upstream.isSilent(now)
		if isUsable && (best == nil || isBetterStatusSource(now, upstream, best)) {
			best = upstream
		}
	}
	if best == nil || best == t.source {
		t.lastPreferred = now
		return
	}
	if t.source != nil {
		if !t.source.isSilent(now) && now-t.lastPreferred < statusSwitchDelay {
			return
		}
		t.source.Send(func(request *feedv1.Request) { request.IsStatusSource = new(false) })
	}
	t.source = best
	t.lastPreferred = now
	t.overtakenCount = 0
	best.Send(func(request *feedv1.Request) { request.IsStatusSource = new(true) })
}

// isBetterStatusSource prefers the controller that hears more members, because its view is more complete. Among
// equals it prefers the main leader, whose frames of changes carry the stable positions at no cost.
func isBetterStatusSource(now time.Duration, a, b *Upstream) bool {
	if a.responsiveMemberCount == b.responsiveMemberCount && a.isAvoided(now) != b.isAvoided(now) {
		return b.isAvoided(now)
	}
	if a.responsiveMemberCount == b.responsiveMemberCount && a.isMainLeader != b.isMainLeader {
		return a.isMainLeader
	}
	return cmp.Or(cmp.Compare(b.responsiveMemberCount, a.responsiveMemberCount), cmp.Compare(a.Address, b.Address)) < 0
}
