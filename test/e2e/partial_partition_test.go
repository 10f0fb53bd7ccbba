package e2e

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	simv1 "fathom.example/fathom/api/fathom/sim/v1"
	fathomv1 "fathom.example/fathom/api/fathom/v1"
	"fathom.example/fathom/internal/harness/devcluster"
	"fathom.example/fathom/internal/harness/devcluster/inventory"
	"fathom.example/fathom/internal/model"
)

// partitionRoles drops all packets between the processes with role and those with any of otherRoles.
func (c *cluster) partitionRoles(role inventory.Role, otherRoles ...inventory.Role) {
	for _, name := range c.ListNames(role) {
		c.partitionProcess(name, otherRoles...)
	}
}

// partitionProcess drops all packets between the named process and those with any of otherRoles.
func (c *cluster) partitionProcess(name string, otherRoles ...inventory.Role) {
	var expressions []string
	for _, other := range c.ListNames(otherRoles...) {
		address := c.getProcess(other).IP
		expressions = append(expressions,
			fmt.Sprint("ip saddr $process ip daddr ", address), fmt.Sprint("ip daddr $process ip saddr ", address))
	}
	c.dropPackets(name, expressions...)
}

// partitionSystemLeader returns when the leader of shard 0 reaches its peers, but no frontend, not even through a gateway.
func (c *cluster) partitionSystemLeader() {
	var leader string
	c.waitUntil(func(t *assert.CollectT) {
		leader = c.getStatus(t, c.api).Shards[model.SystemShard].Leader
		require.NotEmpty(t, leader)
	})
	c.partitionProcess(leader, inventory.Frontend, inventory.Gateway)
}

func (c *cluster) crashAndRestartAgent(host uint32) {
	c.setHostFault(&simv1.HostFault{Crashed: true}, host)
	c.setHostFault(nil, host)
}

func TestChangesTakeEffectWhileOneRoleIsCutFromTheControllers(t *testing.T) {
	t.Parallel()
	for _, role := range []inventory.Role{inventory.Frontend, inventory.Gateway} {
		t.Run(string(role), func(t *testing.T) {
			l := startCluster(t, devcluster.Size{}).startTraffic()
			l.partitionRoles(role, inventory.Controller)
			l.requireProgress()
			// A restarted agent needs a read barrier.
			n := l.tenants[0]
			l.crashAndRestartAgent(n.spareHost)
			n.enforce(newPortCreation("after-restart", n.spareHost))
			l.requireNoLoss(0)
			l.requireEnforcement()
		})
	}
}

func TestFenceIsConfirmedWhileTheSystemLeaderIsCutFromTheServers(t *testing.T) {
	const fencedHost = 1
	c := startCluster(t, devcluster.Size{Hosts: 2})
	c.partitionSystemLeader()
	c.runCommand(0, "host", "fence", formatHostName(fencedHost))
	c.waitUntil(func(t *assert.CollectT) { require.False(t, c.getHost(t, fencedHost).Host.FenceUnconfirmed) })
}

func TestHostJoinsANewEpochWhileTheSystemLeaderIsCutFromTheServers(t *testing.T) {
	c := startCluster(t, devcluster.Size{Hosts: 4})
	n := c.createTenant("acme", c.newPlacement(0, packetPaths[0]))
	c.takeBackup()
	c.setHostFault(controlPartition, n.clientHost)
	c.restoreBackup()
	c.partitionSystemLeader()
	c.setHostFault(nil, n.clientHost)
	n.enforce(newTagChange("client", "restored"))
}

// No host is pending for a tenant without ports, so only the gateways show that the controller is cut off.
func TestControllerThatIsCutFromTheServersLeavesAWaitToAnother(t *testing.T) {
	c := startCluster(t, devcluster.Size{Hosts: 2})
	c.partitionProcess("controller-1", inventory.Frontend, inventory.Gateway)
	written := (&tenant{cluster: c, name: "acme"}).enforce(newTenantCreation(ipv4.subnet))
	isolated := c.newPinnedClient("controller-1", time.Second)
	c.waitUntil(func(t *assert.CollectT) {
		request := &fathomv1.WaitForVersionRequest{TenantId: written.TenantId, Version: written.Version}
		require.ErrorContains(t, getError(isolated.WaitForVersion(c.t.Context(), request)), "no frontend answers this controller")
	})
}

// A frontend keeps the standby connection of a dead host for minutes, and with it a certificate of the previous CA.
func TestFencedHostWithAStandbyConnectionBlocksNoReplacementOfTheCA(t *testing.T) {
	c := startCluster(t, devcluster.Size{Hosts: 2})
	c.waitUntil(func(t *assert.CollectT) {
		const metricName = "fathom_frontend_standby_connections"
		require.EqualValues(t, 2, c.getMetric(t, "frontend-1", metricName)+c.getMetric(t, "frontend-2", metricName))
	})
	c.partitionRoles(inventory.Frontend, inventory.Simhost)
	c.runCommand(0, "host", "fence", "host-1", "--stopped")
	c.runCommand(0, "host", "fence", "host-2", "--stopped")
	for _, step := range []string{"add", "activate", "retire"} {
		c.runCommand(0, "certificate", "ca", step, "--timeout", "30s")
	}
}

func TestGatewaysRestartFromEachOther(t *testing.T) {
	l := startCluster(t, devcluster.Size{}).startTraffic()
	l.kill(l.ListNames(inventory.Controller)...)
	l.kill(l.ListNames(inventory.Frontend)...)
	for _, name := range l.ListNames(inventory.Gateway) {
		l.kill(name)()
	}
	l.requireNoLoss(l.waitForPaths())
}

func TestRestartedAgentKeepsItsFlowsWhileAllGatewaysAreBehind(t *testing.T) {
	l := startCluster(t, devcluster.Size{}).startTraffic()
	n := l.tenants[0]
	l.requireProgress()
	l.partitionRoles(inventory.Gateway, inventory.Controller, inventory.Frontend)
	added := n.write(newPortCreation("added", n.clientHost)).Results[0].GetPort()
	l.crashAndRestartAgent(n.clientHost)
	l.waitUntil(func(t *assert.CollectT) { require.Contains(t, l.getSimulatedHost(t, n.clientHost).PortIds, added.Id) })
	startTime := l.connections[0].waitForPath(n.server, n.path)
	l.connections[0].waitForSends(startTime + int64(time.Second))
	l.connections[0].requireNoLoss(startTime, n.server)
}
