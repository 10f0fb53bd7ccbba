package simulation

import (
	"io"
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
	{cutOffAllHosts, partitionPeer, toggleFirewall, crashSubject, partitionSubject, startSubject, healPeer},
	// A restart from a peer that has restarted too.
	{cutOffAllHosts, toggleFirewall, crashPeer, partitionPeer, startPeer, crashSubject, partitionSubject, startSubject},
	// A restart from a peer that does not know of its removal.
	{partitionPeer, removePeer, doNothing, cutOffAllHosts, toggleFirewall, crashSubject, partitionSubject, startSubject},
	// A restart from a peer that knows of it.
	{removePeerAndDeliver, doNothing, cutOffAllHosts, toggleFirewall, crashSubject, partitionSubject, startSubject},
	// A removal that the hosts miss, one that they acknowledge, and a return.
	{cutOffAllHosts, partitionPeer, removePeer, toggleFirewall},
	{partitionPeer, removePeer, doNothing, cutOffAllHosts, toggleFirewall},
	{removePeerAndDeliver, doNothing, reconnectAllHosts, doNothing, doNothing, cutOffAllHosts, toggleFirewall},
	{partitionPeer, removePeer, doNothing, toggleFirewall, stallPeerTenants, healPeer},
	{removePeer, doNothing, partitionPeer, removePeer, doNothing, toggleFirewall, doNothing, repeatRequests},
	// A stopped server that starts from a peer.
	{cutOffAllHosts, stopSubject, doNothing, partitionSubject, startSubject, doNothing, toggleFirewall, repeatRequests},
	{cutOffAllHosts, stopSubject, partitionPeer, partitionSubject, startSubject, crashPeer, healPeer, startPeer, toggleFirewall},
	{cutOffAllHosts, stopSubject, partitionPeer, partitionSubject, startSubject, removeSubject, healPeer, toggleFirewall},
	{cutOffAllHosts, stopSubject, doNothing, toggleFirewall, removeSubject, startSubject},
	// A frontend that hands over its sessions, and one that loses them.
	{cutOffAllHosts, stopSubject, doNothing, changeRandomPort, startSubject, doNothing, toggleFirewall},
	{cutOffAllHosts, changeRandomPort, stopSubject, doNothing, startSubject, doNothing, toggleFirewall},
	{cutOffAllHosts, stopSubject, doNothing, startSubject, doNothing, toggleFirewall, changeRandomPort},
	{stopSubject, startSubject, reconnectAllHosts, doNothing, cutOffAllHosts, stopSubject, doNothing, startSubject, toggleFirewall},
	{reconnectAllHosts, doNothing, doNothing, cutOffAllHosts, crashSubject, startSubject, doNothing, toggleFirewall},
}

// RunServers is Run for a history in which a controller waits for every version, while frontends and gateways crash, stop,
// are removed and start from stale sources. Losses are not judged.
func RunServers(seed uint64, trace io.Writer) (statistics Statistics, violation error) {
	return runHistory(seed, trace, func(s *simulation) {
		set := s.startServerList()
		s.scheduleAt(activeDuration+maxFaultDuration, func() {
			for _, sent := range s.oracle.packets {
				sent.isExempt = true
			}
		})
		// Ports change only by script, because a changed port on a host that is cut off would block every wait.
		s.workload = &workload{simulation: s, tenantIDs: map[string]uint64{}}
		s.workload.changeTenant(tenantNames[0])
		s.scheduleRepeatedly(100*time.Millisecond, s.workload.startFlow)
		// An old disk is safe unless a removed server answers a peer barrier.
		hasRollbacks := s.drawChance(0.25)
		for start := 600 * time.Millisecond; start+episodeDuration/2 < activeDuration; start += episodeDuration {
			s.scheduleAt(start, func() { set.startEpisode(hasRollbacks) })
		}
	})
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
	script := drawSubset(set.simulation, 0.95, drawElement(set.simulation, serverScripts...)...)
	if set.drawChance(0.3) {
		script = slices.Insert(script, set.random.IntN(len(script)+1), drawElement(set.simulation, drawElement(set.simulation, serverScripts...)...))
	}
	dueAt, maxInterval := set.now, (e.end-set.now)/time.Duration(len(script)+2)
	for _, step := range script {
		set.scheduleAt(dueAt, func() { step(e) })
		dueAt += maxInterval - set.drawDuration(drawElement(set.simulation, maxInterval/4, maxInterval))
	}
	set.scheduleAt(e.end, func() {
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

func reconnectAllHosts(e *episode) {
	for _, h := range e.hosts {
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
	if peer := e.peer; peer.isRunning() {
		peer.applyRecords(peer.state, model.SystemShard, uint64(len(e.controller.logs[model.SystemShard])), peer.observer)
		peer.handleAdvance()
	}
}

func stallPeerTenants(e *episode) {
	for shard := model.SystemShard + 1; shard < shardCount; shard++ {
		e.peer.stalledUntil[shard] = e.end
	}
}

// repeatRequests applies earlier requests again, as a follower of shard 0 may.
func repeatRequests(e *episode) {
	for _, request := range e.delayedRequests {
		e.applyRequest(request)
	}
}

// stopSubject ends the process once the list has its stop.
func stopSubject(e *episode) {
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
