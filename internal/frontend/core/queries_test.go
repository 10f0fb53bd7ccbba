package core

import (
	"testing"

	"github.com/stretchr/testify/require"

	queryv1 "fathom.example/fathom/api/fathom/query/v1"
	sessionv1 "fathom.example/fathom/api/fathom/session/v1"
	fathomv1 "fathom.example/fathom/api/fathom/v1"
	"fathom.example/fathom/internal/controller/catalog"
)

func (c *testCluster) requireWaitResult(request *queryv1.WaitRequest, expectedFinal bool, expectedConfirmed, expectedPending []uint64) {
	c.t.Helper()
	response, isFinal := c.frontend.CheckWait(c.now, request)
	require.ElementsMatch(c.t, expectedConfirmed, response.ConfirmedHostIds)
	require.ElementsMatch(c.t, expectedPending, response.PendingHostIds)
	require.Equal(c.t, expectedFinal, isFinal)
}

func TestWaitCountsHostUntilItAcknowledgesLossOfLastPort(t *testing.T) {
	c := newSpreadCluster(t, 2)
	stays, leaves := c.hosts[0], c.hosts[1]
	leaves.isSilent = true
	result := c.write(testTenant, newDeletePort("port-1"))
	request := &queryv1.WaitRequest{TenantId: result.TenantID, Version: result.Version}
	c.requireWaitResult(request, false, []uint64{stays.id}, []uint64{leaves.id})
	require.Equal(t, []uint64{stays.id}, c.frontend.ListSettledHosts().HostIds)

	leaves.sendReport(leaves.buildReport())
	c.requireWaitResult(request, true, []uint64{stays.id}, nil)
	request.HostIds = []uint64{leaves.id}
	c.requireWaitResult(request, true, []uint64{leaves.id}, nil)
	require.Len(t, c.frontend.ListSettledHosts().HostIds, 2)
}

func TestWaitNamesDisconnectedHostWithoutBlocking(t *testing.T) {
	c := newSpreadCluster(t, 1)
	c.hosts[0].disconnect()
	result := c.write(testTenant, newDeleteTenant())
	c.requireWaitResult(&queryv1.WaitRequest{TenantId: result.TenantID, Version: result.Version}, true, nil, []uint64{c.hosts[0].id})
}

func TestWaitDoesNotConfirmHostWhosePortIsFutureOrUnsent(t *testing.T) {
	c := newTestCluster(t, 1)
	result := c.writeUnrelatedChange()
	hostIDs := []uint64{c.hosts[0].id}
	request := &queryv1.WaitRequest{TenantId: result.TenantID, Version: result.Version + 1, HostIds: hostIDs}
	c.requireWaitResult(request, false, nil, hostIDs)

	_, err := c.tryWrite(testTenant, newCreatePort(&fathomv1.CreatePort{Name: "web", Host: formatHostName(0)}))
	require.NoError(t, err)
	c.requireWaitResult(request, false, nil, hostIDs)
	c.deliverMessages()
	c.requireWaitResult(request, true, hostIDs, nil)
}

func TestWaitSuspendsCoalescingForFewHosts(t *testing.T) {
	c := newSpreadCluster(t, 1)
	c.writeUnrelatedChange()
	result := c.writeUnrelatedChange()
	request, hostIDs := &queryv1.WaitRequest{TenantId: result.TenantID, Version: result.Version}, []uint64{c.hosts[0].id}
	c.requireWaitResult(request, false, nil, hostIDs)
	c.deliverMessages()
	c.requireWaitResult(request, true, hostIDs, nil)
}

func TestPacketKeyIsAcknowledgedWithItsUpdate(t *testing.T) {
	c := newTestCluster(t, 2)
	c.hosts[1].isSilent = true
	c.applyRegistryChange(c.registry.AddPacketKey(make([]byte, catalog.PacketKeyLength)))
	c.advanceTime(c.frontend.config.VersionInterval)
	require.Len(t, c.hosts[1].getLastUpdate().PacketKeys.Keys, 2)
	require.Equal(t, []uint64{c.hosts[0].id}, c.frontend.ListKeyAcknowledgements(c.state.Registry.PacketKeys().Version).AcknowledgedHostIds)
}

func TestHostAndFlowQueries(t *testing.T) {
	f := newOffloadedFlow(t)
	f.hosts[1].reportFlow(kindRule, f.mirrorKey, 0, 100)
	for _, host := range f.hosts {
		host.sendReport(&sessionv1.Report{
			Attachments:  []*sessionv1.Attachment{{PortId: f.web.Id, Attached: true}},
			DropCounters: []*sessionv1.DropCounter{{TenantId: f.web.TenantId, Reason: "spoofed", PacketCount: 5}, {Reason: "malformed", PacketCount: 1}},
		})
	}
	host := f.frontend.DescribeHost(f.now, f.hosts[0].id)
	require.True(t, host.Connected)
	require.Equal(t, []uint64{f.web.Id}, host.AttachedPortIds)
	require.Equal(t, f.hosts[0].appliedVersions[f.web.TenantId], host.Tenants[0].AppliedVersion)
	require.Len(t, host.Flows, 1)
	require.Empty(t, f.frontend.DescribeHost(f.now, f.hosts[1].id).AttachedPortIds)
	require.False(t, f.frontend.DescribeHost(f.now, 12345).Known)

	flows := f.frontend.ListFlows(f.now, &queryv1.FlowsRequest{TenantId: f.web.TenantId, Limit: 1})
	require.EqualValues(t, 2, flows.TotalCount)
	require.Len(t, flows.Flows, 1)
	require.EqualValues(t, heavyRate, flows.Flows[0].BytesPerSecond)
	require.EqualValues(t, 1, f.frontend.ListFlows(f.now, &queryv1.FlowsRequest{InitiatorsOnly: true}).TotalCount)

	counters := f.frontend.SumDropCounters(f.web.TenantId).Counters
	require.Len(t, counters, 1)
	require.EqualValues(t, 15, counters[0].PacketCount)
}
