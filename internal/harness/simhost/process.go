package simhost

import (
	"os"
	"runtime"

	"fathom.example/fathom/internal/base/daemon"
)

const (
	// GOMAXPROCS is limited to defaultProcessorCount, or to 1/machineShareDivisor of a large machine. More threads only add
	// wake-ups, and let each garbage collection take every core from the other simulators. See journal/decisions/agent-runtime.md.
	defaultProcessorCount = 4
	machineShareDivisor   = 5
	// heapBytesPerHost is the usual peak of the heap and the goroutine stacks.
	heapBytesPerHost = 96 << 10
)

// ConfigureProcess tunes the Go runtime for a process that runs one simulator with hostCount hosts and nothing else.
func ConfigureProcess(hostCount uint32) {
	if os.Getenv("GOMAXPROCS") == "" {
		availableCount := runtime.GOMAXPROCS(0)
		runtime.GOMAXPROCS(min(availableCount, max(defaultProcessorCount, availableCount/machineShareDivisor)))
	}
	daemon.RequestHugePages(int(min(hostCount, MaxHostCount)) * heapBytesPerHost)
}

// getWorkerCount returns the number of goroutines that send packets, which is also the number that receive them.
func getWorkerCount() int { return max(1, runtime.GOMAXPROCS(0)/2) }
