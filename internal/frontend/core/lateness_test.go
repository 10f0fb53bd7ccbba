package core

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	feedv1 "fathom.example/fathom/api/fathom/feed/v1"
	queryv1 "fathom.example/fathom/api/fathom/query/v1"
	sessionv1 "fathom.example/fathom/api/fathom/session/v1"
	"fathom.example/fathom/internal/session/sessionorder"
)

// receiptQueue delays the receipts of a host.
type receiptQueue struct {
	delay     time.Duration
	dueTimes  []time.Duration
	datagrams [][]byte
	// reportedDelay is that of the last tick.
	reportedDelay time.Duration
}

func (q *receiptQueue) add(now time.Duration, datagram []byte, reportedDelay time.Duration) {
	q.dueTimes, q.datagrams, q.reportedDelay = append(q.dueTimes, now+q.delay), append(q.datagrams, datagram), reportedDelay
}

// runWithLateReceipts writes a change every 100 ms, and passes the receipts that are due.
func (c *testCluster) runWithLateReceipts(duration time.Duration) {
	for step := range duration / tickSlot {
		if step%10 == 0 {
			c.writeUnrelatedChange()
		}
		c.advanceTime(tickSlot)
		for _, host := range c.hosts {
			for q := host.lateReceipts; q != nil && len(q.dueTimes) > 0 && q.dueTimes[0] <= c.now; {
				c.loop.HandleDatagram(c.now, q.datagrams[0])
				q.dueTimes, q.datagrams = q.dueTimes[1:], q.datagrams[1:]
			}
		}
	}
}

func TestLateHostGetsFewerMessages(t *testing.T) {
	const intervalCount = 20
	for _, delay := range []time.Duration{80 * time.Millisecond, 200 * time.Millisecond, 600 * time.Millisecond} {
		c := newTickedCluster(t, tickedHostCount)
		interval := c.loop.groups.interval
		late, prompt := c.hosts[5], c.hosts[6]
		late.lateReceipts = &receiptQueue{delay: delay}
		c.runWithLateReceipts(20 * interval)
		late.updates, late.tickCount, prompt.tickCount = nil, 0, 0
		c.runWithLateReceipts(intervalCount * interval)
		require.InDelta(t, intervalCount/2, late.tickCount, 2, "padded ticks are not omitted")
		require.Equal(t, intervalCount, prompt.tickCount)
		require.Empty(t, late.updates)
		require.Equal(t, delay, late.lateReceipts.reportedDelay)
		result := c.writeUnrelatedChange()
		c.runWithLateReceipts(2*interval + delay)
		require.GreaterOrEqual(t, late.getReportedVersion(result.TenantID), result.Version)

		late.lateReceipts.delay = 0
		c.runWithLateReceipts(20 * interval)
		late.tickCount = 0
		c.runWithLateReceipts(intervalCount * interval)
		require.Equal(t, intervalCount, late.tickCount)
		require.Zero(t, late.lateReceipts.reportedDelay)
	}
}

func TestLateHostGetsASmallTenantsVersionAtOnceOnlyForAWait(t *testing.T) {
	c := newTickedCluster(t, 16)
	late, prompt := c.hosts[5], c.hosts[6]
	late.lateReceipts = &receiptQueue{delay: 200 * time.Millisecond}
	c.runWithLateReceipts(20 * c.loop.groups.interval)
	c.advanceTime(c.loop.groups.getNextTickTime() + 100*time.Millisecond - c.now)
	result := c.writeUnrelatedChange()
	require.Equal(t, result.Version, prompt.appliedVersions[result.TenantID])
	require.Less(t, late.appliedVersions[result.TenantID], result.Version)
	c.startWait(&queryv1.WaitRequest{TenantId: result.TenantID, Version: result.Version, HostIds: []uint64{late.id}, TimeoutMs: 500})
	require.Equal(t, result.Version, late.appliedVersions[result.TenantID])
}

func TestRelayThatDelaysItsBundleIsReplacedAndMakesNoMemberLate(t *testing.T) {
	c := newTickedCluster(t, tickedHostCount)
	members := c.loop.groups.all[0].members
	findRelay := func() int { return slices.IndexFunc(members, func(s *memberSession) bool { return s.member.isRelay }) }
	relayIndex := findRelay()
	for index, member := range members {
		member.Transport.(*testHost).lateReceipts = &receiptQueue{delay: 300 * time.Millisecond}
		if index == relayIndex {
			member.Transport.(*testHost).lateReceipts.delay /= 2
		}
	}
	c.runWithLateReceipts(3 * c.loop.groups.interval)
	require.NotEqual(t, relayIndex, findRelay())
	for _, member := range members {
		require.False(t, member.member.lateness.isLate())
	}
}

func TestBalancerMovesNoLateHostAndNoneRightAfterAFailure(t *testing.T) {
	c := newTickedCluster(t, tickedHostCount)
	for _, host := range c.hosts[1:] {
		if host.session.member.index > 1 {
			host.lateReceipts = &receiptQueue{delay: 200 * time.Millisecond}
		}
	}
	frontends := newServingMembers("frontend", 3)
	frontends[2].State = feedv1.MemberState_MEMBER_STATE_UNRESPONSIVE
	c.setMembership(&feedv1.Membership{Frontends: frontends})
	c.runWithLateReceipts(failoverDuration - tickSlot)
	require.Empty(t, c.takeUpdates(hasRedirect))
	c.runWithLateReceipts(2 * balanceInterval)
	require.True(t, slices.ContainsFunc(c.hosts[0].updates, hasRedirect))
	for _, host := range c.hosts {
		require.False(t, host.lateReceipts != nil && slices.ContainsFunc(host.updates, hasRedirect))
	}
}

func TestTicksNameAFrontendThatStaysUnresponsive(t *testing.T) {
	c := newTickedCluster(t, 1)
	frontends := newServingMembers("frontend", 3)
	frontends[2].State = feedv1.MemberState_MEMBER_STATE_UNRESPONSIVE
	c.setMembership(&feedv1.Membership{Frontends: frontends})
	c.advanceTime(minFailureDuration - tickSlot)
	require.Empty(t, c.hosts[0].suspectedGateways)
	c.setMembership(&feedv1.Membership{Frontends: frontends})
	c.advanceTime(2 * c.loop.groups.interval)
	require.Equal(t, []uint64{sessionorder.HashAddress(frontends[2].Info.Address)}, c.hosts[0].suspectedGateways)
	c.advanceTime(maxFailureAnnouncement)
	require.Empty(t, c.hosts[0].suspectedGateways)
}

func TestSuddenDelayDuringAFailoverOrAfterLateReceiptsAddsNoMessage(t *testing.T) {
	for name, prepare := range map[string]func(*testCluster, *testHost){
		"failover": func(c *testCluster, _ *testHost) {
			frontends := newServingMembers("frontend", 2)
			frontends[1].State = feedv1.MemberState_MEMBER_STATE_UNRESPONSIVE
			c.setMembership(&feedv1.Membership{Frontends: frontends})
		},
		"late receipts": func(c *testCluster, host *testHost) {
			for _, host.lateReceipts.delay = range []time.Duration{2 * minMemberDelay, 0} {
				c.runWithLateReceipts(3 * c.loop.groups.interval)
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			c := newTickedCluster(t, tickedHostCount)
			host := c.hosts[5]
			host.lateReceipts = &receiptQueue{}
			prepare(c, host)
			host.updates, host.lateReceipts.delay = nil, 2*time.Second
			c.runWithLateReceipts(2 * time.Second)
			require.Greater(t, host.lateReceipts.reportedDelay, time.Second)
			c.runWithLateReceipts(2 * time.Second)
			require.Empty(t, host.updates)

			host.losesTicks = true
			result := c.writeUnrelatedChange()
			c.runWithLateReceipts(8 * time.Second)
			require.GreaterOrEqual(t, host.getReportedVersion(result.TenantID), result.Version, "the connection takes over")
		})
	}
}

func TestLateHostCausesNoSuspicionOfAGateway(t *testing.T) {
	c := newTickedCluster(t, 2)
	c.setMembership(&feedv1.Membership{Gateways: newServingMembers("gateway", 3)})
	c.hosts[1].lateReceipts = &receiptQueue{delay: 200 * time.Millisecond}
	c.runWithLateReceipts(2 * c.loop.groups.interval)
	c.hosts[1].sendReport(&sessionv1.Report{FailedGateways: [][]byte{c.frontend.membership.gateways[0].address}})
	c.runWithLateReceipts(c.loop.groups.interval)
	require.Zero(t, c.frontend.GetGatewaySuspicionCount())
}

func TestFailedRelayThatWasLateEarlierCostsOneInterval(t *testing.T) {
	c := newTickedCluster(t, tickedHostCount)
	relay := c.loop.groups.all[0].members[0]
	relay.member.lateness.rememberedUntil = c.now + latenessMemory
	relay.Transport.(*testHost).failsAsRelay = true
	c.advanceTime(2 * c.loop.groups.interval)
	require.False(t, relay.member.isRelay)
}
