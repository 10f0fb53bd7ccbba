package host

import (
	"time"

	sessionv1 "fathom.example/fathom/api/fathom/session/v1"
	"fathom.example/fathom/internal/agent/core"
)

const (
	// These apply until a frontend has sent its settings.
	defaultSilenceTimeout = 3 * time.Second
	defaultMaxStaleness   = 3 * time.Second
	// probeTimeout is how long a host waits for the answer to its probe before it turns to another frontend. A later
	// answer still keeps it, if it arrives before the other frontend's.
	probeTimeout = 150 * time.Millisecond
	// A host that is slow itself would find every frontend silent, and add a resynchronization and handshakes to its own
	// overload. It waits for ownRoundTripFactor of its round trips instead, up to maxProbeTimeout or two of them.
	ownRoundTripFactor = 4
	maxProbeTimeout    = time.Second
	// Only a fresh frontend is worth leaving for at once. One that lags, or a handshake unless mayDialEarly, would add to an
	// overload that may be the cause of the silence, so they wait for the heartbeat's timeout and fallbackDialDelay.
	fallbackDialDelay = 500 * time.Millisecond
	// minTickSilence keeps a short tick interval from making every scheduling delay cause probes.
	minTickSilence = 375 * time.Millisecond
	// maxTickLateness is how long a host without hints waits for a tick that is due.
	maxTickLateness = 225 * time.Millisecond
	// toleratedStall is the pause of its frontend that a host with hints waits out, unless a port or a direct rule depends on
	// that frontend. All its hosts would otherwise move at once, and only their versions would gain.
	toleratedStall = 900 * time.Millisecond
)

// connectionHealth is the one failure detector of the current connection. A host that misses two ticks sends a probe,
// because a relay may be at fault, if it has a standby connection or may dial. Otherwise it waits for the heartbeat's
// timeout. It probes sooner on the evidence in hints.go. The frontend is silent if the probe is not answered.
type connectionHealth struct {
	lastFrameAt core.Time
	// lastUpdateAt is the time of the last update, even if that does not count as a frame.
	lastUpdateAt core.Time
	// lastSilenceAt is the time at which the silence timeout last passed after a frame.
	lastSilenceAt core.Time
	// tickInterval is 0 unless a tick has arrived since the last answer to a probe.
	tickInterval time.Duration
	// probedAt is 0 unless a probe is unanswered.
	probedAt core.Time
	// toleratesStall is true if the host also waits for toleratedStall after that probe has timed out.
	toleratesStall bool
	// isOutage is true if a hint has said, since that probe, that many frontends are unresponsive.
	isOutage bool
	// outageDelay then postpones the move, unless the host needs its session.
	outageDelay time.Duration
	// isCorroborated is true if a hint has said, since that probe, that the controllers do not hear the frontend.
	isCorroborated bool
	// awaitsLink is true while the probe or the search is postponed, because the gateways are silent too.
	awaitsLink bool
	// linkProbeCount counts the link probes to other frontends since lastSilenceAt. The last was at linkProbedAt.
	linkProbeCount int
	linkProbedAt   core.Time
	// isAwaited is true if a hint has said, since that probe, that a wait needs the host. The probe then has no timeout.
	isAwaited bool
	// missedChange is the latest hint that the session was behind, or nil.
	missedChange *sessionv1.Hint
	// nextEvidenceProbeAt is nextEarlyProbeAt for probeOnEvidence.
	nextEvidenceProbeAt core.Time
	// No probe is sent for missed ticks before nextEarlyProbeAt, so that a frontend whose ticks are late gets few.
	nextEarlyProbeAt core.Time
	staleness        time.Duration
	redirectAddress  string
}

// recordFrame takes an update from the connection. That does not show that the host's own messages arrive, so it answers
// no probe that missing ticks have caused. This and the following methods require host.mutex.
func (s *session) recordFrame(now core.Time, update *sessionv1.Update) {
	s.health.lastUpdateAt = now
	if s.health.tickInterval == 0 {
		s.health.lastFrameAt = now
		s.health.probedAt = 0
	}
	if update.RedirectAddress != "" {
		s.health.redirectAddress = update.RedirectAddress
	}
	if update.Settings != nil {
		s.watchdog.Reset(s.getSilenceTimeout())
	}
	s.recordStaleness(update.StalenessMs)
}

func (s *session) recordTick(now core.Time, interval time.Duration, stalenessMs uint32) {
	s.health.lastFrameAt = now
	s.health.tickInterval = interval
	s.health.probedAt = 0
	// A timer that expires costs a goroutine and often a thread's wake-up, so ticks postpone it and do its periodic work.
	s.watchdog.Reset(s.getSilenceTimeout())
	s.reportDiskState()
	s.recordStaleness(stalenessMs)
}

// recordProbeAnswer returns to the heartbeat's timeout, so that a lasting lack of ticks causes no further probes.
func (s *session) recordProbeAnswer(now core.Time) {
	s.health.lastFrameAt = now
	s.health.tickInterval = 0
	s.health.probedAt = 0
}

func (s *session) recordStaleness(stalenessMs uint32) {
	s.health.staleness = time.Duration(stalenessMs) * time.Millisecond
	if s.getSearchReason() != reasonNone {
		s.startSearch()
	}
}

func (s *session) isSilent() bool { return s.isProbeOverdue() && !s.mayBlameLink() }

// mayBlameLink reports whether the host's own link can explain the silence. It cannot if others miss the frontend too.
func (s *session) mayBlameLink() bool {
	isCorroborated := s.health.probedAt != 0 && (s.health.isCorroborated || s.health.isAwaited)
	return !isCorroborated && s.instance.machine.IsLinkSilent()
}

func (s *session) isProbeOverdue() bool {
	return s.health.probedAt != 0 && s.instance.host.runtime.getTime() >= s.getMoveTime()
}

func (s *session) getProbeTimeout() time.Duration {
	return s.extendTimeout(min(max(probeTimeout, ownRoundTripFactor*s.instance.machine.GetOwnRoundTrip()), maxProbeTimeout), 1)
}

// getMoveTime returns the time from which the unanswered probe makes the frontend silent.
func (s *session) getMoveTime() core.Time {
	if s.health.isAwaited {
		return s.health.probedAt
	}
	timeoutAt := s.health.probedAt + s.getProbeTimeout()
	if s.health.isCorroborated {
		timeoutAt = min(timeoutAt, s.health.probedAt+maxProbeTimeout)
	}
	// The probe of the standby takes the same delay, so a frontend that works still answers first.
	if s.health.isOutage {
		timeoutAt = s.health.probedAt + probeTimeout + s.health.outageDelay
	}
	if !s.health.toleratesStall {
		return timeoutAt
	}
	return max(timeoutAt, s.health.lastFrameAt+s.health.tickInterval+toleratedStall)
}

func (s *session) sendProbe(now core.Time) {
	s.health.probedAt = now
	s.health.isCorroborated, s.health.isOutage, s.health.isAwaited, s.health.outageDelay = false, false, false, 0
	s.health.toleratesStall = s.hasHints() && s.instance.machine.DirectRuleCount() == 0
	if conn := s.current; s.reportable == conn {
		// A write that fails leaves the probe unanswered.
		s.goroutines.Go(func() { _ = conn.WriteMessage(&sessionv1.HostMessage{IsProbe: true}) })
	}
}

// recordSilence makes the host suspect the gateways that may have failed with its frontend, once after each frame.
func (s *session) recordSilence(now core.Time) {
	if s.health.lastFrameAt >= s.health.lastSilenceAt {
		s.health.lastSilenceAt, s.health.linkProbeCount = now, 0
		s.instance.machine.HandleFrontendSilence(now)
		s.instance.scheduleWork(now)
	}
}

// getLastResortDelay returns the time until the host may leave a silent frontend at any cost.
func (s *session) getLastResortDelay() time.Duration {
	return s.health.lastFrameAt + s.getHeartbeatTimeout() + fallbackDialDelay - s.instance.host.runtime.getTime()
}

func getSetting(milliseconds uint32, defaultValue time.Duration) time.Duration {
	if milliseconds == 0 {
		return defaultValue
	}
	return time.Duration(milliseconds) * time.Millisecond
}

func (s *session) getSilenceTimeout() time.Duration {
	switch interval := s.health.tickInterval; {
	case interval == 0:
		return s.getHeartbeatTimeout()
	case s.hasHints():
		return max(interval*5/2, minTickSilence)
	default:
		return max(interval+maxTickLateness, minTickSilence)
	}
}

func (s *session) getHeartbeatTimeout() time.Duration {
	return getSetting(s.instance.machine.Settings().GetSilenceTimeoutMs(), defaultSilenceTimeout)
}

func (s *session) getMaxStaleness() time.Duration {
	return getSetting(s.instance.machine.Settings().GetMaxStalenessMs(), defaultMaxStaleness)
}

func (s *session) reportDiskState() {
	if s.ctx.Err() == nil {
		s.reportDiskError(s.current)
		s.reportUnsavedUpdates()
	}
}

// resumeSilenceCheck is called after each step of the state machine, which may have ended the silence of the link.
func (s *session) resumeSilenceCheck() {
	if s.health.awaitsLink && !s.mayBlameLink() {
		s.health.awaitsLink = false
		s.watchdog.Reset(0)
	}
}

// checkSilence sends a probe after the silence timeout, once the host's own link is known to work. TCP would repeat the probe
// into a queue, and so each message of the search. It starts a search if the probe stays unanswered.
func (s *session) checkSilence() {
	s.withLock(func() {
		if s.current == nil || s.ctx.Err() != nil {
			return
		}
		s.reportDiskState()
		now := s.instance.host.runtime.getTime()
		remaining := s.health.lastFrameAt + s.getSilenceTimeout() - now
		isOverdue := remaining <= 0 || s.isProbeOverdue()
		if isOverdue {
			s.recordSilence(now)
		}
		s.health.awaitsLink = isOverdue && s.mayBlameLink()
		switch {
		case s.health.awaitsLink:
			remaining = min(s.probeLinkIfDue(now), s.getSilenceTimeout())
		case s.isSilent():
			s.startSearch()
			remaining = s.getSilenceTimeout()
		case s.health.probedAt != 0:
			remaining = min(s.getMoveTime()-now, s.getSilenceTimeout())
		case remaining > 0:
		case now-s.health.lastFrameAt < s.getHeartbeatTimeout() &&
			(s.standby.conn == nil && !s.mayDialEarly() || now < s.health.nextEarlyProbeAt):
			remaining = min(s.getSilenceTimeout(), s.health.lastFrameAt+s.getHeartbeatTimeout()-now)
		default:
			s.health.nextEarlyProbeAt = now + 2*s.getStandbyDelay()
			s.sendProbe(now)
			remaining = s.getMoveTime() - now
		}
		s.watchdog.Reset(remaining)
	})
}
