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
	// The heap grows by the allocations of the last minCollectionInterval between two collections, up to maxRateHeadroom bytes.
	// Only maxBytesPerChange count for each change: a bulk load allocates more, but no latency depends on its collections.
	minCollectionInterval = 3 * time.Second
	maxRateHeadroom       = 512 << 20
	maxBytesPerChange     = 8 << 10
	// A large heap grows by baseHeadroom bytes, its scannable bytes, and one part in unscannedDivisor of its size.
	baseHeadroom     = 128 << 20
	unscannedDivisor = 16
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

// heapSample has sizes in bytes. recentAllocations is the result of allocationWindow.addSample.
type heapSample struct{ liveSize, scannableSize, recentAllocations float64 }

// allocationWindow has the counted bytes of the last samples, the latest first. A rate that is extrapolated from one
// sample would give a short burst, such as a backlog, many times its own size as headroom.
type allocationWindow [minCollectionInterval / heapSampleInterval]uint64

// addSample takes the bytes that the process allocated, and the changes that it applied, since the previous call. It returns
// the window's sum plus the latest sample, which is the estimate for the time until the next call.
func (w *allocationWindow) addSample(byteCount, changeCount uint64) float64 {
	copy(w[1:], w[:])
	w[0] = min(byteCount, changeCount*maxBytesPerChange)
	sum := w[0]
	for _, sample := range w {
		sum += sample
	}
	return float64(sum)
}

// chooseGCPercent departs from usualPercent in two cases. A collection costs time for pointers, not for bytes, so a large
// heap of packed state needs less headroom. A small heap under a high change rate needs more.
func (s heapSample) chooseGCPercent(usualPercent int) int {
	liveSize := max(s.liveSize, 4<<20) // The runtime's minimum heap is 4 MiB, and scales with the percentage.
	headroom := min(liveSize*float64(usualPercent)/100, baseHeadroom+s.scannableSize+liveSize/unscannedDivisor)
	headroom = max(headroom, min(s.recentAllocations, maxRateHeadroom))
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
	var window allocationWindow
	metrics.Read(values)
	allocatedSize, cycleCount := values[2].Value.Uint64(), values[3].Value.Uint64()
	for notify.Sleep(ctx, heapSampleInterval) == nil {
		metrics.Read(values)
		sample.recentAllocations = window.addSample(values[2].Value.Uint64()-allocatedSize, changeCount.Swap(0))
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
