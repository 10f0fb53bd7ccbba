package core

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	sessionv1 "fathom.example/fathom/api/fathom/session/v1"
	"fathom.example/fathom/internal/session/sessiontick"
)

const (
	// largeHostCount is so large that a host's own routine check takes most of a minute to come.
	largeHostCount = 16 * sessiontick.MaxMemberCount
	// failedCheckDuration is the time after which an agent reports a fault.
	failedCheckDuration = 1500 * time.Millisecond
)

// testUnderlay is the underlay of a testHost.
type testUnderlay struct {
	losesPadded bool
	// fault is what a check finds.
	fault      string
	checkCount int
	// reportAt is the end of the current check, or 0.
	reportAt time.Duration
}

func (u *testUnderlay) startCheck(now time.Duration) {
	u.checkCount++
	u.reportAt = now
	if u.fault != "" {
		u.reportAt += failedCheckDuration
	}
}

// runChecks advances the time by duration, and returns the number of checks.
func (c *testCluster) runChecks(duration time.Duration) (checkCount int) {
	for range duration / TimerInterval {
		c.advanceTime(TimerInterval)
		for _, host := range c.hosts {
			underlay := &host.underlay
			checkCount += underlay.checkCount
			underlay.checkCount = 0
			if underlay.reportAt != 0 && underlay.reportAt <= c.now {
				underlay.reportAt = 0
				host.sendReport(&sessionv1.Report{UnderlayFault: &underlay.fault})
			}
		}
	}
	return checkCount
}

func (c *testCluster) requireFaultsReported() {
	c.t.Helper()
	for index, host := range c.hosts {
		require.Equal(c.t, host.underlay.fault, host.session.underlayFault, "host %d", index)
	}
}

func TestUnderlayFaultsOfALargeFleetAreKnownWithinTenSeconds(t *testing.T) {
	c := newTickedCluster(t, largeHostCount)
	c.runChecks(underlayRoundInterval)
	require.InDelta(t, 2*minRoutineCheckCount, c.runChecks(2*underlayRoundInterval), 8, "the cost for healthy hosts")

	getRack := func(index int) []*testHost {
		return c.hosts[index*sessiontick.MaxMemberCount:][:sessiontick.MaxMemberCount]
	}
	for name, test := range map[string]struct {
		hosts                                  []*testHost
		losesTicks, losesReceipts, losesPadded bool
	}{
		"inbound":                      {hosts: getRack(1)[40:41], losesTicks: true},
		"outbound":                     {hosts: getRack(2)[40:41], losesReceipts: true},
		"MTU of a member":              {hosts: getRack(3)[40:41], losesPadded: true},
		"MTU of a relay":               {hosts: getRack(4)[:1], losesPadded: true},
		"port of a rack":               {hosts: getRack(5), losesTicks: true},
		"gateways' paths to two racks": {hosts: slices.Concat(getRack(6), getRack(7))},
	} {
		for _, host := range test.hosts {
			host.underlay.fault = name
			host.losesTicks, host.losesReceipts, host.underlay.losesPadded = test.losesTicks, test.losesReceipts, test.losesPadded
		}
		c.runChecks(9 * time.Second)
		c.requireFaultsReported()
		for _, host := range test.hosts {
			host.underlay = testUnderlay{}
			host.losesTicks, host.losesReceipts = false, false
		}
		c.runChecks(10 * time.Second)
		c.requireFaultsReported()
	}
}

func TestPaddedTicksVerifyAllMembersWhereverABundleEnds(t *testing.T) {
	const hostCount = sessiontick.MaxMemberCount
	c := newTickedCluster(t, hostCount)
	// A version in each part leaves a bundle room for fewer members, so one of these sizes exceeds it by one.
	for memberCount := hostCount; memberCount >= hostCount/2; memberCount-- {
		c.writeUnrelatedChange()
		c.loop.groups.all[0].underlay.nextRoundAt = c.now
		for _, member := range c.loop.groups.all[0].members {
			for _, entry := range member.tenants.Entries() {
				entry.Value.reportedVersion = 0
			}
		}
		for _, datagram := range c.loop.ticks.tickGroup(c.loop.groups.all[0]) {
			c.deliverDatagram(datagram)
		}
		for _, host := range c.hosts[:memberCount] {
			require.False(t, host.session.member.underlay.lacksPaddedReceipt, "%d members", memberCount)
		}
		c.hosts[memberCount-1].disconnect()
	}
}

func TestHostsWithoutPaddedReceiptsDoNotDelayTheEndOfAFault(t *testing.T) {
	c := newTickedCluster(t, largeHostCount)
	for index, host := range c.hosts {
		host.underlay.losesPadded = index%8 == 7
	}
	c.runChecks(15 * time.Second)
	for _, host := range c.hosts[largeHostCount-sessiontick.MaxMemberCount:] {
		host.sendReport(&sessionv1.Report{UnderlayFault: new("no_gateway")})
	}
	c.runChecks(2 * underlayRoundInterval)
	c.requireFaultsReported()
}

func TestQueryOfAnIdleHostChecksItsUnderlay(t *testing.T) {
	c := newTickedCluster(t, largeHostCount)
	host := c.hosts[40]
	host.underlay.fault = "no_gateway"
	require.Empty(t, c.loop.DescribeHost(c.now, host.id).UnderlayFault)
	c.runChecks(2460 * time.Millisecond) // The request may take two ticks, because a padded one carries none.
	require.Equal(t, "no_gateway", c.loop.DescribeHost(c.now, host.id).UnderlayFault)
}

func TestEveryHostGetsARoutineUnderlayCheck(t *testing.T) {
	for hostCount, timeout := range map[int]time.Duration{
		minRoutineCheckCount: underlayRoundInterval, 4 * minRoutineCheckCount: 4 * underlayRoundInterval,
	} {
		c := newTickedCluster(t, hostCount)
		c.runChecks(underlayRoundInterval)
		c.advanceTime(timeout + time.Second)
		require.False(t, slices.ContainsFunc(c.hosts, func(host *testHost) bool { return host.underlay.checkCount == 0 }))
	}
}

func TestFailedGatewaysCauseFewUnderlayChecks(t *testing.T) {
	const duration = 15 * time.Second
	c := newTickedCluster(t, largeHostCount)
	c.runChecks(underlayRoundInterval)
	for _, host := range c.hosts {
		host.underlay.fault = "no_gateway"
	}
	require.LessOrEqual(t, c.runChecks(duration), int((duration+suspectCheckBurst)/suspectCheckPeriod)+minRoutineCheckCount)
	require.LessOrEqual(t, c.runChecks(duration), int(duration/suspectCheckPeriod)+minRoutineCheckCount)

	for _, host := range c.hosts {
		host.sendReport(&sessionv1.Report{UnderlayFault: new("no_gateway")})
		host.underlay = testUnderlay{}
	}
	c.runChecks(20 * time.Second)
	c.requireFaultsReported()
}
