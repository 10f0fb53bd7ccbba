package devcluster_test

import (
	"context"
	"fmt"
	"io/fs"
	"net"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	fathomv1 "fathom.example/fathom/api/fathom/v1"
	"fathom.example/fathom/client"
	"fathom.example/fathom/internal/cli/clitest"
	"fathom.example/fathom/internal/harness/devcluster"
	"fathom.example/fathom/internal/harness/devcluster/inventory"
)

// TestMain lets the test binary act as the fathom command.
func TestMain(m *testing.M) {
	clitest.RunSubcommandIfPresent()
	os.Exit(m.Run())
}

func createCluster(t *testing.T) (*devcluster.Cluster, context.Context) {
	cluster, err := devcluster.Create(t.TempDir(), devcluster.Size{Controllers: 1, Frontends: 1, Gateways: 1, Hosts: 2})
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, cluster.Kill(cluster.ListNames(inventory.Roles...)...)) })
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	t.Cleanup(cancel)
	return cluster, ctx
}

func requireState(t *testing.T, cluster *devcluster.Cluster, expected devcluster.State, names ...string) {
	t.Helper()
	for _, name := range names {
		state, _ := cluster.GetState(name)
		require.Equal(t, expected, state, name)
	}
}

func TestUpContinuesAfterKillPauseAndDown(t *testing.T) {
	cluster, ctx := createCluster(t)
	names := cluster.ListNames(inventory.Roles...)
	require.NoError(t, cluster.Up(ctx))
	api, err := client.Open(cluster.GetClientConfigPath())
	require.NoError(t, err)
	defer api.Close()
	creation := &fathomv1.Operation{Kind: &fathomv1.Operation_CreateTenant{CreateTenant: &fathomv1.CreateTenant{}}}
	created, err := api.Write(ctx, &fathomv1.WriteRequest{Tenant: "acme", Operations: []*fathomv1.Operation{creation}})
	require.NoError(t, err)

	reopened, err := devcluster.Open(cluster.Directory)
	require.NoError(t, err)
	require.ErrorContains(t, reopened.Kill("controller-1", "gateway-9"), `process "gateway-9"`)
	require.NoError(t, reopened.Kill("gateway-1"))
	require.NoError(t, reopened.Pause("frontend-1"))
	requireState(t, cluster, devcluster.Running, "controller-1")
	requireState(t, cluster, devcluster.Stopped, "gateway-1")
	requireState(t, cluster, devcluster.Paused, "frontend-1")
	require.NoError(t, reopened.Up(ctx))
	requireState(t, cluster, devcluster.Running, names...)

	require.NoError(t, reopened.Pause("simhost-1"))
	require.NoError(t, reopened.Down())
	requireState(t, cluster, devcluster.Stopped, names...)
	require.NoError(t, reopened.Up(ctx))
	tenant, err := api.GetTenant(ctx, &fathomv1.GetTenantRequest{Name: "acme"})
	require.NoError(t, err)
	require.Equal(t, created.TenantId, tenant.Id)
}

// A second process would fail to bind its ports, and its ID would replace that of the running one.
func TestConcurrentStartsLaunchOneProcess(t *testing.T) {
	cluster, ctx := createCluster(t)
	var starts errgroup.Group
	for range 8 {
		starts.Go(func() error { return cluster.Start("controller-1") })
	}
	require.NoError(t, starts.Wait())
	require.NoError(t, cluster.WaitUntilReady(ctx, "controller-1"))
	log, err := os.ReadFile(cluster.GetLogPath("controller-1"))
	require.NoError(t, err)
	require.NotContains(t, string(log), "address already in use")
}

func TestReusedProcessIDIsNotTheProcess(t *testing.T) {
	cluster, _ := createCluster(t)
	logDirectory := filepath.Dir(cluster.GetLogPath("gateway-1"))
	require.NoError(t, os.MkdirAll(logDirectory, 0o755))
	require.NoError(t, os.WriteFile(filepath.Join(logDirectory, "gateway-1.pid"), fmt.Appendln(nil, os.Getpid(), 0), 0o644))
	requireState(t, cluster, devcluster.Stopped, "gateway-1")
}

func TestUpNamesTheLogOfAProcessThatExits(t *testing.T) {
	cluster, ctx := createCluster(t)
	listener, err := net.Listen("tcp", cluster.ListByRole(inventory.Frontend)[0].Address.String())
	require.NoError(t, err)
	defer listener.Close()
	require.ErrorContains(t, cluster.Up(ctx), "frontend-1 has exited; see "+cluster.GetLogPath("frontend-1"))
}

func TestInvalidSizeCreatesNothing(t *testing.T) {
	for expected, size := range map[string]devcluster.Size{
		"controllers 0": {Frontends: 1, Gateways: 1},
		"gateways 51":   {Controllers: 1, Frontends: 1, Gateways: 51},
		"hosts -1":      {Controllers: 1, Frontends: 1, Gateways: 1, Hosts: -1},
		"processes 303": {Controllers: 1, Frontends: 1, Gateways: 1, Hosts: 300, HostsPerSimhost: 1},
	} {
		directory := t.TempDir()
		_, err := devcluster.Create(directory, size)
		require.ErrorContains(t, err, expected)
		_, err = devcluster.Open(directory)
		require.ErrorIs(t, err, fs.ErrNotExist)
	}
}
