package e2e

import (
	"context"
	"fmt"
	"path/filepath"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	fathomv1 "fathom.example/fathom/api/fathom/v1"
	"fathom.example/fathom/client"
	"fathom.example/fathom/internal/base/notify"
	"fathom.example/fathom/internal/harness/devcluster"
	"fathom.example/fathom/internal/harness/devcluster/inventory"
	"fathom.example/fathom/internal/model/feature"
	"fathom.example/fathom/test/previousrelease"
)

// maxChangePause bounds the time from a write's call until it is in force, while a process is replaced.
// It is measured by a runningClock, because a pause of the machine says nothing about the replacement.
const maxChangePause = 2 * time.Second

var upgradeOrder = []inventory.Role{inventory.Controller, inventory.Gateway, inventory.Frontend, inventory.Simhost}

// upgrade is a cluster under load whose processes run either of two releases.
type upgrade struct {
	*load
	previousCommand, currentCommand []string
	// probes has a tenant for each simulator, by name, with all its ports in that simulator.
	probes map[string]*tenant
	// steadyTimes has, for each connection, the time at which it was on its path after the last restart of its agents.
	steadyTimes []int64
	clock       *runningClock
}

// The rollback also starts with the controllers, so that each role meets each other one in both releases.
func TestRollingUpgradeAndRollback(t *testing.T) {
	t.Parallel()
	previous := previousrelease.Load(t)
	u := startPreviousRelease(t, previous)
	stopWrites := u.startWrites()
	for _, command := range [][]string{u.currentCommand, u.previousCommand} {
		for _, role := range upgradeOrder {
			u.replaceProcesses(role, command)
		}
		require.EqualValues(t, previousrelease.FeatureVersion, u.getStatus(t, u.api).FeatureVersion)
	}

	u.replaceProcesses(inventory.Controller, u.currentCommand)
	u.requireOutdated("2 gateways run the earlier release " + previous.Name + ": gateway-1, gateway-2")
	u.replaceProcesses(inventory.Gateway, u.currentCommand)
	u.requireOutdated("2 frontends run the earlier release " + previous.Name + ": frontend-1, frontend-2")
	u.replaceProcesses(inventory.Frontend, u.currentCommand)
	u.requireOutdated("24 hosts run the earlier release " + previous.Name + ": host-")
	require.Equal(t, previous.Name, u.getHost(t, 1).Host.Release)
	u.replaceProcesses(inventory.Simhost, u.currentCommand)
	require.Equal(t, feature.GetRelease(), u.getHost(t, 1).Host.Release)
	u.waitUntil(func(t *assert.CollectT) {
		require.Equal(t, []string{"the upgrade is not finalized; run 'fathom cluster finalize'"},
			u.getStatus(t, u.api).Problems)
	})

	require.NotEmpty(t, u.getStatus(t, u.api).Witnesses)
	restart := u.terminate("controller-3")
	u.waitUntil(func(t *assert.CollectT) {
		require.Contains(t, u.getStatus(t, u.newPinnedClient("controller-1", waitTimeout)).Problems,
			"controller controller-3 is unreachable")
	})
	_, err := u.newPinnedClient("controller-1", waitTimeout).FinalizeUpgrade(t.Context(), &fathomv1.FinalizeUpgradeRequest{})
	require.ErrorContains(t, err, "controller controller-3 is unreachable")
	restart()
	u.waitUntil(func(t *assert.CollectT) {
		require.NotContains(t, fmt.Sprint(u.getStatus(t, u.api).Problems), "unreachable")
	})

	stopProbes := u.startProbes("finalize")
	for range 2 {
		require.EqualValues(t, float64(feature.Latest), u.runCommand(0, "cluster", "finalize")["feature_version"])
	}
	u.waitUntilHealthy()
	u.requireNewVMsAnswer()
	u.waitForPortNames()
	stopProbes()

	// A host that was down during the upgrade returns with its old agent.
	u.replaceProcesses(inventory.Simhost, u.previousCommand)
	stopWrites()
	u.requireNewVMsAnswer()
	u.requireEnforcement()
	u.waitForWitnesses()
	_, auditPage := u.exportAudit("")
	require.False(t, auditPage.Incomplete)
}

func startPreviousRelease(t *testing.T, previous previousrelease.Release) *upgrade {
	processes, err := devcluster.Create(filepath.Join(t.ArtifactDir(), "cluster"), addSizeDefaults(devcluster.Size{}))
	require.NoError(t, err)
	u := &upgrade{
		previousCommand: []string{previous.Program},
		currentCommand:  processes.Command,
		probes:          map[string]*tenant{},
		clock:           startRunningClock(t),
	}
	processes.Command = u.previousCommand
	c := startCreatedCluster(t, processes)
	u.load = c.startTraffic()
	u.steadyTimes = slices.Repeat([]int64{u.waitForPaths()}, len(u.tenants))
	for _, simulator := range u.ListByRole(inventory.Simhost) {
		host := uint32(simulator.FirstHost)
		hosts := placement{packetPath: gatewayPath, clientHost: host, serverHost: host + 1, spareHost: host + 2}
		u.probes[simulator.Name] = u.createTenant(simulator.Name, hosts)
	}
	return u
}

// replaceProcesses restarts the processes of role with command, one at a time, as soon as the last one is ready.
func (u *upgrade) replaceProcesses(role inventory.Role, command []string) {
	u.Command = command
	u.t.Logf("restarting each %s as %s", role, command[0])
	for _, name := range u.ListNames(role) {
		stopProbes := u.startProbes(name)
		u.terminate(name)()
		if role == inventory.Simhost {
			u.resumeConnections(name)
		}
		stopProbes()
	}
	u.runForEachTenant(u.requireSteadyPath)
}

// startProbes makes changes continually, except on the hosts of processName. stop requires that none was late.
func (u *upgrade) startProbes(processName string) (stop func()) {
	ctx, cancel := context.WithCancel(u.t.Context())
	var probes errgroup.Group
	for name, n := range u.probes {
		if name == processName {
			continue
		}
		probes.Go(func() error {
			var longestPause time.Duration
			for isLast := false; !isLast; {
				isLast = notify.Sleep(ctx, writeInterval) != nil
				pause, err := n.measureChange(u.clock)
				if err != nil {
					return err
				}
				longestPause = max(longestPause, pause)
			}
			u.t.Logf("%s: the slowest change of tenant %s took %s", processName, name, longestPause)
			assert.LessOrEqual(u.t, longestPause, maxChangePause, processName)
			return nil
		})
	}
	return func() {
		cancel()
		require.NoError(u.t, probes.Wait(), processName)
	}
}

// measureChange boots and deletes a VM, and returns the longer time until one of the two writes was in force.
func (n *tenant) measureChange(clock *runningClock) (longestPause time.Duration, err error) {
	name := "vm-" + client.NewRequestID()
	for _, operation := range []*fathomv1.Operation{newPortCreation(name, n.spareHost), newPortDeletion(name)} {
		startTime := clock.getTime()
		written, err := n.tryWrite(n.api, operation)
		if err != nil {
			return 0, err
		}
		if err := n.waitForVersion(&fathomv1.WaitForVersionRequest{TenantId: n.id, Version: written.Version}); err != nil {
			return 0, err
		}
		longestPause = max(longestPause, clock.getTime()-startTime)
	}
	return longestPause, nil
}

// runForEachTenant runs check concurrently, so that the calls share their reads of the recording.
func (u *upgrade) runForEachTenant(check func(index int, n *tenant)) {
	var checks sync.WaitGroup
	for index, n := range u.tenants {
		checks.Go(func() { check(index, n) })
	}
	checks.Wait()
	if u.t.Failed() {
		u.t.FailNow()
	}
}

// resumeConnections follows the restart of a simulator, which ends the flows of its VMs.
func (u *upgrade) resumeConnections(simulatorName string) {
	u.runForEachTenant(func(index int, n *tenant) {
		if u.getSimulator(n.clientHost) == u.simulators[simulatorName] {
			// The opener is silent, so only the entry that the other release saved can admit the server's packets.
			replies := n.startReverseFlow(u.connections[index].definition, n.server)
			replies.requireNoLoss(0, n.client)
			replies.stop()
			u.connections[index] = n.startFlow(n.newServerFlow(80))
		} else if n.isOneHost {
			return // Neither end has restarted.
		}
		u.steadyTimes[index] = u.connections[index].waitForPath(n.server, n.path)
	})
}

// requireSteadyPath requires that every packet of a connection since its steady time was delivered on its usual path.
func (u *upgrade) requireSteadyPath(index int, n *tenant) {
	for _, packet := range u.connections[index].requireNoLoss(u.steadyTimes[index], n.server) {
		for _, delivery := range slices.Concat(packet.requests, packet.replies) {
			require.Equal(u.t, n.path.String(), delivery.Path.String(), "tenant %s: packet sent at %v",
				n.name, time.Unix(0, packet.sendTime).UTC())
		}
	}
}

// requireOutdated requires that the status names processes of the previous release, and that they prevent finalization.
func (u *upgrade) requireOutdated(description string) {
	u.waitUntil(func(t *assert.CollectT) {
		require.Contains(t, fmt.Sprint(u.getStatus(t, u.api).Problems), description)
	})
	_, err := u.api.FinalizeUpgrade(u.t.Context(), &fathomv1.FinalizeUpgradeRequest{})
	require.ErrorContains(u.t, err, description)
	require.ErrorIs(u.t, err, client.ErrNotSaved)
}
