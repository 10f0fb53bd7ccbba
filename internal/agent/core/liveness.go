package core

import (
	"time"

	"fathom.example/fathom/internal/geneve"
)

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
	// unansweredLength is the payload length of that request. Later requests and probes are at least as long, so that
	// a next hop that loses only long datagrams is not confirmed by short ones.
	unansweredLength int
}

// probePadding is all zeros.
var probePadding [geneve.TenantMTU]byte

// confirmationRequest says how a packet requests a confirmation.
type confirmationRequest uint8

const (
	requestNone confirmationRequest = iota
	requestInBand
	// requestByProbe is for a packet that is shorter than unansweredLength.
	requestByProbe
)

// requestConfirmation returns the request that is due with a packet of length bytes that is sent at now.
func (l *liveness) requestConfirmation(now Time, length int) confirmationRequest {
	if l.confirmedAt != 0 && now-l.confirmedAt < confirmInterval || l.unansweredSince != 0 && now-l.requestedAt < confirmRetryInterval {
		return requestNone
	}
	l.requestedAt = now
	if l.unansweredSince == 0 {
		l.unansweredSince, l.unansweredLength = now, min(length, len(probePadding))
	}
	if length < l.unansweredLength {
		return requestByProbe
	}
	return requestInBand
}

func (l *liveness) recordConfirmation(now Time) {
	l.confirmedAt, l.unansweredSince, l.unansweredLength = now, 0, 0
}

func (l *liveness) hasTimedOut(now Time) bool {
	return l.unansweredSince != 0 && now-l.unansweredSince >= confirmTimeout
}
