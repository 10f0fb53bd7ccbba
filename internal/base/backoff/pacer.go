package backoff

import "time"

// Pacer spaces the attempts that a sender makes over one link, so that a longer delay never causes more of them. The interval
// is at least the latest round trip, and grows while no answer arrives. Times are those of any one monotonic clock.
// See journal/decisions/server-link-traffic.md.
type Pacer struct {
	// The interval after an unanswered attempt is GrowthFactor times the silence before it, within Min and Max.
	Min, Max     time.Duration
	GrowthFactor float64

	roundTrip, attemptTime time.Duration
	// silenceStart is the time of the first attempt since the last answer, if isUnanswered is set.
	silenceStart time.Duration
	isUnanswered bool
}

// StartAttempt records an attempt and returns 0 if one is due at now. Otherwise it returns the remaining delay.
func (p *Pacer) StartAttempt(now time.Duration) (remainingDelay time.Duration) {
	interval := p.roundTrip
	if p.isUnanswered {
		grown := time.Duration(p.GrowthFactor * float64(p.attemptTime-p.silenceStart))
		interval = max(interval, p.Min, min(grown, p.Max))
	}
	remainingDelay = p.attemptTime + interval - now
	if remainingDelay > 0 {
		return remainingDelay
	}
	// The measurements of a sender that has been idle say nothing about the link.
	if remainingDelay < -p.Max {
		p.roundTrip, p.isUnanswered = 0, false
	}
	if !p.isUnanswered {
		p.silenceStart, p.isUnanswered = now, true
	}
	p.attemptTime = now
	return 0
}

// RecordAnswer takes the answer to any earlier attempt.
func (p *Pacer) RecordAnswer(roundTrip time.Duration) { p.roundTrip, p.isUnanswered = roundTrip, false }
