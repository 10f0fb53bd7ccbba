package link

import (
	"sort"
	"time"

	"fathom.example/fathom/internal/model"
)

// maxHeadSamples bounds the history, and with it the largest lag that can be measured.
const maxHeadSamples = 8192

type headSample struct {
	time time.Time
	head model.Positions
}

// stableTracker derives lags and the stable positions from the history of the published positions.
type stableTracker struct {
	samples []headSample
	stable  model.Positions
}

func (t *stableTracker) recordHead(now time.Time, head model.Positions) {
	if count := len(t.samples); count > 0 && t.samples[count-1].head.Covers(head) {
		return
	}
	t.samples = append(t.samples, headSample{now, head})
	t.samples = t.samples[max(0, len(t.samples)-maxHeadSamples):]
}

// getLag returns the age of the oldest head that positions do not cover.
func (t *stableTracker) getLag(now time.Time, positions model.Positions) time.Duration {
	first := sort.Search(len(t.samples), func(i int) bool { return !positions.Covers(t.samples[i].head) })
	if first == len(t.samples) {
		return 0
	}
	return now.Sub(t.samples[first].time)
}

// advanceStable raises the stable positions to the minimum of included.
func (t *stableTracker) advanceStable(included []model.Positions) model.Positions {
	if len(included) == 0 {
		return t.stable
	}
	minimum := included[0].Clone()
	for _, positions := range included {
		if positions.Epoch != minimum.Epoch || len(positions.Indexes) != len(minimum.Indexes) {
			return t.stable
		}
		for shard, index := range positions.Indexes {
			minimum.Indexes[shard] = min(minimum.Indexes[shard], index)
		}
	}
	t.stable = t.stable.Advance(minimum)
	return t.stable
}
