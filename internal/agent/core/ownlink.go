package core

// The traffic that a host adds to its link never grows with that link's delay. A peer is blamed for a missing answer only while
// the link is known to work, and the timeouts of all peers include the link's round trip. See journal/decisions/link-delay.md.

import (
	"cmp"
	"slices"
	"time"

	"fathom.example/fathom/internal/session/sessiontick"
)

const (
	// maxLinkDelay is the longest silence that a queue can explain. A frontend then ends the session anyway.
	maxLinkDelay = 15 * time.Second
	// The second probe of a silent link follows when the first is overdue, because its gateway may have failed with the frontend.
	// The interval then grows by linkProbeBackoffFactor, up to maxLinkProbeInterval.
	linkProbeBackoffFactor = 16
	maxLinkProbeInterval   = 4 * time.Second
	// While tenants' packets wait and nothing arrives, up to maxLinkSearchCount gateways are asked in quick succession. Each later
	// probe needs packetProbeInterval and a packet to a failed gateway, which carries no request that would show the end of an outage.
	maxLinkSearchCount  = 8
	packetProbeInterval = 400 * time.Millisecond
	// A queue that has delayed the frontend's messages delays a round trip by at most gapFactor times their gap.
	gapFactor = 3
	// maxPromptRoundTrip lengthens no timeout.
	maxPromptRoundTrip = minAnswerTimeout / 2
)

// ownLink is the state of what the paths to all of a host's peers share: its machine, its uplink and their queues. Those are
// FIFO, so an answer shows that the link is not delaying the answer to any earlier request.
type ownLink struct {
	// confirmedAt is the time of the latest request that a gateway or another frontend has answered.
	confirmedAt Time
	// roundTrip has only the samples that advanced confirmedAt, and so follows the fastest gateway. Its floor is what the last
	// tick said of the host's receipts, less saveDelay.
	roundTrip roundTripEstimate
	// saveDelay is the time from the last answered tick to its receipt.
	saveDelay time.Duration
	// heardAt is the time of the frontend's last message. The next one is overdue from dueAt, unless that is 0.
	heardAt, dueAt Time
	// missedAt is the time at which a message that has arrived since became overdue, and longestGap the longest time between two
	// messages from then on. They count until confirmedAt reaches missedAt, because the delay may have lasted.
	missedAt   Time
	longestGap time.Duration
	silence    linkSilence
	budget     probeBudget
}

// linkSilence lasts from an overdue message of the frontend until a gateway or another frontend answers a later request.
// Meanwhile no peer times out and nothing is repeated: the host sends only the probes of the link.
type linkSilence struct {
	// since is 0 if there is no silence. It ends at expiresAt in any case.
	since, expiresAt Time
	nextProbeAt      Time
	probeInterval    time.Duration
	probedAt         Time
	probeCount       int
	// hasWaitingPacket is true from a tenant's packet until the search ends, or else until the next probe.
	hasWaitingPacket bool
	frontendProbes   frontendProbes
}

func (l *ownLink) isSilent() bool { return l.silence.since != 0 }

// takeProbe returns false if the host may not send a probe that a missing answer has caused.
func (l *ownLink) takeProbe() bool { return !l.isSilent() && l.budget.takeProbe() }

// getMaxAnswerAge returns the time after a request until which its answer confirms a next hop.
func (l *ownLink) getMaxAnswerAge() time.Duration {
	return max(maxAnswerAge, timeoutStep*l.roundTrip.getRoundTrip())
}

// recordFrontendMessage takes a message after which the next is overdue at dueAt.
func (l *ownLink) recordFrontendMessage(now, dueAt Time) {
	if l.dueAt != 0 && now >= l.dueAt {
		if l.confirmedAt >= l.missedAt {
			l.missedAt, l.longestGap = l.dueAt.Truncate(time.Microsecond), 0
		}
		l.longestGap = max(l.longestGap, now-l.heardAt)
	}
	if l.isSilent() && l.heardAt < l.silence.since {
		l.silence.expiresAt = min(l.silence.expiresAt, now+gapFactor*(now-l.heardAt))
	}
	l.heardAt, l.dueAt = now, dueAt
}

// confirmLink takes evidence that the link delays nothing that was sent before confirmedAt.
func (s *gatewaySelector) confirmLink(now, confirmedAt Time) {
	s.link.confirmedAt = max(s.link.confirmedAt, confirmedAt)
	if confirmedAt >= s.link.silence.since {
		s.link.silence = linkSilence{}
		s.suspectFrontendZone(now)
	}
}

// recordFrontendFailure takes a hint that others miss the frontend too. Its silence then says nothing about the link, until it
// is heard again.
func (s *gatewaySelector) recordFrontendFailure(now Time) {
	s.link.dueAt = 0
	s.confirmLink(now, now)
}

// recordLinkAnswer takes a gateway's answer to the request that was sent at requestedAt.
func (s *gatewaySelector) recordLinkAnswer(now, requestedAt Time) {
	l := &s.link
	if requestedAt <= l.confirmedAt {
		return
	}
	l.roundTrip.addSample(now, requestedAt)
	if l.isSilent() {
		l.roundTrip.previous = l.roundTrip.latest // The frontend's late message is the second sample.
	}
	s.shareLinkRoundTrip()
	s.confirmLink(now, requestedAt)
}

// recordReceiptDelay takes what a tick says of the host's receipts. A host with little traffic would otherwise learn that it
// is slow only by timing out its gateways, and that it has recovered only minutes later.
func (s *gatewaySelector) recordReceiptDelay(part *sessiontick.Part) {
	estimate := &s.link.roundTrip
	previous := estimate.getRoundTrip()
	if part.IsPrompt {
		s.link.missedAt = 0
		estimate.latest, estimate.previous = min(estimate.latest, maxPromptRoundTrip), min(estimate.previous, maxPromptRoundTrip)
	}
	estimate.floor = max(0, part.ReceiptDelay-s.link.saveDelay)
	if estimate.getRoundTrip() != previous {
		s.shareLinkRoundTrip()
	}
}

func (s *gatewaySelector) shareLinkRoundTrip() {
	roundTrip := s.link.roundTrip.getRoundTrip()
	for index := range s.pool {
		s.pool[index].liveness.roundTrip.floor = roundTrip
	}
}

// startLinkSilence starts or renews a silence until expiresAt, unless a gateway has answered a request of the time since or later. Gateways
// that have never answered, or not while the frontend was heard, say nothing about the link.
func (m *Machine) startLinkSilence(now, since, expiresAt Time) {
	s := &m.selector.gateways
	since = since.Truncate(time.Microsecond) // That is the resolution of tokens.
	canProbe := len(s.pool) > 0 && s.link.roundTrip.latestSince != 0 && !m.lacksGateway()
	if silence := &s.link.silence; canProbe && max(s.link.confirmedAt, silence.since) < since && now < expiresAt {
		silence.since, silence.expiresAt, silence.nextProbeAt = since, expiresAt, now
	}
}

// getPeerDeadline returns the time at which a missing answer next causes work while the link is not silent, or 0.
func (m *Machine) getPeerDeadline() Time {
	pathDeadline := getEarlier(m.selector.gateways.getDeadline(), m.selector.paths.deadline)
	return getEarlier(pathDeadline, getEarlier(m.nextAttemptAt, m.unansweredProbes.faultAt))
}

// getLinkDeadline returns the time at which handleLinkDeadlines has work, or 0.
func (m *Machine) getLinkDeadline() Time {
	if silence := &m.selector.gateways.link.silence; silence.since != 0 {
		return getEarlier(min(silence.nextProbeAt, silence.expiresAt), silence.frontendProbes.requestedAt)
	}
	return m.getPeerDeadline()
}

// handleLinkDeadlines runs the timers that react to missing answers, or else probes the link.
func (m *Machine) handleLinkDeadlines(now Time, output Output) {
	s := &m.selector.gateways
	if deadline := getEarlier(m.getPeerDeadline(), m.queriesDueAt); deadline != 0 && deadline <= now {
		if dueAt := s.link.dueAt; dueAt != 0 && dueAt <= now {
			m.startLinkSilence(now, dueAt, dueAt+maxLinkDelay)
		}
		m.startLinkSilence(now, s.link.missedAt, now+min(gapFactor*s.link.longestGap, maxLinkDelay))
	}
	if s.link.isSilent() && (now >= s.link.silence.expiresAt || len(s.pool) == 0) {
		s.confirmLink(now, s.link.silence.since)
	}
	if s.link.isSilent() {
		m.selector.probeLinkIfDue(now, output)
		return
	}
	m.handlePeerDeadlines(now, output)
}

func (ps *pathSelector) probeLinkIfDue(now Time, output Output) {
	s := &ps.gateways
	silence := &s.link.silence
	s.sendRequestedFrontendProbe(now, output)
	if now < silence.nextProbeAt {
		return
	}
	silence.probeInterval = max(min(linkProbeBackoffFactor*silence.probeInterval, maxLinkProbeInterval),
		s.link.getLatestRoundTrip()*3/2, minAnswerTimeout)
	if s.link.confirmedAt < s.link.missedAt {
		silence.probeInterval = max(silence.probeInterval, s.link.longestGap)
	}
	silence.nextProbeAt = now + silence.probeInterval
	silence.probedAt = now
	silence.probeCount++
	silence.hasWaitingPacket = silence.hasWaitingPacket && s.isSearchingLink()
	s.advanceLinkProbe(now)
	s.postponeCheck(now)
	target := s.selectLinkProbeTarget()
	ps.sendGatewayProbe(now, target, probe{subpathIndex: target.liveness.takeProbe(now).subpathIndex}, output)
}

func (s *gatewaySelector) isSearchingLink() bool {
	return s.link.silence.probeCount < min(len(s.pool), maxLinkSearchCount)
}

// advanceLinkProbe makes the next probe early if a packet waits and the frontend is silent. A frontend that is heard would name
// the gateways that have failed.
func (s *gatewaySelector) advanceLinkProbe(now Time) {
	silence := &s.link.silence
	if !silence.hasWaitingPacket || now < s.currentUntil || s.link.heardAt >= silence.since {
		return
	}
	interval := packetProbeInterval
	if s.isSearchingLink() {
		interval = minAnswerTimeout
	}
	silence.nextProbeAt = min(silence.nextProbeAt, max(now, silence.probedAt+max(interval, s.link.getAnswerDelay())))
}

// postponeCheck lets a probe of the link replace one of the next routine check.
func (s *gatewaySelector) postponeCheck(now Time) {
	if s.checkAt != 0 {
		s.checkAt = max(s.checkAt, min(max(s.checkAt, now)+s.checkInterval/activeGatewayCount, now+2*s.checkInterval))
	}
}

// selectLinkProbeTarget returns the gateway that is least likely to have failed with the frontend. Those that owe an answer come
// last, and take turns.
func (s *gatewaySelector) selectLinkProbeTarget() *gateway {
	getRank := func(index int) (askedAt Time, suspicionCount int) {
		candidate := &s.pool[index]
		if l := &candidate.liveness; l.requestedAt.Truncate(time.Microsecond) > max(l.confirmedAt, s.link.heardAt-sparseAnswerTimeout) {
			askedAt = l.requestedAt
		}
		if candidate.state == gatewayFailed || slices.Contains(s.frontendZoneIndexes, uint32(index)) {
			suspicionCount++
		}
		return askedAt, suspicionCount
	}
	best := 0
	for index := range s.pool {
		askedAt, suspicionCount := getRank(index)
		bestAskedAt, bestSuspicionCount := getRank(best)
		if cmp.Or(cmp.Compare(askedAt, bestAskedAt), cmp.Compare(suspicionCount, bestSuspicionCount)) < 0 {
			best = index
		}
	}
	return &s.pool[best]
}

// IsLinkSilent reports whether no peer has answered a request since the frontend's message became overdue. The host then has
// no reason to expect more of another frontend.
func (m *Machine) IsLinkSilent() bool { return m.selector.gateways.link.isSilent() }

// GetOwnRoundTrip returns the recent round trip to the fastest gateway, or 0 if none has answered. A delay that all of them
// share lies in the host or its network, and so applies to every frontend too.
func (m *Machine) GetOwnRoundTrip() time.Duration {
	return m.selector.gateways.link.getLatestRoundTrip()
}

// getLatestRoundTrip also trusts a single slow sample. It is for the timeouts that no tenant's packet waits for.
func (l *ownLink) getLatestRoundTrip() time.Duration {
	return max(l.roundTrip.latest, l.roundTrip.getRoundTrip())
}
