package e2e

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	fathomv1 "fathom.example/fathom/api/fathom/v1"
	"fathom.example/fathom/internal/base/containment"
	"fathom.example/fathom/internal/harness/devcluster"
	"fathom.example/fathom/internal/harness/devcluster/inventory"
	"fathom.example/fathom/internal/harness/history"
)

// panicDirectoryVariable names a directory in which the file SERVER.SITE.TENANT_ID makes that server panic there.
const panicDirectoryVariable = "FATHOM_TEST_PANIC_DIRECTORY"

func isPanicDirectory(variable string) bool {
	return strings.HasPrefix(variable, panicDirectoryVariable)
}

func formatPanicFileName(server string, site containment.Site, tenantID uint64) string {
	return fmt.Sprint(server, ".", site, ".", tenantID)
}

// installPanicInjector is called in each process that the test binary runs as.
func installPanicInjector() {
	directory, index := os.Getenv(panicDirectoryVariable), slices.Index(os.Args, "--credentials")
	if directory == "" || index < 0 {
		return
	}
	containment.SetInjectorForTest(func(site containment.Site, tenantID uint64) bool {
		_, err := os.Stat(filepath.Join(directory, formatPanicFileName(filepath.Base(os.Args[index+1]), site, tenantID)))
		return err == nil
	})
}

// startClusterWithPanics returns a load, and a further tenant on path with an open connection to port 80.
func startClusterWithPanics(t *testing.T, path packetPath) (*load, *tenant, *flow) {
	t.Parallel()
	// All tenants share one shard, and so its tables.
	processes, err := devcluster.Create(filepath.Join(t.ArtifactDir(), "cluster"), addSizeDefaults(devcluster.Size{TenantShardCount: 1}))
	require.NoError(t, err)
	environment := []string{panicDirectoryVariable + "=" + processes.Directory}
	processes.ExtraEnvironment = map[inventory.Role][]string{inventory.Frontend: environment, inventory.Gateway: environment}
	c := startCreatedCluster(t, processes)
	l := c.startTraffic()
	failing := c.createTenant("failing", c.newPlacement(0, path), newHTTPOnlyPolicy()...)
	return l, failing, failing.openConnection(80)
}

func (n *tenant) injectPanics(servers []string, sites ...containment.Site) (remove func()) {
	var paths []string
	for _, server := range servers {
		for _, site := range sites {
			paths = append(paths, filepath.Join(n.Directory, formatPanicFileName(server, site, n.id)))
			require.NoError(n.t, os.WriteFile(paths[len(paths)-1], nil, 0o600))
		}
	}
	return func() {
		for _, path := range paths {
			require.NoError(n.t, os.Remove(path))
		}
	}
}

// waitForFailures waits until the status names the tenant in stage for serverCount servers, and names no other tenant.
func (n *tenant) waitForFailures(stage containment.Stage, serverCount int) {
	n.t.Helper()
	n.waitUntil(func(t *assert.CollectT) {
		problems := slices.DeleteFunc(n.getStatus(t, n.api).Problems, func(problem string) bool {
			return !strings.Contains(problem, "internal error in stage "+string(stage))
		})
		require.Len(t, problems, serverCount)
		for _, problem := range problems {
			require.Contains(t, problem, "for tenant "+n.name)
		}
	})
}

func (n *tenant) requireFailedWait(written *fathomv1.WriteResponse, portNames ...string) {
	n.t.Helper()
	request := &fathomv1.WaitForVersionRequest{Tenant: n.name, Version: written.Version, Ports: portNames, TimeoutMs: 1000}
	response, err := n.api.WaitForVersion(n.t.Context(), request)
	require.False(n.t, response.GetInForce())
	if err != nil {
		require.Equal(n.t, connect.CodeFailedPrecondition, connect.CodeOf(err), "%v", err)
	}
}

func TestChangeThatPanicsEverywhereHarmsOnlyItsTenant(t *testing.T) {
	l, failing, connection := startClusterWithPanics(t, directPath)
	servers := l.ListNames(inventory.Gateway, inventory.Frontend)
	stopWrites := l.startWrites()
	removePanics := failing.injectPanics(servers, containment.SitePortTable)
	written := failing.write(newRuleDeletion("http"), newPortCreation("new", failing.spareHost))
	failing.requireFailedWait(written)
	failing.requireFailedWait(written, "new")
	failing.waitForFailures(containment.StageReplica, len(servers))
	for _, port := range []*fathomv1.Port{failing.client, failing.server} { // Their direct rules end with them.
		failing.waitUntil(func(t *assert.CollectT) {
			require.NotContains(t, failing.getSimulatedHost(t, parseHostName(port.Host)).PortIds, port.Id)
		})
	}

	for _, name := range servers {
		l.terminate(name)()
	}
	failing.waitForFailures(containment.StageReplica, len(servers))
	failing.requireFailedWait(written)
	l.requireNewVMsAnswer()

	removePanics()
	connection.stop()
	failing.enforce(newRuleCreation("again", "allow", 1, "81"))
	failing.openConnection(81)
	l.waitUntilHealthy()
	stopWrites()
	l.requireNoLoss(0)
	l.requireEnforcement()
}

func TestGatewayPassesThePacketsOfAQuarantinedTenantToAPeer(t *testing.T) {
	l, failing, connection := startClusterWithPanics(t, gatewayPath)
	failing.injectPanics([]string{"gateway-1"}, containment.SiteChange, containment.SiteSnapshotTenant)
	written := failing.write(newPortCreation("new", failing.spareHost))
	failing.requireFailedWait(written, "new")
	failing.waitForFailures(containment.StageReplica, 1)
	for port := range uint32(8) { // Some of these flows use gateway-1.
		definition := failing.newServerFlow(80)
		definition.SourcePort += 1 + port
		failing.startFlow(definition).requireNoLoss(0, failing.server)
	}
	connection.requireNoLoss(0, failing.server)
	l.requireNoLoss(0)
}

func TestPanicInAFrontendWithholdsOnlyThePortOrTheDirectRule(t *testing.T) {
	l, failing, connection := startClusterWithPanics(t, directPath)
	frontends := l.ListNames(inventory.Frontend)
	removePanics := failing.injectPanics(frontends, containment.SitePort)
	written := failing.write(newPortCreation("new", failing.spareHost))
	failing.requireFailedWait(written, "new")
	failing.requireFailedWait(written)
	l.requireNewVMsAnswer()
	removePanics()
	failing.waitUntilInForce(written, "new")
	require.NotEmpty(t, failing.getHost(t, failing.spareHost).GetTenants())

	failing.injectPanics(frontends, containment.SiteRule, containment.SiteRuleScan)
	failing.enforce(newRuleCreation("unrelated", "allow", 1, "81"))
	connection.waitForPath(failing.server, history.PathGateway)
	require.Contains(t, strings.Join(l.getStatus(t, l.api).Problems, "\n"), "internal error in stage direct_rule for tenant failing")
	connection.requireNoLoss(0, failing.server)
	l.requireNoLoss(0)
	l.requireEnforcement()
}

func TestRestoredPortIsNotInForceUntilItsHostHasIt(t *testing.T) {
	for _, site := range []containment.Site{containment.SitePort, containment.SitePortTable} {
		t.Run(string(site), func(t *testing.T) {
			l, failing, connection := startClusterWithPanics(t, gatewayPath)
			connection.stop()
			removePanics := failing.injectPanics(l.ListNames(inventory.Frontend), site)
			written := failing.write(newPortCreation("new", failing.spareHost))
			failing.requireFailedWait(written, "new")
			l.requireNewVMsAnswer() // The host's claims now cover the position of the write.

			resume := l.pause("simhost-2")
			removePanics()
			failing.write(newTagChange("client", "changed")) // A quarantined tenant is loaded again after a change.
			// That outlasts the reload and the time for which a repaired failure stays listed, but not the host's session.
			for endAt := time.Now().Add(9 * time.Second); time.Now().Before(endAt); {
				failing.requireFailedWait(written, "new")
			}
			resume()
			failing.waitUntilInForce(written, "new")
		})
	}
}
