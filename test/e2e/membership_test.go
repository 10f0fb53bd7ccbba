package e2e

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"fathom.example/fathom/client"
	"fathom.example/fathom/internal/harness/devcluster"
	"fathom.example/fathom/internal/harness/devcluster/inventory"
)

// waitForBalancedVoters waits until exactly names vote, and one of them leads all shards.
func (c *cluster) waitForBalancedVoters(names ...string) {
	c.t.Helper()
	c.waitUntil(func(t *assert.CollectT) {
		status := c.getStatus(t, c.api)
		require.Empty(t, status.Problems)
		require.Len(t, status.Controllers, len(names))
		leaderCounts := map[string]int{}
		for _, shard := range status.Shards {
			leaderCounts[shard.Leader]++
		}
		for _, controller := range status.Controllers {
			require.Contains(t, names, controller.Name)
			require.False(t, controller.Learner)
		}
		require.Len(t, leaderCounts, 1)
		require.NotContains(t, leaderCounts, "")
	})
}

// Frontends and gateways are never reconfigured, and in the end no controller in their flags exists.
func TestEveryControllerIsReplacedUnderLoad(t *testing.T) {
	c := startCluster(t, devcluster.Size{TenantShardCount: 8})
	voters := c.ListNames(inventory.Controller)
	added := []inventory.Process{
		c.addProcess(inventory.Controller), c.addProcess(inventory.Controller), c.addProcess(inventory.Controller),
	}
	c.api = c.newClient(func(config *client.Config) {
		for _, process := range added {
			config.Endpoints = append(config.Endpoints, process.Address.String())
		}
	})
	join := func(process inventory.Process, command ...string) {
		c.runCommand(0, append(command, process.Name+"="+process.Address.String(), "--from", "controller-1",
			"--credentials", process.Name)...)
		c.startProcesses(process.Name)
		voters = append(voters, process.Name)
		c.waitForBalancedVoters(voters...)
	}
	c.runUnderLoad(func(l *load) {
		c.waitForBalancedVoters(voters...)
		join(added[0], "cluster", "add")
		join(added[1], "cluster", "add")

		c.kill("controller-1")
		voters = voters[1:]
		join(added[2], "cluster", "replace", "controller-1")

		for _, name := range slices.Clone(voters[:2]) {
			c.runCommand(0, "cluster", "remove", name)
			voters = voters[1:]
			l.requireProgress()
			c.terminate(name)
			c.waitForBalancedVoters(voters...)
		}

		removed := []string{"controller-1", "controller-2", "controller-3"}
		for _, name := range c.ListNames(inventory.Frontend, inventory.Gateway) {
			c.terminate(name)()
		}
		l.requireProgress()
		require.NoError(t, c.Start(removed...))
		l.requireUnavailable(removed...)
		l.requireNewVMsAnswer()
	})
}
