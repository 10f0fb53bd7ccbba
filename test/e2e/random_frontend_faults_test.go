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
	"fathom.example/fathom/internal/base/containment"
	"fathom.example/fathom/internal/harness/devcluster"
	"fathom.example/fathom/internal/harness/devcluster/inventory"
	"fathom.example/fathom/internal/harness/history"
)

// TestRandomFrontendFaults revokes offloaded flows while waits skip frontends. Each tenant has a dead host, so that the
// hosts' own reports end no wait while the hosts are tracked.
func TestRandomFrontendFaults(t *testing.T) {
	for name, scenario := range map[string]faultScenario{
		"stalls":            {drawFault: (*randomOperations).drawStall, keepsHostsTracked: true},
		"gateway stalls":    {drawFault: (*randomOperations).drawGatewayStall, keepsHostsTracked: true},
		"stale gateway":     {drawFault: (*randomOperations).drawStaleGateway, usesGateways: true},
		"restarts":          {drawFault: (*randomOperations).drawRestart},
		"starts from peers": {drawFault: (*randomOperations).drawStartFromPeer},
		"panics":            {drawFault: (*randomOperations).drawPanic},
	} {
		t.Run(name, scenario.run)
	}
}

type faultScenario struct {
	// drawFault is called periodically.
	drawFault func(*randomOperations)
	// keepsHostsTracked is true if the faults make no baseline, so that waits must succeed after them without the dead hosts.
	keepsHostsTracked bool
	// usesGateways keeps the flows on the gateways, and no host dead, because that would block every wait while a gateway is stale.
	usesGateways bool
}

func (s faultScenario) run(t *testing.T) {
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
	environment := []string{panicDirectoryVariable + "=" + processes.Directory}
	processes.ExtraEnvironment = map[inventory.Role][]string{inventory.Frontend: environment, inventory.Gateway: environment}
	o := &randomOperations{random: rand.New(rand.NewPCG(seed, 0)), faults: map[string]activeFault{}}
	o.load = &load{cluster: startCreatedCluster(t, processes)}
	var spareHosts []uint32
	for index := range 16 {
		hosts := o.newPlacement(index, directPath)
		if index%4 == 3 {
			hosts.serverHost = hosts.clientHost
		}
		if s.usesGateways {
			hosts.packetPath = gatewayPath
		} else {
			spareHosts = append(spareHosts, hosts.spareHost)
		}
		o.tenants = append(o.tenants, o.createTenant(fmt.Sprint("tenant-", index), hosts, newPortCreation("idle", hosts.spareHost)))
	}
	stop := o.startRevocations()
	for range phaseCount {
		o.waitUntilHostsAreTracked()
		o.waitForRegistrars(2, o.ListNames(inventory.Frontend)...)
		o.setHostFault(hostCrash, spareHosts...)
		for endTime := time.Now().Add(*operationsDuration / phaseCount); time.Now().Before(endTime); time.Sleep(pollInterval) {
			o.endFaults(time.Now())
			s.drawFault(o)
		}
		o.endFaults(time.Now().Add(time.Hour))
		o.waitForReadiness(o.ListNames(inventory.Roles...)...)
		if s.keepsHostsTracked {
			o.requireProgress()
		}
		o.setHostFault(nil, spareHosts...)
		o.logStep("all faults have ended")
	}
	stop()
	// A contained error stays listed for 10 minutes, so the status can have problems.
	o.waitUntilHostsAreTracked()
	o.requireProgress()
	o.recordReads(o.api)
}

func (o *randomOperations) drawServer(roles ...inventory.Role) string {
	names := o.ListNames(roles...)
	return names[o.random.IntN(len(names))]
}

func (o *randomOperations) drawStall() {
	frontends, name := o.ListNames(inventory.Frontend), o.drawServer(inventory.Frontend)
	switch draw := o.random.IntN(100); {
	case draw < 5:
		o.interruptServers(simv1.FaultKind_FAULT_KIND_PAUSE, o.Pause, o.Resume, name)
	case draw < 6:
		zone := o.getProcess(name).Zone
		o.interruptServers(simv1.FaultKind_FAULT_KIND_PAUSE, o.Pause, o.Resume,
			slices.DeleteFunc(frontends, func(other string) bool { return o.getProcess(other).Zone != zone })...)
	case draw < 9:
		o.random.Shuffle(len(frontends), func(i, j int) { frontends[i], frontends[j] = frontends[j], frontends[i] })
		o.isolateServers(frontends[:1+o.random.IntN(3)]...)
	case draw < 12:
		o.separateServerFromHosts()
	case draw < 15:
		o.cutOffFlowEnds()
	}
}

func (o *randomOperations) drawGatewayStall() {
	switch name, draw := o.drawServer(inventory.Gateway), o.random.IntN(100); {
	case draw < 2:
		o.interruptServers(simv1.FaultKind_FAULT_KIND_PAUSE, o.Pause, o.Resume, name)
	case draw < 4:
		o.isolateServers(name)
	case draw < 5:
		o.isolateServers(name, o.drawServer(inventory.Frontend))
	case draw < 10:
		o.cutOffFlowEnds()
	case draw < 40:
		o.drawStall()
	}
}

// drawStaleGateway keeps gateway-1 stale for long periods, in which hosts lose their sessions and their other gateways.
func (o *randomOperations) drawStaleGateway() {
	const staleName, key = "gateway-1", "feed of gateway-1"
	name := o.ListNames(inventory.Gateway)[1+o.random.IntN(2)]
	_, isStale := o.faults[key]
	switch draw := o.random.IntN(200); {
	case !isStale && draw < 6:
		// It still exchanges datagrams with the other gateways.
		o.logStep("separating %s from its feed", staleName)
		o.addFault(key, 20*time.Second, o.dropPackets(staleName, dialedInput))
	case draw < 36:
		o.cutOffFlowEnds()
	case draw < 38:
		o.interruptServers(simv1.FaultKind_FAULT_KIND_GRACEFUL_STOP, o.Stop, o.Start, name)
	case draw < 39:
		o.interruptServers(simv1.FaultKind_FAULT_KIND_KILL, o.Kill, o.Start, name)
	case draw < 43:
		o.cutGatewayFromHosts(name, "ip saddr $process ip daddr %s")
	case draw < 46:
		o.cutGatewayFromHosts(name, "ip saddr $process ip daddr %[1]s", "ip daddr $process ip saddr %[1]s")
	case draw < 49:
		o.interruptServers(simv1.FaultKind_FAULT_KIND_PAUSE, o.Pause, o.Resume, o.drawServer(inventory.Frontend))
	}
}

// cutGatewayFromHosts drops the packets that match any of formats, whose argument is the address of one simulator.
func (o *randomOperations) cutGatewayFromHosts(name string, formats ...string) {
	if _, isFaulty := o.faults["path to "+name]; isFaulty {
		return
	}
	var expressions []string
	simulator := o.getProcess(o.drawServer(inventory.Simhost))
	for _, format := range formats {
		expressions = append(expressions, fmt.Sprintf(format, simulator.IP))
	}
	o.logStep("dropping the packets of %s that match %q", name, expressions)
	// dropPackets declares a cut from all roles, which the control plane would announce.
	fault := &simv1.Fault{
		Kind: simv1.FaultKind_FAULT_KIND_PARTITION, Role: simv1.Role_ROLE_GATEWAY, Targets: []string{name},
		PeerRoles: []simv1.Role{simv1.Role_ROLE_SIMHOST}, StartTime: history.Now(),
	}
	o.recording.AddFault(fault)
	heal := o.dropPackets(name, expressions...)
	o.addFault("path to "+name, 6*time.Second, func() {
		heal()
		fault.EndTime = history.Now()
		o.recording.AddFault(fault)
	})
}

func (o *randomOperations) drawRestart() {
	switch name, draw := o.drawServer(inventory.Frontend, inventory.Gateway), o.random.IntN(200); {
	case draw < 4:
		o.interruptServers(simv1.FaultKind_FAULT_KIND_KILL, o.Kill, o.Start, name)
	case draw < 7:
		o.interruptServers(simv1.FaultKind_FAULT_KIND_GRACEFUL_STOP, o.Stop, o.Start, name)
	case draw < 8:
		o.interruptServers(simv1.FaultKind_FAULT_KIND_KILL, o.Kill, o.startWithoutFiles, name)
	case draw < 9:
		o.interruptServers(simv1.FaultKind_FAULT_KIND_PAUSE, o.Pause, o.Resume, o.ListNames(inventory.Controller)[:2]...)
	case draw < 15:
		o.removeFaultyServer()
	default:
		o.drawStall()
	}
}

// drawPanic makes one server contain an error of one tenant.
func (o *randomOperations) drawPanic() {
	sites := []containment.Site{containment.SiteChange, containment.SitePortTable, containment.SitePort, containment.SiteRule, containment.SiteRuleScan}
	name, n := o.drawServer(inventory.Frontend), o.tenants[o.random.IntN(len(o.tenants))]
	key := "panics of " + name
	if _, isFaulty := o.faults[key]; isFaulty || o.random.IntN(100) >= 10 {
		o.drawStall()
		return
	}
	site := sites[o.random.IntN(len(sites))]
	o.logStep("%s panics at %s for %s", name, site, n.name)
	// The frontend removes the tenant's ports from its hosts.
	fault := &simv1.Fault{
		Kind: simv1.FaultKind_FAULT_KIND_KILL, Role: simv1.Role_ROLE_HOST, Hosts: []uint32{n.clientHost, n.serverHost}, StartTime: history.Now(),
	}
	o.recording.AddFault(fault)
	o.addFault(key, 3*time.Second, n.injectPanics([]string{name}, site))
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

// drawStartFromPeer restarts a server that reaches only one peer, which waits may have skipped. It then isolates that server, so
// that the controllers know only its previous process, and makes hosts move.
func (o *randomOperations) drawStartFromPeer() {
	const staleDuration, startTimeout, isolationDuration = time.Second, 6 * time.Second, 5 * time.Second
	name, peerName := o.drawServer(inventory.Frontend, inventory.Gateway), o.drawServer(inventory.Frontend, inventory.Gateway)
	if name == peerName {
		return
	}
	rejectPackets := func(name string, others ...string) (heal func()) {
		var expressions []string
		for _, other := range others {
			// The rule's reject precedes the drop that dropPackets appends, so a connection fails without a timeout.
			expressions = append(expressions, fmt.Sprint("ip saddr $process ip daddr ", o.getProcess(other).IP, " tcp flags syn reject with tcp reset\n",
				"ip saddr $process ip daddr ", o.getProcess(other).IP, " tcp flags & rst == 0"))
		}
		return o.dropPackets(name, expressions...)
	}
	healPeer := rejectPackets(peerName, o.listServersExcept(peerName)...)
	time.Sleep(staleDuration)
	recordEnd := o.recordFault(simv1.FaultKind_FAULT_KIND_KILL, name)
	require.NoError(o.t, o.Kill(name))
	reachable := []string{name, peerName, o.drawServer(inventory.Frontend), o.drawServer(inventory.Frontend)}
	var heals []func()
	for _, server := range reachable {
		heals = append(heals, rejectPackets(server, o.listServersExcept(reachable...)...))
	}
	healPeer()
	require.NoError(o.t, o.Start(name))
	ctx, cancel := context.WithTimeout(o.t.Context(), startTimeout)
	defer cancel()
	o.logStep("start of %s beside %s: %v", name, reachable[1:], o.WaitUntilReady(ctx, name))
	defer recordEnd()
	defer rejectPackets(name, o.listServersExcept(name)...)()
	for _, heal := range heals {
		heal()
	}
	for endTime := time.Now().Add(isolationDuration); time.Now().Before(endTime); time.Sleep(5 * pollInterval) {
		o.cutOffFlowEnds()
		o.separateServerFromHosts()
	}
}
