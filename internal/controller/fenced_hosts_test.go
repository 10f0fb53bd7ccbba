package controller_test

import (
	"path/filepath"
	"testing"
	"time"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	simv1 "fathom.example/fathom/api/fathom/sim/v1"
	fathomv1 "fathom.example/fathom/api/fathom/v1"
	"fathom.example/fathom/client"
	"fathom.example/fathom/internal/harness/devcluster"
	"fathom.example/fathom/internal/harness/devcluster/inventory"
	"fathom.example/fathom/internal/harness/simhost/simclient"
	"fathom.example/fathom/internal/network/auth"
	"fathom.example/fathom/internal/network/geneve"
)

func (c *testCluster) newFirstSimulatorClient(t *testing.T) *simclient.Client {
	process, err := c.GetProcess("simhost-1")
	require.NoError(t, err)
	trust, err := auth.ParseTrust([]byte(c.client.Config().CACertificate))
	require.NoError(t, err)
	return simclient.New(process.Address.String(), trust, c.client.Config().Token)
}

func countVMs(t *testing.T, simulator *simclient.Client) uint32 {
	response, err := simulator.ListHosts(t.Context(), &simv1.ListHostsRequest{})
	require.NoError(t, err)
	return response.Hosts[0].VmCount
}

func TestHostEnrolledAfterTheBackupDropsItsPortsAfterTheRestore(t *testing.T) {
	t.Parallel()
	cluster, err := devcluster.Create(t.TempDir(), devcluster.Size{
		Controllers: 1, Frontends: 1, Gateways: 1, Hosts: 1, HostsPerSimhost: 1, TenantShardCount: 2,
	})
	require.NoError(t, err)
	c := &testCluster{Cluster: cluster}
	t.Cleanup(func() { require.NoError(t, c.Kill(c.ListNames(inventory.Roles...)...)) })
	require.NoError(t, c.Start(c.ListNames(inventory.Controller, inventory.Frontend, inventory.Gateway)...))
	require.NoError(t, c.WaitUntilReady(t.Context(), "controller-1"))
	c.client = c.newClient(t, func(*client.Config) {})
	backupPath := filepath.Join(t.TempDir(), "backup")
	c.mustRunCommand(t, "cluster", "backup", backupPath)

	c.startAll(t)
	c.requireInForce(t, c.mustWrite(t, "acme", newTenantCreation("10.0.0.0/24"), newPortCreation("web", "host-1")))
	simulator := c.newFirstSimulatorClient(t)
	require.EqualValues(t, 1, countVMs(t, simulator))
	c.restoreOnlyController(t, backupPath)
	waitUntil(t, func(collect *assert.CollectT) { require.Zero(collect, countVMs(t, simulator)) })
}

func setFirstHostFault(t *testing.T, simulator *simclient.Client, fault *simv1.HostFault) {
	require.NoError(t, getError(simulator.SetHostFault(t.Context(), &simv1.SetHostFaultRequest{Hosts: []uint32{1}, Fault: fault})))
}

func TestHostWithoutFrontendForwardsForNoDeletedPortAfterItsFence(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1, 1)
	created := c.mustWrite(t, "acme", newTenantCreation("10.0.0.0/24"), newPortCreation("web", "host-1"), newPortCreation("db", "host-1"))
	c.requireInForce(t, created)
	simulator := c.newFirstSimulatorClient(t)
	sendPings := func() *simv1.PingResponse {
		response, err := simulator.Ping(t.Context(), &simv1.PingRequest{ReplyTimeout: int64(200 * time.Millisecond), Flow: newFlow(created, 20)})
		require.NoError(t, err)
		return response
	}
	heavyFlow := newFlow(created, 0)
	heavyFlow.Id = 1
	require.NoError(t, getError(simulator.StartFlows(t.Context(), &simv1.StartFlowsRequest{Flows: []*simv1.Flow{heavyFlow}})))
	waitUntil(t, func(collect *assert.CollectT) { require.NotZero(collect, sendPings().ViaDirect) })

	setFirstHostFault(t, simulator, &simv1.HostFault{CutControlIn: true, CutControlOut: true})
	deletion := c.mustWrite(t, "acme", newPortDeletion("web"), newPortDeletion("db"))
	c.mustRunCommand(t, "host", "fence", "host-1")
	require.Zero(t, sendPings().Received, "a gateway has told the host")
	// The host still has its ports, and would accept the first packets from a gateway without a feed.
	c.requireUnconfirmedFence(t, deletion, "host-1")
}

// requireUnconfirmedFence requires that a wait for written names only hostName, and the reason.
func (c *testCluster) requireUnconfirmedFence(t *testing.T, written *fathomv1.WriteResponse, hostName string, ports ...string) {
	t.Helper()
	response, err := c.client.WaitForVersion(t.Context(), &fathomv1.WaitForVersionRequest{
		TenantId: written.TenantId, Version: written.Version, Ports: ports, WaitForUnreachableHosts: true,
		// This outlasts the delay that stands for a confirmation before finalization.
		TimeoutMs: uint32((geneve.FenceNoticeDelay + time.Second).Milliseconds()),
	})
	require.NoError(t, err)
	require.False(t, response.InForce)
	require.Equal(t, []string{hostName}, response.PendingHosts)
	require.Equal(t, []string{hostName}, response.UnconfirmedFenceHosts)
}

// newFlow returns a flow above the offload threshold between the two ports that created has made on host-1.
func newFlow(created *fathomv1.WriteResponse, packetCount uint32) *simv1.Flow {
	return &simv1.Flow{
		Host: 1, PortId: created.Results[1].GetPort().GetId(), DestinationAddress: created.Results[2].GetPort().GetAddresses()[0],
		PacketsPerSecond: 200, Size: 1000, PacketCount: packetCount, Echo: true,
	}
}

func TestIsolatedHostIsPendingUntilItConfirmsItsFence(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1, 1)
	c.requireInForce(t, c.mustWrite(t, "acme", newTenantCreation("10.0.0.0/24"), newPortCreation("web", "host-1")))
	simulator := c.newFirstSimulatorClient(t)
	setFirstHostFault(t, simulator, &simv1.HostFault{CutControlIn: true, CutControlOut: true, CutDataIn: true, CutDataOut: true})
	require.Equal(t, true, c.mustRunCommand(t, "host", "fence", "host-1")["fence_unconfirmed"])
	deletion := c.mustWrite(t, "acme", newPortDeletion("web"))
	c.requireUnconfirmedFence(t, deletion, "host-1")
	require.EqualValues(t, 1, countVMs(t, simulator))

	// No controller receives the host's first confirmations.
	require.NoError(t, c.Kill("controller-1"))
	setFirstHostFault(t, simulator, &simv1.HostFault{})
	waitUntil(t, func(collect *assert.CollectT) { require.Zero(collect, countVMs(t, simulator)) })
	require.NoError(t, c.Start("controller-1"))
	require.NoError(t, c.WaitUntilReady(t.Context(), "controller-1"))
	c.requireInForce(t, deletion)
	require.Equal(t, false, c.mustRunCommand(t, "host", "get", "host-1")["fence_unconfirmed"])
	c.mustRunCommand(t, "host", "delete", "host-1")
}

// Only the host knows which of its ports a restore has discarded, so it is pending for a tenant without a port on it too.
func TestUnconfirmedFenceIsPendingAfterARestore(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1, 1)
	c.mustWrite(t, "acme", newTenantCreation("10.0.0.0/24"))
	c.enrollHost(t, "silent", "127.0.0.1:9")
	c.enrollHost(t, "stopped", "127.0.0.1:10")
	c.mustRunCommand(t, "host", "fence", "silent")
	c.mustRunCommand(t, "host", "fence", "stopped", "--stopped")
	backupPath := filepath.Join(t.TempDir(), "backup")
	c.mustRunCommand(t, "cluster", "backup", backupPath)
	c.restoreOnlyController(t, backupPath)
	c.startAll(t)

	written := c.mustWrite(t, "acme", newPortCreation("web", "host-1"))
	waitUntil(t, func(collect *assert.CollectT) {
		response, err := c.client.WaitForVersion(t.Context(), &fathomv1.WaitForVersionRequest{
			TenantId: written.TenantId, Version: written.Version, Ports: []string{"web"},
		})
		require.NoError(collect, err)
		require.True(collect, response.PortsReachable)
	})
	c.requireUnconfirmedFence(t, written, "silent", "web") // A discarded port may have had its address.
	c.requireUnconfirmedFence(t, written, "silent")
	requireError(t, getError(c.client.DeleteHost(t.Context(), &fathomv1.DeleteHostRequest{Name: "silent"})),
		connect.CodeFailedPrecondition, "--stopped")
	c.mustRunCommand(t, "host", "fence", "silent", "--stopped")
	c.requireInForce(t, written, "web")
	c.requireInForce(t, written)
}

func TestDrainedHostIsNotPendingAfterAllProcessesStopAtOnce(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1, 1)
	c.requireInForce(t, c.mustWrite(t, "acme", newTenantCreation("10.0.0.0/24"), newPortCreation("web", "host-1")))
	deletion := c.mustWrite(t, "acme", newPortDeletion("web"))
	c.requireInForce(t, deletion)
	require.NoError(t, c.Kill("simhost-1", "frontend-1"))
	// This write follows the wait's log entry, however long a slow disk has delayed that.
	later := c.mustWrite(t, "acme", newPortCreation("unbound", ""))
	require.NoError(t, c.Kill("controller-1"))
	require.NoError(t, c.Start("frontend-1", "controller-1"))
	require.NoError(t, c.WaitUntilReady(t.Context(), "frontend-1", "controller-1"))
	c.requireInForce(t, later)
}
