package e2e

import (
	"fmt"
	"os"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	fathomv1 "fathom.example/fathom/api/fathom/v1"
	"fathom.example/fathom/internal/devcluster"
	"fathom.example/fathom/internal/history"
	"fathom.example/fathom/internal/inventory"
)

const backupFileName = "backup"

// restoreBackup follows the operator's procedure. It disables the checker, which does not model a restore.
func (c *cluster) restoreBackup() {
	c.t.Helper()
	c.recording.hasRestore = true
	restart, directory := c.kill(c.ListNames(inventory.Controller)...), c.getDataDirectory("controller-1")
	require.NoError(c.t, os.RemoveAll(directory))
	c.runCommand(0, "cluster", "restore", backupFileName, "--credentials", "controller-1", "--data-dir", directory)
	restart()
}

func (n *tenant) writeUntilVersion(version uint64) {
	for last := (&fathomv1.WriteResponse{}); last.Version < version; {
		if last = n.write(newRuleCreation(fmt.Sprint("rule-", version, "-", last.Version), "deny", 100, "22")); last.Version == version {
			n.waitUntilInForce(last)
		}
	}
}

func TestHostsConvergeAfterARestore(t *testing.T) {
	l := startCluster(t, devcluster.Size{}).startTraffic()
	for _, n := range l.tenants {
		n.writeUntilVersion(100)
	}
	l.runCommand(0, "cluster", "backup", backupFileName)

	discardedTenant := l.createTenant("discarded", l.tenants[1].placement)
	discardedFlows := []*flow{discardedTenant.openConnection(80)}
	discardedIDs := []uint64{discardedTenant.id, discardedTenant.client.Id, discardedTenant.server.Id}
	var addressFlows []*flow
	for _, n := range l.tenants {
		discarded := n.bootVM(newPortCreation("discarded", n.serverHost, n.getAddress(30)))
		n.enforce(newRuleCreation("https", "allow", 100, "443"))
		n.writeUntilVersion(150)
		addressFlow := n.startFlow(n.newFlow(n.client, n.getAddress(30), 80))
		addressFlow.waitForPath(discarded, n.path)
		addressFlows, discardedFlows, discardedIDs = append(addressFlows, addressFlow), append(discardedFlows, n.openConnection(443)), append(discardedIDs, discarded.Id)
	}

	// One host misses the restore, and keeps sending with discarded versions and IDs.
	absentHost := l.tenants[1].clientHost
	l.setHostFault(controlPartition, absentHost)
	l.restoreBackup()
	recreated := (&tenant{cluster: l.cluster, name: discardedTenant.name}).write(
		newTenantCreation(ipv4.subnet), newPortCreation("server", discardedTenant.serverHost, discardedTenant.server.Addresses...))
	l.waitUntilInForce(recreated)
	require.NotContains(t, discardedIDs, recreated.TenantId)
	l.connections[1].requireNoLoss(0, l.tenants[1].server)
	l.setHostFault(nil, absentHost)

	// No write is needed for the hosts to converge.
	for _, n := range l.tenants {
		restored, err := l.api.GetTenant(t.Context(), &fathomv1.GetTenantRequest{Name: n.name})
		require.NoError(t, err)
		require.Greater(t, restored.Version, uint64(150))
		l.waitUntilInForce(&fathomv1.WriteResponse{TenantId: n.id, Version: restored.Version})
	}
	requireNoDelivery(history.Now(), append(discardedFlows, addressFlows...)...)
	discardedFlows[0].requireIsolation(discardedTenant.id)
	for index, n := range l.tenants {
		successor := n.bootVM(newPortCreation("discarded", n.serverHost, n.getAddress(30)))
		addressFlows[index].waitForPath(successor, n.path)
		for _, portID := range append(n.getSimulatedHost(t, n.clientHost).PortIds, n.getSimulatedHost(t, n.serverHost).PortIds...) {
			require.NotContains(t, discardedIDs, portID)
		}
	}
	l.requireNoLoss(0)
	l.requireMonotonicReports()
}

func TestRestoreUndoesMovesAndDeletions(t *testing.T) {
	l := startCluster(t, devcluster.Size{}).startTraffic()
	deleted := l.createTenant("deleted", l.tenants[1].placement)
	deletedConnection := deleted.openConnection(80)
	l.runCommand(0, "cluster", "backup", backupFileName)
	deleted.enforce(newTenantDeletion())
	for _, n := range l.tenants {
		n.enforce(newPortMove("server", n.spareHost), newPortDeletion("client"))
	}
	l.restoreBackup()

	deletedConnection.waitForPath(deleted.server, deleted.path)
	l.requireNoLoss(l.waitForPaths())
	for _, n := range l.tenants {
		l.waitUntil(func(t *assert.CollectT) { require.Empty(t, n.getSimulatedHost(t, n.spareHost).PortIds) })
	}
	l.requireEnforcement()
	l.requireMonotonicReports()
}

func TestTrafficResumesAfterARestoreFromBeforeAKeyRotation(t *testing.T) {
	l := startCluster(t, devcluster.Size{}).startTraffic()
	l.runCommand(0, "cluster", "backup", backupFileName)
	l.rotateKey()
	l.restoreBackup()
	l.requireProgress()
	convergenceTime := l.waitForPaths()
	l.rotateKey()
	l.requireNoLoss(convergenceTime)
}
