package e2e

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	fathomv1 "fathom.example/fathom/api/fathom/v1"
	"fathom.example/fathom/internal/base/containment"
	"fathom.example/fathom/internal/harness/devcluster/inventory"
	"fathom.example/fathom/internal/harness/history"
	"fathom.example/fathom/internal/model"
)

// waitForRepairs waits until no server lists a lasting failure.
func (n *tenant) waitForRepairs() {
	n.t.Helper()
	n.waitForFailures(containment.StageReplica, 0)
	n.waitForFailures(containment.StagePort, 0)
}

func TestWithheldPortIsNotInForceAfterItsHostsSessionEnds(t *testing.T) {
	t.Parallel()
	for _, site := range []containment.Site{containment.SitePort, containment.SitePortTable} {
		t.Run(string(site), func(t *testing.T) {
			l, failing, connection := startClusterWithPanics(t, gatewayPath)
			connection.stop()
			l.waitUntilHostsAreTracked()
			removePanics := failing.injectPanics(l.ListNames(inventory.Frontend), site)
			written := failing.write(newPortCreation("new", failing.spareHost))
			isInForce := make(chan bool, 1)
			go func() { // This wait spans the failure and its repair.
				response, _ := l.api.WaitForVersion(t.Context(), &fathomv1.WaitForVersionRequest{
					Tenant: failing.name, Version: written.Version, TimeoutMs: uint32(waitTimeout.Milliseconds()),
				})
				isInForce <- response.GetInForce()
			}()
			failing.requireFailedWait(written, "new")
			l.requireNewVMsAnswer() // The host's claims now cover the position of the write.

			l.setHostFault(hostCrash, failing.spareHost)
			removePanics()
			failing.write(newTagChange("client", "changed")) // A quarantined tenant is loaded again after a change.
			failing.waitForRepairs()
			failing.requireFailedWait(written, "new")
			failing.requireFailedWait(written)
			require.False(t, <-isInForce)

			l.setHostFault(nil, failing.spareHost)
			failing.waitUntilInForce(written, "new")
			failing.waitUntilInForce(written)
		})
	}
}

func TestRevocationThatPanicsIsNotInForceWhileAStalePairCarriesItsFlow(t *testing.T) {
	l, failing, connection := startClusterWithPanics(t, directPath)
	l.waitUntilHostsAreTracked()
	l.setHostFault(controlPartition, failing.clientHost, failing.serverHost)
	failing.injectPanics(l.ListNames(inventory.Gateway, inventory.Frontend), containment.SiteChange)
	revocation := failing.write(newRuleDeletion("http"))
	failing.requireFailedWait(revocation)
	failing.waitForRepairs()
	l.requireNotInForce(revocation, failing.clientHost, failing.serverHost)
	connection.requireNoLoss(0, failing.server)

	l.setHostFault(nil, failing.clientHost, failing.serverHost)
	failing.waitUntilInForce(revocation)
	requireNoDelivery(history.Now(), connection)
}

func TestQuarantineSurvivesARestartFromPeers(t *testing.T) {
	l, failing, connection := startClusterWithPanics(t, directPath)
	l.waitUntilHostsAreTracked()
	servers := l.ListNames(inventory.Gateway, inventory.Frontend)
	removePanics := failing.injectPanics(servers, containment.SiteChange, containment.SiteSnapshotTenant)
	revocation := failing.write(newRuleDeletion("http"))
	failing.waitForFailures(containment.StageReplica, len(servers))
	connection.stop()
	restartControllers := l.kill(l.ListNames(inventory.Controller)...)
	for _, name := range servers {
		l.terminate(name)()
	}
	require.NotContains(t, l.getSimulatedHost(t, failing.serverHost).PortIds, failing.server.Id)

	restartControllers()
	failing.requireFailedWait(revocation)
	l.requireNewVMsAnswer()
	removePanics()
	failing.enforce(newRuleCreation("again", "allow", 1, "81"))
	failing.openConnection(81)
	requireNoDelivery(history.Now(), failing.startFlow(failing.newServerFlow(80)))
	l.requireNoLoss(0)
}

func TestHintedPortIsNotInForceWhileItsFrontendHasQuarantinedTheTenant(t *testing.T) {
	l, failing, connection := startClusterWithPanics(t, gatewayPath)
	connection.stop()
	primary := l.getHost(t, failing.spareHost).Frontend
	removePanics := failing.injectPanics([]string{primary}, containment.SiteChange, containment.SiteSnapshotTenant)
	repair := l.blockSessions(failing.spareHost)
	written := failing.write(newPortCreation("hinted", failing.spareHost))
	port := written.Results[0].GetPort()
	l.waitUntil(func(t *assert.CollectT) {
		require.Contains(t, l.getSimulatedHost(t, failing.spareHost).PortIds, port.Id)
	})
	repair()
	failing.requireFailedWait(written, "hinted")

	deletion := failing.write(newPortDeletion("hinted"))
	removePanics()
	failing.write(newTagChange("client", "changed"))
	failing.waitUntilInForce(deletion)
	l.waitUntil(func(t *assert.CollectT) {
		require.NotContains(t, l.getSimulatedHost(t, failing.spareHost).PortIds, port.Id)
	})
}

func TestRepairOfAQuarantineKeepsDeadHostsTracked(t *testing.T) {
	l, failing, connection := startClusterWithPanics(t, gatewayPath)
	connection.stop()
	other := l.createTenant("other", failing.placement, newPortCreation("idle", failing.spareHost))
	l.waitUntilHostsAreTracked()
	l.setHostFault(hostCrash, failing.spareHost)
	other.enforce(newRuleCreation("before", "allow", 50, "1000"))
	frontends := l.ListNames(inventory.Frontend)
	failing.injectPanics(frontends, containment.SiteChange)
	failing.write(newTagChange("client", "changed"))
	failing.waitForFailures(containment.StageReplica, len(frontends))
	failing.waitForRepairs()
	other.enforce(newRuleCreation("after", "allow", 50, "1001"))
}

func TestHostDoesNotReportTheVersionOfAWithheldPort(t *testing.T) {
	l, failing, connection := startClusterWithPanics(t, directPath)
	removePanics := failing.injectPanics(l.ListNames(inventory.Frontend), containment.SitePort)
	written := failing.write(newPortCreation("new", failing.serverHost))
	failing.requireFailedWait(written, "new")
	failing.requireFailedWait(failing.write(newRuleCreation("unrelated", "allow", 1, "81")))
	tenants := l.getHost(t, failing.serverHost).GetTenants()
	index := slices.IndexFunc(tenants, func(held *fathomv1.HostTenant) bool { return held.TenantId == failing.id })
	require.Less(t, tenants[index].GetAppliedVersion(), written.Version)
	removePanics()
	failing.waitUntilInForce(written, "new")
	connection.requireNoLoss(0, failing.server)
}

func TestReplicasKeepTheirStateAfterAPanicInShardZero(t *testing.T) {
	l, other, connection := startClusterWithPanics(t, gatewayPath)
	l.waitUntilHostsAreTracked() // The server list then takes no further version.
	servers := l.ListNames(inventory.Gateway, inventory.Frontend)
	written, err := l.api.UpdateHost(t.Context(), &fathomv1.UpdateHostRequest{Name: formatHostName(other.spareHost), Cordoned: new(false)})
	require.NoError(t, err)
	l.injectShardPanics(model.SystemShard, servers, containment.SiteRegistry.AtVersion(written.Version+1))
	removeLoadPanics := l.injectShardPanics(model.SystemShard, servers, containment.SiteSnapshotLoad)
	_, err = l.api.UpdateHost(t.Context(), &fathomv1.UpdateHostRequest{Name: formatHostName(other.spareHost), Cordoned: new(true)})
	require.NoError(t, err)
	for _, name := range servers {
		l.waitForMatchingProblem("%s has an internal error in stage registry for shard 0", name)
		l.waitUntil(func(t *assert.CollectT) {
			require.Greater(t, l.getMetric(t, name, "fathom_contained_errors_total"), 1.0)
		})
	}
	created := other.write(newPortCreation("new", other.serverHost))
	other.requireFailedWait(created, "new")
	other.requireFailedWait(created)

	removeLoadPanics()
	other.waitUntilInForce(created, "new")
	connection.requireNoLoss(0, other.server)
	l.requireNoLoss(0)
}
