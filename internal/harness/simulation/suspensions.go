package simulation

import (
	"io"
	"time"

	commandv1 "fathom.example/fathom/api/fathom/command/v1"
)

// suspensionScripts are the orders of faults that need each condition under which a wait skips a gateway. They suspend the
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

// RunSuspensions is RunRegistrars with faults that make waits skip a gateway.
func RunSuspensions(seed uint64, trace io.Writer) (statistics Statistics, violation error) {
	return runHistory(seed, trace, func(s *simulation) {
		s.addRegistrars()
		set := s.startServerHistory()
		for start := 600 * time.Millisecond; start+episodeDuration/2 < activeDuration; start += episodeDuration {
			s.scheduleAt(start, func() { set.startRegistrarEpisode(suspensionScripts) })
			s.scheduleAt(start+episodeDuration*3/4, func() {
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

func partitionGateway(e *episode)    { e.all[0].setPartitioned(true) }
func healGateway(e *episode)         { e.all[0].setPartitioned(false) }
func tellGateway(e *episode)         { e.all[0].deliverSystemShard() }
func stallGatewayTenants(e *episode) { e.stallTenants(e.all[0]) }

func suspendGateway(e *episode) {
	e.updateList(&commandv1.ServerListCommand{SuspendedGateways: []string{e.all[0].name}})
}

func returnGateway(e *episode) {
	e.updateList(&commandv1.ServerListCommand{ReturningGateways: []string{e.all[0].name}})
}

func (e *episode) restartInPartition(server *listedServer) {
	server.crash()
	server.setPartitioned(true)
	server.start(e.startPositions)
}

func restartGatewayFromPeer(e *episode)          { e.restartInPartition(e.all[0]) }
func restartSecondGatewayInPartition(e *episode) { e.restartInPartition(e.all[1]) }
func restartPeerInPartition(e *episode)          { e.restartInPartition(e.peer) }

func stopSecondGateway(e *episode) {
	swapped := *e
	swapped.subject = e.all[1]
	stopSubject(&swapped)
}

func tellPeer(e *episode) { e.peer.deliverSystemShard() }

// joinSteps returns a step that runs steps at one time.
func joinSteps(steps ...episodeStep) episodeStep {
	return func(e *episode) {
		for _, step := range steps {
			step(e)
		}
	}
}
