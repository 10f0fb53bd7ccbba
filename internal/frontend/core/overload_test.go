package core

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	feedv1 "fathom.example/fathom/api/fathom/feed/v1"
)

func TestSlowFrontendShedsHostsOnlyToHealthyPeers(t *testing.T) {
	const hostCount = 4 * minSlowMessageCount
	for overloadedPeerCount, expectedShedding := range []bool{true, true, false} {
		c := newTestCluster(t, hostCount)
		frontends := newServingMembers("frontend", 8)
		for _, frontend := range frontends {
			frontend.Info.SessionCount = hostCount // Balanced frontends have no other reason to redirect.
		}
		var overloadedAddresses []string
		for _, frontend := range frontends[1 : 1+overloadedPeerCount] {
			frontend.Info.Load = 1
			overloadedAddresses = append(overloadedAddresses, frontend.Info.Address)
		}
		c.setMembership(&feedv1.Membership{Frontends: frontends})
		c.advanceTime(minPeerServingTime)
		require.Zero(t, c.frontend.GetLoad())

		for range overloadSecondCount + 1 {
			require.Empty(t, c.takeUpdates(hasRedirect))
			c.now += heartbeatInterval + 2*lateMessageDelay
			c.deliverMessages()
			c.frontend.Tick(c.now, 0)
		}
		c.advanceTime(c.frontend.config.VersionInterval)
		require.EqualValues(t, 1, c.frontend.GetLoad())
		redirects := c.takeUpdates(hasRedirect)
		require.Equal(t, expectedShedding, len(redirects) > 0)
		for _, update := range redirects {
			require.NotContains(t, overloadedAddresses, update.RedirectAddress)
		}

		c.advanceTime(5 * time.Second)
		require.Equal(t, expectedShedding, c.frontend.GetLoad() > 0)
		c.advanceTime(refillDelay)
		require.Zero(t, c.frontend.GetLoad())
	}
}
