package processors

import (
	"context"
	"slices"
	"sync/atomic"
	"time"

	"fathom.example/fathom/internal/base/notify"
)

const (
	// probeInterval separates the timers whose lateness measures the stalls.
	probeInterval = 25 * time.Millisecond
	// maxProbeLateness limits the effect of one pause on the mean of its interval.
	maxProbeLateness = 100 * time.Millisecond
	// A Load has the medians of the last intervals, so a condition must last for more than half of them.
	loadInterval             = 500 * time.Millisecond
	stallIntervalCount       = 7
	utilizationIntervalCount = 3
)

// Load describes how the process has run in the last seconds.
type Load struct {
	// Stall is the mean lateness of a timer. Stolen CPU time, a CPU quota, other processes and pauses all raise it.
	Stall time.Duration
	// Utilization is the share of MaxCount cores that the process has used.
	Utilization float64
}

// LoadMeter measures the Load while Run is running. The zero value is ready, and GetLoad is safe for concurrent use.
type LoadMeter struct {
	load atomic.Pointer[Load]
	// These have the latest interval first.
	stalls       [stallIntervalCount]time.Duration
	utilizations [utilizationIntervalCount]float64
}

// GetLoad returns the zero value before the first measurement.
func (m *LoadMeter) GetLoad() Load {
	if load := m.load.Load(); load != nil {
		return *load
	}
	return Load{}
}

// Run returns when ctx ends.
func (m *LoadMeter) Run(ctx context.Context) {
	for {
		startTime, startCPUTime := time.Now(), ReadCPUTime()
		var latenessSum, probeCount time.Duration
		for ; time.Since(startTime) < loadInterval; probeCount++ {
			dueTime := time.Now().Add(probeInterval)
			if notify.Sleep(ctx, probeInterval) != nil {
				return
			}
			latenessSum += min(time.Since(dueTime), maxProbeLateness)
		}
		m.addInterval(Load{
			Stall:       latenessSum / max(1, probeCount),
			Utilization: float64(ReadCPUTime()-startCPUTime) / float64(time.Since(startTime)) / float64(MaxCount),
		})
	}
}

func (m *LoadMeter) addInterval(latest Load) {
	m.load.Store(&Load{Stall: addToMedian(m.stalls[:], latest.Stall), Utilization: addToMedian(m.utilizations[:], latest.Utilization)})
}

// addToMedian replaces the last of values with a new first one, and returns their median.
func addToMedian[T time.Duration | float64](values []T, latest T) T {
	copy(values[1:], values)
	values[0] = latest
	return slices.Sorted(slices.Values(values))[len(values)/2]
}
