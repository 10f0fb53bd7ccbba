package monitor

import (
	"context"
	"sync"

	"fathom.example/fathom/internal/harness/bench/record"
	"fathom.example/fathom/internal/harness/devcluster/inventory"
)

// Names in the result of ReadMetrics.
const (
	CPUMetric      = cpuMetric
	ResidentMetric = residentMetric
)

// ReadMetrics returns the unlabeled metrics of the harness and of each process that answers, by process name.
func ReadMetrics(ctx context.Context, processes []inventory.Process) map[string]map[string]float64 {
	ctx, cancel := context.WithTimeout(ctx, 2*resourceInterval)
	defer cancel()
	byName := map[string]map[string]float64{}
	if use := measureHarness(); use != nil {
		byName[record.HarnessRole] = use.metrics
	}
	var mutex sync.Mutex
	var scrapers sync.WaitGroup
	for _, process := range processes {
		scrapers.Go(func() {
			if text, err := Fetch(ctx, process, "/metrics"); err == nil {
				mutex.Lock()
				defer mutex.Unlock()
				byName[process.Name] = parseUsage(string(text)).metrics
			}
		})
	}
	scrapers.Wait()
	return byName
}
