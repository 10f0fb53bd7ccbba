package writes

import (
	"math"
	"sync/atomic"
	"time"
)

const (
	// maxBatchInterval bounds the time between two batches of proposals. See journal/decisions/shared-rounds.md.
	maxBatchInterval = 5 * time.Millisecond
	// Above busyWriteRate writes per second, that bound grows with the rate, up to maxBusyBatchInterval. Commits are then
	// slow for lack of CPU time, which fewer and larger batches save in every role. See journal/decisions/change-rate.md.
	busyWriteRate        = 40_000
	maxBusyBatchInterval = 10 * time.Millisecond
	// writeRateDecay is the time constant of the measured rate.
	writeRateDecay = 200 * time.Millisecond
	// commitSmoothing is the number of commits over which their duration is averaged.
	commitSmoothing = 64
)

// batchPacer makes the interval between batches as long as an average commit, so a client that sends one write at a time
// hardly waits. The zero value is ready. Only recordCommit may be called concurrently.
type batchPacer struct {
	// commitDuration is the recent average time from a proposal to its result, and addedInterval the excess of the bound
	// over maxBatchInterval. Both are in nanoseconds.
	commitDuration, addedInterval atomic.Int64
	writesPerSecond               float64
	lastBatchTime                 time.Time
}

func (p *batchPacer) getMaxInterval() time.Duration {
	return maxBatchInterval + time.Duration(p.addedInterval.Load())
}

func (p *batchPacer) recordCommit(duration time.Duration) {
	sample := int64(min(duration, p.getMaxInterval()))
	p.commitDuration.Add((sample - p.commitDuration.Load()) / commitSmoothing)
}

// recordBatch returns the earliest time of the next batch.
func (p *batchPacer) recordBatch(writeCount int, now time.Time) time.Time {
	decay := math.Exp(-float64(now.Sub(p.lastBatchTime)) / float64(writeRateDecay))
	p.writesPerSecond = p.writesPerSecond*decay + float64(writeCount)/writeRateDecay.Seconds()
	p.lastBatchTime = now
	interval := min(time.Duration(float64(maxBatchInterval)*p.writesPerSecond/busyWriteRate), maxBusyBatchInterval)
	p.addedInterval.Store(int64(max(0, interval-maxBatchInterval)))
	return now.Add(min(time.Duration(p.commitDuration.Load()), p.getMaxInterval()))
}
