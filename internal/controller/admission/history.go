package admission

import (
	"sort"
	"time"
)

const (
	// maxHistoryLength samples cover the longest lag that replicas report.
	maxHistoryLength = 512
	// The load has risen if that of the last loadWindow exceeds maxUsualLoadFactor times that of each earlier window. A window
	// is long enough to hold both a stall before the controller and the burst of writes that follows it.
	loadWindow         = 5 * time.Second
	maxUsualLoadFactor = 1.5
)

// loadSample describes the writes so far. Costs are in seconds, and are sums since the start of the process.
type loadSample struct {
	time time.Time
	// elapsed is the time since the previous sample.
	elapsed time.Duration
	// savedCost covers the saved writes of this controller.
	savedCost float64
	// clusterCost covers the saved writes of all controllers, so that a new leader knows the load, and the pending ones of this one.
	clusterCost float64
	// requestedCost covers the writes that have reached this controller's limit, and refusedCost those that it has refused.
	requestedCost, refusedCost float64
	// hasHeavyTenant is true if such a tenant has made a write since the previous sample.
	hasHeavyTenant bool
}

// loadHistory holds the latest samples, in the order of their times.
type loadHistory []loadSample

func (h *loadHistory) addSample(sample loadSample) {
	if len(*h) > 0 {
		sample.elapsed = sample.time.Sub(h.getLatest().time)
	}
	*h = append((*h)[max(0, len(*h)+1-maxHistoryLength):], sample)
}

func (h *loadHistory) getLatest() loadSample { return (*h)[len(*h)-1] }

// findSample returns the index of the first sample that is not before sampleTime, or else of the latest.
func (h *loadHistory) findSample(sampleTime time.Time) int {
	return sort.Search(len(*h)-1, func(index int) bool { return !(*h)[index].time.Before(sampleTime) })
}

// estimateSavedCost returns the savedCost at savedTime, or 0 if that precedes the history. It interpolates, because
// replicas that are far behind need many intervals for the writes of one, and would seem to stall meanwhile.
func (h *loadHistory) estimateSavedCost(savedTime time.Time) float64 {
	index := h.findSample(savedTime)
	if index == 0 {
		return 0
	}
	previous, next := (*h)[index-1], (*h)[index]
	return next.savedCost - (next.savedCost-previous.savedCost)*next.time.Sub(savedTime).Seconds()/next.elapsed.Seconds()
}

func (h *loadHistory) hasLoadRisen() bool {
	latest := h.getLatest()
	index := h.findSample(latest.time.Add(-loadWindow))
	recentCost := latest.clusterCost - (*h)[index].clusterCost
	for windowStart := latest.time.Add(-2 * loadWindow); index > 0; windowStart = windowStart.Add(-loadWindow) {
		end := (*h)[index]
		index = h.findSample(windowStart)
		if recentCost <= maxUsualLoadFactor*(end.clusterCost-(*h)[index].clusterCost) {
			return false
		}
	}
	return true
}
