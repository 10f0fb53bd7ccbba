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
	sentAt            time.Duration
	versions, indexes []uint64
}

func (d *datagramState) isOutstanding() bool { return d.retransmitAt != 0 }

func (d *datagramState) canSend(now time.Duration, update *sessionv1.Update) bool {
	return d.isAccepted && now >= d.suspendedUntil && now < d.streamCheckAt &&
		update.SizeVT() <= sessiondatagram.MaxMessageSize
}

// recordDatagram keeps what a retransmission of update needs.
func (d *datagramState) recordDatagram(now, timeout time.Duration, update *sessionv1.Update) {
	d.sentAt = now
	d.retransmitAt = now + timeout
	d.versions = append(d.versions[:0], update.Versions...)
	d.indexes = append(d.indexes[:0], update.Indexes...)
}

// recordStreamUpdate schedules the next check of the connection. hash is a pseudorandom number.
func (d *datagramState) recordStreamUpdate(now time.Duration, hash uint64) {
	d.streamCheckAt = now + streamCheckInterval - time.Duration(hash%uint64(streamCheckInterval/2))
}

func (d *datagramState) recordAcknowledgement() {
	if d.isOutstanding() {
		d.retransmitAt = 0
		d.suspension = 0
	}
}

func (d *datagramState) suspend(now time.Duration) {
	d.suspension = min(max(suspensionGrowthFactor*d.suspension, minDatagramSuspension), maxDatagramSuspension)
	d.suspendedUntil = now + d.suspension
}
