package simhost

import (
	"context"
	"os"
	"runtime"

	"fathom.example/fathom/internal/base/daemon"
	"fathom.example/fathom/internal/base/processors"
)

const (
	// GOMAXPROCS is limited to defaultProcessorCount, or to 1/machineShareDivisor of a large machine. More threads only add
	// wake-ups, and let each garbage collection take every core from the other simulators. See journal/decisions/agent-runtime.md.
	defaultProcessorCount = 4
	machineShareDivisor   = 3
	// minProcessorCount lets a simulator send packets while it saves or relays ticks.
	minProcessorCount = 2
	// gcPercent is the runtime's default. Packets are late during a collection, so a high change rate gets more headroom.
	gcPercent = 100
	// heapBytesPerHost is the usual peak of the heap and the goroutine stacks.
	heapBytesPerHost = 96 << 10
)

// ConfigureProcess tunes the Go runtime, until ctx ends, for a process that runs one simulator with hostCount hosts and
// nothing else.
func ConfigureProcess(ctx context.Context, hostCount uint32) {
	runtime.GOMAXPROCS(getProcessorLimit())
	// On a small machine other guests may hold the cores, so that a simulator which needs more would not look saturated.
	if getProcessorLimit() > defaultProcessorCount {
		go processors.AdaptCount(ctx, minProcessorCount)
	}
	go daemon.AdaptGCPercent(ctx, gcPercent)
	daemon.RequestHugePages(int(min(hostCount, MaxHostCount)) * heapBytesPerHost)
}

func getProcessorLimit() int {
	if os.Getenv("GOMAXPROCS") != "" {
		return processors.MaxCount
	}
	return min(processors.MaxCount, max(defaultProcessorCount, processors.MaxCount/machineShareDivisor))
}

// getWorkerCount returns the number of goroutines that send packets, which is also the number that receive them.
func getWorkerCount() int { return max(1, min(2, getProcessorLimit()/2), getProcessorLimit()/3) }
