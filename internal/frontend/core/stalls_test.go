package core

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	feedv1 "fathom.example/fathom/api/fathom/feed/v1"
)

// runWithStalls measures stalls for duration, in which the process stops for stallDuration after each second.
func (c *testCluster) runWithStalls(duration, stallDuration time.Duration) {
	for end := c.now + duration; c.now < end; c.now += stallDuration {
		for range time.Second / TimerInterval {
			c.advanceTime(TimerInterval)
			c.frontend.MeasureStalls(c.now, true)
		}
	}
}

// setPeerStalls lists this frontend, and a peer with its session count for each of stallPercents.
func (c *testCluster) setPeerStalls(stallPercents ...uint32) []*feedv1.Member {
	frontends := newServingMembers("frontend", 1+len(stallPercents))
	for index, percent := range stallPercents {
		frontends[1+index].Info.StallPercent = percent
		frontends[1+index].Info.SessionCount = uint32(len(c.hosts))
	}
	c.setMembership(&feedv1.Membership{Frontends: frontends})
	return frontends
}

func TestOnePauseMakesAFrontendUnattractiveButNotSlow(t *testing.T) {
	c := newTestCluster(t, 1)
	c.setPeerStalls(0, 0)
	getGreetingStaleness := func() uint32 { return c.loop.Greet(c.now, c.hosts[0].id).Greeting.StalenessMs }
	c.runWithStalls(time.Second, 0)
	require.Zero(t, getGreetingStaleness())
	c.now += 10 * time.Second
	require.EqualValues(t, MaxStaleness.Milliseconds(), getGreetingStaleness())
	c.runWithStalls(5*time.Second, 0)
	require.Zero(t, getGreetingStaleness())
	require.False(t, c.frontend.IsSlow())
}

func TestSlowFrontendPassesItsHostsOnGradually(t *testing.T) {
	c := newTestCluster(t, 3*evacuationRate)
	frontends := c.setPeerStalls(0, 0, 0, 0, 30)
	frontends[5].Info.IsSlow = true
	for !c.frontend.IsSlow() {
		require.Less(t, c.now, 10*time.Second)
		c.runWithStalls(time.Second, 300*time.Millisecond)
	}
	c.runWithStalls(time.Minute, 100*time.Millisecond)
	require.True(t, c.frontend.IsSlow())
	require.Empty(t, c.takeUpdates(hasRedirect), "hints cover short stalls")
	for c.frontend.GetStallPercent() <= severeStallPercent {
		require.Less(t, c.now, 2*time.Minute)
		c.runWithStalls(time.Second, 300*time.Millisecond)
	}
	c.takeUpdates(hasRedirect)
	waitForRound := func() time.Duration {
		for deadline := c.now + balanceInterval; ; {
			require.Less(t, c.now, deadline)
			c.advanceTime(TimerInterval)
			if redirects := c.takeUpdates(hasRedirect); len(redirects) > 0 {
				require.Len(t, redirects, evacuationRate)
				for _, update := range redirects {
					require.NotEqual(t, frontends[5].Info.Address, update.RedirectAddress)
				}
				return c.now
			}
		}
	}
	firstRoundAt := waitForRound()
	severity := float64(c.frontend.GetStallPercent()) / severeStallPercent
	require.InDelta(t, float64(balanceInterval)/(severity*severity), waitForRound()-firstRoundAt, float64(TimerInterval))
}

func TestSlowFrontendPassesOnHostsWithDirectRulesFirst(t *testing.T) {
	c := newOffloadedFlow(t).testCluster
	c.setPeerStalls(0)
	c.advanceTime(minPeerServingTime)
	c.frontend.balancer.redirectSessions(c.now, len(c.hosts), c.frontend.membership.peers, (*Session).hasDirectRules)
	c.deliverMessages()
	require.NotEmpty(t, c.hosts[0].rules)
	for _, host := range c.hosts {
		require.Equal(t, len(host.rules) > 0, slices.ContainsFunc(host.updates, hasRedirect))
	}
}

func TestFrontendsThatAreAllSlowKeepTheirHosts(t *testing.T) {
	c := newTestCluster(t, 10)
	c.setPeerStalls(15, 20, 0)
	c.runWithStalls(time.Minute, 300*time.Millisecond)
	require.False(t, c.frontend.IsSlow())
	require.Empty(t, c.takeUpdates(hasRedirect))

	c.setPeerStalls(0, 0, 0)
	c.runWithStalls(5*time.Second, 300*time.Millisecond)
	require.True(t, c.frontend.IsSlow())
	c.setPeerStalls(15, 20, 0)
	c.frontend.MeasureStalls(c.now, true)
	require.False(t, c.frontend.IsSlow(), "the peers' reports were late")
	c.runWithStalls(45*time.Second, 0)
	c.setPeerStalls(0, 0, 0)
	c.runWithStalls(time.Second, 0)
	require.False(t, c.frontend.IsSlow(), "all have recovered")
}

func TestFrontendStaysSlowLongerEachTime(t *testing.T) {
	c := newTestCluster(t, 1)
	c.setPeerStalls(0, 0)
	for _, expected := range []time.Duration{minSlowDuration, 2 * minSlowDuration, 4 * minSlowDuration} {
		c.runWithStalls(8*time.Second, 300*time.Millisecond)
		c.runWithStalls(expected-5*time.Second, 0)
		require.True(t, c.frontend.IsSlow())
		c.runWithStalls(30*time.Second, 0)
		require.False(t, c.frontend.IsSlow())
	}
}

func TestSlowFrontendIsNotRefilled(t *testing.T) {
	c := newTestCluster(t, 300)
	for _, isSlow := range []bool{true, false} {
		frontends := newServingMembers("frontend", 3)
		frontends[1].Info.SessionCount, frontends[2].Info.IsSlow = 300, isSlow
		c.setMembership(&feedv1.Membership{Frontends: frontends})
		c.advanceTime(2 * minPeerServingTime)
		require.Equal(t, isSlow, len(c.takeUpdates(hasRedirect)) == 0)
	}
}

// runWithFeedDelay measures for duration, in which the process never stalls.
func (c *testCluster) runWithFeedDelay(duration, staleness time.Duration, isReceiving bool) {
	for range duration / TimerInterval {
		c.advanceTime(TimerInterval)
		c.frontend.MeasureFeedDelay(staleness, isReceiving)
		c.frontend.MeasureStalls(c.now, true)
	}
}

func TestFrontendWithASlowNetworkIsSlowButNotStarved(t *testing.T) {
	c := newTestCluster(t, 1)
	c.setPeerStalls(0, 0)
	c.runWithFeedDelay(10*time.Second, maxPromptStaleness, true)
	c.runWithFeedDelay(10*time.Second, time.Minute, false)
	require.False(t, c.frontend.IsSlow(), "one partition")
	c.runWithFeedDelay(3*time.Second, 2*maxPromptStaleness, true)
	require.True(t, c.frontend.IsSlow())
	require.False(t, c.frontend.IsStarved(c.now))
}

func TestVerySlowFrontendEmptiesAsFastAsItsTargetsAllow(t *testing.T) {
	const targetCount = 3
	c := newTestCluster(t, 20*evacuationRate)
	c.setPeerStalls(30, 30, 30)
	c.runWithFeedDelay(15*time.Second, time.Second, true)
	c.setPeerStalls(make([]uint32, targetCount)...)
	for !c.frontend.IsSlow() {
		require.Less(t, c.now, 20*time.Second)
		c.runWithFeedDelay(TimerInterval, time.Second, true)
	}
	c.runWithFeedDelay(balanceInterval, time.Second, true)
	c.takeUpdates(hasRedirect)
	c.runWithFeedDelay(balanceInterval, time.Second, true)
	require.InDelta(t, targetCount*rebalanceRate, len(c.takeUpdates(hasRedirect)), evacuationRate)
}
