package e2e

import (
	"context"
	"crypto/rand"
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

	simv1 "fathom.example/fathom/api/fathom/sim/v1"
	fathomv1 "fathom.example/fathom/api/fathom/v1"
	"fathom.example/fathom/internal/cli"
	"fathom.example/fathom/internal/frontend"
	"fathom.example/fathom/internal/harness/devcluster"
	"fathom.example/fathom/internal/harness/devcluster/inventory"
	"fathom.example/fathom/internal/harness/history"
	"fathom.example/fathom/internal/replication/witness"
	"fathom.example/fathom/test/previousrelease"
)

// blockedWaitTimeout is the time for which a version must stay pending, or a process unready, to count as blocked.
const blockedWaitTimeout = 3 * time.Second

// serverListTest is a tenant whose flow uses the gateways.
type serverListTest struct {
	*tenant
	connection *flow
}

func startServerListTest(t *testing.T) *serverListTest {
	return newServerListTest(startCluster(t, devcluster.Size{}))
}

func newServerListTest(c *cluster) *serverListTest {
	n := c.createTenant("listed", c.newPlacement(0, gatewayPath))
	return &serverListTest{n, n.openConnection(80)}
}

// writeUnrelatedRule makes a version that changes no port and no verdict of the flow.
func (s *serverListTest) writeUnrelatedRule() *fathomv1.WriteResponse {
	return s.write(newRuleCreation("rule-"+strings.ToLower(rand.Text()), "deny", 100, "23"))
}

func (s *serverListTest) writeDenial() *fathomv1.WriteResponse {
	return s.write(newRuleCreation("no-http", "deny", 100, "80"))
}

func (s *serverListTest) isInForce(written *fathomv1.WriteResponse) bool {
	response, err := s.api.WaitForVersion(s.t.Context(), &fathomv1.WaitForVersionRequest{
		TenantId: written.TenantId, Version: written.Version,
		WaitForUnreachableHosts: true, TimeoutMs: uint32(blockedWaitTimeout.Milliseconds()),
	})
	require.NoError(s.t, err)
	return response.InForce
}

// cutOffTrackedHosts returns when both hosts are without a session, and a later version has come into force nevertheless.
func (s *serverListTest) cutOffTrackedHosts() {
	s.t.Helper()
	for deadline := time.Now().Add(waitTimeout); ; {
		s.setHostFault(controlPartition, s.clientHost, s.serverHost)
		written := s.writeUnrelatedRule()
		if s.isInForce(written) {
			return
		}
		require.True(s.t, time.Now().Before(deadline), "the hosts have not become tracked")
		s.reconnectHosts(written)
	}
}

func (s *serverListTest) reconnectHosts(written *fathomv1.WriteResponse) {
	s.setHostFault(nil, s.clientHost, s.serverHost)
	for _, host := range []uint32{s.clientHost, s.serverHost} {
		s.waitUntil(func(t *assert.CollectT) {
			tenants := s.getHost(t, host).Tenants
			require.Len(t, tenants, 1)
			require.GreaterOrEqual(t, tenants[0].AppliedVersion, written.Version)
		})
	}
}

// separateProcess drops all packets between the named process and others.
func (c *cluster) separateProcess(name string, others ...string) (heal func()) {
	var expressions []string
	for _, other := range slices.DeleteFunc(others, func(other string) bool { return other == name }) {
		address := c.getProcess(other).IP
		expressions = append(expressions,
			fmt.Sprint("ip saddr $process ip daddr ", address), fmt.Sprint("ip daddr $process ip saddr ", address))
	}
	return c.dropPackets(name, expressions...)
}

// listServersExcept returns the names of the controllers, frontends and gateways.
func (c *cluster) listServersExcept(excluded ...string) []string {
	names := c.ListNames(inventory.Controller, inventory.Frontend, inventory.Gateway)
	return slices.DeleteFunc(names, func(name string) bool { return slices.Contains(excluded, name) })
}

// waitForListedState waits until the named server has state in the list. An empty state stands for no entry.
func (c *cluster) waitForListedState(name, state string) {
	c.t.Helper()
	c.waitUntil(func(t *assert.CollectT) {
		var actual string
		for _, server := range c.getStatus(t, c.api).ListedServers {
			if server.Name == name {
				actual = server.State
			}
		}
		require.Equal(t, state, actual)
	})
}

// removeServer waits until the controllers have noticed that the server is not running.
func (c *cluster) removeServer(name string) {
	c.t.Helper()
	c.waitUntil(func(t *assert.CollectT) {
		request := &fathomv1.RemoveServerRequest{Role: string(c.getProcess(name).Role), Name: name}
		require.NoError(t, getError(c.api.RemoveServer(c.t.Context(), request)))
	})
	c.waitForListedState(name, "")
}

// requireUnverifiedStart starts a gateway that has a source for its replica, and requires that it does not serve.
func (s *serverListTest) requireUnverifiedStart(name string) {
	s.t.Helper()
	require.NoError(s.t, s.Start(name))
	s.waitUntil(func(t *assert.CollectT) {
		ctx, cancel := context.WithTimeout(s.t.Context(), blockedWaitTimeout/10)
		defer cancel()
		require.ErrorContains(t, s.WaitUntilReady(ctx, name), "to verify its replica")
	})
	ctx, cancel := context.WithTimeout(s.t.Context(), blockedWaitTimeout)
	defer cancel()
	require.Error(s.t, s.WaitUntilReady(ctx, name))
}

func TestGatewayRestartsLeaveUnreachableHostsTracked(t *testing.T) {
	s := startServerListTest(t)
	s.cutOffTrackedHosts()

	restart := s.kill("gateway-1")
	written := s.writeUnrelatedRule()
	require.False(t, s.isInForce(written), "a silent gateway may still forward for the hosts")
	s.waitForProblem("controller-1", "fathom server remove gateway gateway-1")
	restart()
	s.waitUntilInForce(written)

	restart = s.terminate("gateway-2")
	s.waitForListedState("gateway-2", "stopped")
	s.waitUntilInForce(s.writeUnrelatedRule())
	s.runCommand(0, "server", "remove", " Gateway", "gateway-2")
	s.runCommand(cli.ExitNotSaved, "server", "remove", "gateway", "gateway-2")
	s.runCommand(cli.ExitNotSaved, "server", "remove", "controller", "controller-1")
	require.Len(t, s.runCommand(0, "server", "list")["servers"], 3)
	s.waitUntilInForce(s.writeDenial())
	startTime := history.Now()
	restart()
	s.waitForListedState("gateway-2", "confirmed")
	s.kill("gateway-1")
	requireNoDelivery(startTime, s.connection)
}

func TestStoppedOrRevokedServerIsNoProblemOfTheServerList(t *testing.T) {
	c := startCluster(t, devcluster.Size{})
	c.waitForListedState("frontend-1", "confirmed")
	c.waitForListedState("gateway-1", "confirmed")
	c.terminate("frontend-1")
	c.waitForListedState("frontend-1", "stopped")
	c.kill("gateway-1")
	c.waitForProblem("controller-1", "fathom server remove gateway gateway-1")
	c.runCommand(0, "certificate", "revoke", "gateway", "gateway-1")
	c.waitUntil(func(t *assert.CollectT) {
		require.NotContains(t, fmt.Sprint(c.getStatus(t, c.api).Problems), "fathom server remove")
	})
}

func TestRemovalOfAPausedServerNeedsEveryHostOnce(t *testing.T) {
	for _, name := range []string{"gateway-1", "frontend-1"} {
		t.Run(name, func(t *testing.T) {
			s := startServerListTest(t)
			s.cutOffTrackedHosts()
			request := &fathomv1.RemoveServerRequest{Role: string(s.getProcess(name).Role), Name: name}
			require.Equal(t, connect.CodeFailedPrecondition, connect.CodeOf(getError(s.api.RemoveServer(t.Context(), request))))

			resume := s.pause(name)
			s.removeServer(name)
			written := s.writeUnrelatedRule()
			require.False(t, s.isInForce(written), "the hosts may still use the removed server")
			s.reconnectHosts(written)
			s.cutOffTrackedHosts()

			s.waitUntilInForce(s.writeDenial())
			startTime := history.Now()
			resume()
			s.waitForListedState(name, "confirmed")
			s.waitUntilInForce(s.writeUnrelatedRule())
			requireNoDelivery(startTime, s.connection)
		})
	}
}

func TestServerThatOnlyAnotherControllerHearsIsNotRemoved(t *testing.T) {
	c := startCluster(t, devcluster.Size{})
	c.api = c.newPinnedClient("controller-1", waitTimeout)
	c.waitForListedState("gateway-1", "confirmed")
	// Other servers would relay its link.
	c.separateProcess("gateway-1", c.listServersExcept("controller-2", "controller-3")...)
	c.waitForListedState("gateway-1", "absent")
	// A busy machine can make the gateway appear silent to all. It then lists itself again.
	c.waitUntil(func(t *assert.CollectT) {
		_, err := c.api.RemoveServer(c.t.Context(), &fathomv1.RemoveServerRequest{Role: "gateway", Name: "gateway-1"})
		require.ErrorContains(t, err, "is a running gateway")
	})
}

func TestRemovedGatewayGetsNoPacketAndStartsNoPeer(t *testing.T) {
	s := startServerListTest(t)
	s.cutOffTrackedHosts()
	s.reconnectHosts(s.writeUnrelatedRule())
	healRemoved := s.separateProcess("gateway-2", s.listServersExcept()...)
	s.removeServer("gateway-2")
	s.cutOffTrackedHosts()
	s.waitUntilInForce(s.writeDenial())
	startTime := history.Now()

	// The hosts lose their gateway, whose next process finds only the removed one, which still permits the flow.
	s.kill("gateway-1")
	s.separateProcess("gateway-2", s.listServersExcept("gateway-1")...)
	healRestarted := s.separateProcess("gateway-1", s.listServersExcept("gateway-2")...)
	healRemoved()
	s.requireUnverifiedStart("gateway-1")
	requireNoDelivery(startTime, s.connection)

	healRestarted()
	s.waitForReadiness("gateway-1")
	requireNoDelivery(startTime, s.connection)
}

func TestGatewayOnTheDiskOfAnEarlierOutageServesNoStaleState(t *testing.T) {
	s := startServerListTest(t)
	s.cutOffTrackedHosts()
	directory := filepath.Join(s.Directory, "gateway-1")
	heal := s.separateProcess("gateway-1", s.listServersExcept()...)
	time.Sleep(blockedWaitTimeout)
	resume := s.pause("gateway-1")
	require.NoError(t, os.CopyFS(directory+".image", os.DirFS(directory)))
	resume()
	heal()

	s.separateProcess("controller-3", "controller-1", "controller-2")
	s.api = s.newPinnedClient("controller-1", waitTimeout)
	s.waitUntilInForce(s.writeDenial())
	startTime := history.Now()

	s.kill("gateway-1")
	require.NoError(t, os.RemoveAll(directory))
	require.NoError(t, os.Rename(directory+".image", directory))
	s.separateProcess("gateway-2", s.ListNames(inventory.Simhost)...)
	s.separateProcess("gateway-1", "controller-1", "controller-2")
	healPeers := s.separateProcess("gateway-1", s.ListNames(inventory.Frontend, inventory.Gateway)...)
	s.requireUnverifiedStart("gateway-1")
	requireNoDelivery(startTime, s.connection)

	healPeers()
	s.waitForReadiness("gateway-1")
	requireNoDelivery(startTime, s.connection)
}

func TestWaitIgnoresTheProcessBeforeAStartFromAPeer(t *testing.T) {
	s := startServerListTest(t)
	s.cutOffTrackedHosts()
	healPeer := s.separateProcess("gateway-2", s.listServersExcept("gateway-1")...)
	healPair := s.separateProcess("gateway-2", "gateway-1")
	denial := s.writeDenial()
	s.waitUntil(func(t *assert.CollectT) {
		response, err := s.api.WaitForVersion(s.t.Context(), &fathomv1.WaitForVersionRequest{TenantId: denial.TenantId, Version: denial.Version})
		require.NoError(t, err)
		require.Equal(t, []string{"gateway-2"}, response.PendingGateways)
	})

	// The controllers have gateway-1's acknowledgement of the denial, but its next process lacks that version.
	restart := s.kill("gateway-1")
	healRestarted := s.separateProcess("gateway-1", s.listServersExcept("gateway-2")...)
	healPair()
	restart()
	healPair = s.separateProcess("gateway-2", "gateway-1")
	s.recordFault(simv1.FaultKind_FAULT_KIND_PARTITION, "gateway-2")
	s.separateProcess("gateway-2", s.ListNames(inventory.Simhost)...)
	healPeer()
	s.waitForListedState("gateway-2", "confirmed")
	s.connection.waitForPath(s.server, s.path)
	require.False(t, s.isInForce(denial))

	healRestarted()
	healPair()
	s.waitUntilInForce(denial)
	requireNoDelivery(history.Now(), s.connection)
}

func TestHostsAreTrackedAgainAfterAFrontendCrashAndARestore(t *testing.T) {
	s := newServerListTest(startCluster(t, devcluster.Size{Frontends: 3}))
	s.runCommand(0, "cluster", "backup", backupFileName)
	s.cutOffTrackedHosts()
	// The hosts' last known sessions survive, but the controllers cannot know that those are the last.
	usedFrontends := []string{s.getHost(t, s.clientHost).Frontend, s.getHost(t, s.serverHost).Frontend}
	s.kill(slices.DeleteFunc(s.ListNames(inventory.Frontend), func(name string) bool { return slices.Contains(usedFrontends, name) })[0])()
	written := s.writeUnrelatedRule()
	require.False(t, s.isInForce(written), "the crashed frontend may have given the hosts direct rules")
	s.reconnectHosts(written)
	s.cutOffTrackedHosts()

	s.setHostFault(nil, s.clientHost, s.serverHost)
	s.restoreBackup()
	s.reconnectHosts(s.writeUnrelatedRule())
	s.cutOffTrackedHosts()
}

func TestHostsAreTrackedAfterAnUpgrade(t *testing.T) {
	t.Parallel()
	processes, err := devcluster.Create(filepath.Join(t.ArtifactDir(), "cluster"), addSizeDefaults(devcluster.Size{}))
	require.NoError(t, err)
	currentCommand := processes.Command
	processes.Command = []string{previousrelease.Load(t).Program}
	c := startCreatedCluster(t, processes)
	c.Command = currentCommand
	for _, name := range c.ListNames(inventory.Controller, inventory.Frontend, inventory.Gateway, inventory.Simhost) {
		c.terminate(name)()
	}
	s := newServerListTest(c)
	startTime := history.Now()

	s.waitUntil(func(t *assert.CollectT) {
		require.NoError(t, getError(s.api.FinalizeUpgrade(s.t.Context(), &fathomv1.FinalizeUpgradeRequest{})))
	})
	for _, name := range s.ListNames(inventory.Frontend, inventory.Gateway) {
		s.waitForListedState(name, "confirmed")
	}
	// No write and no reconnection prompts the hosts.
	s.waitUntil(func(t *assert.CollectT) {
		require.FileExists(t, filepath.Join(s.Directory, "gateway-1", witness.RemovalFileName))
	})
	time.Sleep(blockedWaitTimeout)
	s.setHostFault(controlPartition, s.clientHost, s.serverHost)
	s.waitUntilInForce(s.writeUnrelatedRule())
	s.connection.requireNoLoss(startTime, s.server)
}

func TestRollingRestartOfFrontendsLeavesUnreachableHostsTracked(t *testing.T) {
	s := startServerListTest(t)
	pair := s.createTenant("offloaded", s.newPlacement(1, directPath))
	pair.openConnection(80)
	s.cutOffTrackedHosts()
	s.setHostFault(controlPartition, pair.clientHost, pair.serverHost)
	for range 2 {
		for _, name := range s.ListNames(inventory.Frontend) {
			s.terminate(name)()
			s.waitUntilInForce(s.writeUnrelatedRule())
		}
	}
	require.False(t, s.isInForce(pair.write(newRuleCreation("no-http", "deny", 100, "80"))), "both ends hold the direct rule")

	// No process of the host's frontend sees this change.
	restart := s.terminate(s.ListNames(inventory.Frontend)...)
	written := s.write(newAddressChange("server", s.getAddress(21)))
	restart()
	require.False(t, s.isInForce(written), "the host lacks the change of its port")
	s.waitUntilInForce(s.write(newPortDeletion("server")))
}

func TestFrontendWithTheSessionsOfAnEarlierProcessNeedsEveryHost(t *testing.T) {
	s := startServerListTest(t)
	s.cutOffTrackedHosts()
	path := filepath.Join(s.Directory, "frontend-1", frontend.HandoverFileName)
	restart := s.terminate("frontend-1")
	earlier, err := os.ReadFile(path)
	require.NoError(t, err)
	restart()
	s.waitUntilInForce(s.writeUnrelatedRule())

	restart = s.terminate("frontend-1")
	require.NoError(t, os.WriteFile(path, earlier, 0o600))
	restart()
	require.False(t, s.isInForce(s.writeUnrelatedRule()))
}

func TestWaitsNeedEveryHostWhileAnUplinkIsNotListed(t *testing.T) {
	s := startServerListTest(t)
	s.runCommand(0, "uplink", "create", "gateway-1")
	s.cutOffTrackedHosts()
	s.pause("gateway-1")
	s.removeServer("gateway-1")
	s.reconnectHosts(s.writeUnrelatedRule())
	s.waitForProblem("controller-1", "fathom uplink delete gateway-1")
	s.setHostFault(controlPartition, s.clientHost, s.serverHost)
	written := s.writeUnrelatedRule()
	require.False(t, s.isInForce(written), "the uplink may still deliver packets from the outside")

	s.runCommand(0, "uplink", "delete", "gateway-1")
	s.reconnectHosts(written)
	s.cutOffTrackedHosts()
}
