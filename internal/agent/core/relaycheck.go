package core

import (
	"net/netip"
	"time"

	"fathom.example/fathom/internal/base/backoff"
	"fathom.example/fathom/internal/network/geneve"
	"fathom.example/fathom/internal/network/packet"
)

// Silence alone does not end a direct path. If either host or the peer's link is congested, gateways would not help,
// and the flows of all such paths would overload them together. A flow therefore falls back when the peer answers
// requiredRelayAnswerCount consecutive probes through the gateways, and none of the direct ones that precede each.
const (
	requiredRelayAnswerCount = 3
	// minRelayProbeInterval spreads those probes, so that they do not all meet one burst of loss.
	minRelayProbeInterval = 20 * time.Millisecond
	// relayHashStep takes the two highest bits of a flow hash through their four values, and so a probe and its answer
	// through all pairs of gateways. It also selects the next subpath.
	relayHashStep = 1<<30 + 1
	// After minPoolSearchLossCount losses, a copy of each probe tries the whole pool in turn. A gateway that does not reach a
	// host passes its packets to one that does, but not its probes.
	minPoolSearchLossCount = 2
	// relayAnswersThroughSource is a bit above the flow hash in the Version of such a copy. The answer then takes the same gateway.
	relayAnswersThroughSource = 1 << 32
	// Without that evidence a flow falls back after between one and two times maxSilence. Without a frontend the limit
	// is maxSilenceWithAlternative, because the peer's host may be dead, and only the gateways know where its VM went.
	// That also applies to a backend of a load balancer, because the gateways can move its flows to another one.
	maxSilence                = 5 * time.Second
	maxSilenceWithAlternative = 750 * time.Millisecond
)

// relayProbeBackoff spaces unanswered probes through the gateways.
var relayProbeBackoff = backoff.Exponential{Min: 2 * minAnswerTimeout, Max: 200 * time.Millisecond}

// relayCheck is the state of the probes through the gateways during one silence of a direct path.
type relayCheck struct {
	// silentSince identifies the silence. It is 0 if there is none.
	silentSince Time
	// probedAt is the time of the unanswered probe, or 0.
	probedAt      Time
	nextProbeAt   Time
	probeInterval time.Duration
	answerCount   int
	lossCount     int
	// flowHash selects the routes of a probe and of its answer. It changes only after a loss.
	flowHash uint32
}

// reviewSilence continues the check of a silent path, and ends the path if it has failed.
func (ps *pathSelector) reviewSilence(now Time, p *port, rule *directRule, output Output) {
	current := rule.liveness.findSilence()
	relay := &rule.relay
	if relay.silentSince != current.since {
		*relay = relayCheck{silentSince: current.since, flowHash: mixToken(makeRequestToken(now, rule.peerAddress))}
	}
	switch {
	case current.since == 0:
	case current.isTimedOut &&
		(relay.answerCount >= requiredRelayAnswerCount || now-current.since >= ps.getSilenceLimit(now, rule)):
		if rule.failedAt != 0 && now < rule.failedAt+pathFailureWindow {
			rule.suppressedUntil = rule.failedAt + pathFailureWindow
		}
		rule.failedAt = now
		ps.fallBack(now, p, rule, output)
	case now >= relay.nextProbeAt:
		if rule.liveness.requestedAt != now {
			ps.probePath(now, p, rule, current.probe, output)
		}
		ps.sendRelayProbe(now, p, rule, current.length, output)
	}
}

func (ps *pathSelector) getSilenceLimit(now Time, rule *directRule) time.Duration {
	limit := maxSilence
	if now >= ps.gateways.currentUntil || rule.key.backendPortID != 0 {
		limit = maxSilenceWithAlternative
	}
	jitter := time.Duration(makeRequestToken(rule.relay.silentSince, rule.peerAddress)) * time.Millisecond
	return limit + jitter%limit + timeoutStep*rule.liveness.roundTrip.floor
}

// sendRelayProbe pads the probe to length, because the gateways are no help if they too lose long datagrams.
func (ps *pathSelector) sendRelayProbe(now Time, p *port, rule *directRule, length int, output Output) {
	relay := &rule.relay
	if relay.probedAt != 0 {
		relay.answerCount = 0
		relay.lossCount++
		relay.flowHash += relayHashStep
	}
	relay.probedAt = now.Truncate(time.Microsecond)
	relay.probeInterval = relayProbeBackoff.GetNextDelay(relay.probeInterval)
	relay.nextProbeAt = now + max(relay.probeInterval, 2*rule.liveness.roundTrip.getAnswerTimeout())
	header := geneve.Header{
		Control: geneve.ControlRelay, TenantID: p.TenantID, Source: rule.local, Destination: rule.peer,
		Version: uint64(relay.flowHash),
	}
	message := pathMessage{flags: pathRequest, key: rule.key, requestToken: makeRequestToken(now, rule.peerAddress)}
	body := geneve.AppendRelayAddress(nil, rule.peerAddress)
	body = append(body, message.encode(length-geneve.RelayAddressLength)...)
	if relay.lossCount >= minPoolSearchLossCount {
		ps.sendProbeCopy(header, body, relay.lossCount-minPoolSearchLossCount, output)
	}
	ps.sendToGateway(now, &header, [][]byte{body}, relay.flowHash, output)
}

// sendProbeCopy cycles through the gateways that have not failed as attemptIndex rises from 0, the inactive ones first.
func (ps *pathSelector) sendProbeCopy(header geneve.Header, body []byte, attemptIndex int, output Output) {
	var addresses []netip.AddrPort
	for index := range ps.gateways.pool {
		if candidate := &ps.gateways.pool[index]; candidate.state != gatewayFailed {
			addresses = append(addresses, candidate.address)
		}
	}
	if len(addresses) > 0 {
		header.Version |= relayAnswersThroughSource
		ps.sendDatagram(addresses[(len(ps.gateways.active)+attemptIndex)%len(addresses)], &header, body, output)
	}
}

// mixToken returns a flow hash that differs between probes, so that they try each gateway and subpath.
func mixToken(token uint32) uint32 { return uint32(uint64(token) * 0x9e3779b97f4a7c15 >> 32) }

// receiveRelayedMessage handles a probe or its answer that source, a gateway, has passed on. A probe needs no rule.
func (ps *pathSelector) receiveRelayedMessage(now Time, source netip.AddrPort, header *geneve.Header, body []byte, output Output) {
	peerAddress, content := geneve.CutRelayAddress(body)
	message, isValid := decodePathMessage(content)
	if !isValid {
		ps.dropOnHost(now, header.TenantID, packet.DropMalformed)
		return
	}
	if message.flags&pathRequest != 0 {
		answer := geneve.Header{
			Control: geneve.ControlRelay, TenantID: header.TenantID, Source: header.Destination, Destination: header.Source,
		}
		confirmation := pathMessage{flags: pathConfirm, key: message.key, confirmedToken: message.requestToken}
		body := append(geneve.AppendRelayAddress(nil, peerAddress), confirmation.encode(0)...)
		if header.Version&relayAnswersThroughSource != 0 && ps.gateways.findGateway(source) != nil {
			ps.sendDatagram(source, &answer, body, output)
			return
		}
		flowHash := uint32(header.Version)
		ps.sendToGateway(now, &answer, [][]byte{body}, flowHash^flowHash<<1, output)
		return
	}
	p := ps.findDestination(header)
	if p == nil {
		return
	}
	rule := p.rules.findByMessage(message.key, header.Source.PortID)
	requestedAt, isRecent := findRequestTime(now, peerAddress, message.confirmedToken, ps.gateways.link.getMaxAnswerAge())
	if rule == nil || !isRecent || requestedAt != rule.relay.probedAt {
		return
	}
	rule.relay.answerCount++
	rule.relay.probedAt = 0
	rule.relay.nextProbeAt = requestedAt + minRelayProbeInterval
	ps.reviewSilence(now, p, rule, output)
	ps.paths.watchPath(p, rule)
}
