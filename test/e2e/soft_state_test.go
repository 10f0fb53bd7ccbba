package e2e

import (
	"testing"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	fathomv1 "fathom.example/fathom/api/fathom/v1"
	"fathom.example/fathom/internal/harness/devcluster"
	"fathom.example/fathom/internal/harness/devcluster/inventory"
)

func TestHostsThatMissARestoreStayPendingAcrossRestarts(t *testing.T) {
	c := startCluster(t, devcluster.Size{})
	n := c.createTenant("restored", c.newPlacement(0, directPath))
	c.runCommand(0, "cluster", "backup", backupFileName)
	// No controller knows after the restore that these two hosts hold the tenant.
	others := c.newPlacement(1, directPath)
	n.enforce(newPortCreation("discarded-1", others.clientHost), newPortCreation("discarded-2", others.serverHost))
	c.setHostFault(controlPartition, others.clientHost, others.serverHost)
	c.restoreBackup()
	c.kill(c.ListNames(inventory.Frontend)...)()
	denial := n.write(newRuleCreation("no-ssh", "deny", 100, "22"))
	c.waitForPendingHosts(denial, others.clientHost, others.serverHost)

	// A host that has left the discarded state is never pending for that reason again.
	c.setHostFault(nil, others.clientHost)
	c.waitForPendingHosts(denial, others.serverHost)
	c.setHostFault(controlPartition, others.clientHost)
	restartFrontends := c.kill(c.ListNames(inventory.Frontend)...)
	c.kill(c.ListNames(inventory.Controller)...)()
	restartFrontends()
	c.waitForPendingHosts(denial, others.serverHost)

	c.setHostFault(nil, others.serverHost)
	c.waitUntilInForce(denial)
}

func TestHostViewNeverComesFromAnAbandonedSession(t *testing.T) {
	c := startCluster(t, devcluster.Size{})
	n := c.createTenant("moved", c.newPlacement(0, directPath))
	abandoned := c.getHost(t, n.clientHost).Frontend
	// The first frontend never learns that the host has left it.
	c.dropPackets(abandoned, "ip daddr $process ip saddr "+c.getProcess("simhost-1").IP.String(),
		"ip saddr $process ip daddr "+c.getProcess("simhost-1").IP.String())
	change := n.write(newRuleCreation("no-ssh", "deny", 100, "22"))
	n.waitUntilInForce(change, "client")
	var current *fathomv1.GetHostResponse
	c.waitUntil(func(t *assert.CollectT) {
		current = c.getHost(t, n.clientHost)
		require.Len(t, current.Tenants, 1)
	})
	require.Equal(t, change.Version, current.Tenants[0].AppliedVersion)

	c.setHostFault(controlPartition, n.clientHost)
	requireNoOlderView := func() {
		host := c.getHost(t, n.clientHost)
		require.False(t, host.Connected)
		require.Empty(t, host.Tenants)
	}
	restart := c.kill(current.Frontend)
	requireNoOlderView()
	restart()
	requireNoOlderView()

	c.kill(c.ListNames(inventory.Frontend)...)
	change = n.write(newRuleCreation("no-telnet", "deny", 100, "23"))
	_, err := c.newPinnedClient("controller-1", 3*maxTransitTime).WaitForVersion(t.Context(),
		&fathomv1.WaitForVersionRequest{TenantId: change.TenantId, Version: change.Version})
	require.Equal(t, connect.CodeUnavailable, connect.CodeOf(err),
		"a controller without frontends learns nothing more of hosts")
}
