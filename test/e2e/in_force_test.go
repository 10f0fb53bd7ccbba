package e2e

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	simv1 "fathom.example/fathom/api/fathom/sim/v1"
	fathomv1 "fathom.example/fathom/api/fathom/v1"
	"fathom.example/fathom/internal/harness/devcluster"
	"fathom.example/fathom/internal/harness/devcluster/inventory"
	"fathom.example/fathom/internal/harness/history"
)

var hostCrash = &simv1.HostFault{Crashed: true}

// startTrackedTenant returns a tenant with an idle third port on its spare host, in a cluster whose hosts are all tracked.
func startTrackedTenant(t *testing.T) *tenant {
	c := startCluster(t, devcluster.Size{})
	hosts := c.newPlacement(0, directPath)
	n := c.createTenant("tracked", hosts, append(newHTTPOnlyPolicy(), newPortCreation("idle", hosts.spareHost))...)
	c.waitUntilHostsAreTracked()
	return n
}

// requireNotInForce requires that a wait of a second, which outlasts the listing of a silent session, ends with pending hosts.
func (c *cluster) requireNotInForce(written *fathomv1.WriteResponse, pendingHosts ...uint32) {
	c.t.Helper()
	c.waitForPendingHosts(written, pendingHosts...)
	response, err := c.api.WaitForVersion(c.t.Context(), &fathomv1.WaitForVersionRequest{
		TenantId: written.TenantId, Version: written.Version, TimeoutMs: uint32(time.Second.Milliseconds()), WaitForUnreachableHosts: true,
	})
	require.NoError(c.t, err)
	require.False(c.t, response.InForce)
}

func TestDeadHostBlocksOnlyTheChangesOfItsOwnPorts(t *testing.T) {
	n := startTrackedTenant(t)
	connection := n.openConnection(80)
	n.setHostFault(hostCrash, n.spareHost)
	n.enforce(newRuleDeletion("http"))
	requireNoDelivery(history.Now(), connection)

	n.requireNotInForce(n.write(newAddressChange("idle", n.getAddress(99))), n.spareHost)
	n.requireNotInForce(n.write(newRuleCreation("later", "allow", 50, "1000")), n.spareHost)
	n.enforce(newPortMove("idle", n.serverHost))
}

func TestStalePairBlocksAWaitUntilOneOfItsHostsReturns(t *testing.T) {
	n := startTrackedTenant(t)
	connection := n.openConnection(80)
	n.setHostFault(controlPartition, n.clientHost, n.serverHost)
	revocation := n.write(newRuleDeletion("http"))
	n.requireNotInForce(revocation, n.clientHost, n.serverHost)
	connection.requireNoLoss(0, n.server)

	n.setHostFault(nil, n.serverHost)
	n.waitUntilInForce(revocation)
	requireNoDelivery(history.Now(), connection)
}

func TestHostThatMissesAFrontendRestartBlocksItsTenant(t *testing.T) {
	n := startTrackedTenant(t)
	connection := n.openConnection(80)
	n.setHostFault(controlPartition, n.clientHost, n.serverHost)
	n.kill(n.ListNames(inventory.Frontend)...)()
	revocation := n.write(newRuleDeletion("http"))
	n.requireNotInForce(revocation, n.clientHost, n.serverHost)
	connection.requireNoLoss(0, n.server)

	n.setHostFault(nil, n.clientHost, n.serverHost)
	n.waitUntilHostsAreTracked()
	n.setHostFault(hostCrash, n.spareHost)
	n.enforce(newRuleCreation("later", "allow", 50, "1000"))
}

func TestPausedServerMakesAWaitNeedEveryHostsReport(t *testing.T) {
	t.Parallel()
	for _, server := range []string{"gateway-1", "frontend-1"} {
		t.Run(server, func(t *testing.T) {
			n := startTrackedTenant(t)
			resume := n.pause(server)
			n.enforce(newRuleCreation("first", "allow", 50, "1000"))
			n.setHostFault(hostCrash, n.spareHost)
			written := n.write(newRuleCreation("second", "allow", 50, "1001"))
			response, err := n.api.WaitForVersion(t.Context(), &fathomv1.WaitForVersionRequest{
				TenantId: n.id, Version: written.Version, TimeoutMs: uint32(time.Second.Milliseconds()),
			})
			require.NoError(t, err)
			require.Contains(t, response.PendingHosts, formatHostName(n.spareHost))

			resume()
			n.waitUntilInForce(written)
		})
	}
}

func TestRestartedControllersLearnWhichDeadHostsAreHarmless(t *testing.T) {
	n := startTrackedTenant(t)
	n.setHostFault(hostCrash, n.spareHost)
	n.kill(n.ListNames(inventory.Controller)...)()
	n.enforce(newRuleDeletion("http"))
	n.requireNotInForce(n.write(newAddressChange("idle", n.getAddress(99))), n.spareHost)
}

func TestDrainedHostCanBeShutDownAsSoonAsItsWaitReturns(t *testing.T) {
	n := startTrackedTenant(t)
	n.runCommand(0, "host", "cordon", formatHostName(n.spareHost))
	n.enforce(newPortMove("idle", n.serverHost))
	n.setHostFault(hostCrash, n.spareHost)
	n.waitUntil(func(t *assert.CollectT) {
		require.NoError(t, getError(n.api.DeleteHost(n.t.Context(), &fathomv1.DeleteHostRequest{Name: formatHostName(n.spareHost)})))
	})
}
