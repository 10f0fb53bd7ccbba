package host

import (
	"math/rand/v2"
	"time"

	sessionv1 "fathom.example/fathom/api/fathom/session/v1"
	"fathom.example/fathom/internal/agent/core"
	"fathom.example/fathom/internal/network/packet"
)

const (
	// missedChangeTimeout is how long a host waits for a change to its ports that it knows of, before it probes its frontend.
	missedChangeTimeout = 150 * time.Millisecond
	// minEvidenceProbeInterval limits those probes, so that a frontend that is merely behind gets few.
	minEvidenceProbeInterval = time.Second
	// The moves of an outage are outageMoveSpeedup times as dense as the dials of standby connections. maxOutageMoveDelay keeps
	// the versions of the last hosts within their promise.
	outageMoveSpeedup  = 6
	maxOutageMoveDelay = 1500 * time.Millisecond
)

// hasHints reports whether a standby frontend would tell the host of new ports, and of the failure of its frontend. The methods
// in this file require host.mutex, except applyHintedPorts.
func (s *session) hasHints() bool {
	conn := s.standby.conn
	return conn != nil && conn.sendsHints && conn.primaryAddress != "" && !s.hasFailed(conn.address)
}

func (s *session) receiveHint(step *step, datagram *packet.Datagram) {
	hint := step.machine.ReceiveHint(step.now, *datagram, step)
	if hint == nil || s.ctx.Err() != nil {
		return
	}
	if step.machine.HasNewPort(hint) {
		s.goroutines.Go(func() { s.applyHintedPorts(hint) }) // The caller holds locks that follow updateMutex.
	}
	if step.machine.IsBehindHint(hint) {
		s.health.missedChange = hint
		s.awaitChange()
	}
	if s.current != nil && hint.UnresponsiveAddress == s.current.address {
		s.recordSilence(step.now)
		if hint.IsOutage {
			s.health.nextEvidenceProbeAt = 0 // The standby limits these hints.
		}
		s.probeOnEvidence(step.now, hint.IsOutage)
		if hint.IsOutage && !s.health.isOutage && step.machine.DirectRuleCount() == 0 {
			s.health.outageDelay = s.drawOutageDelay()
		}
		s.health.isCorroborated, s.health.isOutage = true, hint.IsOutage
		if s.health.probedAt != 0 {
			s.watchdog.Reset(s.getMoveTime() - step.now)
		}
	}
	// A host that is slow itself would delay the wait further by a move.
	if s.current != nil && hint.AwaitedAddress == s.current.address && s.standby.conn != nil && s.getProbeTimeout() == probeTimeout {
		s.probeOnEvidence(step.now, true)
		s.health.isAwaited = true
		s.watchdog.Reset(0)
	}
}

// drawOutageDelay spreads the moves of a zone's hosts, whose packets would otherwise queue for seconds at the other frontends.
func (s *session) drawOutageDelay() time.Duration {
	return rand.N(min(s.getStandbyDelay()/outageMoveSpeedup, maxOutageMoveDelay) + 1)
}

func (s *session) applyHintedPorts(hint *sessionv1.Hint) {
	s.updateMutex.Lock()
	defer s.updateMutex.Unlock()
	step := s.instance.beginStep() // It is not nil: an instance stops after its session.
	if !step.machine.ApplyHintedPorts(step.now, hint, step) {
		step.end()
		return
	}
	ports := step.machine.ListPorts()
	step.end()
	s.instance.publishPorts(ports)
}

// awaitChange is called when a hint or a packet for an unknown binding shows that an update is due. The latter also works
// without a standby frontend.
func (s *session) awaitChange() {
	if s.isAwaitingChange || s.current == nil {
		return
	}
	s.isAwaitingChange = true
	awaited, conn := s.health.missedChange, s.current
	time.AfterFunc(s.extendTimeout(missedChangeTimeout, 1), func() { s.withLock(func() { s.checkAwaitedChange(conn, awaited) }) })
}

// checkAwaitedChange takes the connection and the hint, which may be nil, that were current when awaitChange was called.
func (s *session) checkAwaitedChange(conn *connection, awaited *sessionv1.Hint) {
	s.isAwaitingChange = false
	if s.ctx.Err() != nil || s.current == nil {
		return
	}
	machine := s.instance.machine
	now := s.instance.host.runtime.getTime()
	isMissing := awaited != nil && machine.IsBehindHint(awaited) || machine.IsMissingPort(now, missedChangeTimeout)
	if isMissing && conn == s.current && conn.hasSlice {
		s.health.outageDelay = 0
		s.probeOnEvidence(now, true)
	}
	if s.health.missedChange == awaited {
		s.health.missedChange = nil
	}
	if s.health.missedChange != nil || machine.HasHeldPayloads() {
		s.awaitChange()
	}
}

// probeOnEvidence probes the frontend before its ticks are missed. If isUrgent is true, the host tolerates no stall.
func (s *session) probeOnEvidence(now core.Time, isUrgent bool) {
	if s.health.probedAt == 0 {
		if now < s.health.nextEvidenceProbeAt || s.standby.conn == nil && !s.mayDialEarly() {
			return
		}
		s.health.nextEvidenceProbeAt = now + minEvidenceProbeInterval
		s.sendProbe(now)
	}
	s.health.toleratesStall = s.health.toleratesStall && !isUrgent
	s.watchdog.Reset(s.getMoveTime() - now)
}
