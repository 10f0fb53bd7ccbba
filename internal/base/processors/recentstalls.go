package processors

import (
	"slices"
	"time"
)

const (
	// A probe that is minLongStall late has met a long stall.
	minLongStall = 20 * time.Millisecond
	// A process reports its long stalls from minReportedStallCount in a loadInterval, and acts on them from
	// minConclusiveStallCount. Peers that share the cause have thus said so by then.
	minReportedStallCount   = 2
	minConclusiveStallCount = 4
	// From maxIdleUtilization the process's own load may explain them.
	maxIdleUtilization = 0.4
)

type longStall struct {
	endTime           time.Time
	lateness, cpuTime time.Duration
}

// recentStalls holds the long stalls of the last loadInterval, oldest first.
type recentStalls []longStall

// addProbe returns true if the result of summarize may have changed.
func (r *recentStalls) addProbe(now time.Time, lateness time.Duration, readCPUTime func() time.Duration) bool {
	previousCount := len(*r)
	*r = slices.DeleteFunc(*r, func(stall longStall) bool { return now.Sub(stall.endTime) >= loadInterval })
	if lateness >= minLongStall {
		*r = append(*r, longStall{now, lateness, readCPUTime()})
	}
	return previousCount+len(*r) > 0
}

// summarize returns Load.RecentStall and Load.IsStallingNow.
func (r recentStalls) summarize() (meanLateness time.Duration, isConclusive bool) {
	if len(r) < minReportedStallCount {
		return 0, false
	}
	for _, stall := range r {
		meanLateness += stall.lateness / (loadInterval / probeInterval)
	}
	first, last := r[0], r[len(r)-1]
	utilization := float64(last.cpuTime-first.cpuTime) / float64(last.endTime.Sub(first.endTime)) / float64(MaxCount)
	return meanLateness, len(r) >= minConclusiveStallCount && utilization < maxIdleUtilization
}
