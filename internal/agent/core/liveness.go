package core

import "time"

// A next hop that stops answering is abandoned by the first packet after confirmInterval + confirmTimeout.
const (
	// confirmInterval is the age of the last confirmation at which a packet requests a new one.
	confirmInterval = 100 * time.Millisecond
	// confirmRetryInterval is the minimum time between two requests.
	confirmRetryInterval = 25 * time.Millisecond
	// confirmTimeout is how long requests may remain unanswered.
	confirmTimeout = 125 * time.Millisecond
)

// liveness checks one next hop in band: data packets carry the requests, so an unused next hop costs nothing.
type liveness struct {
	confirmedAt Time
	requestedAt Time
	// unansweredSince is the time of the first request after confirmedAt, or 0.
	unansweredSince Time
}

// requestConfirmation returns true if the packet that is sent at now is to carry a request.
func (l *liveness) requestConfirmation(now Time) bool {
	if l.confirmedAt != 0 && now-l.confirmedAt < confirmInterval || l.unansweredSince != 0 && now-l.requestedAt < confirmRetryInterval {
		return false
	}
	l.requestedAt = now
	if l.unansweredSince == 0 {
		l.unansweredSince = now
	}
	return true
}

func (l *liveness) recordConfirmation(now Time) { l.confirmedAt, l.unansweredSince = now, 0 }

func (l *liveness) hasTimedOut(now Time) bool {
	return l.unansweredSince != 0 && now-l.unansweredSince >= confirmTimeout
}
