package e2e

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"fathom.example/fathom/internal/cli"
	"fathom.example/fathom/internal/controller/bootstrap"
	"fathom.example/fathom/internal/harness/devcluster"
	"fathom.example/fathom/internal/harness/devcluster/inventory"
	"fathom.example/fathom/internal/harness/simhost/simclient"
	"fathom.example/fathom/internal/model/feature"
	"fathom.example/fathom/test/previousrelease"
)

func TestFencesDuringAnUpgrade(t *testing.T) {
	t.Parallel()
	previousCommand := []string{previousrelease.Load(t).Program}
	processes, err := devcluster.Create(filepath.Join(t.ArtifactDir(), "cluster"), devcluster.Size{
		Controllers: 1, Frontends: 1, Gateways: 1, Hosts: 4, HostsPerSimhost: 1, TenantShardCount: 2,
	})
	require.NoError(t, err)
	currentCommand := processes.Command
	c := &cluster{Cluster: processes, t: t, simulators: map[string]*simclient.Client{}}
	t.Cleanup(c.killProcesses)
	c.Command = previousCommand
	require.NoError(t, c.Up(t.Context()))
	c.connectClients()
	restartAs := func(command []string, names ...string) {
		c.Command = command
		require.NoError(t, c.Stop(names...))
		require.NoError(t, c.Start(names...))
		require.NoError(t, c.WaitUntilReady(t.Context(), c.ListNames(inventory.Controller, inventory.Frontend)...))
		require.NoError(t, c.WaitUntilReady(t.Context(), names...))
		c.Command = currentCommand
	}
	// Each host has one port, of a tenant with its name.
	fenceHost := func(name string, arguments ...string) (isUnconfirmed any) {
		return c.runCommand(0, append([]string{"host", "fence", name}, arguments...)...)["fence_unconfirmed"]
	}
	deletePort := func(expectedExitCode int, name, timeout string) map[string]any {
		return c.runCommand(expectedExitCode, "port", "delete", "vm", "--tenant", name, "--wait", "--timeout", timeout)
	}
	for index := range uint32(4) {
		name := formatHostName(index + 1)
		c.runCommand(0, "tenant", "create", name, "--subnet", "10.0.0.0/24")
		c.runCommand(0, "port", "create", "vm", "--tenant", name, "--host", name, "--wait", "--timeout", waitTimeout.String())
	}

	t.Log("the previous release reads the log of a new controller")
	restartAs(currentCommand, "controller-1")
	require.NoError(t, c.Kill("simhost-1"))
	require.Equal(t, false, fenceHost("host-1", "--stopped"))
	deletePort(0, "host-1", waitTimeout.String())
	restartAs(previousCommand, "controller-1")

	t.Log("a new agent and frontend work with a controller of the previous release")
	restartAs(currentCommand, "gateway-1", "frontend-1", "simhost-2", "simhost-3", "simhost-4")
	fenceHost("host-2")
	deletePort(0, "host-2", waitTimeout.String())

	restartAs(currentCommand, "controller-1")
	c.waitUntil(func(t *assert.CollectT) {
		require.Equal(t, []string{"the upgrade is not finalized; run 'fathom cluster finalize'"}, c.getStatus(t, c.api).Problems)
	})
	c.runCommand(0, "cluster", "finalize")
	require.False(t, c.getHost(t, 1).Host.FenceUnconfirmed)

	t.Log("a new agent confirms")
	fenceHost("host-3")
	deletePort(0, "host-3", waitTimeout.String())

	t.Log("a late agent of the previous release confirms")
	restartAs(previousCommand, "simhost-4")
	fenceHost("host-4")
	deletePort(0, "host-4", waitTimeout.String())
	require.False(t, c.getHost(t, 4).Host.FenceUnconfirmed)
}

func TestRestoreOfABackupFromBeforeFinalizationKeepsAFenceUnconfirmed(t *testing.T) {
	t.Parallel()
	previousCommand := []string{previousrelease.Load(t).Program}
	for name, hasDataDirectory := range map[string]bool{"data directory": true, "credentials only": false} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			processes, err := devcluster.Create(filepath.Join(t.ArtifactDir(), "cluster"), devcluster.Size{
				Controllers: 1, Frontends: 1, Gateways: 1, Hosts: 1, HostsPerSimhost: 1, TenantShardCount: 2,
			})
			require.NoError(t, err)
			currentCommand := processes.Command
			c := &cluster{Cluster: processes, t: t, simulators: map[string]*simclient.Client{}}
			t.Cleanup(c.killProcesses)
			c.Command = previousCommand
			c.startProcesses("controller-1")
			require.NoError(t, c.Stop("controller-1"))
			c.Command = currentCommand
			require.NoError(t, c.Up(t.Context()))
			c.connectClients()
			c.runCommand(0, "tenant", "create", "acme", "--subnet", "10.0.0.0/24")
			c.runCommand(0, "port", "create", "vm", "--tenant", "acme", "--host", "host-1", "--wait", "--timeout", waitTimeout.String())
			backupPath := filepath.Join(t.TempDir(), "backup")
			c.runCommand(0, "cluster", "backup", backupPath)
			require.EqualValues(t, previousrelease.FeatureVersion, c.getStatus(t, c.api).FeatureVersion)
			c.waitUntil(func(t *assert.CollectT) { require.Len(t, c.getStatus(t, c.api).Problems, 1) })
			c.runCommand(0, "cluster", "finalize")
			require.NoError(t, c.Pause("simhost-1"))
			require.Equal(t, true, c.runCommand(0, "host", "fence", "host-1")["fence_unconfirmed"])

			require.NoError(t, c.Kill("controller-1"))
			dataDirectory := c.getDataDirectory("controller-1")
			require.NoError(t, os.Rename(dataDirectory, dataDirectory+".old"))
			source := "--accept-lost-revocations"
			if hasDataDirectory {
				source = "--revocations-from=" + dataDirectory + ".old"
				require.NoError(t, os.RemoveAll(filepath.Join(c.Directory, "controller-1", bootstrap.FeatureVersionFileName)))
			}
			c.runCommand(0, "cluster", "restore", backupPath, source,
				"--credentials", filepath.Join(c.Directory, "controller-1"), "--data-dir", dataDirectory)
			c.startProcesses("controller-1")
			c.waitUntil(func(t *assert.CollectT) { require.EqualValues(t, feature.Latest, c.getStatus(t, c.api).FeatureVersion) })
			if !hasDataDirectory {
				c.runCommand(0, "host", "fence", "host-1")
			}
			deletion := c.runCommand(cli.ExitHostsPending, "port", "delete", "vm", "--tenant", "acme", "--wait", "--timeout", "8s")
			require.Equal(t, []any{"host-1"}, deletion["unconfirmed_fence_hosts"])

			require.NoError(t, c.Resume("simhost-1"))
			c.runCommand(0, "wait", "--tenant", "acme", "--timeout", waitTimeout.String())
		})
	}
}
