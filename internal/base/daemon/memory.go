package daemon

import (
	"context"
	"os"
	"runtime/debug"
	"runtime/metrics"
	"sync/atomic"
	"time"

	"fathom.example/fathom/internal/base/notify"
)

const (
	heapSampleInterval = 200 * time.Millisecond
	// The heap grows by the allocations of minCollectionInterval between two collections, up to maxRateHeadroom bytes.
	// Only maxBytesPerChange count for each change: a bulk load allocates more, but no latency depends on its collections.
	minCollectionInterval = 3 * time.Second
	maxRateHeadroom       = 512 << 20
	maxBytesPerChange     = 8 << 10
	// A large heap grows by baseHeadroom bytes, its scannable bytes, and one part in unscannedDivisor of its size.
	baseHeadroom     = 128 << 20
	unscannedDivisor = 16
	// allocationRateDecay makes the peak allocation rate halve in about 3 s.
	allocationRateDecay = 0.95
)

// changeCount is global like the garbage collector, whose headroom it selects.
var changeCount atomic.Uint64

// RecordChanges tells AdaptGCPercent that the process has applied count writes, of any size.
func RecordChanges(count int) { changeCount.Add(uint64(count)) }

// SetDefaultGCPercent sets the heap growth at which the garbage collector runs, unless GOGC is set.
func SetDefaultGCPercent(percent int) {
	if os.Getenv("GOGC") == "" {
		debug.SetGCPercent(percent)
	}
}

// heapSample has sizes in bytes.
type heapSample struct{ liveSize, scannableSize, allocationsPerSecond float64 }

// recordAllocations takes the bytes that the process allocated, and the changes that it applied, in interval.
func (s *heapSample) recordAllocations(byteCount, changeCount uint64, interval time.Duration) {
	rate := float64(min(byteCount, changeCount*maxBytesPerChange)) / interval.Seconds()
	s.allocationsPerSecond = max(rate, s.allocationsPerSecond*allocationRateDecay)
}

// chooseGCPercent departs from usualPercent in two cases. A collection costs time for pointers, not for bytes, so a large
// heap of packed state needs less headroom. A small heap under a high change rate needs more.
func (s heapSample) chooseGCPercent(usualPercent int) int {
	liveSize := max(s.liveSize, 4<<20) // The runtime's minimum heap is 4 MiB, and scales with the percentage.
	headroom := min(liveSize*float64(usualPercent)/100, baseHeadroom+s.scannableSize+liveSize/unscannedDivisor)
	headroom = max(headroom, min(s.allocationsPerSecond*minCollectionInterval.Seconds(), maxRateHeadroom))
	return int(100 * headroom / liveSize)
}

// AdaptGCPercent adjusts the garbage collector's headroom to the heap until ctx ends, unless GOGC is set.
// See journal/decisions/controller-memory.md.
func AdaptGCPercent(ctx context.Context, usualPercent int) {
	if os.Getenv("GOGC") != "" {
		return
	}
	currentPercent := usualPercent
	debug.SetGCPercent(currentPercent)
	values := []metrics.Sample{
		{Name: "/gc/heap/live:bytes"}, {Name: "/gc/scan/heap:bytes"}, {Name: "/gc/heap/allocs:bytes"}, {Name: "/gc/cycles/total:gc-cycles"},
	}
	var sample heapSample
	metrics.Read(values)
	allocatedSize, cycleCount := values[2].Value.Uint64(), values[3].Value.Uint64()
	for lastTime := time.Now(); notify.Sleep(ctx, heapSampleInterval) == nil; lastTime = time.Now() {
		metrics.Read(values)
		sample.recordAllocations(values[2].Value.Uint64()-allocatedSize, changeCount.Swap(0), time.Since(lastTime))
		allocatedSize = values[2].Value.Uint64()
		// The scannable size includes the garbage since the last collection, so it is read only just after one.
		if values[3].Value.Uint64() != cycleCount {
			cycleCount = values[3].Value.Uint64()
			sample.liveSize, sample.scannableSize = float64(values[0].Value.Uint64()), float64(values[1].Value.Uint64())
		}
		// Each change stops all goroutines briefly, so a small one is not made.
		if percent := sample.chooseGCPercent(usualPercent); 5*percent < 4*currentPercent || 4*percent > 5*currentPercent {
			currentPercent = percent
			debug.SetGCPercent(percent)
		}
	}
}
