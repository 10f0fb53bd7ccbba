package simulation

// These histories have a controller of release 5, which suspends gateways and lets its waits skip them.

import (
	"io"
	"slices"
	"time"

	commandv1 "fathom.example/fathom/api/fathom/command/v1"
	statev1 "fathom.example/fathom/api/fathom/state/v1"
	"fathom.example/fathom/internal/model"
	replicationlink "fathom.example/fathom/internal/replication/link"
)

// suspensionScripts are the orders of faults that need each condition under which such a wait stays true. They suspend the
// first gateway. The subject and the peer are those of startRegistrarEpisode.
var suspensionScripts = [][]episodeStep{
	// A suspension that the hosts miss, and one that they acknowledge.
	{cutOffAllHosts, partitionGateway, suspendGateway, doNothing, toggleFirewall},
	{partitionGateway, suspendGateway, doNothing, cutOffAllHosts, toggleFirewall},
	// A gateway that returns while it lags, or as a new process.
	{stallGatewayTenants, suspendGateway, doNothing, toggleFirewall, doNothing, returnGateway},
	{partitionGateway, suspendGateway, doNothing, restartGatewayFromPeer, toggleFirewall, stallGatewayTenants, healGateway},
	// Another gateway that starts from the suspended one, which does or does not know of its suspension.
	{partitionGateway, suspendGateway, doNothing, toggleFirewall, doNothing, restartSecondGatewayInPartition},
	{partitionGateway, suspendGateway, tellGateway, doNothing, toggleFirewall, doNothing, restartSecondGatewayInPartition},
	{partitionGateway, stopSecondGateway, restartSecondGatewayInPartition, suspendGateway, doNothing, toggleFirewall},
	// A frontend that has missed the suspension, and whose next process starts from that gateway.
	{
		joinSteps(partitionGateway, partitionPeer, suspendGateway), doNothing, joinSteps(cutOffAllHosts, toggleFirewall),
		joinSteps(hideOtherFrontends, restartPeerInPartition), joinSteps(tellPeer, moveHostsToPeer, startHeavyFlow),
	},
}

// suspendedBarrierScripts suspend the gateway whose peer barrier has freed the subject of its registrars.
var suspendedBarrierScripts = [][]episodeStep{{
	joinSteps(isolateSubject, partitionGateway),
	afterSilence(moveHostsToPeer, suspendGateway, doNothing, joinSteps(cutOffAllHosts, toggleFirewall), joinSteps(tellSubject, moveHostsToSubject, startHeavyFlow)),
}}

// RunSuspensions is RunRegistrars with faults that make the waits of release 5 skip a gateway.
func RunSuspensions(seed uint64, trace io.Writer) (statistics Statistics, violation error) {
	return runHistory(seed, trace, func(s *simulation) {
		s.addRegistrars()
		set := s.startServerHistory()
		scripts, duration := suspensionScripts, episodeDuration
		if s.drawChance(0.25) {
			scripts, duration = suspendedBarrierScripts, barrierEpisodeDuration
		}
		for start := 600 * time.Millisecond; start+duration/2 < activeDuration; start += duration {
			s.scheduleAt(start, func() { set.startRegistrarEpisode(scripts, duration) })
			s.scheduleAt(start+duration*3/4, func() {
				for _, server := range set.all[:2] {
					if server.isStopping {
						server.crash()
					}
					server.setPartitioned(false)
					server.start(set.controller.getHead())
				}
				set.updateList(&commandv1.ServerListCommand{ReturningGateways: []string{set.all[0].name}})
			})
		}
	})
}

// skipSuspendedGateways returns the list by which a wait of release 5 passes without the suspended gateways. It needs each host
// to have acknowledged the suspension, as if that were a baseline.
func (w *waiter) skipSuspendedGateways(list *model.ServerList) *model.ServerList {
	if !slices.ContainsFunc(list.Servers, model.IsSkipped) {
		return list
	}
	if w.skippingList == nil || w.skippingList.Index != list.Index {
		w.skippingList = new(*list)
		w.skippingList.Baseline = max(list.Baseline, list.SuspensionIndex)
		w.skippingList.Servers = slices.DeleteFunc(slices.Clone(list.Servers), model.IsSkipped)
	}
	return w.skippingList
}

// endSuspension is called after each report.
func (l *listedServer) endSuspension() {
	list := l.servers.getList()
	if entry := list.Find(l.role, l.name); entry != nil && replicationlink.HasReturned(l.reported, 0, list, entry) {
		l.statistics["returned_gateways"]++
		l.servers.updateList(&commandv1.ServerListCommand{ReturnedGateways: []*statev1.ListedServer{entry}})
	}
}

// suspendGateway also gives the hosts new sessions, in which alone they acknowledge a suspension to a frontend of this release.
func suspendGateway(e *episode) {
	e.updateList(&commandv1.ServerListCommand{SuspendedGateways: []string{e.all[0].name}})
	e.scheduleAfter(e.drawDuration(100*time.Millisecond), func() {
		for _, h := range e.hosts {
			if h.cutOffUntil <= e.now {
				h.reconnect()
			}
		}
	})
}

func returnGateway(e *episode) {
	e.updateList(&commandv1.ServerListCommand{ReturningGateways: []string{e.all[0].name}})
}

func tellGateway(e *episode)         { e.all[0].deliverSystemShard() }
func tellPeer(e *episode)            { e.peer.deliverSystemShard() }
func tellSubject(e *episode)         { e.subject.deliverSystemShard() }
func stallGatewayTenants(e *episode) { e.stallTenants(e.all[0]) }

func restartGatewayFromPeer(e *episode)          { e.restartInPartition(e.all[0]) }
func restartSecondGatewayInPartition(e *episode) { e.restartInPartition(e.all[1]) }
func restartPeerInPartition(e *episode)          { e.restartInPartition(e.peer) }

func (e *episode) restartInPartition(server *listedServer) {
	server.crash()
	server.setPartitioned(true)
	server.start(e.startPositions)
}

func stopSecondGateway(e *episode) {
	swapped := *e
	swapped.subject = e.all[1]
	stopSubject(&swapped)
}
