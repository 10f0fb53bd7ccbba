package e2e

import (
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"fathom.example/fathom/internal/harness/devcluster"
	"fathom.example/fathom/test/previousrelease"
)

// After finalization, the log entries of these writes have fields of feature version 6, at which the previous release stops.
func TestPublicAddressesOfAnUnfinalizedClusterOutlastARollback(t *testing.T) {
	t.Parallel()
	previousCommand := []string{previousrelease.Load(t).Program}
	processes, err := devcluster.Create(filepath.Join(t.ArtifactDir(), "cluster"), devcluster.Size{
		Controllers: 1, Frontends: 1, Gateways: 1, TenantShardCount: 2,
	})
	require.NoError(t, err)
	currentCommand := processes.Command
	c := &cluster{Cluster: processes, t: t}
	t.Cleanup(c.killProcesses)
	restartAs := func(command []string) {
		// A killed controller takes no snapshot, so the next one replays the log.
		require.NoError(t, c.Kill("controller-1"))
		c.Command = command
		require.NoError(t, c.Up(t.Context()))
	}
	c.Command = previousCommand
	require.NoError(t, c.Up(t.Context()))
	c.connectClients()
	c.runCommand(0, "address-pool", "create", "default", "--prefix", "203.0.113.0/24")
	c.runCommand(0, "tenant", "create", "acme")

	restartAs(currentCommand)
	for _, name := range []string{"kept", "deleted"} {
		c.runCommand(0, "public-address", "create", name, "--tenant", "acme")
	}
	c.runCommand(0, "public-address", "delete", "deleted", "--tenant", "acme")
	expected := c.runCommand(0, "public-address", "list", "--tenant", "acme")
	require.Len(t, expected["public_addresses"], 1)

	restartAs(previousCommand)
	require.Equal(t, expected, c.runCommand(0, "public-address", "list", "--tenant", "acme"))
	c.runCommand(0, "public-address", "create", "added", "--tenant", "acme")
	c.waitUntil(func(t *assert.CollectT) {
		require.EqualValues(t, previousrelease.FeatureVersion, c.getStatus(t, c.api).FeatureVersion)
	})
}
