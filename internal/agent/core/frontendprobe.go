package core

import (
	"net/netip"
	"slices"
	"time"

	"fathom.example/fathom/internal/session/sessiontick"
)

// frontendProbes is the state of the link probes to other frontends, which a host needs if all its gateways have failed with its
// own frontend. Their answers pass through the same queues as those of gateways.
type frontendProbes struct {
	// target is valid from requestedAt until the probe is sent.
	target      netip.AddrPort
	requestedAt Time
	// sentAt has the times of the last two probes, which are their nonces.
	sentAt [2]Time
}

// GetLinkAnswerDelay returns the time for which a delay that the host has already seen explains a missing answer.
func (m *Machine) GetLinkAnswerDelay() time.Duration {
	return m.selector.gateways.link.getAnswerDelay()
}

func (l *ownLink) getAnswerDelay() time.Duration {
	delay := l.getLatestRoundTrip() * 3 / 2
	if l.confirmedAt < l.missedAt {
		return max(delay, 2*l.longestGap) // A gap shows only one direction's delay.
	}
	return delay
}

// RequestFrontendProbe has the next HandleTimers probe a silent link through the frontend at address.
func (m *Machine) RequestFrontendProbe(now Time, address netip.AddrPort) {
	if link := &m.selector.gateways.link; link.isSilent() {
		link.silence.frontendProbes.target, link.silence.frontendProbes.requestedAt = address, now
	}
}

func (s *gatewaySelector) sendRequestedFrontendProbe(now Time, output Output) {
	probes := &s.link.silence.frontendProbes
	if probes.target.IsValid() {
		output.SendSessionDatagram(probes.target, sessiontick.BuildLinkProbe(uint64(now)))
		*probes = frontendProbes{sentAt: [2]Time{now, probes.sentAt[0]}}
		s.postponeCheck(now)
	}
}

// receiveFrontendAnswer takes no sample of the round trip, because a frontend reads its socket only periodically.
func (s *gatewaySelector) receiveFrontendAnswer(now Time, datagram []byte) {
	nonce, isAnswer := sessiontick.ParseLinkAnswer(datagram)
	if isAnswer && nonce != 0 && slices.Contains(s.link.silence.frontendProbes.sentAt[:], Time(nonce)) {
		s.confirmLink(now, Time(nonce))
	}
}
