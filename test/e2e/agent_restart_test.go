package e2e

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	simv1 "fathom.example/fathom/api/fathom/sim/v1"
	"fathom.example/fathom/internal/harness/devcluster"
	"fathom.example/fathom/internal/harness/devcluster/inventory"
	"fathom.example/fathom/internal/harness/history"
)

func TestRestartedAgentsForwardWithoutAControlPlane(t *testing.T) {
	l := startCluster(t, devcluster.Size{}).startTraffic()
	restartControlPlane := l.killControlPlane()
	l.kill(l.ListNames(inventory.Simhost)...)()

	var denied []*flow
	for index, n := range l.tenants {
		l.connections[index] = n.startFlow(n.newServerFlow(80))
		denied = append(denied, n.startFlow(n.newServerFlow(22)))
	}
	requireNoDelivery(0, denied...)
	for index, n := range l.tenants {
		require.Equal(t, []history.Path{history.PathGateway}, listPaths(l.connections[index].requireNoLoss(0, n.server)))
		require.Empty(t, n.getSimulatedHost(t, n.clientHost).ReportedVersions)
	}

	restartControlPlane()
	l.requireNoLoss(0)
	l.requireEnforcement()
}

// The frontend that the host can reach has a replica from before the host's last report.
func TestAgentWithAnOldDiskReportsNothingWithoutAQuorum(t *testing.T) {
	t.Parallel()
	for name, disk := range map[string]simv1.DiskFault{
		"old":   simv1.DiskFault_DISK_FAULT_ROLLBACK,
		"empty": simv1.DiskFault_DISK_FAULT_WIPE,
	} {
		t.Run(name, func(t *testing.T) {
			c := startCluster(t, devcluster.Size{})
			n := c.createTenant("acme", c.newPlacement(0, gatewayPath))
			connection := n.openConnection(80)
			require.NoError(t, getError(c.getSimulator(n.serverHost).SnapshotDisk(t.Context(),
				&simv1.SnapshotDiskRequest{Hosts: []uint32{n.serverHost}})))
			healFeed := c.dropPackets("frontend-2", dialedInput)
			healSessions := c.dropPackets("frontend-2", "ip daddr $process")
			n.enforce(newRuleDeletion(defaultRuleName))
			revocationTime := history.Now()

			restartControllers := c.kill(c.ListNames(inventory.Controller)...)
			c.kill("frontend-1")
			c.setHostFault(&simv1.HostFault{Crashed: true, Disk: disk}, n.serverHost)
			c.setHostFault(nil, n.serverHost)
			healSessions()
			c.waitUntil(func(t *assert.CollectT) {
				require.Positive(t, c.getMetric(t, "frontend-2", "fathom_frontend_waiting_sessions"))
			})
			requireNoDelivery(revocationTime, connection)
			c.requireMonotonicReports()

			healFeed()
			restartControllers()
			n.enforce(newRuleCreation("http", "allow", 100, "80"))
			connection.requireNoLoss(history.Now(), n.server)
		})
	}
}

// requireMonotonicReports requires that no host has reported a version below an earlier one of the same tenant.
func (c *cluster) requireMonotonicReports() {
	c.t.Helper()
	read, err := c.readRecords()
	require.NoError(c.t, err)
	require.NotEmpty(c.t, read.reports)
	versions := map[history.Report]uint64{}
	for _, report := range read.reports {
		key := history.Report{TenantID: report.TenantID, Host: report.Host}
		require.GreaterOrEqual(c.t, report.Version, versions[key], "%+v", report)
		versions[key] = report.Version
	}
}
