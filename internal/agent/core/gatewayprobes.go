package core

import (
	"net/netip"
	"slices"
	"time"

	"fathom.example/fathom/internal/base/backoff"
	"fathom.example/fathom/internal/network/geneve"
)

// Gateways that are candidates but not known to work are probed at most maxProbedGateways at a time, at the intervals
// of gatewayProbeBackoff, and only when the host sends a packet or checks its active gateways.
const maxProbedGateways = 4

var gatewayProbeBackoff = backoff.Exponential{Min: 20 * time.Millisecond, Max: time.Second}

// sendToGateway sends a data packet or a ControlRelay message to the active gateway that flowHash selects. It returns
// false if the host knows none.
func (ps *pathSelector) sendToGateway(now Time, header *geneve.Header, run [][]byte, flowHash uint32, output Output) bool {
	s := &ps.gateways
	if len(s.active) == 0 {
		return false
	}
	// The high bits of the hash select the gateway, and the low bits the subpath.
	selected := &s.pool[s.active[uint64(flowHash)*uint64(len(s.active))>>32]]
	l := &selected.liveness
	// A relayed message means that a direct path is silent, which is evidence of failed subpaths.
	l.comparesFewSubpaths = header.Control != geneve.ControlRelay
	sendProbe := func(request probe) { ps.probeGateway(now, selected, request, output) }
	header.SubpathIndex = l.selectSubpath(now, flowHash, sendProbe)
	if selected.state != gatewayFailed && l.recordPackets(now, header.SubpathIndex, run, s.getSparseInterval(now)) {
		if header.Flags&geneve.FlagReturned == 0 {
			header.Flags |= geneve.FlagConfirm
			header.Token = makeRequestToken(now, selected.address)
		} else { // A returned packet has a token of its own.
			ps.probeGateway(now, selected, probe{header.SubpathIndex, len(run[0])}, output)
		}
	}
	ps.sendDatagrams(selected.address, header, run, output)
	if s.isDegraded && now >= s.probeAt {
		ps.probeCandidates(now, output)
	}
	return true
}

// handleGatewayDeadlines sends the probes that are due, and replaces the gateways that have timed out.
func (ps *pathSelector) handleGatewayDeadlines(now Time, output Output) {
	s := &ps.gateways
	hasFailure := false
	for _, index := range s.active {
		active := &s.pool[index]
		active.liveness.handleDeadline(now, func(request probe) { ps.probeGateway(now, active, request, output) })
		if active.liveness.findSilence().isTimedOut {
			ps.counters.events[counterGatewayFailures]++
			active.setState(now, gatewayFailed)
			active.needsReport = true
			hasFailure = true
		}
	}
	if hasFailure {
		s.restartProbes()
		s.selectActive(now)
	}
	isCheckDue := takeIfDue(&s.checkAt, now)
	if isCheckDue && s.checkInterval != 0 {
		s.checkAt = now + s.checkInterval
	}
	if hasFailure || isCheckDue && ps.keyRing != nil {
		ps.checkGateways(now, output)
	}
}

// checkGateways probes the active gateways, and those that the host would rather use.
func (ps *pathSelector) checkGateways(now Time, output Output) {
	s := &ps.gateways
	for _, index := range s.active {
		if active := &s.pool[index]; active.state != gatewayFailed {
			ps.probeGateway(now, active, active.liveness.startCheck(now), output)
		}
	}
	if s.isDegraded {
		ps.probeCandidates(now, output)
	}
}

// probeCandidates probes the gateways that the host would use if they answered, those asked least recently first.
func (ps *pathSelector) probeCandidates(now Time, output Output) {
	s := &ps.gateways
	s.probeInterval = gatewayProbeBackoff.GetNextDelay(s.probeInterval)
	s.probeAt = now + s.probeInterval
	candidates := s.pool
	if len(s.active) == activeGatewayCount {
		candidates = s.pool[:s.active[len(s.active)-1]]
	}
	for range maxProbedGateways {
		var next *gateway
		for index := range candidates {
			candidate := &candidates[index]
			isInUse := candidate.state != gatewayFailed && slices.Contains(s.active, index)
			if !isInUse && candidate.liveness.requestedAt < now &&
				(next == nil || candidate.liveness.requestedAt < next.liveness.requestedAt) {
				next = candidate
			}
		}
		if next == nil {
			return
		}
		ps.probeGateway(now, next, next.liveness.takeProbe(now), output)
	}
}

func (ps *pathSelector) probeGateway(now Time, target *gateway, request probe, output Output) {
	header := geneve.Header{
		Control:      geneve.ControlGatewayProbe,
		Token:        makeRequestToken(now, target.address),
		SubpathIndex: request.subpathIndex,
	}
	ps.unansweredProbes.recordProbe(now, target.address, request.length, len(ps.gateways.pool))
	ps.sendDatagram(target.address, &header, probePadding[:request.length], output)
}

// receiveGatewayReply ignores an answer unless its token is that of a recent request to source.
func (ps *pathSelector) receiveGatewayReply(now Time, source netip.AddrPort, header *geneve.Header) {
	s := &ps.gateways
	replying := s.findGateway(source)
	requestedAt, isRecent := findRequestTime(now, source, header.Token)
	if replying == nil || !isRecent {
		return
	}
	if requestedAt > replying.liveness.confirmedAt {
		replying.needsReport = false // Even a late answer shows that the gateway has not failed.
	}
	if !replying.liveness.recordAnswer(now, requestedAt, header.SubpathIndex) {
		return
	}
	if replying.state == gatewayUnknown {
		// Without a second sample, each standby of a congested pool would time out in turn.
		replying.liveness.roundTrip.previous = replying.liveness.roundTrip.latest
	}
	if replying.state == gatewayUnknown || replying.state == gatewayFailed && !s.isLatencyOutlier(replying) {
		replying.setState(now, gatewayUp)
		s.selectActive(now)
	}
	if !s.isDegraded {
		return
	}
	// A failure is reported only if another gateway answers after it. A host that is congested or cut off reports nothing.
	for index := range s.pool {
		failed := &s.pool[index]
		if failed.needsReport && requestedAt >= failed.liveness.resetAt {
			failed.needsReport = false
			if now-failed.liveness.resetAt <= 2*replying.liveness.roundTrip.getAnswerTimeout() {
				ps.report.addFailedGateway(failed.address)
			}
		}
	}
}

// answerGateway confirms the subpath of a packet or a relayed message from a gateway that has FlagConfirm.
func (ps *pathSelector) answerGateway(source netip.AddrPort, header *geneve.Header, output Output) {
	if header.Control == geneve.ControlRelay || header.Control == geneve.ControlDetour ||
		header.Control == geneve.ControlNone && header.Flags&geneve.FlagDirect == 0 {
		answer := geneve.Header{
			Control: geneve.ControlHostReply, GatewayToken: header.GatewayToken, SubpathIndex: header.SubpathIndex,
		}
		ps.sendDatagram(source, &answer, nil, output)
	}
}
