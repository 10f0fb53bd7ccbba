package processors

import (
	"context"
	"slices"
	"sync/atomic"
	"time"

	"github.com/prometheus/procfs"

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
	// StolenShare is the share of the machine's CPU time that its hypervisor gave to other guests.
	StolenShare float64
	// RecentStall is the Stall of the last loadInterval if that had several long stalls, and otherwise 0.
	RecentStall time.Duration
	// IsStallingNow is true if those were so many that they need no confirmation, and the process's own load explains none.
	IsStallingNow bool
}

// LoadMeter measures the Load while Run is running. The zero value is ready, and GetLoad is safe for concurrent use.
type LoadMeter struct {
	load atomic.Pointer[Load]
	// lasting is the Load without its recent stalls.
	lasting Load
	recent  recentStalls
	// These have the latest interval first.
	stalls       [stallIntervalCount]time.Duration
	stolenShares [stallIntervalCount]float64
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
		startStolenSeconds := readStolenSeconds()
		var latenessSum, probeCount time.Duration
		for ; time.Since(startTime) < loadInterval; probeCount++ {
			dueTime := time.Now().Add(probeInterval)
			if notify.Sleep(ctx, probeInterval) != nil {
				return
			}
			lateness := min(time.Since(dueTime), maxProbeLateness)
			latenessSum += lateness
			if m.recent.addProbe(time.Now(), lateness, ReadCPUTime) {
				m.publishLoad()
			}
		}
		m.addInterval(Load{
			Stall:       latenessSum / max(1, probeCount),
			Utilization: float64(ReadCPUTime()-startCPUTime) / float64(time.Since(startTime)) / float64(MaxCount),
			StolenShare: (readStolenSeconds() - startStolenSeconds) / time.Since(startTime).Seconds(),
		})
	}
}

func (m *LoadMeter) addInterval(latest Load) {
	m.lasting = Load{
		Stall:       AddToMedian(m.stalls[:], latest.Stall),
		Utilization: AddToMedian(m.utilizations[:], latest.Utilization),
		StolenShare: AddToMedian(m.stolenShares[:], latest.StolenShare),
	}
	m.publishLoad()
}

func (m *LoadMeter) publishLoad() {
	load := m.lasting
	load.RecentStall, load.IsStallingNow = m.recent.summarize()
	m.load.Store(&load)
}

// readStolenSeconds returns the mean time that each core has lost since the boot, or 0 if /proc/stat is unreadable.
func readStolenSeconds() float64 {
	proc, err := procfs.NewDefaultFS()
	if err != nil {
		return 0
	}
	stat, _ := proc.Stat() // It is empty after an error.
	return stat.CPUTotal.Steal / float64(max(1, len(stat.CPU)))
}

// AddToMedian replaces the last of values with a new first one, and returns their median.
func AddToMedian[T time.Duration | float64](values []T, latest T) T {
	copy(values[1:], values)
	values[0] = latest
	return slices.Sorted(slices.Values(values))[len(values)/2]
}
