package core

import (
	"cmp"
	"slices"
	"time"

	sessionv1 "fathom.example/fathom/api/fathom/session/v1"
	"fathom.example/fathom/internal/session/sessiontick"
)

// A tick that is over maxTickJitter late makes the host check its gateways with each sparse packet. The failover of a zone
// can congest the remaining frontends just when they have to name its gateways.
const (
	maxTickJitter       = 150 * time.Millisecond
	overdueTickDuration = 3 * time.Second
)

// GetFrontendList returns the frontends that the host has learned, or nil. The caller must not modify them.
func (s *synchronizer) GetFrontendList() *sessionv1.FrontendList { return s.frontends }

// HandleFrontendSilence is called once when the frontend falls silent, which then cannot name the gateways that fail.
func (m *Machine) HandleFrontendSilence(now Time) {
	s := &m.selector.gateways
	s.currentUntil = now
	s.isFrontendSilent, s.isZoneSuspicionDue = true, true
	if now < s.link.dueAt { // The frontend's messages show no delay beyond the known round trip.
		m.startLinkSilence(now, now, now+min(gapFactor*max(s.link.getLatestRoundTrip(), minAnswerTimeout), maxLinkDelay))
	} else {
		since := cmp.Or(s.link.dueAt, now)
		m.startLinkSilence(now, since, since+maxLinkDelay)
	}
	s.advanceLinkProbe(now)
	s.suspectFrontendZone(now)
}

// suspectFrontendZone also suspects a gateway that owes an answer from before that of another.
func (s *gatewaySelector) suspectFrontendZone(now Time) {
	// A starved host misses ticks although its gateways answer. Its flows only avoid the zone, which costs no probe, until a hint
	// names the frontend.
	isStarved := s.link.dueAt != 0 && s.link.getLatestRoundTrip() > maxTickJitter
	if !s.isZoneSuspicionDue || s.link.isSilent() || isStarved {
		return
	}
	s.isZoneSuspicionDue = false
	indexes := slices.Clone(s.frontendZoneIndexes)
	for _, index := range s.active {
		if kept := s.pool[index].unconfirmed; len(kept) > 0 && kept[0].sentAt <= s.link.confirmedAt && now-kept[0].sentAt >= sparseAnswerTimeout {
			indexes = append(indexes, uint32(index))
		}
	}
	s.suspectGateways(now, indexes)
	s.advanceCheck(now)
}

func (s *gatewaySelector) endSilence(now Time) {
	if s.isFrontendSilent {
		s.isFrontendSilent, s.isZoneSuspicionDue = false, false
		s.silenceEndedAt = now
	}
}

// mayHaveMissedFailure outlasts a silence until g has answered, because a frontend that resumes is heard before it has the news.
// It also precedes the silence timeout, which is longer than a flow may use a failed gateway if the host gets no ticks.
func (s *gatewaySelector) mayHaveMissedFailure(now Time, g *gateway) bool {
	isOverdue := s.messageDueAt != 0 && now >= s.messageDueAt || s.isTickOverdue(now)
	return s.isFrontendSilent || isOverdue || g.liveness.confirmedAt < s.silenceEndedAt
}

// recordCurrentFrontend is called for each message of a frontend that is not stale.
func (s *gatewaySelector) recordCurrentFrontend(now Time, silenceTimeout time.Duration) {
	s.currentUntil = now + silenceTimeout
	if silenceTimeout != 0 {
		s.messageDueAt = now + silenceTimeout*2/3
	}
	s.endSilence(now)
}

// recordUpdate expects a heartbeat next, unless a tick is due.
func (s *gatewaySelector) recordUpdate(now Time, silenceTimeout time.Duration) {
	switch {
	case now < s.tickDueAt:
		s.link.recordFrontendMessage(now, s.tickDueAt)
	case silenceTimeout != 0:
		s.link.recordFrontendMessage(now, now+silenceTimeout*2/3)
	}
}

// isTickOverdue ends after overdueTickDuration, because a frontend may use the connection instead of ticks.
func (s *gatewaySelector) isTickOverdue(now Time) bool {
	return s.tickDueAt != 0 && now >= s.tickDueAt && now-s.tickDueAt < overdueTickDuration
}

// recordTick treats the time before a late tick as a silence: that tick may have waited in a queue since before a failure.
func (s *gatewaySelector) recordTick(now Time, tick *sessiontick.Tick) {
	if s.isTickOverdue(now) {
		s.silenceEndedAt = now
	}
	s.tickDueAt = now + tick.Interval + max(maxTickJitter, s.link.roundTrip.getRoundTrip()/2)
	if tick.ReceiptDelay != 0 {
		s.tickDueAt += tick.Interval // The frontend may omit the next tick.
	}
	s.link.recordFrontendMessage(now, s.tickDueAt)
}
