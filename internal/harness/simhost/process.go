package simhost

import (
	"os"
	"runtime"

	"fathom.example/fathom/internal/base/daemon"
)

const (
	// maxDefaultProcessorCount limits GOMAXPROCS. More threads only add wake-ups, and let each garbage collection take
	// every core from the other simulators of the machine. See journal/agent-runtime.md.
	maxDefaultProcessorCount = 4
	// heapBytesPerHost is the usual peak of the heap and the goroutine stacks.
	heapBytesPerHost = 96 << 10
)

// ConfigureProcess tunes the Go runtime for a process that runs one simulator with hostCount hosts and nothing else.
func ConfigureProcess(hostCount uint32) {
	if os.Getenv("GOMAXPROCS") == "" {
		runtime.GOMAXPROCS(min(runtime.GOMAXPROCS(0), maxDefaultProcessorCount))
	}
	daemon.RequestHugePages(int(min(hostCount, MaxHostCount)) * heapBytesPerHost)
}

// getWorkerCount returns the number of goroutines that send packets, which is also the number that receive them.
func getWorkerCount() int { return max(1, runtime.GOMAXPROCS(0)/2) }
