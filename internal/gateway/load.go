package gateway

import (
	"math"
	"sync/atomic"
	"time"
)

// loadTimeConstant is that of the load's exponential moving average.
const loadTimeConstant = 100 * time.Millisecond

// loadMeter derives the used share of the gateway's capacity, from 0 to 1, from its Statistics.
type loadMeter struct {
	workerCount, capacity int

	previous   Statistics
	previousAt time.Time
	// loadBits holds a float64.
	loadBits atomic.Uint64
}

// get may be called from any goroutine.
func (m *loadMeter) get() float64 { return math.Float64frombits(m.loadBits.Load()) }

func (m *loadMeter) update(now time.Time, statistics Statistics) {
	if elapsed := now.Sub(m.previousAt).Seconds(); !m.previousAt.IsZero() && elapsed > 0 {
		sample := (statistics.BusyTime - m.previous.BusyTime).Seconds() / elapsed / float64(m.workerCount)
		if m.capacity > 0 {
			sample = max(sample, float64(statistics.Received-m.previous.Received)/elapsed/float64(m.capacity))
		}
		if statistics.OverloadedWorkerCount > 0 {
			sample = 1
		}
		weight := 1 - math.Exp(-elapsed/loadTimeConstant.Seconds())
		m.loadBits.Store(math.Float64bits(m.get() + weight*(min(sample, 1)-m.get())))
	}
	m.previous = statistics
	m.previousAt = now
}
