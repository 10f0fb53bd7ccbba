package core

import (
	"bytes"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	feedv1 "fathom.example/fathom/api/fathom/feed/v1"
	sessionv1 "fathom.example/fathom/api/fathom/session/v1"
	"fathom.example/fathom/internal/frontend/offload"
	"fathom.example/fathom/internal/session/sessioncodec"
)

func newServingMembers(role string, count int) []*feedv1.Member {
	var members []*feedv1.Member
	for index := range count {
		members = append(members, &feedv1.Member{
			Name: fmt.Sprintf("%s-%d", role, index), State: feedv1.MemberState_MEMBER_STATE_SERVING,
			Info: &feedv1.MemberInfo{Address: fmt.Sprintf("198.51.100.%d:6081", index)},
		})
	}
	return members
}

// takeUpdates returns and forgets the updates of all hosts that satisfy matches.
func (c *testCluster) takeUpdates(matches func(*sessionv1.Update) bool) (updates []*sessionv1.Update) {
	for _, host := range c.hosts {
		for _, update := range host.updates {
			if matches(update) {
				updates = append(updates, update)
			}
		}
		host.updates = nil
	}
	return updates
}

func hasGateways(update *sessionv1.Update) bool { return update.Gateways != nil }
func hasRedirect(update *sessionv1.Update) bool { return update.RedirectAddress != "" }

func TestGatewayPoolSpreadsHostsAndPutsLaggingLast(t *testing.T) {
	const hostCount, servingCount = 1000, 4
	c := newTestCluster(t, hostCount)
	gateways := newServingMembers("gateway", servingCount+2)
	gateways[0].State, gateways[1].State = feedv1.MemberState_MEMBER_STATE_LAGGING, feedv1.MemberState_MEMBER_STATE_STARTING
	c.setMembership(&feedv1.Membership{Gateways: gateways})
	c.advanceTime(DefaultConfig().VersionInterval)

	firstChoiceCounts := map[string]int{}
	for _, update := range c.takeUpdates(hasGateways) {
		pool := update.Gateways
		require.EqualValues(t, servingCount, pool.PreferredCount)
		require.Equal(t, [][]byte{c.frontend.membership.gateways[0].address}, pool.Addresses[servingCount:])
		firstChoiceCounts[string(pool.Addresses[0])]++
	}
	require.Len(t, firstChoiceCounts, servingCount)
	for _, count := range firstChoiceCounts {
		require.InEpsilon(t, hostCount/servingCount, count, 0.15)
	}

	gateways[2].Info.Load = 0.1
	c.setMembership(&feedv1.Membership{Gateways: gateways})
	c.setMembership(&feedv1.Membership{})
	c.advanceTime(2 * heartbeatInterval)
	require.Empty(t, c.takeUpdates(hasGateways), "neither a load nor an empty membership changes the pool")
}

func TestLaggingGatewayIsAnnouncedFirstToItsOwnHosts(t *testing.T) {
	const hostCount, gatewayCount = 200, 12
	c := newTestCluster(t, hostCount)
	c.setMembership(&feedv1.Membership{Gateways: newServingMembers("gateway", gatewayCount)})
	c.advanceTime(DefaultConfig().VersionInterval)
	var expectedCount int
	for _, update := range c.takeUpdates(hasGateways) {
		for _, address := range update.Gateways.Addresses[:sessioncodec.LeadingGatewayCount] {
			if bytes.Equal(address, c.frontend.membership.gateways[0].address) {
				expectedCount++
			}
		}
	}
	require.Positive(t, expectedCount)

	gateways := newServingMembers("gateway", gatewayCount)
	gateways[0].State = feedv1.MemberState_MEMBER_STATE_LAGGING
	c.setMembership(&feedv1.Membership{Gateways: gateways})
	c.advanceTime(DefaultConfig().VersionInterval)
	require.Len(t, c.takeUpdates(hasGateways), expectedCount)
	c.advanceTime(heartbeatInterval)
	require.Len(t, c.takeUpdates(hasGateways), hostCount-expectedCount)
}

func TestBusyGatewaysLowerHostsReportingThreshold(t *testing.T) {
	c := newTestCluster(t, 1)
	gateways := newServingMembers("gateway", 1)
	gateways[0].Info.Load = 0.95
	c.setMembership(&feedv1.Membership{Gateways: gateways})
	c.advanceTime(2 * time.Second)
	updates := c.takeUpdates(func(update *sessionv1.Update) bool { return update.Settings != nil })
	require.EqualValues(t, offload.DefaultThresholdBytesPerSecond/16, updates[len(updates)-1].Settings.ReportBytesPerSecond)
}

func TestExcessSessionsMoveToUnderloadedFrontend(t *testing.T) {
	c := newTestCluster(t, 300)
	frontends := newServingMembers("frontend", 3)
	frontends[1].Info.SessionCount, frontends[2].Info.SessionCount = 290, 280
	c.setMembership(&feedv1.Membership{Frontends: frontends})
	c.advanceTime(minPeerServingTime + time.Second)
	require.Empty(t, c.takeUpdates(hasRedirect))

	frontends[1].Info.SessionCount, frontends[2].Info.SessionCount = 300, 0
	c.setMembership(&feedv1.Membership{Frontends: frontends})
	c.advanceTime(time.Second)
	redirects := c.takeUpdates(hasRedirect)
	require.Len(t, redirects, 50)
	for _, update := range redirects {
		require.Equal(t, frontends[2].Info.Address, update.RedirectAddress)
	}
}

func TestDrainRedirectsEveryHostAndKeepsServingIt(t *testing.T) {
	c := newTestCluster(t, 2*drainBatchSize)
	c.setMembership(&feedv1.Membership{Frontends: newServingMembers("frontend", 2)})
	c.frontend.StartDrain()
	c.advanceTime(2*TimerInterval + DefaultConfig().VersionInterval)
	require.Len(t, c.takeUpdates(hasRedirect), len(c.hosts))
	require.Equal(t, sessionv1.Refusal_REASON_UNAVAILABLE, c.loop.Greet(c.now, c.hosts[0].id).Refusal.Reason)
	port := c.createPort("web", 0, "10.0.0.10")
	require.Contains(t, c.hosts[0].ports, port.Id)

	for _, host := range c.hosts {
		require.False(t, c.frontend.IsDrained())
		host.disconnect()
	}
	require.True(t, c.frontend.IsDrained())
}

func TestLaggingGatewayIsPreferredToAnUnresponsiveOne(t *testing.T) {
	c := newTestCluster(t, 1)
	gateways := newServingMembers("gateway", 2)
	gateways[0].State = feedv1.MemberState_MEMBER_STATE_LAGGING
	gateways[1].State = feedv1.MemberState_MEMBER_STATE_UNRESPONSIVE
	c.setMembership(&feedv1.Membership{Gateways: gateways})
	c.advanceTime(DefaultConfig().VersionInterval)
	updates := c.takeUpdates(hasGateways)
	require.Len(t, updates, 1)
	require.EqualValues(t, 1, updates[0].Gateways.PreferredCount)
}

func TestStandbyConnectionsAreOfferedAlthoughNotAllFit(t *testing.T) {
	c := newTestCluster(t, 10)
	c.frontend.config.MaxSessionCount = 19
	c.advanceTime(time.Second)
	c.frontend.broadcast(partSettings)
	c.advanceTime(time.Second)
	updates := c.takeUpdates(func(update *sessionv1.Update) bool { return update.Settings != nil })
	require.NotZero(t, updates[len(updates)-1].Settings.StandbyDelayMs)
}

func TestSlowFrontendsAreListedOnlyIfTheRestCanLoseAZone(t *testing.T) {
	c := newTestCluster(t, 200)
	c.frontend.config.MaxSessionCount = 19
	for slowCount, expectedCount := range map[int]int{1: 1, 2: 2, 3: 0, 7: 0} {
		frontends := newServingMembers("frontend", 21)
		for _, member := range frontends[1 : 1+slowCount] {
			member.Info.IsSlow = true
		}
		c.setMembership(&feedv1.Membership{Frontends: frontends})
		require.Len(t, c.frontend.membership.frontendList.SlowAddresses, expectedCount, "%d slow frontends", slowCount)
	}
}

func TestNoHostMovesForBalanceEarlyInAnOutage(t *testing.T) {
	c := newTestCluster(t, 300)
	frontends := newServingMembers("frontend", 6)
	for _, member := range frontends[4:] {
		member.State = feedv1.MemberState_MEMBER_STATE_UNRESPONSIVE
	}
	c.setMembership(&feedv1.Membership{Frontends: frontends})
	c.advanceTime(outageBalanceDelay - time.Second)
	require.Empty(t, c.takeUpdates(hasRedirect))
	c.advanceTime(time.Second + balanceInterval)
	require.NotEmpty(t, c.takeUpdates(hasRedirect))
}
