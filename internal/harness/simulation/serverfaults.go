package simulation

import (
	"io"
	"net/netip"
	"slices"
	"time"

	commandv1 "fathom.example/fathom/api/fathom/command/v1"
	statev1 "fathom.example/fathom/api/fathom/state/v1"
	fathomv1 "fathom.example/fathom/api/fathom/v1"
	"fathom.example/fathom/internal/model"
)

// episodeDuration is the time in which one script and its recovery run.
const episodeDuration = 2600 * time.Millisecond

// episode is one run of a script. Its steps act on subject and peer, which are different servers.
type episode struct {
	*serverSet
	subject, peer *listedServer
	end           time.Duration
	// startPositions are those of the sources from which servers start.
	startPositions model.Positions
}

type episodeStep func(*episode)

// serverScripts are the orders of faults that need each condition of the server list. An episode omits and inserts steps at random.
var serverScripts = [][]episodeStep{
	// A restart from a stale source.
	{cutOffAllHosts, toggleFirewall, crashSubject, startSubject},
	// A restart from a peer that catches up later.
	{cutOffAllHosts, partitionPeer, toggleFirewall, crashSubject, partitionSubject, startSubject, holdRequests, healPeer},
	{cutOffAllHosts, partitionPeer, toggleFirewall, crashSubject, partitionSubject, startSubject, healPeer},
	// A restart from a peer that has restarted too.
	{cutOffAllHosts, toggleFirewall, crashPeer, crashSubject, startBothInAPartition},
	{cutOffAllHosts, toggleFirewall, crashPeer, crashSubject, startBothInAPartition, moveHostsToSubject, startHeavyFlow},
	// A restart from a peer that does not know of its removal.
	{partitionPeer, removePeer, doNothing, cutOffAllHosts, toggleFirewall, crashSubject, partitionSubject, startSubject},
	// A restart from a peer that knows of it.
	{removePeerAndDeliver, doNothing, cutOffAllHosts, toggleFirewall, crashSubject, partitionSubject, startSubject},
	// A removal that the hosts miss, one that they acknowledge, and a return.
	{cutOffAllHosts, partitionPeer, removePeer, toggleFirewall},
	{partitionPeer, removePeer, doNothing, cutOffAllHosts, toggleFirewall},
	{removePeerAndDeliver, doNothing, moveHostsToPeer, startHeavyFlow, doNothing, cutOffAllHosts, toggleFirewall},
	{partitionPeer, removePeer, doNothing, toggleFirewall, stallPeerTenants, healPeer},
	{removePeer, doNothing, partitionPeer, removePeer, doNothing, toggleFirewall, doNothing, repeatRequests},
	// A stopped server that starts from a peer.
	{cutOffAllHosts, stopSubject, doNothing, partitionSubject, startSubject, doNothing, toggleFirewall, repeatRequests},
	{cutOffAllHosts, stopSubject, partitionPeer, partitionSubject, startSubject, crashPeer, healPeer, startPeer, toggleFirewall},
	{cutOffAllHosts, stopSubject, partitionPeer, partitionSubject, startSubject, removeSubject, healPeer, toggleFirewall},
	{cutOffAllHosts, stopSubject, partitionPeer, partitionSubject, startSubject, crashPeer, holdRequests, restartHealedPeer, toggleFirewall},
	{cutOffAllHosts, stopSubject, doNothing, toggleFirewall, removeSubject, startSubject},
	// A stopped server that starts with a quorum, which is slow to list it.
	{cutOffAllHosts, stopSubject, doNothing, holdRequests, startSubject, stallSubjectTenants, toggleFirewall},
	// A frontend that hands over its sessions, and one that loses them.
	{cutOffAllHosts, stopSubject, doNothing, changeRandomPort, startSubject, doNothing, toggleFirewall},
	{moveHostsToSubject, cutOffAllHosts, changeRandomPort, stopSubject, doNothing, startSubject, doNothing, toggleFirewall},
	{cutOffAllHosts, stopSubject, doNothing, startSubject, doNothing, toggleFirewall, changeRandomPort},
	{moveHostsToSubject, restartSubjectGracefully, startHeavyFlow, cutOffAllHosts, restartSubjectGracefully, toggleFirewall},
	{moveHostsToSubject, restartSubjectGracefully, startHeavyFlow, cutOffAllHosts, restartSubjectOnOldHandover, toggleFirewall},
	{partitionSubject, moveHostsToSubject, startHeavyFlow, doNothing, cutOffAllHosts, crashSubject, restartHealedSubject, toggleFirewall},
}

// RunServers is Run for a history in which a controller waits for every version, while frontends and gateways crash, stop,
// are removed and start from stale sources. Losses are not judged.
func RunServers(seed uint64, trace io.Writer) (statistics Statistics, violation error) {
	return runHistory(seed, trace, scheduleServerEpisodes)
}

func scheduleServerEpisodes(s *simulation) {
	set := s.startServerHistory()
	// An old disk is safe unless a removed server answers a peer barrier.
	hasRollbacks := s.drawChance(0.25)
	for start := 600 * time.Millisecond; start+episodeDuration/2 < activeDuration; start += episodeDuration {
		s.scheduleAt(start, func() { set.startEpisode(hasRollbacks) })
	}
}

// startServerHistory starts the server list, and the workload on which episodes act.
func (s *simulation) startServerHistory() *serverSet {
	set := s.startServerList()
	s.scheduleAt(activeDuration+maxFaultDuration, func() {
		for _, sent := range s.oracle.packets {
			sent.isExempt = true
		}
	})
	// Ports change only by script, because a changed port on a host that is cut off would block every wait.
	s.workload = &workload{simulation: s, tenantIDs: map[string]uint64{}}
	s.workload.changeTenant(tenantNames[0])
	// Most histories have direct rules only by script too, because one between two such hosts would do the same.
	if s.drawChance(0.2) {
		s.scheduleRepeatedly(100*time.Millisecond, s.workload.startFlow)
	}
	s.scheduleRepeatedly(50*time.Millisecond, func() { set.drawSend()() })
	return set
}

// drawSend returns a function that sends a packet of one random connection.
func (set *serverSet) drawSend() func() {
	sender := set.workload.drawVM()
	destination := netip.MustParseAddr(getPortAddresses(set.random.IntN(len(portNames)))[0])
	key := connectionKey{"udp", netip.AddrPortFrom(sender.addresses[0], clientPort), netip.AddrPortFrom(destination, serverPorts[0])}
	return func() { sender.sendPacket(kindRequest, key) }
}

func (set *serverSet) startEpisode(hasRollbacks bool) {
	indexes := set.random.Perm(len(set.all))
	e := &episode{
		serverSet: set, subject: set.all[indexes[0]], peer: set.all[indexes[1]],
		end: set.now + episodeDuration*3/4, startPositions: set.controller.getHead(),
	}
	set.allowsRemovals = !hasRollbacks
	if hasRollbacks {
		e.subject.isRollingBack = true
	} else if set.drawChance(0.1) {
		e.startPositions.Indexes[model.SystemShard] = uint64(1 + len(set.hosts)) // Before the list.
	}
	e.runScript(set.drawScript(serverScripts))
}

// drawScript returns one of scripts, with steps omitted and inserted at random.
func (set *serverSet) drawScript(scripts [][]episodeStep) []episodeStep {
	script := drawSubset(set.simulation, 0.95, drawElement(set.simulation, scripts...)...)
	if set.drawChance(0.3) {
		script = slices.Insert(script, set.random.IntN(len(script)+1), drawElement(set.simulation, drawElement(set.simulation, scripts...)...))
	}
	return script
}

// runScript schedules the steps, and the end of their faults.
func (e *episode) runScript(script []episodeStep) {
	set := e.serverSet
	dueAt, maxInterval := set.now, (e.end-set.now)/time.Duration(len(script)+2)
	for _, step := range script {
		set.scheduleAt(dueAt, func() { step(e) })
		dueAt += maxInterval - set.drawDuration(drawElement(set.simulation, maxInterval/4, maxInterval))
	}
	set.scheduleAt(e.end, func() {
		for _, h := range set.hosts {
			h.onlyFrontend = nil
		}
		for _, server := range []*listedServer{e.subject, e.peer} {
			if server.isStopping {
				server.crash()
			}
			server.setPartitioned(false)
			server.start(set.controller.getHead())
		}
	})
}

func doNothing(*episode)          {}
func crashSubject(e *episode)     { e.subject.crash() }
func crashPeer(e *episode)        { e.peer.crash() }
func startSubject(e *episode)     { e.subject.start(e.startPositions) }
func startPeer(e *episode)        { e.peer.start(e.startPositions) }
func partitionSubject(e *episode) { e.subject.setPartitioned(true) }
func partitionPeer(e *episode)    { e.peer.setPartitioned(true) }
func healPeer(e *episode)         { e.peer.setPartitioned(false) }
func removeSubject(e *episode)    { e.removeServer(e.subject) }
func removePeer(e *episode)       { e.removeServer(e.peer) }

func cutOffAllHosts(e *episode) {
	for _, h := range e.hosts {
		h.cutOffUntil = max(h.cutOffUntil, e.end)
	}
}

func changeRandomPort(e *episode) {
	e.workload.changePort(e.workload.drawVM(), drawElement(e.simulation, changeHost, changeSwapAddresses))
}

func holdRequests(e *episode)        { e.requestsHeldUntil = e.end }
func moveHostsToSubject(e *episode)  { e.moveHosts(e.subject.frontend) }
func moveHostsToPeer(e *episode)     { e.moveHosts(e.peer.frontend) }
func stallSubjectTenants(e *episode) { e.stallTenants(e.subject) }
func stallPeerTenants(e *episode)    { e.stallTenants(e.peer) }

func restartHealedSubject(e *episode) {
	e.subject.setPartitioned(false)
	startSubject(e)
}

func restartHealedPeer(e *episode) {
	healPeer(e)
	startPeer(e)
}

func startBothInAPartition(e *episode) {
	for _, step := range []episodeStep{partitionSubject, partitionPeer, startSubject, startPeer} {
		step(e)
	}
}

func startHeavyFlow(e *episode) {
	send := e.drawSend()
	for dueAt := e.now; dueAt < min(e.end, activeDuration); dueAt += 10 * time.Millisecond {
		e.scheduleAt(dueAt, send)
	}
}

// moveHosts does nothing if target is nil.
func (e *episode) moveHosts(target *frontend) {
	if target == nil {
		return
	}
	for _, h := range e.hosts {
		h.onlyFrontend, h.cutOffUntil = target, 0
		h.reconnect()
	}
}

func (e *episode) removeServer(server *listedServer) {
	if entry := e.getList().Find(server.role, server.name); entry != nil && e.allowsRemovals {
		e.statistics["removed_servers"]++
		e.updateList(&commandv1.ServerListCommand{SilentServers: []*statev1.ListedServer{entry}})
	}
}

// removePeerAndDeliver makes the removal the last entry that the peer receives.
func removePeerAndDeliver(e *episode) {
	partitionPeer(e)
	removePeer(e)
	e.peer.deliverSystemShard()
}

func (e *episode) stallTenants(server *listedServer) {
	for shard := model.SystemShard + 1; shard < shardCount; shard++ {
		server.stalledUntil[shard] = e.end
	}
}

// repeatRequests applies earlier requests again, as a follower of shard 0 may.
func repeatRequests(e *episode) {
	for _, request := range e.delayedRequests {
		e.applyRequest(request)
	}
}

func stopSubject(e *episode) { e.stopSubject(func() {}) }
func restartSubjectGracefully(e *episode) {
	e.stopSubject(func() { e.subject.start(e.controller.getHead()) })
}

func restartSubjectOnOldHandover(e *episode) {
	e.stopSubject(func() {
		e.subject.handovers = e.subject.handovers[:max(0, len(e.subject.handovers)-1)]
		e.subject.start(e.controller.getHead())
	})
}

// stopSubject ends the process once the list has its stop, and then calls handleExit.
func (e *episode) stopSubject(handleExit func()) {
	server := e.subject
	if !server.isRunning() {
		return
	}
	if f := server.frontend; f != nil && !server.isStopping {
		f.core.StartDrain()
		handover := f.core.HandOverSessions()
		handover.ProcessId = server.processID
		server.handovers = append(server.handovers, handover)
	}
	server.member.Stop()
	server.isStopping = true
	var exitIfRecorded func()
	exitIfRecorded = func() {
		if server.member.IsStopRecorded() {
			e.statistics["recorded_stops"]++
			server.crash()
			handleExit()
		} else {
			server.scheduleInProcess(serverStepInterval, exitIfRecorded)
		}
	}
	exitIfRecorded()
}

// toggleFirewall denies every packet of the tenant, and allows them again when the episode ends.
func toggleFirewall(e *episode) {
	rule := &fathomv1.FirewallRule{Name: "deny-all", Direction: "ingress", Action: "deny", Priority: new(uint32(0))}
	if e.controller.write(tenantNames[0], &fathomv1.Operation{Kind: &fathomv1.Operation_CreateRule{CreateRule: rule}}) != nil {
		e.scheduleAt(e.end, func() {
			deletion := &fathomv1.Operation_DeleteRule{DeleteRule: &fathomv1.DeleteResource{Name: rule.Name}}
			e.controller.write(tenantNames[0], &fathomv1.Operation{Kind: deletion})
		})
	}
}
