package bench

import (
	"os"
	"runtime"

	"fathom.example/fathom/internal/base/daemon"
	"fathom.example/fathom/internal/harness/bench/monitor"
)

// A garbage collection delays the generator's calls by tens of milliseconds, which would count as the cluster's latency.
// See journal/decisions/change-rate.md.
const (
	generatorGCPercent = 300
	// The heap gets headroom for the allocations of collectionIntervalSeconds at the peak rate, but at most one part in
	// headroomMemoryDivisor of the machine's memory.
	collectionIntervalSeconds = 15
	allocatedBytesPerChange   = 3500
	headroomMemoryDivisor     = 16
)

// prepareHeap collects the garbage of the initial load. The caller keeps ballast alive during the measurement: it is never
// used, but raises the heap goal.
func (r *runner) prepareHeap() (ballast []byte) {
	peakRate := r.plan.ComputePeakRate() / max(1, r.Share.Count)
	headroom := min(peakRate*collectionIntervalSeconds*allocatedBytesPerChange, int(monitor.GetMemoryBytes()/headroomMemoryDivisor))
	ballast = make([]byte, headroom*100/generatorGCPercent)
	runtime.GC()
	daemon.RequestHugePages(headroom)
	// The page faults of the headroom would otherwise occur during the measurement.
	region := make([]byte, headroom)
	for offset := 0; offset < len(region); offset += os.Getpagesize() {
		region[offset] = 1
	}
	runtime.GC()
	return ballast
}
