package monitor

import (
	"context"
	"slices"
	"sync"
	"time"

	"fathom.example/fathom/internal/base/notify"
	"fathom.example/fathom/internal/harness/bench/record"
	"fathom.example/fathom/internal/harness/devcluster/inventory"
	"fathom.example/fathom/internal/harness/history"
)

const (
	// A process is polled every readyInterval while it is ready, and every outageInterval while it is not.
	readyInterval    = 200 * time.Millisecond
	outageInterval   = 50 * time.Millisecond
	readinessTimeout = time.Second
)

// WatchReadiness returns the periods, until ctx ends, in which processes did not answer /readyz with success.
func WatchReadiness(ctx context.Context, processes []inventory.Process) []record.Outage {
	outages := make([][]record.Outage, len(processes))
	var watchers sync.WaitGroup
	for index, process := range processes {
		watchers.Go(func() { outages[index] = watchProcess(ctx, process) })
	}
	watchers.Wait()
	return slices.Concat(outages...)
}

func watchProcess(ctx context.Context, process inventory.Process) (outages []record.Outage) {
	isReady := func() bool {
		ctx, cancel := context.WithTimeout(ctx, readinessTimeout)
		defer cancel()
		_, err := Fetch(ctx, process, "/readyz")
		return err == nil
	}
	for notify.Sleep(ctx, readyInterval) == nil {
		outage := record.Outage{Process: process.Name, StartTime: history.Now()}
		if isReady() || ctx.Err() != nil {
			continue
		}
		for outage.EndTime == 0 && notify.Sleep(ctx, outageInterval) == nil {
			if isReady() {
				outage.EndTime = history.Now()
			}
		}
		outages = append(outages, outage)
	}
	return outages
}
