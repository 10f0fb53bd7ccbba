package core

import (
	"slices"
	"time"
)

// A TCP sender whose window is lost sends nothing for at least 200 ms, so no packet can carry a request. A next hop
// is therefore probed when a run of unconfirmed packets is followed by tailProbeDelay of silence, and has timed out
// before the first retransmission. An unanswered request that no packet repeats is repeated by such a probe too.
// See journal/liveness.md.
const (
	tailProbeDelay       = 60 * time.Millisecond
	tailProbePacketCount = 3
	// tailProbeGranularity limits how often the direct paths in use are scanned.
	tailProbeGranularity = 10 * time.Millisecond
)

// tailProbes schedules those probes.
type tailProbes struct {
	gatewaysDueAt, pathsDueAt Time
	// paths holds the rules that have isWatched set.
	paths []watchedPath
}

type watchedPath struct {
	port *port
	rule *directRule
}

// getTailProbeTime returns the time at which the next hop is to be probed unless another packet is sent, or 0.
func (l *liveness) getTailProbeTime() Time {
	switch {
	case l.unansweredSince != 0 && l.repeatedAt == 0:
		return l.unansweredSince + tailProbeDelay
	case l.unansweredSince == 0 && l.runLength >= tailProbePacketCount:
		return l.sentAt + tailProbeDelay
	}
	return 0
}

// watchGateways is called after a packet was sent to a gateway, or a gateway answered.
func (m *Machine) watchGateways() {
	m.tailProbes.gatewaysDueAt = 0
	for _, index := range m.gateways.active {
		m.tailProbes.gatewaysDueAt = getEarlier(m.tailProbes.gatewaysDueAt, m.gateways.pool[index].liveness.getTailProbeTime())
	}
}

func (m *Machine) probeSilentGateways(now Time, output Output) {
	for _, index := range m.gateways.active {
		if dueAt := m.gateways.pool[index].liveness.getTailProbeTime(); takeIfDue(&dueAt, now) {
			m.gateways.pool[index].liveness.recordRequest(now)
			m.probeGateway(now, &m.gateways.pool[index], output)
		}
	}
	m.watchGateways()
}

// watchPath is called after a packet was sent on the path of rule, or the peer confirmed it.
func (t *tailProbes) watchPath(p *port, rule *directRule) {
	dueAt := rule.liveness.getTailProbeTime()
	if dueAt != 0 && !rule.isWatched {
		rule.isWatched, t.paths = true, append(t.paths, watchedPath{p, rule})
	}
	// The only path postpones the timer, so a host with one steady flow is never woken.
	if rule.isWatched && len(t.paths) == 1 {
		if t.pathsDueAt = dueAt; dueAt == 0 {
			rule.isWatched, t.paths = false, slices.Delete(t.paths, 0, 1)
		}
	}
}

func (m *Machine) probeSilentPaths(now Time, output Output) {
	t := &m.tailProbes
	t.paths = slices.DeleteFunc(t.paths, func(path watchedPath) bool {
		rule := path.rule
		if dueAt := rule.liveness.getTailProbeTime(); rule.isConfirmed && takeIfDue(&dueAt, now) {
			rule.liveness.recordRequest(now)
			m.sendProbe(now, path.port, rule, output)
		}
		dueAt := rule.liveness.getTailProbeTime()
		if rule.isWatched = rule.isConfirmed && dueAt != 0; rule.isWatched {
			t.pathsDueAt = getEarlier(t.pathsDueAt, max(dueAt, now+tailProbeGranularity))
		}
		return !rule.isWatched
	})
}
