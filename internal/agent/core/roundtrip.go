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
	// latestSince is the time at which previous was last set.
	latestSince Time
	// floor is a round trip that other evidence suggests.
	floor time.Duration
}

func (e *roundTripEstimate) addSample(now, requestedAt Time) {
	if requestedAt >= e.latestSince {
		e.previous = e.latest
		e.latestSince = now
	}
	e.latest = now - requestedAt
}

// getAnswerTimeout returns the time after a request at which its answer is overdue. The longer sample allows for
// jitter, but counts only as far as the shorter one confirms it.
func (e *roundTripEstimate) getAnswerTimeout() time.Duration {
	roundTrip := max(e.floor, min(max(e.latest, e.previous), 2*min(e.latest, e.previous)))
	return min(max(roundTrip+roundTrip/2, minAnswerTimeout), maxAnswerTimeout)
}
