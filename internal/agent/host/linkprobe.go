package host

import (
	"net/netip"
	"slices"
	"time"

	"fathom.example/fathom/internal/agent/core"
)

const (
	// The first link probe to another frontend is due firstLinkProbeDelay after the last frame, so a shorter stall causes none.
	firstLinkProbeDelay = 1500 * time.Millisecond
	// minGatewayAnswerDelay lets two gateways answer first.
	minGatewayAnswerDelay = 100 * time.Millisecond
	// linkProbeInterval exceeds that of the receipts, which a host without ticks does not send.
	linkProbeInterval = time.Second
)

// getLinkProbeTime returns the time of the next link probe to another frontend. The methods in this file require host.mutex.
func (s *session) getLinkProbeTime() core.Time {
	answerDelay := s.instance.machine.GetLinkAnswerDelay()
	if s.health.linkProbeCount == 0 {
		return max(s.health.lastFrameAt+firstLinkProbeDelay, s.health.lastSilenceAt+max(answerDelay, minGatewayAnswerDelay))
	}
	return s.health.linkProbedAt + max(answerDelay, linkProbeInterval)
}

// probeLinkIfDue is called while the frontend and the gateways are silent. It returns the time until the next probe.
func (s *session) probeLinkIfDue(now core.Time) time.Duration {
	if now >= s.getLinkProbeTime() {
		if targets := s.listLinkProbeTargets(); len(targets) > 0 {
			s.instance.machine.RequestFrontendProbe(now, targets[s.health.linkProbeCount%len(targets)])
			s.instance.scheduleWork(now)
		}
		s.health.linkProbeCount++
		s.health.linkProbedAt = now
	}
	return s.getLinkProbeTime() - now
}

// listLinkProbeTargets returns the other frontends in the order of a search. It omits those that are known only by a DNS name,
// except the standby.
func (s *session) listLinkProbeTargets() (targets []netip.AddrPort) {
	addresses := slices.DeleteFunc(s.orderFrontends(), func(address string) bool { return address == s.current.address })
	if standby := s.standby.conn; standby != nil {
		addresses = slices.Insert(addresses, 0, standby.NetConn().RemoteAddr().String())
	}
	for _, address := range addresses {
		if target, err := netip.ParseAddrPort(address); err == nil && !slices.Contains(targets, target) {
			targets = append(targets, target)
		}
	}
	return targets
}
