package gateway

// A pause of over maxDatagramAge is a failure, and costs a few packets once. A gateway that lacks CPU time has such pauses again
// and again, and hosts keep using it while the pool has no spare capacity. It therefore forwards late instead of dropping.
// See journal/bugs/packets/starved-gateway-drops-late-packets.md.

import (
	"sync/atomic"
	"time"
)

const (
	// The process is starved while starvedStallCount stalls of at least minStallDuration have ended within starvationWindow.
	minStallDuration  = 50 * time.Millisecond
	starvedStallCount = 4
	starvationWindow  = 20 * time.Second
	// maxStarvedDatagramAge then replaces maxDatagramAge. The core has the same limit for the packets that it holds.
	maxStarvedDatagramAge = 3 * time.Second
)

// starvationMeter follows the periods in which the process did not run.
type starvationMeter struct {
	sampledAt time.Time
	// stallEndTimes is in ascending order.
	stallEndTimes [starvedStallCount]time.Time
	starvedUntil  atomic.Pointer[time.Time]
}

// addSample is called every statusInterval, from one goroutine.
func (m *starvationMeter) addSample(now time.Time) {
	if !m.sampledAt.IsZero() && now.Sub(m.sampledAt) >= statusInterval+minStallDuration {
		copy(m.stallEndTimes[:], m.stallEndTimes[1:])
		m.stallEndTimes[starvedStallCount-1] = now
		m.starvedUntil.Store(new(m.stallEndTimes[0].Add(starvationWindow)))
	}
	m.sampledAt = now
}

// getMaxDatagramAge may be called from any goroutine.
func (m *starvationMeter) getMaxDatagramAge(now time.Time) time.Duration {
	if starvedUntil := m.starvedUntil.Load(); starvedUntil != nil && now.Before(*starvedUntil) {
		return maxStarvedDatagramAge
	}
	return maxDatagramAge
}
