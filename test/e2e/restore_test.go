package e2e

import (
	"fmt"
	"os"
	"os/exec"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	simv1 "fathom.example/fathom/api/fathom/sim/v1"
	fathomv1 "fathom.example/fathom/api/fathom/v1"
	"fathom.example/fathom/internal/harness/devcluster"
	"fathom.example/fathom/internal/harness/devcluster/inventory"
	"fathom.example/fathom/internal/harness/history"
)

const backupFileName = "backup"

// takeBackup lets the checker model the restore of this backup.
func (c *cluster) takeBackup() {
	c.t.Helper()
	startTime := history.Now()
	c.runCommand(0, "cluster", "backup", backupFileName)
	c.recording.restore = &simv1.Restore{BackupStartTime: startTime, BackupEndTime: history.Now()}
}

func (c *cluster) restoreBackup() { c.restoreBackupOn(c.ListNames(inventory.Controller)...) }

// restoreBackupOn follows the operator's procedure.
func (c *cluster) restoreBackupOn(controllers ...string) {
	c.t.Helper()
	c.recording.markNewEpoch()
	restart := c.kill(controllers...)
	directory := c.getDataDirectory("controller-1")
	arguments := []string{"cluster", "restore", backupFileName, "--credentials", "controller-1", "--data-dir", directory}
	unconfirmed := exec.Command(c.Command[0], arguments...)
	unconfirmed.Dir = c.Directory
	output, err := unconfirmed.CombinedOutput()
	require.Error(c.t, err)
	require.Contains(c.t, string(output), "--accept-lost-revocations")
	if os.Rename(directory, directory+".old") == nil {
		arguments = append(arguments, "--revocations-from", directory+".old")
	} else {
		arguments = append(arguments, "--accept-lost-revocations")
	}
	printed := c.runCommand(0, arguments...)
	if restore := c.recording.restore; restore != nil {
		restore.Time = history.Now()
		restore.Epoch = uint64(printed["epoch"].(float64))
		c.recording.AddEvent(&simv1.Event{Event: &simv1.Event_Restore{Restore: restore.CloneVT()}})
	}
	restart()
}

func (n *tenant) writeUntilVersion(version uint64) {
	for last := (&fathomv1.WriteResponse{}); last.Version < version; {
		last = n.write(newRuleCreation(fmt.Sprint("rule-", version, "-", last.Version), "deny", 100, "22"))
		if last.Version == version {
			n.waitUntilInForce(last)
		}
	}
}

func TestHostsConvergeAfterARestore(t *testing.T) {
	l := startCluster(t, devcluster.Size{}).startTraffic()
	for _, n := range l.tenants {
		n.writeUntilVersion(100)
	}
	l.takeBackup()

	discardedTenant := l.createTenant("discarded", l.tenants[1].placement)
	discardedTenantFlow := discardedTenant.openConnection(80)
	discardedIDs := []uint64{discardedTenant.id, discardedTenant.client.Id, discardedTenant.server.Id}
	var addressFlows, discardedFlows []*flow
	for _, n := range l.tenants {
		discarded := n.bootVM(newPortCreation("discarded", n.serverHost, n.getAddress(30)))
		n.enforce(newRuleCreation("https", "allow", 100, "443"))
		n.writeUntilVersion(150)
		addressFlow := n.startFlow(n.newFlow(n.client, n.getAddress(30), 80))
		addressFlow.waitForPath(discarded, n.path)
		addressFlows = append(addressFlows, addressFlow)
		discardedFlows = append(discardedFlows, n.openConnection(443))
		discardedIDs = append(discardedIDs, discarded.Id)
	}

	// One host misses the restore, and keeps sending with discarded versions and IDs.
	absentHost := l.tenants[1].clientHost
	l.setHostFault(controlPartition, absentHost)
	l.restoreBackup()
	recreated := (&tenant{cluster: l.cluster, name: discardedTenant.name}).write(
		newTenantCreation(ipv4.subnet), newPortCreation("server", discardedTenant.serverHost,
			discardedTenant.server.Addresses...))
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
	convergenceTime := history.Now()
	requireNoDelivery(convergenceTime, append(discardedFlows, addressFlows...)...)
	// The restore removes this flow's VM, so the flow need not keep sending.
	for _, packet := range discardedTenantFlow.listExchanges(t, convergenceTime, history.Now()) {
		require.Empty(t, packet.requests, "packet of the discarded tenant")
	}
	discardedTenantFlow.requireIsolation(discardedTenant.id)
	for index, n := range l.tenants {
		successor := n.bootVM(newPortCreation("discarded", n.serverHost, n.getAddress(30)))
		addressFlows[index].waitForPath(successor, n.path)
		for _, portID := range append(n.getSimulatedHost(t, n.clientHost).PortIds,
			n.getSimulatedHost(t, n.serverHost).PortIds...) {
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
	l.takeBackup()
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
	l.takeBackup()
	l.rotateKey()
	l.restoreBackup()
	l.requireProgress()
	convergenceTime := l.waitForPaths()
	l.rotateKey()
	l.requireNoLoss(convergenceTime)
}

func TestRestoreDefaultsToTheMembersOfTheBackup(t *testing.T) {
	l := startCluster(t, devcluster.Size{}).startTraffic()
	added := l.addProcess(inventory.Controller)
	l.kill("controller-3")
	l.runCommand(0, "cluster", "replace", "controller-3", added.Name+"="+added.Address.String(), "--from",
		"controller-1", "--credentials", added.Name)
	l.startProcesses(added.Name)
	members := []string{"controller-1", "controller-2", added.Name}
	l.waitForBalancedVoters(members...)
	l.takeBackup()

	l.kill(members...)
	for _, name := range members {
		require.NoError(t, os.RemoveAll(l.getDataDirectory(name)))
	}
	l.restoreBackupOn(members...)
	l.waitForBalancedVoters(members...)
	l.requireProgress()
	l.requireNoLoss(0)
}

func TestRecoveryFromOneSurvivorLosesNoPacket(t *testing.T) {
	l := startCluster(t, devcluster.Size{}).startTraffic()
	l.recording.markNewEpoch()
	restartSurvivor := l.kill("controller-1")
	l.requireProgress()
	l.kill("controller-2", "controller-3")
	l.runCommand(0, "cluster", "recover", "--data-dir", l.getDataDirectory("controller-1"), "--survivors",
		"controller-1")
	restartSurvivor()
	l.requireProgress()

	// The abandoned controllers were a majority of the old epoch.
	require.NoError(t, l.Start("controller-2", "controller-3"))
	l.requireUnavailable("controller-2", "controller-3")
	l.requireNewVMsAnswer()
	l.requireNoLoss(0)
	l.requireEnforcement()
	l.requireMonotonicReports()
}
