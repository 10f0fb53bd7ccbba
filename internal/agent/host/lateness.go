package host

import (
	"time"

	"fathom.example/fathom/internal/agent/core"
	"fathom.example/fathom/internal/session/sessiontick"
)

// recordAppliedTick requires host.mutex, as does extendTimeout.
func (s *session) recordAppliedTick(now core.Time, tick *sessiontick.Tick) {
	s.recordFailedFrontends(tick.SuspectedGateways)
	if tick.ReceiptDelay != 0 {
		now += tick.Interval // The frontend may omit the next tick.
	}
	s.recordTick(now, tick.Interval, tick.StalenessMs)
}

// extendTimeout returns timeout, or twice the time of roundTripCount of the host's own round trips if that is longer. A
// slow host that abandons an exchange only repeats it.
func (s *session) extendTimeout(timeout time.Duration, roundTripCount int) time.Duration {
	return max(timeout, time.Duration(2*roundTripCount)*s.instance.machine.GetOwnRoundTrip())
}
