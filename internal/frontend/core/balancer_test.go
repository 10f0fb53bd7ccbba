package core

import (
	"testing"

	"github.com/stretchr/testify/require"

	feedv1 "fathom.example/fathom/api/fathom/feed/v1"
	"fathom.example/fathom/internal/session/sessioncall"
)

func TestRedirectScanIsBoundedAndResumes(t *testing.T) {
	const hostCount, frontendCount, targetCount = 2000, 200, 100
	c := newTestCluster(t, hostCount)
	c.setMembership(&feedv1.Membership{Frontends: newServingMembers("frontend", frontendCount)})
	peers := c.frontend.membership.peers
	targets := peers[:targetCount]
	var peerKeys []uint64
	for _, listed := range peers {
		peerKeys = append(peerKeys, listed.key)
	}
	var expectedCount int
	for _, host := range c.hosts {
		for _, target := range targets {
			if sessioncall.IsPreferred(host.id, target.key, peerKeys) {
				expectedCount++
			}
		}
	}

	sessionsPerScan := maxWeightsPerScan / (len(targets) + len(peerKeys))
	var totalCount int
	for range hostCount/sessionsPerScan + 1 {
		redirectCount := hostCount - c.frontend.balancer.redirectSessionsIfPreferred(c.now, hostCount, targets, peerKeys)
		require.LessOrEqual(t, redirectCount, sessionsPerScan)
		totalCount += redirectCount
	}
	require.Equal(t, expectedCount, totalCount)
}
