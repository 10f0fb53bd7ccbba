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
	// samples has the latest first. An element is 0 until it is set.
	samples [2]time.Duration
}

func (e *roundTripEstimate) addSample(roundTrip time.Duration) {
	e.samples = [...]time.Duration{roundTrip, e.samples[0]}
}

func (e *roundTripEstimate) getLatest() time.Duration { return e.samples[0] }

// getAnswerTimeout returns the time after a request at which its answer is overdue.
func (e *roundTripEstimate) getAnswerTimeout() time.Duration {
	roundTrip := max(e.samples[0], e.samples[1])
	return min(max(roundTrip+roundTrip/2, minAnswerTimeout), maxAnswerTimeout)
}
