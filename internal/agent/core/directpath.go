package core

import (
	"net/netip"
	"time"

	"fathom.example/fathom/internal/base/backoff"
	"fathom.example/fathom/internal/network/geneve"
	"fathom.example/fathom/internal/network/packet"
)

const (
	// stablePathDuration is how long a path must have been in use for its probe interval to start again from the minimum.
	stablePathDuration = time.Second
	// confirmationLifetime is the idle time after which a path is probed again before it is used.
	confirmationLifetime = 3 * time.Second
	// A path that fails twice within pathFailureWindow stays unused until the end of that window. A steady flow
	// therefore changes its path at most four times in any such window.
	pathFailureWindow = time.Minute
	// minRejectInterval limits the rejections that a host sends without a request for confirmation.
	minRejectInterval = time.Millisecond
)

// pathProbeBackoff spaces the probes that the packets of an unconfirmed rule cause.
var pathProbeBackoff = backoff.Exponential{Min: 10 * time.Millisecond, Max: time.Second}

// directPath is the state of the outbound path of a direct rule.
type directPath struct {
	// isConfirmed is true while outbound packets use the direct path.
	isConfirmed bool
	// isWatched is true while the rule is in pathWatcher.paths.
	isWatched      bool
	confirmedSince Time
	liveness       liveness
	relay          relayCheck
	probeAt        Time
	probeInterval  time.Duration
	// failedAt is the time of the last failure. The path is not used again before suppressedUntil.
	failedAt, suppressedUntil Time
}

// hasExpired is true if the path must be confirmed again before its next use.
func (d *directPath) hasExpired(now Time) bool {
	return now-max(d.liveness.sentAt, d.liveness.confirmedAt) >= confirmationLifetime+d.liveness.roundTrip.floor
}

// pathSelector knows which gateways and direct paths work, and selects a packet's next hop.
type pathSelector struct {
	*hostTables
	gateways gatewaySelector
	paths    pathWatcher
}

// startPath begins to probe the path of a rule that is new or has a new peer. If the peer's probe has requested the rule,
// an answer to that probe confirms the peer's direction one round trip earlier than a new exchange.
func (ps *pathSelector) startPath(now Time, p *port, rule *directRule, output Output) {
	rule.directPath = directPath{isWatched: rule.isWatched, liveness: ps.newLiveness()}
	rule.liveness.usesOnlyConfirmed = true
	rule.liveness.reset(now)
	if request := ps.report.findPeerRequest(now, rule); request != nil {
		ps.answerProbe(now, p, rule, request.subpathIndex, &request.message, output)
		return
	}
	ps.probeUnconfirmedPath(now, p, rule, output)
}

func (ps *pathSelector) newLiveness() liveness {
	if ps.config.ReplyPort == 0 {
		return liveness{subpathCount: 1}
	}
	return liveness{subpathCount: geneve.SubpathCount, comparesAllSubpaths: true}
}

// probeUnconfirmedPath also tells a peer that is waiting for this rule to ask again.
func (ps *pathSelector) probeUnconfirmedPath(now Time, p *port, rule *directRule, output Output) {
	rule.probeInterval = pathProbeBackoff.GetNextDelay(rule.probeInterval)
	rule.probeAt = now + max(rule.probeInterval, ps.gateways.link.roundTrip.getRoundTrip())
	ps.probePath(now, p, rule, rule.liveness.takeProbe(now), output)
}

// probePath asks the peer to confirm the path. A subpath comes into use only by carrying a probe of the full MTU.
func (ps *pathSelector) probePath(now Time, p *port, rule *directRule, request probe, output Output) {
	message := pathMessage{
		flags: pathRequest, bytesPerSecond: rule.bytesPerSecond, key: rule.key,
		requestToken: makeRequestToken(now, rule.peerAddress),
	}
	if rule.isInitiator {
		message.flags |= pathSolicit
	}
	if !rule.isConfirmed || !rule.liveness.isInUse(request.subpathIndex) {
		request.length = p.MTU
	}
	ps.sendPathMessage(p, rule, request.subpathIndex, message.encode(request.length), output)
}

func (ps *pathSelector) sendPathMessage(p *port, rule *directRule, subpathIndex uint8, body []byte, output Output) {
	header := geneve.Header{
		Control: controlDirectPath, TenantID: p.TenantID, Source: rule.local, Destination: rule.peer,
		SubpathIndex: subpathIndex,
	}
	if ps.keyRing != nil {
		ps.sendDatagram(rule.peerAddress, &header, body, output)
	}
}

// answerDirectPacket confirms or rejects the path of a received direct packet.
func (ps *pathSelector) answerDirectPacket(
	source netip.AddrPort, header *geneve.Header, info *packet.Info, flags pathFlags, output Output,
) {
	message := pathMessage{flags: flags, key: makeExactKey(info.Destination, info.Source), confirmedToken: header.Token}
	answer := geneve.Header{
		Control: controlDirectPath, TenantID: header.TenantID, Source: header.Destination, Destination: header.Source,
		SubpathIndex: header.SubpathIndex,
	}
	ps.sendDatagram(source, &answer, message.encode(0), output)
}

// checkDirectPath returns true if the packets of run may use rule's path now. It then sets the
// packet's subpath in header, and adds a request for confirmation when one is due.
func (ps *pathSelector) checkDirectPath(
	now Time, p *port, rule *directRule, header *geneve.Header, run [][]byte, flowHash uint32, output Output,
) bool {
	l := &rule.liveness
	l.roundTrip.followLink(ps.gateways.link.roundTrip.getRoundTrip())
	if rule.isConfirmed && rule.hasExpired(now) {
		ps.fallBack(now, p, rule, output)
	}
	if !rule.isConfirmed {
		if now >= rule.probeAt && !ps.gateways.link.isSilent() {
			ps.probeUnconfirmedPath(now, p, rule, output)
		}
		return false
	}
	sendProbe := func(request probe) { ps.probePath(now, p, rule, request, output) }
	header.SubpathIndex = l.selectSubpath(now, flowHash, sendProbe)
	const sparseInterval = 0 // No other host would report the failure of this path.
	if l.recordPackets(now, header.SubpathIndex, run, sparseInterval) {
		header.Flags |= geneve.FlagConfirm
		header.Token = makeRequestToken(now, rule.peerAddress)
	}
	ps.paths.watchPath(p, rule)
	return true
}

func (ps *pathSelector) receivePathMessage(now Time, header *geneve.Header, body []byte, output Output) {
	message, isValid := decodePathMessage(body)
	if !isValid {
		ps.dropOnHost(now, header.TenantID, packet.DropMalformed)
		return
	}
	p := ps.findDestination(header)
	if p == nil {
		return
	}
	rule := p.rules.findCovering(message.key, header.Source.PortID)
	if rule == nil {
		if message.flags&pathSolicit != 0 {
			ps.report.addPeerRequest(peerRequest{
				local: header.Destination, peer: header.Source, subpathIndex: header.SubpathIndex, message: message, receivedAt: now,
			})
		}
		return
	}
	if rule.peer != header.Source {
		return
	}
	if message.flags&pathReject != 0 && rule.isConfirmed {
		ps.fallBack(now, p, rule, output)
	}
	if message.flags&pathConfirm != 0 && rule.outbound != nil {
		requestedAt, isRecent := findRequestTime(now, rule.peerAddress, message.confirmedToken, ps.gateways.link.getMaxAnswerAge())
		if isRecent && rule.liveness.recordAnswer(now, requestedAt, header.SubpathIndex) && now >= rule.suppressedUntil {
			ps.setPath(now, p, rule, PathDirect, output)
			ps.reviewSilence(now, p, rule, output)
			ps.paths.watchPath(p, rule)
		}
	}
	if message.flags&pathRequest != 0 {
		ps.answerProbe(now, p, rule, header.SubpathIndex, &message, output)
	}
}

// answerProbe confirms the peer's direction. If the probe opened the exchange, the answer also requests confirmation
// of this host's direction, so that one exchange of three messages confirms both.
func (ps *pathSelector) answerProbe(
	now Time, p *port, rule *directRule, subpathIndex uint8, request *pathMessage, output Output,
) {
	rule.isSolicited = rule.isSolicited || request.flags&pathSolicit != 0
	answer := pathMessage{key: request.key, confirmedToken: request.requestToken}
	if rule.inbound != nil {
		answer.flags |= pathConfirm
	}
	length := 0
	// The peer would confirm only the prefixes of its probe, so a wider rule sends its own.
	isSameScope := request.key.local == rule.key.local && request.key.remote == rule.key.remote
	if rule.outbound != nil && !rule.isConfirmed && request.flags&pathConfirm == 0 && isSameScope {
		answer.flags |= pathRequest
		answer.requestToken = makeRequestToken(now, rule.peerAddress)
		length = p.MTU
	}
	if answer.flags != 0 {
		ps.sendPathMessage(p, rule, subpathIndex, answer.encode(length), output)
	}
}

// fallBack sends a confirmed flow back to the gateways because its path failed, was rejected or was idle.
func (ps *pathSelector) fallBack(now Time, p *port, rule *directRule, output Output) {
	if now-rule.confirmedSince >= stablePathDuration {
		rule.probeInterval = 0
	}
	p.counters.events[counterDirectFallbacks]++
	ps.setPath(now, p, rule, PathGateway, output)
}

// setPath makes the outbound packets of rule take path, which is PathDirect or PathGateway.
func (ps *pathSelector) setPath(now Time, p *port, rule *directRule, path Path, output Output) {
	if rule.isConfirmed == (path == PathDirect) {
		return
	}
	rule.isConfirmed = path == PathDirect
	rule.confirmedSince = now
	if path == PathGateway {
		rule.liveness.reset(now)
		rule.relay = relayCheck{}
	}
	ps.reviewReportedPath(now, rule)
	output.RecordPathChange(PathChange{
		TenantID: p.TenantID, SourcePortID: p.ID, DestinationPortID: rule.peer.PortID,
		Source: rule.key.local.Addr(), Destination: rule.key.remote, Path: path,
	})
}
