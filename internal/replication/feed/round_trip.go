package feed

// A source that is late because the subscriber's own link is slow has no better replacement, and each subscription sends the
// backlog over that link again. So no timeout is shorter than two round trips to the quickest source. One slow or dead source
// lengthens none. See journal/decisions/server-link-traffic.md.

import (
	"cmp"
	"sync/atomic"
	"time"
)

// timeoutRoundTripCount allows for a congested TCP connection, which delivers once per round trip.
const timeoutRoundTripCount = 2

// roundTripMeter has the latest round trip to the quickest source. All methods but ExtendTimeout require Subscriber.mutex.
type roundTripMeter struct {
	nanoseconds atomic.Int64
	// stallEndTime is the end of this process's last long stall.
	stallEndTime time.Time
}

// recordStall discards the round trips of the heartbeats that have waited for this process. No later one would replace them
// if the sources failed meanwhile.
func (m *roundTripMeter) recordStall(now time.Time, upstreams []*Upstream) {
	m.stallEndTime = now
	for _, upstream := range upstreams {
		upstream.roundTrip = 0
	}
}

// recordHeartbeat takes a heartbeat that answers the subscriber's clock at sentAt.
func (m *roundTripMeter) recordHeartbeat(upstream *Upstream, sentAt, receivedAt time.Time) {
	if sentAt.After(m.stallEndTime) {
		upstream.roundTrip = max(receivedAt.Sub(sentAt), time.Microsecond)
	}
}

// ExtendTimeout returns timeout, or a longer one if all sources are slow. It never waits for the sink.
func (m *roundTripMeter) ExtendTimeout(timeout time.Duration) time.Duration {
	return max(timeout, timeoutRoundTripCount*time.Duration(m.nanoseconds.Load()))
}

// updateRoundTrip uses other members only while no controller is heard, and keeps the value while no upstream is.
func (m *roundTripMeter) updateRoundTrip(now time.Duration, upstreams []*Upstream) {
	findShortest := func(isController bool) (shortest time.Duration) {
		for _, upstream := range upstreams {
			if upstream.IsController == isController && upstream.roundTrip > 0 && !upstream.isSilent(now) {
				shortest = min(cmp.Or(shortest, upstream.roundTrip), upstream.roundTrip)
			}
		}
		return shortest
	}
	if shortest := cmp.Or(findShortest(true), findShortest(false)); shortest > 0 {
		m.nanoseconds.Store(int64(shortest))
	}
}
