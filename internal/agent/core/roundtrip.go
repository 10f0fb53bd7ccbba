package core

import "time"

// An answer is overdue after a time between these bounds. The lower one covers the scheduling delays of busy hosts.
const (
	minAnswerTimeout = 50 * time.Millisecond
	maxAnswerTimeout = maxAnswerAge / 2
)

// roundTripEstimate follows the round trip to one next hop. It uses only the latest samples, because a smoothed mean
// would keep the timeout long for seconds after a single stall, and so delay the detection of a failure.
type roundTripEstimate struct {
	// Each is 0 until it is set. The request of latest was sent after previous was measured, so no stall delayed both.
	latest, previous time.Duration
	hasPrevious      bool
	// latestSince is the time at which previous was last set.
	latestSince Time
	// floor is a round trip that other evidence suggests. maxAnswerTimeout does not apply to it.
	floor time.Duration
}

func (e *roundTripEstimate) addSample(now, requestedAt Time) {
	if requestedAt >= e.latestSince {
		e.previous, e.hasPrevious = e.latest, e.latestSince != 0
		e.latestSince = now
	}
	e.latest = now - requestedAt
}

// getRoundTrip returns the longer sample, which allows for jitter, but only as far as the shorter one confirms it.
func (e *roundTripEstimate) getRoundTrip() time.Duration {
	return max(e.floor, min(max(e.latest, e.previous), 2*min(e.latest, e.previous)))
}

// followLink takes the round trip of the host's link as the floor, as far as the next hop's own samples do not refute it.
func (e *roundTripEstimate) followLink(linkRoundTrip time.Duration) {
	e.floor = 0
	if e.hasPrevious {
		linkRoundTrip = min(linkRoundTrip, e.getRoundTrip())
	}
	e.floor = linkRoundTrip
}

// getAnswerTimeout returns the time after a request at which its answer is overdue.
func (e *roundTripEstimate) getAnswerTimeout() time.Duration {
	return max(min(e.getRoundTrip()*3/2, maxAnswerTimeout), e.floor*3/2, minAnswerTimeout)
}
