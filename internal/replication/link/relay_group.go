package link

import (
	"context"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	feedv1 "fathom.example/fathom/api/fathom/feed/v1"
	"fathom.example/fathom/internal/base/backoff"
	"fathom.example/fathom/internal/base/notify"
	"fathom.example/fathom/internal/replication/feed"
)

// relayGroup is the frontends, the gateways or the configured peers. A partition often follows the roles, so one dial to each
// group finds a working path soonest. All routes share a group's pacer, because a member whose own link is slow loses all
// controllers at once, and each dial then only lengthens that link's queue.
type relayGroup struct {
	listAddresses func() []string
	startTime     time.Time
	answered      notify.Signal

	mutex sync.Mutex
	pacer backoff.Pacer
}

func newRelayGroup(listAddresses func() []string) *relayGroup {
	return &relayGroup{
		listAddresses: listAddresses,
		startTime:     time.Now(),
		pacer:         backoff.Pacer{Min: 2 * feed.HeartbeatInterval, Max: dialTimeout, GrowthFactor: 1},
	}
}

func (c *Client) newRelayGroups() []*relayGroup {
	listOthers := func(addresses []string) []string {
		return slices.DeleteFunc(addresses, func(address string) bool { return address == "" || address == c.info.Load().GetFeedAddress() })
	}
	getMembership := func() *feedv1.Membership { return c.config.Subscriber.GetStatus().Membership }
	return []*relayGroup{
		newRelayGroup(func() []string { return listOthers(listFeedAddresses(getMembership().GetFrontends())) }),
		newRelayGroup(func() []string { return listOthers(listFeedAddresses(getMembership().GetGateways())) }),
		newRelayGroup(func() []string { return listOthers(slices.Clone(c.config.Peers)) }),
	}
}

// drawAddress returns the feed address of a random member, or "" if the group is empty.
func (g *relayGroup) drawAddress() string {
	addresses := g.listAddresses()
	if len(addresses) == 0 {
		return ""
	}
	return addresses[rand.N(len(addresses))]
}

// waitForTurn returns true when the caller may dial, and false once ctx has ended or isNeeded returns false.
// The caller then calls recordDial.
func (g *relayGroup) waitForTurn(ctx context.Context, isNeeded func() bool) bool {
	for ctx.Err() == nil && isNeeded() {
		answered := g.answered.Next()
		g.mutex.Lock()
		delay := g.pacer.StartAttempt(time.Since(g.startTime))
		g.mutex.Unlock()
		if delay == 0 {
			return true
		}
		select {
		case <-answered:
		case <-time.After(delay):
		case <-ctx.Done():
		}
	}
	return false
}

// recordDial takes the duration of a dial. Any that has not timed out was answered, if only with a refusal.
func (g *relayGroup) recordDial(duration time.Duration) {
	if duration >= dialTimeout {
		return
	}
	g.mutex.Lock()
	g.pacer.RecordAnswer(duration)
	g.mutex.Unlock()
	g.answered.Broadcast()
}

func listFeedAddresses(members []*feedv1.Member) (addresses []string) {
	for _, member := range members {
		addresses = append(addresses, member.Info.GetFeedAddress())
	}
	return addresses
}
