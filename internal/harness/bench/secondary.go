package bench

import (
	"context"
	"runtime"
	"sync"

	"fathom.example/fathom/internal/harness/bench/monitor"
)

// runSecondary is the run of a generator other than the first. It makes its share of the load, and
// leaves the recording, the monitors and the faults to the first.
func (r *runner) runSecondary(ctx context.Context) error {
	if err := r.prepareTenants(ctx); err != nil {
		return err
	}
	defer runtime.KeepAlive(r.prepareHeap())
	if err := r.measureClocks(ctx); err != nil {
		return err
	}
	err := r.waitUntil(ctx, maxRendezvousDelay, "waiting for the first generator", func(ctx context.Context) error {
		startTime, err := r.rendezvous.ReadStartTime(ctx)
		r.record.StartTime = startTime - r.target.Simulators[0].ClockOffset.Load()
		return err
	})
	if err != nil {
		return err
	}
	r.logf("warming up")
	monitorContext, stopMonitors := context.WithCancel(ctx)
	var monitors sync.WaitGroup
	monitors.Go(func() { r.driver.RunReads(monitorContext) })
	monitors.Go(func() { monitor.SampleClocks(monitorContext, r.target.Simulators[:1], r.recordClockSample) })
	errs := r.runLoad(ctx)
	errs = append(errs, r.driver.ReadFinalState(ctx))
	stopMonitors()
	monitors.Wait()
	r.completeRecord(errs)
	r.logf("saved %d changes; lateness p99 %.1f ms",
		r.driver.SavedChangeCount.Load(), r.record.Generator.LatenessP99Milliseconds)
	return ctx.Err()
}

// prepareTenants loads the tenants of a generator other than the first, or continues on those of the earlier run.
func (r *runner) prepareTenants(ctx context.Context) error {
	if r.earlierState == nil {
		return r.loadTenants(ctx)
	}
	if err := r.adoptEarlierRun(ctx); err != nil {
		return err
	}
	return r.rendezvous.PublishPortCount(ctx, r.Share.Index, r.driver.CountEarlierPorts())
}
