package core

import (
	"net/netip"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	queryv1 "fathom.example/fathom/api/fathom/query/v1"
	sessionv1 "fathom.example/fathom/api/fathom/session/v1"
	fathomv1 "fathom.example/fathom/api/fathom/v1"
	"fathom.example/fathom/internal/controller/catalog"
	"fathom.example/fathom/internal/model"
	"fathom.example/fathom/internal/network/netipcodec"
	"fathom.example/fathom/internal/session/sessioncodec"
)

func TestBootProgramsOneHostAtOnce(t *testing.T) {
	c := newTestCluster(t, 3)
	c.createPort("first", 1, "10.0.0.11")
	var portID uint64
	counters := c.measureCounters(func() { portID = c.createPort("web", 0, "10.0.0.10").Id })
	require.EqualValues(t, 1, counters.SliceUpdateCount)

	port := c.hosts[0].ports[portID]
	require.Equal(t, netipcodec.Encode(netip.MustParsePrefix("10.0.0.10/16")), port.Addresses[0].Prefix)
	require.Equal(t, netipcodec.Encode(netip.MustParseAddr("10.0.0.1")), port.Addresses[0].Router)
	require.Equal(t, port.BoundVersion, c.hosts[0].appliedVersions[port.TenantId])
	require.Empty(t, c.hosts[2].appliedVersions)
}

// A gateway may have sent packets for the binding to the host, which holds them until it knows that the binding ended.
func TestHostLearnsOfABindingThatEndedBeforeItWasSent(t *testing.T) {
	c := newTestCluster(t, 3)
	c.createPort("moved", 0, "10.0.0.5")
	arrival, err := c.tryWrite(testTenant, newMovePort("moved", 1))
	require.NoError(t, err)
	departure := c.write(testTenant, newMovePort("moved", 2))

	skipped := arrival.Results[0].GetPort()
	expected := &sessionv1.Departure{
		TenantId: skipped.TenantId, PortId: skipped.Id, Generation: skipped.Generation, Version: departure.Change.Version,
	}
	require.Len(t, c.hosts[1].departures, 1)
	require.True(t, expected.EqualVT(c.hosts[1].departures[0]), "%v", c.hosts[1].departures[0])
	c.hosts[1].checkSlice()
}

func TestDepartureTellsDeletionFromUnbinding(t *testing.T) {
	c := newTestCluster(t, 2)
	c.createPort("web", 0, "10.0.0.10")
	c.createPort("db", 1, "10.0.0.11")
	c.write(testTenant, newDeletePort("web"), &fathomv1.Operation{
		Kind: &fathomv1.Operation_MovePort{MovePort: &fathomv1.MovePort{Name: "db", Unbind: true}},
	})
	require.True(t, c.hosts[0].departures[0].IsDeleted)
	require.False(t, c.hosts[1].departures[0].IsDeleted)
}

func TestMoveLeavesTombstoneWithVersionAndNewHost(t *testing.T) {
	c := newTestCluster(t, 2)
	port := c.createPort("web", 0, "10.0.0.10")
	moved, err := c.tryWrite(testTenant, newMovePort("web", 1))
	require.NoError(t, err)
	c.writeUnrelatedChange()

	expected := &sessionv1.Departure{
		TenantId:       port.TenantId,
		PortId:         port.Id,
		Generation:     1,
		Version:        moved.Version,
		NewHostId:      c.hosts[1].id,
		NewHostAddress: netipcodec.Encode(netip.MustParseAddrPort("192.0.2.1:1001")),
		NewGeneration:  2,
	}
	require.Len(t, c.hosts[0].departures, 1)
	require.True(t, expected.EqualVT(c.hosts[0].departures[0]), "%v", c.hosts[0].departures[0])
	require.Empty(t, c.hosts[0].appliedVersions)
}

func TestReconnectReplacesWhatChangedDuringAbsence(t *testing.T) {
	c := newTestCluster(t, 1)
	host := c.hosts[0]
	deleted := c.createPort("deleted", 0, "10.0.0.10")
	host.disconnect()
	c.write(testTenant, newDeletePort("deleted"))
	created := c.createPort("created", 0, "10.0.0.10")
	host.connect()
	c.deliverMessages()

	require.True(t, host.getLastUpdate().Replace)
	require.Equal(t, []uint64{created.Id}, sortKeys(host.ports))
	require.Equal(t, deleted.Id, host.departures[0].PortId)
	require.Equal(t, created.BoundVersion, host.departures[0].Version)
}

func TestFrontendBehindHostSendsNothing(t *testing.T) {
	c := newTestCluster(t, 1)
	host := c.hosts[0]
	host.positions.Indexes[0]++
	host.updates = nil
	host.connect()
	c.advanceTime(catchUpTimeout + TimerInterval)
	require.Empty(t, host.updates)
	require.Equal(t, sessionv1.Refusal_REASON_BEHIND, host.refusal.Reason)

	host.connect()
	c.applyRegistryChange(c.registry.AddPacketKey(make([]byte, catalog.PacketKeyLength)))
	c.deliverMessages()
	require.True(t, host.getLastUpdate().Replace)
}

func TestHostWaitsLongerForAdvancingReplica(t *testing.T) {
	c := newTestCluster(t, 1)
	host := c.hosts[0]
	host.positions.Indexes[0]++
	host.updates = nil
	host.connect()
	for end := c.now + maxCatchUpDuration; c.now < end; c.advanceTime(catchUpTimeout / 2) {
		require.Nil(t, host.refusal)
		c.writeUnrelatedChange()
	}
	require.Equal(t, sessionv1.Refusal_REASON_BEHIND, host.refusal.GetReason())
	require.NotEmpty(t, host.updates)
	for _, update := range host.updates {
		require.Zero(t, update.SizeVT())
	}
}

func TestRestartedHostWaitsForBarrierStartedAfterItsHello(t *testing.T) {
	c := newTestCluster(t, 2)
	c.createPort("web", 1, "10.0.0.10")
	c.hosts[0].restart()
	earlyBarrier := c.frontend.StartBarrier()
	host := c.hosts[1]
	host.restart()
	c.frontend.CompleteBarrier(earlyBarrier)
	c.advanceTime(time.Minute)
	require.NotZero(t, c.hosts[0].sequence)
	require.Zero(t, host.sequence)
	require.Nil(t, host.refusal)

	c.frontend.CompleteBarrier(c.frontend.StartBarrier())
	c.deliverMessages()
	require.True(t, host.getLastUpdate().Replace)
	require.Zero(t, c.frontend.StartBarrier())
}

func TestNewEpochReplacesEverySlice(t *testing.T) {
	const epoch = 1 << 50
	c := newTestCluster(t, 1)
	host := c.hosts[0]
	port := c.createPort("web", 0, "10.0.0.10")
	for _, shard := range c.state.Shards[1:] {
		shard.JumpEpoch(epoch)
	}
	c.state.Positions.Epoch = epoch
	clear(c.state.Positions.Indexes)
	c.frontend.HandleSnapshot([]int{0, 1, 2})
	c.deliverMessages()
	require.True(t, host.getLastUpdate().Replace)
	require.EqualValues(t, epoch, host.positions.Epoch)
	require.Equal(t, port.BoundVersion, host.appliedVersions[port.TenantId], "no gateway has the new epoch yet")

	c.advanceStablePosition()
	c.advanceTime(c.frontend.config.VersionInterval)
	require.GreaterOrEqual(t, host.appliedVersions[port.TenantId], uint64(epoch))
}

func TestFencedHostIsRefused(t *testing.T) {
	c := newTestCluster(t, 1)
	host := c.hosts[0]
	require.NotNil(t, c.loop.Greet(c.now, host.id).Greeting)
	c.applyRegistryChange(c.registry.UpdateHost(formatHostName(0), catalog.HostUpdate{Fence: true}))
	c.applyRegistryChange(c.registry.AddPacketKey(make([]byte, catalog.PacketKeyLength)))
	host.updates = nil
	c.deliverMessages()
	require.Equal(t, sessionv1.Refusal_REASON_FENCED, host.refusal.Reason)
	require.Equal(t, sessionv1.Refusal_REASON_FENCED, c.loop.Greet(c.now, host.id).Refusal.Reason)

	host.connect()
	c.deliverMessages()
	require.Equal(t, sessionv1.Refusal_REASON_FENCED, host.refusal.Reason)
	require.Empty(t, host.updates)
}

func TestSessionLimitRefusesFurtherHosts(t *testing.T) {
	c := newTestCluster(t, 2)
	c.frontend.config.MaxSessionCount = 1
	c.hosts[1].disconnect()
	refusal := c.loop.Greet(c.now, c.hosts[1].id).Refusal
	require.Equal(t, sessionv1.Refusal_REASON_UNAVAILABLE, refusal.Reason)
	require.Contains(t, refusal.Detail, "max-sessions 1")
}

func TestHostThatStopsAcknowledgingIsBoundedAndThenDropped(t *testing.T) {
	c := newTestCluster(t, 2)
	slow := c.hosts[0]
	slow.isSilent = true
	firstSequence := slow.sequence
	c.createPort("web", 0, "10.0.0.10")
	for index := range 4 * sliceWindow {
		c.write(testTenant, newMovePort("web", (index+1)%2))
		c.hosts[1].checkSlice()
	}
	require.EqualValues(t, sliceWindow, slow.sequence-firstSequence)
	require.Len(t, slow.session.dirtyPortIDs, 1)

	c.advanceTime(acknowledgementTimeout + 2*time.Second)
	require.Equal(t, sessionv1.Refusal_REASON_PROTOCOL, slow.refusal.Reason)
	require.Nil(t, c.hosts[1].refusal)
}

func TestInvalidReportEndsSessionAndChangesNothing(t *testing.T) {
	reports := map[string]*sessionv1.Report{
		"acknowledged_sequence 99": {AcknowledgedSequence: 99},
		"versions has 1 elements":  {Versions: []uint64{1}},
		"flows has 4097 elements":  {Flows: make([]*sessionv1.FlowReport, sessioncodec.MaxFlowsPerReport+1)},
		"flow key of port 7":       {Flows: []*sessionv1.FlowReport{{Key: newKey(7, "10.0.0.0/8", "11.0.0.0/8").Encode()}}},
		"reason of 65 bytes":       {DropCounters: []*sessionv1.DropCounter{{Reason: string(make([]byte, 65))}}},
	}
	for expectedDetail, report := range reports {
		c := newTestCluster(t, 1)
		report.DropCounters = append(report.DropCounters, &sessionv1.DropCounter{Reason: "denied", PacketCount: 1})
		c.hosts[0].sendReport(report)
		c.deliverMessages()
		require.Contains(t, c.hosts[0].refusal.GetDetail(), expectedDetail)
		require.Empty(t, c.loop.DescribeHost(c.now, c.hosts[0].id).DropCounters)
	}
}

func TestClosedSessionIsForgottenAfterRetention(t *testing.T) {
	c := newTestCluster(t, 1)
	port := c.createPort("web", 0, "10.0.0.10")
	c.hosts[0].disconnect()
	c.frontend.RunTimers(c.now+closedSessionRetention, 0)
	response := <-c.startWait(&queryv1.WaitRequest{TenantId: port.TenantId, Version: port.BoundVersion})
	require.Empty(t, response.ConfirmedHostIds)
	require.Empty(t, c.loop.sessions.byHost)
	require.Empty(t, c.loop.tenants.byID)
}

func TestSnapshotOfOneShardProgramsOnlyTheHostsOfItsTenants(t *testing.T) {
	c := newTestCluster(t, 3)
	shard := model.ShardOfID(c.createPort("web", 0, "10.0.0.5").TenantId)
	for loadedShard := 1; loadedShard < testShardCount; loadedShard++ {
		before := c.loop.counters
		c.frontend.HandleSnapshot([]int{loadedShard})
		c.advanceTime(time.Second)
		require.Equal(t, before.ReplaceUpdateCount, c.loop.counters.ReplaceUpdateCount)
		require.Equal(t, loadedShard == shard, c.loop.counters.SliceUpdateCount == before.SliceUpdateCount+1)
	}
}
