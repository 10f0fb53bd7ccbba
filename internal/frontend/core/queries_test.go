package core

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	queryv1 "fathom.example/fathom/api/fathom/query/v1"
	sessionv1 "fathom.example/fathom/api/fathom/session/v1"
	"fathom.example/fathom/internal/controller/catalog"
)

// startWait returns the channel that receives the answer to request.
func (c *testCluster) startWait(request *queryv1.WaitRequest) <-chan *queryv1.WaitResponse {
	responses := make(chan *queryv1.WaitResponse, 1)
	c.loop.StartWait(c.now, request.CloneVT(), func(response *queryv1.WaitResponse) { responses <- response })
	c.deliverMessages()
	return responses
}

// requireWaitResult requires an answer to request without the passing of time.
func (c *testCluster) requireWaitResult(request *queryv1.WaitRequest, expectedConfirmed, expectedPending []uint64) {
	c.t.Helper()
	responses := c.startWait(request)
	require.Len(c.t, responses, 1)
	response := <-responses
	require.ElementsMatch(c.t, expectedConfirmed, response.ConfirmedHostIds)
	require.ElementsMatch(c.t, expectedPending, response.PendingHostIds)
}

func (c *testCluster) visitSessions(tenantID uint64, visit func(*Session)) {
	var isComplete bool
	c.loop.VisitSessions(c.t.Context(), tenantID, visit, func() { isComplete = true })
	c.deliverMessages()
	require.True(c.t, isComplete)
}

func (c *testCluster) listHosts(matches func(*Session) bool) (hostIDs []uint64) {
	c.visitSessions(0, func(session *Session) {
		if matches(session) {
			hostIDs = append(hostIDs, session.hostID)
		}
	})
	return hostIDs
}

func (c *testCluster) listFlows(request *queryv1.FlowsRequest) *queryv1.FlowsResponse {
	flows := &FlowList{Request: request, Now: c.now}
	c.visitSessions(request.TenantId, flows.AddSession)
	return flows.Encode()
}

func TestWaitCountsHostUntilItAcknowledgesLossOfLastPort(t *testing.T) {
	c := newSpreadCluster(t, 2)
	stays := c.hosts[0]
	leaves := c.hosts[1]
	leaves.isSilent = true
	result := c.write(testTenant, newDeletePort("port-1"))
	request := &queryv1.WaitRequest{TenantId: result.TenantID, Version: result.Version}
	c.requireWaitResult(request, []uint64{stays.id}, []uint64{leaves.id})
	require.Equal(t, []uint64{stays.id}, c.listHosts((*Session).HoldsOnlyCurrentTenants))

	leaves.sendReport(leaves.buildReport())
	c.requireWaitResult(request, []uint64{stays.id}, nil)
	request.HostIds = []uint64{leaves.id}
	c.requireWaitResult(request, []uint64{leaves.id}, nil)
	require.Len(t, c.listHosts((*Session).HoldsOnlyCurrentTenants), 2)
}

func TestWaitNamesDisconnectedHostWithoutBlocking(t *testing.T) {
	c := newSpreadCluster(t, 1)
	c.hosts[0].disconnect()
	result := c.write(testTenant, newDeleteTenant())
	request := &queryv1.WaitRequest{TenantId: result.TenantID, Version: result.Version, TimeoutMs: 1000}
	c.requireWaitResult(request, nil, []uint64{c.hosts[0].id})
}

func TestWaitDoesNotConfirmHostWhosePortIsFutureOrUnsent(t *testing.T) {
	c := newTestCluster(t, 1)
	result := c.writeUnrelatedChange()
	hostIDs := []uint64{c.hosts[0].id}
	request := &queryv1.WaitRequest{TenantId: result.TenantID, Version: result.Version + 1, HostIds: hostIDs}
	c.requireWaitResult(request, nil, hostIDs)

	c.hosts[0].isSilent = true
	c.createPort("web", 0, "10.0.0.10")
	c.requireWaitResult(request, nil, hostIDs)
	c.hosts[0].sendReport(c.hosts[0].buildReport())
	c.requireWaitResult(request, hostIDs, nil)
}

func TestWaitCompletesWithLastReportOrTimeout(t *testing.T) {
	c := newSpreadCluster(t, 3)
	result := c.writeUnrelatedChange()
	request := &queryv1.WaitRequest{TenantId: result.TenantID, Version: result.Version + 1, TimeoutMs: 100}
	timedOut := c.startWait(request)
	request.TimeoutMs = 10_000
	completed := c.startWait(request)
	slow := c.hosts[1]
	slow.isSilent = true
	c.advanceTime(10 * time.Millisecond)
	c.writeUnrelatedChange()
	c.advanceTime(90 * time.Millisecond)
	require.Equal(t, []uint64{slow.id}, (<-timedOut).PendingHostIds)
	require.Empty(t, completed)

	slow.sendReport(slow.buildReport())
	c.deliverMessages()
	require.Len(t, completed, 1)
	require.Len(t, (<-completed).ConfirmedHostIds, 3)
}

func TestHostIsConfirmedOnlyByLaterAcknowledgement(t *testing.T) {
	c := newSpreadCluster(t, 1)
	host := c.hosts[0]
	host.isSilent = true
	c.writeUnrelatedChange()
	earlierReport := host.buildReport()
	var isConfirmed bool
	require.True(t, c.loop.ConfirmHost(host.id, func() { isConfirmed = true }))
	c.deliverMessages()
	host.sendReport(earlierReport)
	require.False(t, isConfirmed)
	host.sendReport(host.buildReport())
	require.True(t, isConfirmed)
}

func TestPacketKeyIsAcknowledgedWithItsUpdate(t *testing.T) {
	c := newTestCluster(t, 2)
	c.hosts[1].isSilent = true
	c.applyRegistryChange(c.registry.AddPacketKey(make([]byte, catalog.PacketKeyLength)))
	c.advanceTime(c.frontend.config.VersionInterval)
	require.Len(t, c.hosts[1].getLastUpdate().PacketKeys.Keys, 2)
	require.Equal(t, []uint64{c.hosts[0].id}, c.listHosts(func(session *Session) bool {
		return session.HasPacketKeys(c.state.Registry.PacketKeys().Version)
	}))
}

func TestHostAndFlowQueries(t *testing.T) {
	f := newOffloadedFlow(t)
	f.hosts[1].reportFlow(kindRule, f.mirrorKey, 0, 100)
	for _, host := range f.hosts {
		host.sendReport(&sessionv1.Report{
			Attachments: []*sessionv1.Attachment{{PortId: f.web.Id, Attached: true}},
			DropCounters: []*sessionv1.DropCounter{
				{TenantId: f.web.TenantId, Reason: "spoofed", PacketCount: 5},
				{Reason: "malformed", PacketCount: 1},
			},
		})
	}
	host := f.loop.DescribeHost(f.now, f.hosts[0].id)
	require.True(t, host.Connected)
	require.Equal(t, []uint64{f.web.Id}, host.AttachedPortIds)
	require.Equal(t, f.hosts[0].appliedVersions[f.web.TenantId], host.Tenants[0].AppliedVersion)
	require.Len(t, host.Flows, 1)
	require.Empty(t, f.loop.DescribeHost(f.now, f.hosts[1].id).AttachedPortIds)
	require.False(t, f.loop.DescribeHost(f.now, 12345).Known)

	flows := f.listFlows(&queryv1.FlowsRequest{TenantId: f.web.TenantId, Limit: 1})
	require.EqualValues(t, 2, flows.TotalCount)
	require.Len(t, flows.Flows, 1)
	require.EqualValues(t, heavyRate, flows.Flows[0].BytesPerSecond)
	require.EqualValues(t, 1, f.listFlows(&queryv1.FlowsRequest{InitiatorsOnly: true}).TotalCount)

	sums := DropSums{}
	f.visitSessions(f.web.TenantId, func(session *Session) { sums.AddSession(session, f.web.TenantId) })
	counters := sums.Encode()
	require.Len(t, counters, len(f.hosts))
	require.EqualValues(t, 5, counters[0].PacketCount)
}

func TestHostQueryNamesAPortWithoutACarrierAcrossItsChanges(t *testing.T) {
	f := newOffloadedFlow(t)
	host := f.hosts[0]
	host.sendReport(&sessionv1.Report{Attachments: []*sessionv1.Attachment{{PortId: f.web.Id, Attached: true, LacksCarrier: true}}})
	f.write(testTenant, parseOperation(`update_port: {name: "web", ip_forwarding: true}`))
	require.Equal(t, []uint64{f.web.Id}, f.loop.DescribeHost(f.now, host.id).PortIdsWithoutCarrier)
}
