package core

import (
	"net/netip"
	"time"

	"fathom.example/fathom/internal/network/geneve"
)

const (
	// searchProbeCount is the number of gateways that a host without a working one asks at once.
	searchProbeCount = 2
	// candidateProbeInterval is the least time between two probes of an unused gateway, while another one works.
	candidateProbeInterval = time.Second
)

// sendToGateway sends a data packet or a ControlRelay message to the active gateway that flowHash selects. It returns
// false if the host knows none.
func (ps *pathSelector) sendToGateway(now Time, header *geneve.Header, run [][]byte, flowHash uint32, output Output) bool {
	s := &ps.gateways
	if len(s.active) == 0 {
		return false
	}
	if header.Control == geneve.ControlNone {
		header.GatewayToken = s.removalStamp
	}
	selected := ps.selectDecidingGateway(flowHash)
	isFirstKept := s.keepUnconfirmed(now, selected, header, run, flowHash, output)
	l := &selected.liveness
	// A relayed message means that a direct path is silent, which is evidence of failed subpaths.
	l.comparesAllSubpaths = header.Control == geneve.ControlRelay
	sendProbe := func(request probe) { ps.probeGateway(now, selected, request, output) }
	header.SubpathIndex = l.selectSubpath(now, flowHash, sendProbe)
	if selected.state != gatewayFailed && l.recordPackets(now, header.SubpathIndex, run, s.getSparseInterval(now, selected)) {
		if header.Flags&geneve.FlagReturned == 0 {
			header.Flags |= geneve.FlagConfirm
			header.Token = makeRequestToken(now, selected.address)
		} else { // A returned packet has a token of its own.
			ps.probeGateway(now, selected, probe{header.SubpathIndex, len(run[0])}, output)
		}
	}
	ps.sendDatagrams(selected.address, header, run, output)
	s.link.budget.addPackets(len(run))
	if s.link.isSilent() && (s.isSearchingLink() || selected.state == gatewayFailed) {
		s.link.silence.hasWaitingPacket = true
		s.advanceLinkProbe(now)
	}
	ps.probeCandidates(now, output)
	// Packets to a failed gateway carry no request. Its answer to a probe keeps them from being sent twice.
	if isFirstKept && selected.state == gatewayFailed && l.requestedAt != now && s.link.takeProbe() {
		ps.probeGateway(now, selected, l.takeProbe(now), output)
	}
	return true
}

// handleGatewayDeadlines sends the probes that are due, and replaces the gateways that have timed out.
func (ps *pathSelector) handleGatewayDeadlines(now Time, output Output) {
	s := &ps.gateways
	ps.reportDueFailures(now)
	hasFailure := false
	for _, index := range s.active {
		active := &s.pool[index]
		active.liveness.handleDeadline(now, func(request probe) {
			mayBeCongested := active.liveness.findSilence().since != 0 && !active.liveness.comparesAllSubpaths
			if !mayBeCongested || s.link.takeProbe() {
				ps.probeGateway(now, active, request, output)
			}
		})
		if silence := active.liveness.findSilence(); silence.isTimedOut {
			ps.counters.events[counterGatewayFailures]++
			active.setState(now, gatewayFailed)
			active.report = failureReport{dueAt: silence.since + sparseAnswerTimeout}
			hasFailure = true
		}
	}
	if hasFailure {
		s.selectActive(now)
		// Its answer shows that the failure is not this host's.
		if remaining := &s.pool[s.active[0]]; remaining.state != gatewayFailed && s.link.takeProbe() {
			ps.probeGateway(now, remaining, remaining.liveness.takeProbe(now), output)
		}
	}
	if takeIfDue(&s.resendAt, now) {
		ps.resendUnconfirmed(now, output)
	}
	isCheckDue := takeIfDue(&s.checkAt, now)
	if isCheckDue && s.checkInterval != 0 {
		s.checkAt = now + s.checkInterval
	}
	if isCheckDue && ps.keyRing != nil {
		s.link.budget.addPackets(packetsPerProbe)
		ps.checkActiveGateways(now, output)
	}
	if hasFailure || isCheckDue && ps.keyRing != nil {
		ps.probeCandidates(now, output)
	}
}

func (ps *pathSelector) checkActiveGateways(now Time, output Output) {
	s := &ps.gateways
	for _, index := range s.active {
		if active := &s.pool[index]; active.state != gatewayFailed {
			ps.probeGateway(now, active, active.liveness.startCheck(now), output)
		}
	}
}

// probeCandidates probes gateways that the host would use if they answered.
func (ps *pathSelector) probeCandidates(now Time, output Output) {
	s := &ps.gateways
	isUrgent := s.isDegraded && s.lacksPreferredGateway()
	probeCount := 0
	if isUrgent {
		probeCount = searchProbeCount
	} else if s.isDegraded && s.link.budget.isFull() { // The rest is kept for the detection of the next failure.
		probeCount = 1
	}
	for range probeCount {
		next := s.findCandidate(now, isUrgent)
		if next == nil || !s.link.takeProbe() {
			return
		}
		ps.probeGateway(now, next, next.liveness.takeProbe(now), output)
	}
}

// findCandidate returns the least recently asked of the gateways that the host would use if they answered, or nil. One
// that has just failed is last in an urgent search. Otherwise it is first, since most failures are short stalls.
func (s *gatewaySelector) findCandidate(now Time, isUrgent bool) (next *gateway) {
	candidates := s.pool
	if len(s.active) == activeGatewayCount {
		candidates = s.pool[:s.active[len(s.active)-1]]
	}
	interval := candidateProbeInterval
	if isUrgent {
		interval = minAnswerTimeout
	}
	var nextAskedAt Time
	for index := range candidates {
		candidate := &candidates[index]
		askedAt := candidate.liveness.requestedAt
		if s.isInUse(index) || askedAt != 0 && now-askedAt < interval {
			continue
		}
		if resetAt := candidate.liveness.resetAt; resetAt > askedAt {
			askedAt = 0
			if isUrgent {
				askedAt = resetAt
			}
		}
		if next == nil || askedAt < nextAskedAt {
			next, nextAskedAt = candidate, askedAt
		}
	}
	return next
}

func (ps *pathSelector) probeGateway(now Time, target *gateway, request probe, output Output) {
	ps.unansweredProbes.recordProbe(now, target.address, request.length, len(ps.gateways.pool))
	ps.sendGatewayProbe(now, target, request, output)
}

func (ps *pathSelector) sendGatewayProbe(now Time, target *gateway, request probe, output Output) {
	header := geneve.Header{
		Control:      geneve.ControlGatewayProbe,
		Token:        makeRequestToken(now, target.address),
		SubpathIndex: request.subpathIndex,
	}
	ps.sendDatagram(target.address, &header, probePadding[:request.length], output)
}

// receiveGatewayReply ignores an answer unless its token is that of a recent request to source.
func (ps *pathSelector) receiveGatewayReply(now Time, source netip.AddrPort, header *geneve.Header, output Output) {
	s := &ps.gateways
	replying := s.findGateway(source)
	requestedAt, isFound := findRequestTime(now, source, header.Token, maxLinkDelay)
	if replying == nil || !isFound {
		return
	}
	isInOrder := requestedAt >= s.link.confirmedAt
	s.recordLinkAnswer(now, requestedAt)
	if !isInOrder && now-requestedAt > s.link.getMaxAnswerAge() {
		return
	}
	if requestedAt > replying.liveness.confirmedAt {
		replying.report = failureReport{} // Even a late answer shows that the gateway has not failed.
	}
	if !replying.liveness.recordAnswer(now, requestedAt, header.SubpathIndex) {
		return
	}
	replying.unconfirmed = nil
	if now-requestedAt <= minAnswerTimeout {
		s.link.budget.refill()
	}
	if replying.state == gatewayUnknown || replying.state == gatewayFailed && !s.isLatencyOutlier(replying) {
		replying.setState(now, gatewayUp)
		s.selectActive(now)
	}
	if !s.isDegraded {
		return
	}
	if s.link.budget.isFull() {
		ps.probeCandidates(now, output)
	}
	s.corroborateFailures(now, replying, requestedAt)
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
