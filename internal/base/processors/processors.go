// Package processors makes the number of the Go scheduler's processors follow the CPU load of the process.
package processors

import (
	"context"
	"math"
	"os"
	"runtime"
	"time"

	"golang.org/x/sys/unix"

	"fathom.example/fathom/internal/base/notify"
)

const (
	// cpuSampleInterval bounds the time for which a sudden load has too few processors.
	cpuSampleInterval = 25 * time.Millisecond
	// The count is doubled, to at least minRaisedCount, after a sample in which the processors were used beyond
	// saturatedUtilization. A garbage collection uses every idle processor, so one such sample does not call for all.
	saturatedUtilization = 0.75
	minRaisedCount       = 8
	// After reductionSampleCount samples, the count is reduced to the one that their mean load uses to targetUtilization.
	reductionSampleCount = 20
	targetUtilization    = 0.5
)

// MaxCount is GOMAXPROCS at the start of the process. Limits of concurrency derive from it.
var MaxCount = runtime.GOMAXPROCS(0)

// AdaptCount makes GOMAXPROCS follow the CPU load, from minCount to its present value, until ctx ends. While a
// processor is idle, the runtime wakes a thread for it whenever a goroutine becomes runnable, which in a lightly loaded
// process costs more than the work; see journal/decisions/scheduler-wake-ups.md. It returns at once if GOMAXPROCS is set.
func AdaptCount(ctx context.Context, minCount int) {
	maxCount := runtime.GOMAXPROCS(0)
	if os.Getenv("GOMAXPROCS") != "" || minCount >= maxCount {
		return
	}
	defer runtime.GOMAXPROCS(maxCount)
	scaler := countScaler{minCount: minCount, maxCount: maxCount, count: maxCount}
	for {
		startTime := time.Now()
		startCPUTime := ReadCPUTime()
		if notify.Sleep(ctx, cpuSampleInterval) != nil {
			return
		}
		scaler.addSample(ReadCPUTime()-startCPUTime, time.Since(startTime))
		runtime.GOMAXPROCS(scaler.count) // It stops the world only for a change.
	}
}

// countScaler derives a processor count from samples of the used cores.
type countScaler struct {
	minCount, maxCount, count int

	sampleCount  int
	usedCoresSum float64
}

func (s *countScaler) addSample(cpuTime, elapsed time.Duration) {
	usedCores := float64(cpuTime) / float64(elapsed)
	s.sampleCount++
	s.usedCoresSum += usedCores
	switch {
	case usedCores > saturatedUtilization*float64(s.count):
		s.count = min(s.maxCount, max(2*s.count, minRaisedCount))
	case elapsed > 2*cpuSampleInterval:
		// The process was paused or was denied CPU time, so its usage understates its load. A new mean starts.
	case s.sampleCount == reductionSampleCount:
		s.count = max(s.minCount, min(s.count, int(math.Ceil(s.usedCoresSum/reductionSampleCount/targetUtilization))))
	default:
		return
	}
	s.sampleCount = 0
	s.usedCoresSum = 0
}

// ReadCPUTime returns the CPU time that all threads have used.
func ReadCPUTime() time.Duration {
	var usage unix.Rusage
	// Unlike ClockGettime, Getrusage does not enter the scheduler. It cannot fail for RUSAGE_SELF.
	_ = unix.Getrusage(unix.RUSAGE_SELF, &usage)
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}
