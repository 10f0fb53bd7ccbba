package link

import (
	"sort"
	"time"

	"fathom.example/fathom/internal/model"
	"fathom.example/fathom/internal/replication/feed"
)

// maxHeadSamples bounds the history, and with it the largest lag that can be measured.
const maxHeadSamples = 1024

type headSample struct {
	time time.Time
	head model.Positions
}

// stableTracker derives lags and the stable positions from the history of the published positions.
type stableTracker struct {
	samples []headSample
	// gateways holds those that the stable positions wait for.
	gateways []*memberRecord
	stable   model.Positions
}

func (t *stableTracker) getHead() model.Positions {
	if len(t.samples) == 0 {
		return model.Positions{}
	}
	return t.samples[len(t.samples)-1].head
}

func (t *stableTracker) recordHead(now time.Time, head model.Positions) {
	previous := t.getHead()
	if previous.Covers(head) {
		return
	}
	t.samples = append(t.samples, headSample{now, previous.Advance(head)})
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

// getMemberLag does not count the regular time between two reports against member.
func (t *stableTracker) getMemberLag(now time.Time, member Member) time.Duration {
	return max(0, t.getLag(now, member.Acknowledged)-min(now.Sub(member.LastContact), feed.HeartbeatInterval))
}

// advanceStable raises the stable positions to the minimum of the gateways, and reports whether they have changed.
func (t *stableTracker) advanceStable() bool {
	minimum := computeMinAcknowledged(t.gateways)
	if len(minimum.Indexes) == 0 || t.stable.Covers(minimum) {
		return false
	}
	t.stable = t.stable.Advance(minimum)
	return true
}

// computeMinAcknowledged returns no indexes unless there are gateways, and all are in one epoch.
func computeMinAcknowledged(gateways []*memberRecord) model.Positions {
	if len(gateways) == 0 {
		return model.Positions{}
	}
	minimum := gateways[0].Acknowledged.Clone()
	for _, gateway := range gateways {
		positions := gateway.Acknowledged
		if positions.Epoch != minimum.Epoch || len(positions.Indexes) != len(minimum.Indexes) {
			return model.Positions{}
		}
		for shard, index := range positions.Indexes {
			minimum.Indexes[shard] = min(minimum.Indexes[shard], index)
		}
	}
	return minimum
}
