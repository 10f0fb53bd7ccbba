package e2e

import (
	"fmt"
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
	"fathom.example/fathom/client"
	"fathom.example/fathom/internal/base/containment"
	"fathom.example/fathom/internal/cli"
	"fathom.example/fathom/internal/harness/devcluster"
	"fathom.example/fathom/internal/harness/devcluster/inventory"
	"fathom.example/fathom/internal/harness/history"
	"fathom.example/fathom/internal/model"
	"fathom.example/fathom/internal/model/input"
)

// startClusterWithShardPanics returns a load, and a further tenant that is alone in its shard.
func startClusterWithShardPanics(t *testing.T) (*load, *tenant) {
	t.Parallel()
	shardCount := len(packetPaths) + 1
	processes, err := devcluster.Create(filepath.Join(t.ArtifactDir(), "cluster"), addSizeDefaults(devcluster.Size{TenantShardCount: shardCount}))
	require.NoError(t, err)
	environment := []string{panicDirectoryVariable + "=" + processes.Directory}
	processes.ExtraEnvironment = map[inventory.Role][]string{
		inventory.Controller: environment, inventory.Frontend: environment, inventory.Gateway: environment,
	}
	l := startCreatedCluster(t, processes).startTraffic()
	for index := 0; ; index++ {
		name := fmt.Sprint("failing-", index)
		if !slices.ContainsFunc(l.tenants, func(n *tenant) bool { return model.ShardOfID(n.id) == input.ShardOfName(name, shardCount) }) {
			return l, l.createTenant(name, l.newPlacement(0, gatewayPath), newHTTPOnlyPolicy()...)
		}
	}
}

// injectShardPanics is injectPanics for the sites of a whole shard.
func (c *cluster) injectShardPanics(shardIndex int, servers []string, site containment.Site) (remove func()) {
	return (&tenant{cluster: c, id: uint64(shardIndex)}).injectPanics(servers, site)
}

// waitForMatchingProblem waits until a problem of the status matches pattern.
func (c *cluster) waitForMatchingProblem(patternFormat string, arguments ...any) {
	c.t.Helper()
	c.waitUntil(func(t *assert.CollectT) {
		require.Regexp(t, fmt.Sprintf(patternFormat, arguments...), strings.Join(c.getStatus(t, c.api).Problems, "\n"))
	})
}

func (n *tenant) getVersion(t require.TestingT, api *client.Client) uint64 {
	described, err := api.GetTenant(n.t.Context(), &fathomv1.GetTenantRequest{Name: n.name})
	require.NoError(t, err)
	return described.Version
}

// requireVersionEverywhere waits until each controller serves the tenant at version, with portCount ports.
func (n *tenant) requireVersionEverywhere(version uint64, portCount int) {
	for _, name := range n.ListNames(inventory.Controller) {
		api := n.newPinnedClient(name, time.Second)
		n.waitUntil(func(t *assert.CollectT) {
			require.Equal(t, version, n.getVersion(t, api))
			listed, err := api.ListPorts(n.t.Context(), &fathomv1.ListRequest{Tenant: n.name})
			require.NoError(t, err)
			require.Len(t, listed.Ports, portCount)
		})
	}
}

func TestWriteThatPanicsOnAllControllersStopsOnlyItsShard(t *testing.T) {
	l, failing := startClusterWithShardPanics(t)
	connection := failing.openConnection(80)
	controllers, shardIndex := l.ListNames(inventory.Controller), model.ShardOfID(failing.id)
	stopWrites := l.startWrites()
	saved := failing.enforce(newPortCreation("saved", failing.spareHost))
	removePanics := failing.injectPanics(controllers, containment.SiteWrite.AtVersion(saved.Version+1))
	request := &fathomv1.WriteRequest{
		Tenant: failing.name, RequestId: client.NewRequestID(), Operations: []*fathomv1.Operation{newPortCreation("new", failing.spareHost)},
	}
	invokeTime := history.Now()
	_, err := l.newPinnedClient(failing.findLeader(), 3*time.Second).Write(t.Context(), request)
	require.ErrorIs(t, err, client.ErrOutcomeUnknown)

	requireStoppedShard := func() {
		l.waitForMatchingProblem(`shard %d has an internal error in stage apply at index \d+ for tenant %s, and has stopped on %s;`,
			shardIndex, failing.name, strings.Join(controllers, ", "))
		for _, name := range controllers {
			api := l.newPinnedClient(name, 500*time.Millisecond)
			l.waitUntil(func(t *assert.CollectT) {
				_, err := failing.tryWrite(api, newTagChange("client", "refused"))
				require.ErrorIs(t, err, client.ErrNotSaved)
				require.ErrorContains(t, err, "after an internal error")
				_, err = api.GetTenant(l.t.Context(), &fathomv1.GetTenantRequest{Name: failing.name})
				require.ErrorContains(t, err, "after an internal error")
				require.Positive(t, l.getMetric(t, name, "fathom_raft_stopped_index"))
			})
			l.recordReads(l.newPinnedClient(name, waitTimeout))
		}
		l.requireNewVMsAnswer()
	}
	requireStoppedShard()
	l.terminate(failing.findLeader())()
	l.terminate("frontend-1", "gateway-1")()
	stopWrites()
	l.kill(controllers...)()
	requireStoppedShard()

	removePanics()
	for _, name := range controllers {
		l.terminate(name)()
	}
	written, err := l.api.Write(t.Context(), request)
	require.NoError(t, err)
	require.Equal(t, saved.Version+1, written.Version)
	l.recording.AddWrite(&simv1.Write{
		RequestId: request.RequestId, InvokeTime: invokeTime, ReturnTime: history.Now(), TenantId: failing.id, Operations: request.Operations,
		Outcome: simv1.Outcome_OUTCOME_SAVED, Version: written.Version, Results: written.Results,
	})
	l.waitUntilInForce(written)
	failing.requireVersionEverywhere(written.Version, 4)
	l.waitUntilHealthy()
	connection.requireNoLoss(0, failing.server)
	l.requireNoLoss(0)
}

func TestLeaderThatPanicsAloneHandsOverItsShardAndRepairsItself(t *testing.T) {
	l, failing := startClusterWithShardPanics(t)
	leader, version := failing.findLeader(), failing.getVersion(t, l.api)
	removePanics := failing.injectPanics([]string{leader}, containment.SiteWrite.AtVersion(version+1))
	require.Equal(t, version+1, failing.enforce(newPortCreation("first", failing.spareHost)).Version)
	l.waitForMatchingProblem("stage apply .* has stopped on %s;", leader)
	l.waitUntil(func(t *assert.CollectT) { require.NotEqual(t, leader, failing.findLeader()) })

	// The stopped replica still votes.
	others := slices.DeleteFunc(l.ListNames(inventory.Controller), func(name string) bool { return name == leader })
	restart := l.kill(others[0])
	written := failing.write(newPortCreation("second", failing.spareHost))
	restart()

	removePanics()
	failing.requireVersionEverywhere(written.Version, 4)
	l.waitUntilHealthy()
}

func TestPanicOutsideTheLogFailsOnlyItsCall(t *testing.T) {
	l, failing := startClusterWithShardPanics(t)
	controllers, shardIndex, version := l.ListNames(inventory.Controller), model.ShardOfID(failing.id), failing.getVersion(t, l.api)

	removePanics := failing.injectPanics(controllers, containment.SiteDryRun)
	_, err := l.api.Write(t.Context(), &fathomv1.WriteRequest{
		Tenant: failing.name, DryRun: true, Operations: []*fathomv1.Operation{newPortCreation("tried", failing.spareHost)},
	})
	require.Equal(t, connect.CodeInternal, connect.CodeOf(err), "%v", err)
	l.waitForMatchingProblem("shard %d .* stage dry_run .* for tenant %s on", shardIndex, failing.name)
	removePanics()
	failing.requireVersionEverywhere(version, 2)

	removePanics = failing.injectPanics(controllers, containment.SiteRead)
	_, err = l.api.GetTenant(t.Context(), &fathomv1.GetTenantRequest{Name: failing.name})
	require.Equal(t, connect.CodeInternal, connect.CodeOf(err), "%v", err)
	l.waitForMatchingProblem("shard %d .* stage read .* for tenant %s on", shardIndex, failing.name)
	removePanics()

	removePanics = l.injectShardPanics(shardIndex, controllers, containment.SiteSnapshotWrite)
	l.runCommand(cli.ExitFailure, "cluster", "backup", backupFileName, "--timeout", "2s")
	l.waitForMatchingProblem("shard %d .* stage snapshot_write", shardIndex)
	removePanics()

	removePanics = l.injectShardPanics(shardIndex, controllers, containment.SiteFeedSnapshot)
	// A controller shares a recent snapshot, so a start need not cause another.
	var startTime time.Time
	l.waitUntil(func(t *assert.CollectT) {
		if time.Since(startTime) > 2*time.Second {
			l.recordFault(simv1.FaultKind_FAULT_KIND_KILL, "gateway-1")
			require.NoError(t, l.Kill("gateway-1"))
			require.NoError(t, l.Start("gateway-1"))
			startTime = time.Now()
		}
		require.Regexp(t, fmt.Sprintf("shard %d .* stage feed", shardIndex), strings.Join(l.getStatus(t, l.api).Problems, "\n"))
	})
	removePanics()
	l.waitForReadiness("gateway-1")
	failing.requireVersionEverywhere(failing.enforce(newPortCreation("new", failing.spareHost)).Version, 3)
}

func TestSnapshotThatPanicsAtLoadStopsOnlyItsShard(t *testing.T) {
	l, failing := startClusterWithShardPanics(t)
	controllers, shardIndex := l.ListNames(inventory.Controller), model.ShardOfID(failing.id)
	l.takeBackup()
	l.restoreBackup()
	version := failing.enforce(newPortCreation("saved", failing.spareHost)).Version

	// This rollback loads the snapshot, and replays the start of the epoch.
	removePanics := failing.injectPanics(controllers, containment.SiteDryRun)
	_, err := l.api.Write(t.Context(), &fathomv1.WriteRequest{Tenant: failing.name, DryRun: true, Operations: []*fathomv1.Operation{newPortDeletion("saved")}})
	require.Error(t, err)
	removePanics()
	failing.requireVersionEverywhere(version, 3)

	removePanics = l.injectShardPanics(shardIndex, controllers, containment.SiteSnapshotLoad)
	l.kill(controllers...)()
	l.waitForMatchingProblem("shard %d .* stage snapshot_load .* has stopped on %s;", shardIndex, strings.Join(controllers, ", "))
	l.requireNewVMsAnswer()
	removePanics()
	failing.requireVersionEverywhere(version, 3)
	l.waitUntilHealthy()
}

func TestControllersSurviveAPanicInShardZero(t *testing.T) {
	l, other := startClusterWithShardPanics(t)
	controllers := l.ListNames(inventory.Controller)
	cordon := func(api *client.Client, isCordoned bool) (*fathomv1.HostWriteResponse, error) {
		return api.UpdateHost(t.Context(), &fathomv1.UpdateHostRequest{Name: formatHostName(other.spareHost), Cordoned: &isCordoned})
	}
	l.waitUntilHostsAreTracked() // The server list then takes no further version.
	leader := l.getStatus(t, l.api).Shards[model.SystemShard].Leader
	written, err := cordon(l.api, false)
	require.NoError(t, err)
	removePanics := l.injectShardPanics(model.SystemShard, []string{leader}, containment.SiteRegistry.AtVersion(written.Version+1))
	_, err = cordon(l.api, true)
	require.NoError(t, err)
	l.waitForMatchingProblem("shard 0 .* stage apply .* has stopped on %s;", leader)
	other.enforce(newTagChange("client", "first"))
	removePanics()
	l.waitUntilHealthy()

	written, err = cordon(l.api, true)
	require.NoError(t, err)
	l.waitUntil(func(t *assert.CollectT) {
		for _, name := range controllers {
			require.True(t, l.getStatus(t, l.newPinnedClient(name, time.Second)).Shards[model.SystemShard].Serving)
		}
	})
	removePanics = l.injectShardPanics(model.SystemShard, controllers, containment.SiteRegistry.AtVersion(written.Version+1))
	_, err = cordon(l.newPinnedClient(leader, 2*time.Second), false)
	require.ErrorIs(t, err, client.ErrOutcomeUnknown)
	l.waitForMatchingProblem("shard 0 .* stage apply .* has stopped on %s;", strings.Join(controllers, ", "))
	l.kill(controllers...)
	require.NoError(t, l.Start(controllers...))
	l.waitForMatchingProblem("shard 0 .* stage apply .* has stopped on %s;", strings.Join(controllers, ", "))
	removePanics()
	l.waitUntilHealthy()
	require.False(t, l.getHost(t, other.spareHost).Host.Cordoned)
	l.requireNewVMsAnswer()
	l.requireNoLoss(0)
}
