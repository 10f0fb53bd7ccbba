package simulation

import (
	"io"
	"time"

	"fathom.example/fathom/internal/model"
)

const (
	// barrierEpisodeDuration leaves a frontend the time to find its registrars silent.
	barrierEpisodeDuration = 2 * episodeDuration
	// silenceDetectionTime exceeds that time.
	silenceDetectionTime = 1200 * time.Millisecond
)

// gatewayBarrierScripts are the orders of faults that need each condition under which a gateway replaces a frontend's silent
// registrars. The subject is that of startRegistrarEpisode.
var gatewayBarrierScripts = [][]episodeStep{
	// A wait that skips the frontend before it asks a gateway, and while no gateway answers.
	{joinSteps(isolateSubject, toggleFirewall), afterSilence(startHeavyFlow)},
	{isolateSubject, toggleFirewall, partitionGateway, crashGateway, afterSilence(startHeavyFlow)},
	// A wait after the barrier, which the list has recorded, has yet to record, or has lost with the gateway.
	{isolateSubject, afterSilence(toggleFirewall, startHeavyFlow)},
	{joinSteps(isolateSubject, holdRequests), afterSilence(toggleFirewall, startHeavyFlow)},
	{joinSteps(isolateSubject, partitionGateway), afterSilence(joinSteps(crashGateway, healGateway), toggleFirewall, startHeavyFlow)},
	{joinSteps(isolateSubject, partitionGateway), afterSilence(removeGateway, toggleFirewall, startHeavyFlow)},
	// A gateway that does not know of its removal.
	{joinSteps(partitionGateway, removeGateway), isolateSubject, toggleFirewall, afterSilence(startHeavyFlow)},
	// A start from the frontend.
	{joinSteps(isolateSubject, toggleFirewall), afterSilence(restartGatewayInPartition)},
	// Hosts that bring their rules to the frontend, which keeps them.
	{moveHostsToPeer, startHeavyFlow, joinSteps(isolateSubject, moveHostsToSubject), toggleFirewall},
}

// RunGatewayBarriers is RunRegistrars with faults that cut a frontend from the controllers and from its registrars.
func RunGatewayBarriers(seed uint64, trace io.Writer) (statistics Statistics, violation error) {
	return runHistory(seed, trace, func(s *simulation) {
		s.addRegistrars()
		set := s.startServerHistory()
		s.scheduleAt(time.Second, func() { set.startRegistrarEpisode(gatewayBarrierScripts, barrierEpisodeDuration) })
	})
}

// askGateway gives a frontend the peer barrier that it needs.
func (l *listedServer) askGateway() {
	if l.frontend == nil {
		return
	}
	barrier, request := l.frontend.core.StartGatewayBarrier()
	if request == nil {
		return
	}
	request.Address = l.address
	if positions, isAnswered := l.requestPeerBarrier(l.servers.all[l.random.IntN(len(l.gateways))], request); isAnswered {
		l.runAtPositions(positions, func() {
			l.statistics["gateway_barriers"]++
			l.isPeerAsked = false
			l.frontend.core.CompleteGatewayBarrier(barrier)
			l.frontend.poll()
		})
	}
}

// runAtPositions runs action once the replica has reached positions, unless the process ends first.
func (l *listedServer) runAtPositions(positions model.Positions, action func()) {
	l.scheduleInProcess(l.drawDuration(serverStepInterval), func() {
		if l.state.Positions.Covers(positions) {
			action()
		} else {
			l.runAtPositions(positions, action)
		}
	})
}

// isolateSubject cuts the subject from the controllers and from its registrars.
func isolateSubject(e *episode) {
	partitionSubject(e)
	hideOtherFrontends(e)
	hidePeer(e)
}

func partitionGateway(e *episode) {
	e.all[0].setPartitioned(true)
	e.scheduleAt(e.end, func() { healGateway(e) })
}

func crashGateway(e *episode) {
	e.all[0].crash()
	e.scheduleAt(e.end, func() { healGateway(e) })
}

// healGateway ends the first gateway's partition, and starts it if it is down.
func healGateway(e *episode) {
	e.all[0].setPartitioned(false)
	e.all[0].start(e.controller.getHead())
}

func removeGateway(e *episode) { e.removeServer(e.all[0]) }

// afterSilence returns a step that runs steps once the subject has found its registrars silent, unless the episode has ended.
func afterSilence(steps ...episodeStep) episodeStep {
	const stepInterval = 200 * time.Millisecond
	return func(e *episode) {
		for index, step := range steps {
			if dueAt := e.now + silenceDetectionTime + time.Duration(index)*stepInterval; dueAt < e.end {
				e.scheduleAt(dueAt, func() { step(e) })
			}
		}
	}
}
