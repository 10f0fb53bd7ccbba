package core

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	fathomv1 "fathom.example/fathom/api/fathom/v1"
	"fathom.example/fathom/internal/model"
)

// newSpreadCluster returns an idle cluster in which every host has one port of testTenant.
func newSpreadCluster(t testing.TB, hostCount int) *testCluster {
	c := newTestCluster(t, hostCount)
	c.isStableFrozen = true
	for index := range hostCount {
		c.write(testTenant, newCreatePort(&fathomv1.CreatePort{Name: fmt.Sprintf("port-%d", index), Host: formatHostName(index)}))
	}
	c.isStableFrozen = false
	c.advanceStablePosition()
	c.advanceTime(time.Second)
	return c
}

func TestIdleHostGetsVersionAtOnce(t *testing.T) {
	c := newSpreadCluster(t, 2)
	result := c.writeUnrelatedChange()
	for _, host := range c.hosts {
		require.Equal(t, result.Version, host.appliedVersions[result.TenantID])
		require.Less(t, host.getLastUpdate().SizeVT(), 20)
	}
}

func TestAppliedVersionFollowsStablePosition(t *testing.T) {
	c := newSpreadCluster(t, 1)
	c.isStableFrozen = true
	first := c.writeUnrelatedChange()
	stable := c.state.Positions.Clone()
	c.createPort("web", 0, "10.0.9.9")
	c.advanceTime(time.Second)
	require.Equal(t, first.Version-1, c.hosts[0].appliedVersions[first.TenantID])

	c.frontend.stable.positions = stable
	c.frontend.HandleBatchEnd(1)
	c.deliverMessages()
	require.Equal(t, first.Version, c.hosts[0].appliedVersions[first.TenantID])
}

func TestVersionsAreCoalescedAndStaggered(t *testing.T) {
	const hostCount, intervalCount, changesPerInterval = 100, 10, 20
	c := newSpreadCluster(t, hostCount)
	interval := c.frontend.getVersionInterval()
	var versions []uint64
	var messageCount uint64
	for step := range intervalCount * changesPerInterval {
		counters := c.measureCounters(func() {
			result := c.writeUnrelatedChange()
			versions = append(versions, result.Version)
			c.advanceTime(interval / changesPerInterval)
			for _, host := range c.hosts {
				require.GreaterOrEqual(t, host.appliedVersions[result.TenantID], versions[max(0, step-changesPerInterval)])
			}
		})
		require.Zero(t, counters.SliceUpdateCount)
		if messageCount += counters.VersionUpdateCount; step > 0 {
			require.Less(t, counters.VersionUpdateCount, uint64(hostCount/4))
		}
	}
	require.LessOrEqual(t, messageCount, uint64(hostCount*(intervalCount+1)))
}

func TestHighChangeRateLengthensIntervalUntilItEnds(t *testing.T) {
	c := newTestCluster(t, 1)
	interval := c.frontend.getVersionInterval()
	for _, step := range []struct{ changeRate, expectedFactor int }{{5000, 1}, {30_000, 2}, {500_000, maxIntervalFactor}, {0, 1}} {
		for range 2 * changeRateWindow / TickInterval {
			c.frontend.counters.ChangeCount += uint64(float64(step.changeRate) * TickInterval.Seconds())
			c.advanceTime(TickInterval)
		}
		require.Equal(t, time.Duration(step.expectedFactor)*interval, c.frontend.getVersionInterval())
	}
}

func TestSliceChangePrecedesOverdueVersions(t *testing.T) {
	c := newSpreadCluster(t, 50)
	_, err := c.tryWrite(testTenant, newCreatePort(&fathomv1.CreatePort{Name: "unbound"}))
	require.NoError(t, err)
	c.now += time.Minute
	_, err = c.tryWrite(testTenant, newCreatePort(&fathomv1.CreatePort{Name: "web", Host: formatHostName(25)}))
	require.NoError(t, err)
	output := c.frontend.Poll(c.now)
	require.Equal(t, c.hosts[25].id, output.Session.HostID())
	require.Len(t, output.Message.Update.Ports, 1)
}

func TestIdleHostGetsHeartbeatsWithStaleness(t *testing.T) {
	c := newTestCluster(t, 1)
	host := c.hosts[0]
	host.updates = nil
	c.advanceTime(3 * heartbeatInterval)
	require.Len(t, host.updates, 3)

	c.now += heartbeatInterval
	c.frontend.Tick(c.now, 7*time.Second)
	c.deliverMessages()
	require.EqualValues(t, 7000, host.getLastUpdate().StalenessMs)
}

func TestUnstableHistoryIsBounded(t *testing.T) {
	c := newSpreadCluster(t, 1)
	c.isStableFrozen = true
	result := c.writeUnrelatedChange()
	shard := model.ShardOfID(result.TenantID)
	for range maxUnstableChangeCount {
		c.frontend.stable.recordChange(shard, c.state.Positions.Indexes[shard], 0, 1)
	}
	c.frontend.HandleBatchEnd(shard)
	c.advanceTime(time.Second)
	require.Empty(t, c.frontend.stable.queues[shard])
	require.Equal(t, result.Version-1, c.hosts[0].appliedVersions[result.TenantID])

	c.advanceStablePosition()
	c.deliverMessages()
	require.Equal(t, result.Version, c.hosts[0].appliedVersions[result.TenantID])
}
