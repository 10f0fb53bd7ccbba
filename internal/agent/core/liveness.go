package core

import (
	"time"

	"fathom.example/fathom/internal/network/geneve"
)

// A next hop that stops answering is abandoned by the first packet after confirmInterval + confirmTimeout.
const (
	// confirmInterval is the age of the last confirmation at which a packet requests a new one.
	confirmInterval = 100 * time.Millisecond
	// confirmRetryInterval is the minimum time between two requests.
	confirmRetryInterval = 25 * time.Millisecond
	// confirmTimeout is how long requests may remain unanswered.
	confirmTimeout = 125 * time.Millisecond
	// A timeout also requires that a request sent minRepeatDelay after the first is repeatTimeout old. A host that was
	// stalled thus has time to read an answer that is already in its socket, and one lost datagram changes no path.
	minRepeatDelay = 50 * time.Millisecond
	repeatTimeout  = 60 * time.Millisecond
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
	// repeatedAt is the time of the first request at least minRepeatDelay after unansweredSince, or 0.
	repeatedAt Time

	// sentAt and sentLength describe the last data packet. runLength counts the packets since the last request or the
	// last silence of tailProbeDelay.
	sentAt                Time
	sentLength, runLength int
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

func (l *liveness) recordPacket(now Time, length int) {
	if now-l.sentAt >= tailProbeDelay {
		l.runLength = 0
	}
	l.sentAt, l.sentLength = now, min(length, len(probePadding))
	l.runLength++
}

func (l *liveness) recordRequest(now Time) {
	l.requestedAt, l.runLength = now, 0
	if l.unansweredSince == 0 {
		l.unansweredSince, l.unansweredLength, l.repeatedAt = now, l.sentLength, 0
	} else if l.repeatedAt == 0 && now-l.unansweredSince >= minRepeatDelay {
		l.repeatedAt = now
	}
}

// requestConfirmation returns the request that is due with the packet that recordPacket has just recorded.
func (l *liveness) requestConfirmation(now Time) confirmationRequest {
	if l.confirmedAt != 0 && now-l.confirmedAt < confirmInterval || l.unansweredSince != 0 && now-l.requestedAt < confirmRetryInterval {
		return requestNone
	}
	l.recordRequest(now)
	if l.sentLength < l.unansweredLength {
		return requestByProbe
	}
	return requestInBand
}

func (l *liveness) recordConfirmation(now Time) {
	l.confirmedAt, l.unansweredSince, l.unansweredLength = now, 0, 0
}

func (l *liveness) hasTimedOut(now Time) bool {
	return l.unansweredSince != 0 && now-l.unansweredSince >= confirmTimeout && l.repeatedAt != 0 && now-l.repeatedAt >= repeatTimeout
}
