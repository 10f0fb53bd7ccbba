//go:build soak

package e2e

import (
	"context"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	simv1 "fathom.example/fathom/api/fathom/sim/v1"
	"fathom.example/fathom/internal/harness/devcluster"
	"fathom.example/fathom/internal/harness/devcluster/inventory"
)

// TestRandomFrontendFaults revokes offloaded flows while waits skip frontends. Each tenant has a dead host, so that the
// hosts' own reports end no wait while the hosts are tracked.
func TestRandomFrontendFaults(t *testing.T) {
	t.Run("stalls", func(t *testing.T) { runFrontendFaults(t, false) })
	t.Run("stalls and restarts", func(t *testing.T) { runFrontendFaults(t, true) })
}

func runFrontendFaults(t *testing.T, hasRestarts bool) {
	const phaseCount = 4
	t.Parallel()
	seed := *operationsSeed
	if seed == 0 {
		seed = rand.Uint64()
	}
	t.Logf("seed %d", seed)
	size := addSizeDefaults(devcluster.Size{Frontends: 6, Gateways: 3, Hosts: 64})
	size.ExtraArguments[inventory.Frontend] = []string{"--offload-threshold", "20000"}
	processes, err := devcluster.Create(filepath.Join(t.ArtifactDir(), "cluster"), size)
	require.NoError(t, err)
	o := &randomOperations{random: rand.New(rand.NewPCG(seed, 0)), faults: map[string]activeFault{}}
	o.chooseCommand = func(inventory.Role) []string { return processes.Command }
	o.load = &load{cluster: startCreatedCluster(t, processes)}
	var spareHosts []uint32
	for index := range 16 {
		hosts := o.newPlacement(index, directPath)
		if index%4 == 3 {
			hosts.serverHost = hosts.clientHost
		}
		spareHosts = append(spareHosts, hosts.spareHost)
		o.tenants = append(o.tenants, o.createTenant(fmt.Sprint("tenant-", index), hosts, newPortCreation("idle", hosts.spareHost)))
	}
	stop := o.startRevocations()
	for range phaseCount {
		o.waitUntilHostsAreTracked()
		o.waitForRegistrars(2, o.ListNames(inventory.Frontend)...)
		o.setHostFault(hostCrash, spareHosts...)
		for endTime := time.Now().Add(*operationsDuration / phaseCount); time.Now().Before(endTime); time.Sleep(pollInterval) {
			o.endFaults(time.Now())
			o.drawFrontendFault(hasRestarts)
		}
		o.endFaults(time.Now().Add(time.Hour))
		o.waitForReadiness(o.ListNames(inventory.Roles...)...)
		o.setHostFault(nil, spareHosts...)
		o.logStep("all faults have ended")
	}
	stop()
	o.requireRecovery()
}

func (o *randomOperations) drawFrontendFault(hasRestarts bool) {
	frontends := o.ListNames(inventory.Frontend)
	name := frontends[o.random.IntN(len(frontends))]
	switch draw := o.random.IntN(200); {
	case draw < 10:
		o.interruptServers(simv1.FaultKind_FAULT_KIND_PAUSE, o.Pause, o.Resume, name)
	case draw < 12:
		zone := o.getProcess(name).Zone
		o.interruptServers(simv1.FaultKind_FAULT_KIND_PAUSE, o.Pause, o.Resume,
			slices.DeleteFunc(frontends, func(other string) bool { return o.getProcess(other).Zone != zone })...)
	case draw < 18:
		o.random.Shuffle(len(frontends), func(i, j int) { frontends[i], frontends[j] = frontends[j], frontends[i] })
		o.isolateServers(frontends[:1+o.random.IntN(3)]...)
	case draw < 24:
		o.separateServerFromHosts()
	case draw < 30:
		o.cutOffFlowEnds()
	case !hasRestarts:
	case draw < 33:
		o.interruptServers(simv1.FaultKind_FAULT_KIND_KILL, o.Kill, o.Start, name)
	case draw < 35:
		o.interruptServers(simv1.FaultKind_FAULT_KIND_GRACEFUL_STOP, o.Stop, o.Start, name)
	case draw < 36:
		o.interruptServers(simv1.FaultKind_FAULT_KIND_KILL, o.Kill, o.startWithoutFiles, name)
	case draw < 38:
		o.interruptServers(simv1.FaultKind_FAULT_KIND_KILL, o.Kill, o.Start, o.ListNames(inventory.Gateway)[o.random.IntN(3)])
	case draw < 39:
		o.interruptServers(simv1.FaultKind_FAULT_KIND_PAUSE, o.Pause, o.Resume, o.ListNames(inventory.Controller)[:2]...)
	case draw < 45:
		o.removeFaultyServer()
	case draw < 47:
		o.restartFromStalePeer(name)
	}
}

// interruptServers applies a fault to those of names that have none.
func (o *randomOperations) interruptServers(kind simv1.FaultKind, apply, revert func(...string) error, names ...string) {
	for _, name := range names {
		if _, isFaulty := o.faults[name]; !isFaulty {
			o.logStep("%v of %s", kind, name)
			recordEnd := o.recordFault(kind, name)
			require.NoError(o.t, apply(name))
			o.addFault(name, 3*time.Second, func() {
				require.NoError(o.t, revert(name))
				recordEnd()
			})
		}
	}
}

// isolateServers cuts names from the other servers, but neither from each other nor from the hosts.
func (o *randomOperations) isolateServers(names ...string) {
	for _, name := range names {
		if _, isFaulty := o.faults["links of "+name]; !isFaulty {
			o.logStep("separating %s from the servers except %s", name, names)
			o.addFault("links of "+name, 5*time.Second, o.separateProcess(name, o.listServersExcept(names...)...))
		}
	}
}

// cutOffFlowEnds silences the sessions of one or both ends of a tenant's flows.
func (o *randomOperations) cutOffFlowEnds() {
	n := o.tenants[o.random.IntN(len(o.tenants))]
	for _, host := range []uint32{n.clientHost, n.serverHost} {
		if _, isFaulty := o.faults[formatHostName(host)]; !isFaulty && o.random.IntN(4) > 0 {
			o.logStep("cutting off host-%d of %s", host, n.name)
			o.setHostFault(controlPartition, host)
			o.addFault(formatHostName(host), 6*time.Second, func() { o.setHostFault(nil, host) })
		}
	}
}

// startWithoutFiles starts the named server without the files of the server list.
func (o *randomOperations) startWithoutFiles(names ...string) error {
	for _, fileName := range []string{"removal.json", "sessions.bin", "progress.json"} {
		require.NoError(o.t, os.RemoveAll(filepath.Join(o.Directory, names[0], fileName)))
	}
	return o.Start(names...)
}

// restartFromStalePeer lets waits skip peerName, and then restarts a gateway that reaches no other server.
func (o *randomOperations) restartFromStalePeer(peerName string) {
	const gatewayName, staleDuration = "gateway-1", 1500 * time.Millisecond
	if _, isFaulty := o.faults[gatewayName]; isFaulty {
		return
	}
	o.logStep("restarting %s from the stale %s", gatewayName, peerName)
	defer o.separateProcess(peerName, o.listServersExcept(gatewayName)...)()
	healPair := o.separateProcess(peerName, gatewayName)
	time.Sleep(staleDuration)
	defer o.recordFault(simv1.FaultKind_FAULT_KIND_KILL, gatewayName)()
	require.NoError(o.t, o.Kill(gatewayName))
	defer o.separateProcess(gatewayName, o.listServersExcept(peerName)...)()
	healPair()
	require.NoError(o.t, o.Start(gatewayName))
	ctx, cancel := context.WithTimeout(o.t.Context(), 2*staleDuration)
	defer cancel()
	o.logStep("readiness of %s: %v", gatewayName, o.WaitUntilReady(ctx, gatewayName))
	<-ctx.Done()
}
