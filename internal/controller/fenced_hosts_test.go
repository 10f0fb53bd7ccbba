package controller_test

import (
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	simv1 "fathom.example/fathom/api/fathom/sim/v1"
	"fathom.example/fathom/client"
	"fathom.example/fathom/internal/harness/devcluster"
	"fathom.example/fathom/internal/harness/devcluster/inventory"
	"fathom.example/fathom/internal/harness/simhost/simclient"
	"fathom.example/fathom/internal/network/auth"
	"fathom.example/fathom/test/knownissues"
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

func TestCutOffHostRunsNoDeletedPortAfterItsFence(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1, 1)
	c.requireInForce(t, c.mustWrite(t, "acme", newTenantCreation("10.0.0.0/24"), newPortCreation("web", "host-1")))
	simulator := c.newFirstSimulatorClient(t)
	require.NoError(t, getError(simulator.SetHostFault(t.Context(), &simv1.SetHostFaultRequest{
		Hosts: []uint32{1}, Fault: &simv1.HostFault{CutControlIn: true, CutControlOut: true},
	})))
	c.mustRunCommand(t, "host", "fence", "host-1")
	c.requireInForce(t, c.mustWrite(t, "acme", newPortDeletion("web")))
	vmCount := countVMs(t, simulator)
	knownissues.ExpectFailure(t, func(t require.TestingT) { require.Zero(t, vmCount) })
}
