package core

import (
	"time"

	sessionv1 "fathom.example/fathom/api/fathom/session/v1"
	"fathom.example/fathom/internal/session/sessiondatagram"
)

const (
	// retransmissionTimeout is how long a datagram's acknowledgement may take. It is
	// far above the usual time, because a retransmission adds load.
	retransmissionTimeout = 400 * time.Millisecond
	// After that timeout a session uses only its connection, for a time that grows by
	// suspensionGrowthFactor with each consecutive timeout. A single loss thus adds few packets
	// to a congested network, and a host that gets no datagrams is rarely delayed by one.
	minDatagramSuspension  = 125 * time.Millisecond
	suspensionGrowthFactor = 8
	maxDatagramSuspension  = 10 * time.Minute
	// streamCheckInterval is the longest time without an update on the connection, so
	// that datagrams do not hide its failure. Each host uses between half and all of it.
	streamCheckInterval = 30 * time.Second
)

// datagramState is the state of a session's datagrams. At most one is unacknowledged.
// It is sent again on the connection after a timeout or before any other update, so
// the host sees every update in order whatever happens to datagrams.
type datagramState struct {
	isAccepted bool
	// Datagrams may be sent from suspendedUntil to streamCheckAt.
	suspendedUntil, streamCheckAt time.Duration
	suspension                    time.Duration

	// retransmitAt is 0 unless the datagram with these fields is outstanding.
	retransmitAt      time.Duration
	versions, indexes []uint64
}

func (d *datagramState) isOutstanding() bool { return d.retransmitAt != 0 }

func (d *datagramState) isUsable(now time.Duration) bool {
	return d.isAccepted && now >= d.suspendedUntil && now < d.streamCheckAt
}

// chooseDatagram reports whether a sequenced update goes as a datagram. If so, it keeps what a retransmission needs.
func (s *Session) chooseDatagram(now time.Duration, update *sessionv1.Update, isEligible bool) bool {
	d := &s.datagram
	if !isEligible || update.SizeVT() > sessiondatagram.MaxMessageSize {
		d.streamCheckAt = now + streamCheckInterval - time.Duration(mixHash(s.hostID, s.sentSequence)%uint64(streamCheckInterval/2))
		return false
	}
	d.retransmitAt = (now + retransmissionTimeout).Truncate(TimerResolution)
	d.versions, d.indexes = append(d.versions[:0], update.Versions...), append(d.indexes[:0], update.Indexes...)
	return true
}

// buildRetransmission fills update with the session's outstanding datagram, if that
// must be sent on the connection now, and reports whether it did.
func (f *Frontend) buildRetransmission(session *Session, update *sessionv1.Update) bool {
	datagram := &session.datagram
	hasTimedOut := f.now >= datagram.retransmitAt
	if !datagram.isOutstanding() || !hasTimedOut && !session.canSendSliceChange() {
		return false
	}
	if hasTimedOut {
		f.counters.DatagramTimeoutCount++
		datagram.suspension = min(max(suspensionGrowthFactor*datagram.suspension, minDatagramSuspension), maxDatagramSuspension)
		datagram.suspendedUntil = f.now + datagram.suspension
	}
	datagram.retransmitAt = 0
	update.Sequence, update.Versions, update.Indexes = session.sentSequence, append(update.Versions, datagram.versions...), datagram.indexes
	return true
}
