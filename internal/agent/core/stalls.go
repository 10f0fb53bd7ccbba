package core

import "time"

const (
	// stallCheckInterval is also the delay of a check that counts as a stall. Twice as much is below the silence that changes an opener.
	stallCheckInterval = 250 * time.Millisecond
	stallWatchDuration = 6 * stallCheckInterval
)

// stallDetector tells a silence of the outside from a stall of the host, during which packets wait in its socket.
type stallDetector struct {
	dueAt, watchedUntil Time
	// resumedAt is the end of the last stall that began while the detector was watching.
	resumedAt Time
}

// startWatching is for each packet whose sender's silence may matter.
func (d *stallDetector) startWatching(now Time) {
	d.watchedUntil, d.dueAt = now+stallWatchDuration, getEarlier(d.dueAt, now+stallCheckInterval)
}

// checkForStall must be called at dueAt, and before resumedAt is read.
func (d *stallDetector) checkForStall(now Time) {
	dueAt := d.dueAt
	if !takeIfDue(&d.dueAt, now) {
		return
	}
	if now-dueAt >= stallCheckInterval {
		d.resumedAt = now
	}
	if now < d.watchedUntil {
		d.dueAt = now + stallCheckInterval
	}
}
