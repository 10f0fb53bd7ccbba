package core

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	queryv1 "fathom.example/fathom/api/fathom/query/v1"
	fathomv1 "fathom.example/fathom/api/fathom/v1"
	"fathom.example/fathom/internal/controller/catalog"
	"fathom.example/fathom/internal/model"
)

// newSpreadCluster returns an idle cluster in which every host has one port of testTenant.
func newSpreadCluster(t testing.TB, hostCount int) *testCluster {
	c := newTestCluster(t, hostCount)
	c.isStableFrozen = true
	for index := range hostCount {
		c.write(
			testTenant,
			newCreatePort(&fathomv1.CreatePort{Name: fmt.Sprintf("port-%d", index), Host: formatHostName(index)}),
		)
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

func (c *testCluster) countCurrentHosts(result catalog.Result) (count int) {
	for _, host := range c.hosts {
		if host.appliedVersions[result.TenantID] >= result.Version {
			count++
		}
	}
	return count
}

func TestSmallTenantIsToldAtOnceOnBusyHosts(t *testing.T) {
	c := newTickedCluster(t, tickedHostCount)
	c.write("small", newCreateTenant(), parseOperation(`create_port: {name: "web", host: "host-0"}`))
	c.advanceTime(time.Millisecond)
	require.Equal(t, 1, c.countCurrentHosts(c.write("small", parseOperation(`create_port: {name: "unbound"}`))))
	require.Zero(t, c.countCurrentHosts(c.writeUnrelatedChange()))
}

func TestAwaitedVersionGoesOnlyToAwaitedHosts(t *testing.T) {
	c := newTickedCluster(t, tickedHostCount)
	c.isStableFrozen = true
	result := c.writeUnrelatedChange()
	request := &queryv1.WaitRequest{TenantId: result.TenantID, Version: result.Version, TimeoutMs: 1000}
	request.HostIds = []uint64{c.hosts[7].id}
	responses := c.startWait(request)
	c.advanceStablePosition()
	c.deliverMessages()
	require.Len(t, responses, 1)
	require.Equal(t, 1, c.countCurrentHosts(result))

	request.HostIds = nil
	responses = c.startWait(request)
	require.Equal(t, 1, c.countCurrentHosts(result))
	c.advanceTime(c.loop.groups.interval)
	require.Len(t, responses, 1)
	require.Equal(t, len(c.hosts), c.countCurrentHosts(result))
}

func TestSliceChangePrecedesOverdueVersions(t *testing.T) {
	c := newSpreadCluster(t, 50)
	_, err := c.tryWrite(testTenant, newCreatePort(&fathomv1.CreatePort{Name: "unbound"}))
	require.NoError(t, err)
	c.now += time.Minute
	_, err = c.tryWrite(testTenant, newCreatePort(&fathomv1.CreatePort{Name: "web", Host: formatHostName(25)}))
	require.NoError(t, err)
	c.loop.Poll(c.now) // A group's tick comes first.
	output, _ := c.loop.Poll(c.now)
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
	c.frontend.RunTimers(c.now, 7*time.Second)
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
