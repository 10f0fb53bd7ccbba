package raftnode

// The transit time of a report and its echo is their round trip without the waits for both nodes' event loops and
// writers, which are longer on a leader. It has the network, both kernels and the wakeups of the readers. A machine that
// loses CPU time to other guests delays packets at each of those steps, and a timer only once.

import (
	"slices"
	"time"

	"fathom.example/fathom/internal/base/processors"
)

const (
	transitInterval = 500 * time.Millisecond
	// A condition must last for more than half of transitIntervalCount intervals.
	transitIntervalCount = 15
	// maxTransitSample limits the effect of one pause on the mean of its interval.
	maxTransitSample = 100 * time.Millisecond
)

// transitMeter measures the lasting transit time to a quorum. Only the event loop uses it.
type transitMeter struct {
	// mean and minimum are the medians of means and minima, which have the latest interval first.
	mean, minimum time.Duration
	means, minima [transitIntervalCount]time.Duration
	// samples are those from startTime on.
	samples   []time.Duration
	startTime time.Time
}

func (m *transitMeter) addSample(transit time.Duration, now time.Time) {
	m.samples = append(m.samples, min(transit, maxTransitSample))
	if now.Sub(m.startTime) < transitInterval {
		return
	}
	var sum time.Duration
	for _, sample := range m.samples {
		sum += sample
	}
	m.mean = processors.AddToMedian(m.means[:], sum/time.Duration(len(m.samples)))
	m.minimum = processors.AddToMedian(m.minima[:], slices.Min(m.samples))
	m.samples, m.startTime = m.samples[:0], now
}
