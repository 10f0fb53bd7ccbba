//go:build soak

package e2e

import (
	"context"
	"flag"
	"fmt"
	"math/rand/v2"
	"path/filepath"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	simv1 "fathom.example/fathom/api/fathom/sim/v1"
	fathomv1 "fathom.example/fathom/api/fathom/v1"
	"fathom.example/fathom/internal/base/notify"
	"fathom.example/fathom/internal/harness/devcluster"
	"fathom.example/fathom/internal/harness/devcluster/inventory"
	"fathom.example/fathom/internal/harness/history"
	"fathom.example/fathom/test/previousrelease"
)

var (
	operationsDuration = flag.Duration("operations-duration", 90*time.Second, "length of each phase of TestRandomOperations")
	operationsSeed     = flag.Uint64("operations-seed", 0, "seed of the faults of TestRandomOperations; 0 means a fresh one")
)

// deniedFlowLifetime is how long a flow keeps sending after its denial is in force, so that it meets later faults.
const deniedFlowLifetime = 15 * time.Second

// revocation is a flow that one write has denied permanently.
type revocation struct {
	*flow
	tenantName             string
	version                uint64
	writeTime, inForceTime int64
}

// randomOperations applies overlapping faults and operator commands while each tenant revokes one flow after another.
type randomOperations struct {
	*load
	random                          *rand.Rand
	previousCommand, currentCommand []string
	// chooseCommand returns the release with which a process starts.
	chooseCommand func(inventory.Role) []string
	// faults has the active fault of each process and host, by name.
	faults       map[string]activeFault
	restoreTimes []int64

	mutex       sync.Mutex
	revocations []revocation
}

type activeFault struct {
	endTime time.Time
	undo    func()
}

func TestRandomOperations(t *testing.T) {
	t.Parallel()
	t.Run("latest feature version", runOperationsAtTheLatestFeatureVersion)
	t.Run("upgrade", runOperationsAcrossAnUpgrade)
	t.Run("restore", runOperationsAcrossARestore)
}

func runOperationsAtTheLatestFeatureVersion(t *testing.T) {
	o := startRandomOperations(t, false)
	stop := o.startRevocations()
	o.runPhase()
	o.runPhase()
	stop()
	o.requireRecovery()
}

func runOperationsAcrossAnUpgrade(t *testing.T) {
	o := startRandomOperations(t, true)
	stop := o.startRevocations()
	o.chooseCommand = func(inventory.Role) []string {
		return [][]string{o.previousCommand, o.currentCommand}[o.random.IntN(2)]
	}
	o.runPhase()
	o.replaceAllProcesses(o.previousCommand)
	o.finalizeUpgrade()
	o.Command = o.previousCommand
	o.terminate("simhost-2")()
	o.runPhase()
	o.Command = o.currentCommand
	o.terminate("simhost-2")()
	stop()
	o.requireRecovery()
}

func runOperationsAcrossARestore(t *testing.T) {
	o := startRandomOperations(t, true)
	o.runCommand(0, "cluster", "backup", backupFileName)
	stop := o.startRevocations()
	o.finalizeUpgrade()
	o.runPhase()
	for range 4 {
		o.cutOffHosts()
	}
	for _, name := range []string{"gateway-1", "frontend-1"} {
		o.addFault(name, 20*time.Second, o.separateProcess(name, o.listServersExcept("gateway-1", "frontend-1")...))
	}
	o.restoreTimes = append(o.restoreTimes, history.Now())
	o.restoreBackup()
	o.runPhase()
	stop()
	o.requireRecovery()
}

func startRandomOperations(t *testing.T, startsWithPreviousRelease bool) *randomOperations {
	t.Parallel()
	seed := *operationsSeed
	if seed == 0 {
		seed = rand.Uint64()
	}
	t.Logf("seed %d", seed)
	size := addSizeDefaults(devcluster.Size{Frontends: 3, Gateways: 3, Hosts: 48})
	size.ExtraArguments[inventory.Frontend] = []string{"--offload-threshold", "20000"}
	processes, err := devcluster.Create(filepath.Join(t.ArtifactDir(), "cluster"), size)
	require.NoError(t, err)
	o := &randomOperations{random: rand.New(rand.NewPCG(seed, 0)), currentCommand: processes.Command, faults: map[string]activeFault{}}
	o.chooseCommand = func(inventory.Role) []string { return o.currentCommand }
	if startsWithPreviousRelease {
		o.previousCommand = []string{previousrelease.Load(t).Program}
		processes.Command = o.previousCommand
	}
	o.load = &load{cluster: startCreatedCluster(t, processes)}
	for index := range 12 {
		hosts := o.newPlacement(index, packetPaths[index%len(packetPaths)])
		o.tenants = append(o.tenants, o.createTenant(fmt.Sprint("tenant-", index), hosts, newPortCreation("idle", hosts.spareHost)))
	}
	return o
}

func (o *randomOperations) logStep(format string, arguments ...any) {
	o.t.Logf("%s %s", time.Now().UTC().Format("15:04:05.000"), fmt.Sprintf(format, arguments...))
}

func (o *randomOperations) replaceAllProcesses(command []string) {
	o.Command = command
	for _, role := range upgradeOrder {
		for _, name := range o.ListNames(role) {
			o.logStep("restarting %s as %s", name, filepath.Base(command[0]))
			o.terminate(name)()
		}
	}
}

// finalizeUpgrade finalizes while some hosts have no session.
func (o *randomOperations) finalizeUpgrade() {
	o.replaceAllProcesses(o.currentCommand)
	o.chooseCommand = func(inventory.Role) []string { return o.currentCommand }
	time.Sleep(blockedWaitTimeout)
	for range 3 {
		o.cutOffHosts()
	}
	o.waitUntil(func(t *assert.CollectT) {
		require.NoError(t, getError(o.api.FinalizeUpgrade(o.t.Context(), &fathomv1.FinalizeUpgradeRequest{})))
	})
	o.logStep("finalized")
}

// runPhase injects faults for operationsDuration, and ends them all.
func (o *randomOperations) runPhase() {
	for endTime := time.Now().Add(*operationsDuration); time.Now().Before(endTime); time.Sleep(pollInterval) {
		o.endFaults(time.Now())
		switch draw := o.random.IntN(100); {
		case draw < 6:
			o.cutOffHosts()
		case draw < 10:
			o.injectServerFault()
		case draw < 13:
			o.removeFaultyServer()
		case draw < 15:
			o.separateServerFromHosts()
		case draw < 17:
			o.restartHostWithoutSession()
		}
	}
	o.endFaults(time.Now().Add(time.Hour))
	o.waitForReadiness(o.ListNames(inventory.Roles...)...)
}

func (o *randomOperations) endFaults(dueTime time.Time) {
	for name, fault := range o.faults {
		if fault.endTime.Before(dueTime) {
			o.logStep("ending the fault of %s", name)
			fault.undo()
			delete(o.faults, name)
		}
	}
}

func (o *randomOperations) addFault(name string, maxDuration time.Duration, undo func()) {
	o.faults[name] = activeFault{time.Now().Add(time.Duration(o.random.Int64N(int64(maxDuration)))), undo}
}

// cutOffHosts silences the sessions of one or both ends of a tenant's flows.
func (o *randomOperations) cutOffHosts() {
	n := o.tenants[o.random.IntN(len(o.tenants))]
	fault := []*simv1.HostFault{controlPartition, controlPartition, {CutControlIn: true}, {CutControlOut: true}}[o.random.IntN(4)]
	for _, host := range []uint32{n.clientHost, n.serverHost, n.spareHost} {
		if _, isFaulty := o.faults[formatHostName(host)]; !isFaulty && o.random.IntN(4) > 0 {
			o.logStep("cutting off host-%d of %s: %v", host, n.name, fault)
			o.setHostFault(fault, host)
			o.addFault(formatHostName(host), 20*time.Second, func() { o.setHostFault(nil, host) })
		}
	}
}

// restartHostWithoutSession makes a receiving host run on its saved state.
func (o *randomOperations) restartHostWithoutSession() {
	host := o.tenants[o.random.IntN(len(o.tenants))].serverHost
	o.logStep("restarting host-%d without a session", host)
	o.setHostFault(hostCrash, host)
	o.setHostFault(controlPartition, host)
	o.addFault(formatHostName(host), 20*time.Second, func() { o.setHostFault(nil, host) })
}

// separateServerFromHosts makes hosts change to another server, which may be stale.
func (o *randomOperations) separateServerFromHosts() {
	names := o.ListNames(inventory.Frontend, inventory.Gateway)
	name := names[o.random.IntN(len(names))]
	if _, isFaulty := o.faults["path to "+name]; !isFaulty {
		o.logStep("separating %s from the hosts", name)
		o.addFault("path to "+name, 8*time.Second, o.separateProcess(name, o.ListNames(inventory.Simhost)...))
	}
}

func (o *randomOperations) injectServerFault() {
	names := o.listServersExcept()
	name := names[o.random.IntN(len(names))]
	if _, isFaulty := o.faults[name]; isFaulty {
		return
	}
	start := func(...string) error {
		o.Command = o.chooseCommand(o.getProcess(name).Role)
		o.logStep("starting %s as %s", name, filepath.Base(o.Command[0]))
		return o.Start(name)
	}
	inject := func(kind simv1.FaultKind, apply, revert func(...string) error) {
		o.logStep("%v of %s", kind, name)
		recordEnd := o.recordFault(kind, name)
		require.NoError(o.t, apply(name))
		o.addFault(name, 4*time.Second, func() {
			require.NoError(o.t, revert(name))
			recordEnd()
		})
	}
	switch o.random.IntN(7) {
	case 0:
		inject(simv1.FaultKind_FAULT_KIND_KILL, o.Kill, start)
	case 1, 2:
		inject(simv1.FaultKind_FAULT_KIND_GRACEFUL_STOP, o.Stop, start)
	case 3:
		inject(simv1.FaultKind_FAULT_KIND_PAUSE, o.Pause, o.Resume)
	case 4:
		o.logStep("separating %s from the controllers", name)
		o.addFault(name, 10*time.Second, o.separateProcess(name, o.ListNames(inventory.Controller)...))
	default:
		o.logStep("separating %s from the other servers", name)
		o.addFault(name, 10*time.Second, o.separateProcess(name, names...))
	}
}

// removeFaultyServer logs a refusal, because the server may count as running, and the feature version may be too low.
func (o *randomOperations) removeFaultyServer() {
	for _, name := range o.ListNames(inventory.Frontend, inventory.Gateway) {
		if _, isFaulty := o.faults[name]; isFaulty {
			ctx, cancel := context.WithTimeout(o.t.Context(), 300*time.Millisecond)
			_, err := o.api.RemoveServer(ctx, &fathomv1.RemoveServerRequest{Role: string(o.getProcess(name).Role), Name: name})
			cancel()
			o.logStep("removing %s: %v", name, err)
		}
	}
}

// startRevocations returns a function that requires that no packet was delivered after its denial was in force.
func (o *randomOperations) startRevocations() (stop func()) {
	ctx, cancel := context.WithCancel(o.t.Context())
	var workers sync.WaitGroup
	for _, n := range o.tenants {
		workers.Go(func() {
			for port := uint32(1000); ctx.Err() == nil; port++ {
				if connection := o.revokeFlow(ctx, n, port); connection != nil {
					workers.Go(func() {
						if notify.Sleep(ctx, deniedFlowLifetime) == nil {
							// The flow has ended already if its simulator is restarting.
							_, _ = o.getSimulator(n.clientHost).StopFlows(ctx, &simv1.StopFlowsRequest{FlowIds: []uint64{connection.definition.Id}})
						}
					})
				}
			}
		})
	}
	o.t.Cleanup(func() { cancel(); workers.Wait() })
	return func() {
		cancel()
		workers.Wait()
		o.checkRevocations()
	}
}

// prepareFlow returns a permitted flow from the client's host, and an operation that denies it. Both are nil if a write fails.
func (o *randomOperations) prepareFlow(n *tenant, destinationPort uint32) (definition *simv1.Flow, denial *fathomv1.Operation) {
	name, address := fmt.Sprint("resource-", destinationPort), n.getAddress(destinationPort)
	const senderDeletion, receiverDeletion, addressChange = 0, 1, 2
	kind, host := rand.IntN(6), n.serverHost
	if kind > addressChange {
		return n.newServerFlow(destinationPort), newRuleCreation(name, "deny", 100, fmt.Sprint(destinationPort))
	} else if kind == senderDeletion {
		host = n.clientHost
	}
	written, err := n.tryWrite(o.api, newPortCreation(name, host, address))
	if err != nil {
		return nil, nil
	}
	time.Sleep(pollInterval)
	switch kind {
	case senderDeletion:
		return n.newFlow(written.Results[0].GetPort(), n.server.Addresses[0], destinationPort), newPortDeletion(name)
	case receiverDeletion:
		return n.newFlow(n.client, address, destinationPort), newPortDeletion(name)
	default:
		return n.newFlow(n.client, address, destinationPort), newAddressChange(name, n.getAddress(destinationPort+30000))
	}
}

// revokeFlow starts a flow to destinationPort, denies it, and waits until that is in force.
func (o *randomOperations) revokeFlow(ctx context.Context, n *tenant, destinationPort uint32) *flow {
	definition, denial := o.prepareFlow(n, destinationPort)
	if definition == nil {
		return nil
	}
	definition.Id = o.recording.lastFlowID.Add(1)
	definition.PacketsPerSecond = 40
	// The flow does not start if its simulator is restarting, or its host lacks the port.
	_, _ = o.getSimulator(n.clientHost).StartFlows(ctx, &simv1.StartFlowsRequest{Flows: []*simv1.Flow{definition}})
	// The shortest delays make the denial overlap the installation of the direct rule.
	time.Sleep(rand.N(2 * time.Second))
	revoked := revocation{flow: &flow{o.cluster, definition}, tenantName: n.name, writeTime: history.Now()}
	written, err := n.tryWrite(o.api, denial)
	for err == nil && ctx.Err() == nil {
		invokeTime := history.Now()
		response, waitErr := o.api.WaitForVersion(ctx, &fathomv1.WaitForVersionRequest{
			TenantId: n.id, Version: written.Version, TimeoutMs: 2000, WaitForUnreachableHosts: true,
		})
		if waitErr != nil {
			if ctx.Err() == nil {
				o.logStep("wait for version %d of %s: %v", written.Version, n.name, waitErr)
			}
			break
		}
		if response.InForce {
			revoked.version, revoked.inForceTime = written.Version, history.Now()
			o.recording.AddEvent(&simv1.Event{Event: &simv1.Event_Wait{Wait: &simv1.Wait{
				InvokeTime: invokeTime, ReturnTime: revoked.inForceTime, TenantId: n.id, Version: written.Version, InForce: true,
			}}})
			o.mutex.Lock()
			o.revocations = append(o.revocations, revoked)
			o.mutex.Unlock()
			break
		}
	}
	return revoked.flow
}

func (o *randomOperations) checkRevocations() {
	deliveredFlowCount, deniedPacketCount := 0, 0
	for _, revoked := range o.revocations {
		endTime := history.Now()
		if index := slices.IndexFunc(o.restoreTimes, func(restoreTime int64) bool { return restoreTime > revoked.writeTime }); index >= 0 {
			endTime = o.restoreTimes[index]
		}
		isDelivered := func(packet exchange) bool { return len(packet.requests) > 0 }
		if slices.ContainsFunc(revoked.listExchanges(o.t, 0, revoked.writeTime), isDelivered) {
			deliveredFlowCount++
		}
		packets := revoked.listExchanges(o.t, revoked.inForceTime, endTime)
		deniedPacketCount += len(packets)
		if index := slices.IndexFunc(packets, isDelivered); index >= 0 {
			o.t.Errorf("%s: version %d was in force at %v, but a packet sent %v later was delivered: %+v", revoked.tenantName, revoked.version,
				time.Unix(0, revoked.inForceTime).UTC(), time.Duration(packets[index].sendTime-revoked.inForceTime), packets[index])
		}
	}
	o.t.Logf("%d revocations were in force, %d of a flow that was delivered before; %d packets were sent afterwards",
		len(o.revocations), deliveredFlowCount, deniedPacketCount)
	require.Positive(o.t, deliveredFlowCount)
}

// requireRecovery requires that the cluster becomes healthy, and that its waits again need no unreachable host.
func (o *randomOperations) requireRecovery() {
	o.waitUntilHealthy()
	o.waitUntilHostsAreTracked()
	o.requireProgress()
	o.recordReads(o.api)
}
