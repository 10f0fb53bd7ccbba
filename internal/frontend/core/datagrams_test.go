package core

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	queryv1 "fathom.example/fathom/api/fathom/query/v1"
)

func newDatagramCluster(t *testing.T) (*testCluster, *testHost) {
	c := newSpreadCluster(t, 1)
	c.hosts[0].acceptsDatagrams = true
	c.hosts[0].connect()
	c.deliverMessages()
	return c, c.hosts[0]
}

func TestVersionsUseDatagramsAndCheckConnectionPeriodically(t *testing.T) {
	c, _ := newDatagramCluster(t)
	before := c.loop.counters.VersionUpdateCount
	for end := c.now + 2*streamCheckInterval + time.Second; c.now < end; c.advanceTime(50 * time.Millisecond) {
		c.writeUnrelatedChange()
	}
	streamCheckCount := c.loop.counters.VersionUpdateCount - before - c.loop.counters.DatagramCount
	require.Contains(t, []uint64{2, 3, 4}, streamCheckCount)
	require.Zero(t, c.loop.counters.DatagramTimeoutCount)
}

func TestLostDatagramIsRepeatedOnConnection(t *testing.T) {
	for _, losesUpdates := range []bool{true, false} {
		c, host := newDatagramCluster(t)
		host.losesUpdates = losesUpdates
		host.losesReports = !losesUpdates
		result := c.writeUnrelatedChange()
		c.advanceTime(retransmissionTimeout)
		c.requireWaitResult(&queryv1.WaitRequest{TenantId: result.TenantID, Version: result.Version}, []uint64{host.id}, nil)

		result = c.writeUnrelatedChange()
		require.Equal(t, result.Version, host.appliedVersions[result.TenantID])
		require.EqualValues(t, 1, c.loop.counters.DatagramCount, "datagrams are suspended")
	}
}

func TestLostDatagramDoesNotDelaySliceChange(t *testing.T) {
	c, host := newDatagramCluster(t)
	host.losesUpdates = true
	c.writeUnrelatedChange()
	port := c.createPort("web", 0, "10.0.9.9")
	require.Contains(t, host.ports, port.Id)
}

func TestHostWithBlockedDatagramsStaysCurrentOnConnection(t *testing.T) {
	const changeInterval, changeCount = 100 * time.Millisecond, 1200
	for _, losesUpdates := range []bool{true, false} {
		c, host := newDatagramCluster(t)
		host.losesUpdates = losesUpdates
		host.losesReports = !losesUpdates
		for range changeCount {
			result := c.writeUnrelatedChange()
			c.advanceTime(changeInterval)
			reportedVersion := host.session.tenants.Get(result.TenantID).reportedVersion
			require.LessOrEqual(t, result.Version-reportedVersion, uint64(retransmissionTimeout/changeInterval)+1)
		}
		require.LessOrEqual(t, c.loop.counters.DatagramTimeoutCount, uint64(5))
	}
}

func TestAwaitedDatagramIsRepeatedEarly(t *testing.T) {
	c, host := newDatagramCluster(t)
	host.losesUpdates = true
	result := c.writeUnrelatedChange()
	responses := c.startWait(&queryv1.WaitRequest{TenantId: result.TenantID, Version: result.Version, TimeoutMs: 1000})
	c.advanceTime(2 * minAwaitedTimeout)
	require.Len(t, responses, 1)
}

func TestQueueingLengthensVersionIntervalUntilItEnds(t *testing.T) {
	var estimator roundTripEstimator
	for _, phase := range []struct{ roundTripMs, expectedFactor int }{{8, 1}, {60, maxCongestionFactor}, {15, 1}} {
		for range 100 {
			estimator.addSample(time.Duration(phase.roundTripMs) * time.Millisecond)
		}
		require.Equal(t, time.Duration(phase.expectedFactor)*minVersionInterval, estimator.scaleInterval(minVersionInterval))
	}
}
