package bench

import (
	"context"
	"path/filepath"
	"runtime"
	"sync"
	"time"

	simv1 "fathom.example/fathom/api/fathom/sim/v1"
	"fathom.example/fathom/internal/base/notify"
	"fathom.example/fathom/internal/harness/bench/analysis"
	"fathom.example/fathom/internal/harness/bench/faults"
	"fathom.example/fathom/internal/harness/bench/load"
	"fathom.example/fathom/internal/harness/bench/monitor"
	"fathom.example/fathom/internal/harness/bench/record"
	"fathom.example/fathom/internal/harness/bench/target"
	"fathom.example/fathom/internal/harness/bench/workload"
	"fathom.example/fathom/internal/harness/devcluster/inventory"
	"fathom.example/fathom/internal/harness/history"
)

const (
	// drainPeriod lets the last packets arrive and the last versions be reported.
	drainPeriod = 3 * time.Second
	// recoveryTimeout bounds the wait for all hosts after the last fault.
	recoveryTimeout = time.Minute
	// callTimeout bounds a control call to all processes.
	callTimeout = 15 * time.Second
)

// getMinimumSamples returns the required sample count of each figure that w enables.
func getMinimumSamples(w *workload.Workload) map[string]int {
	return map[string]int{
		analysis.FigureBoot:       min(w.Probes.MinimumSamples, w.Probes.Boots),
		analysis.FigureRevocation: min(w.Probes.MinimumSamples, w.Probes.Revocations),
		analysis.FigureOffload:    min(w.Probes.MinimumSamples, w.Probes.Offloads),
		analysis.FigureVersion:    min(w.Probes.MinimumSamples, w.Probes.Boots+w.Probes.Revocations),
	}
}

// measure runs the warm-up and the measured period, and collects the simulators' histories.
// Once the load has started, a failure makes the run invalid but does not end it.
func (r *runner) measure(ctx context.Context) error {
	defer runtime.KeepAlive(r.prepareHeap())
	if err := r.startRecording(ctx); err != nil {
		return err
	}
	if err := r.setStartTime(ctx); err != nil {
		return err
	}
	origin := r.getOrigin()
	r.logf("warming up; the measured period is from %.3f to %.3f in Unix time",
		float64(origin.UnixMilli())/1e3, float64(origin.Add(r.Workload.Duration).UnixMilli())/1e3)

	// A status visits every host, so it is frequent only if a recovery is to be timed.
	statusInterval := time.Second
	if len(r.Workload.Faults.Timed) > 0 || r.ExternalFaults {
		statusInterval /= 4
	}
	monitorContext, stopMonitors := context.WithCancel(ctx)
	var monitors sync.WaitGroup
	monitors.Go(func() {
		r.record.Fleet = monitor.SampleFleet(monitorContext, r.target, statusInterval, r.newProgressLogger(origin))
	})
	monitors.Go(func() {
		r.record.Resources, r.record.Drops, r.record.Failovers = monitor.SampleResources(monitorContext, r.target, origin)
	})
	monitors.Go(func() { r.driver.RunReads(monitorContext) })
	if interval := r.Workload.Probes.WaitInterval; interval > 0 && (len(r.plan.Faults) > 0 || r.ExternalFaults) {
		monitors.Go(func() { r.driver.RunEarlyWaits(monitorContext, interval) })
	}
	if r.cluster == nil {
		monitors.Go(func() { monitor.SampleClocks(monitorContext, r.target.Simulators, r.recordClockSample) })
	}
	if r.ExternalFaults {
		monitors.Go(func() { r.record.Outages = monitor.WatchReadiness(monitorContext, r.target.Processes) })
	}
	waitForDisruptions := r.startDisruptions(ctx, origin)
	errs := r.runLoad(ctx)
	errs = append(errs, waitForDisruptions()...)
	errs = append(errs, r.findExitedProcesses()...)
	errs = append(errs, r.waitForFleet(ctx, recoveryTimeout, 0), callWithTimeout(ctx, r.driver.StopFlows))
	drained := time.Now().Add(drainPeriod)
	errs = append(errs, r.driver.ReadFinalState(ctx))
	_ = callWithTimeout(ctx, r.saveMetrics) // A process that an external fault has destroyed has none.
	_ = notify.Sleep(ctx, time.Until(drained))
	stopMonitors()
	monitors.Wait()
	r.fetchUnderlay(ctx, origin)
	r.record.ExpiredPackets = monitor.FetchExpiredPackets(ctx, r.target.ListByRole(inventory.Gateway),
		r.record.StartTime-int64(r.Workload.Warmup))
	r.completeRecord(append(errs, r.fetchRecordings(ctx)))
	return ctx.Err()
}

// fetchUnderlay records the UDP probes that the start scripts of a layout run.
func (r *runner) fetchUnderlay(ctx context.Context, origin time.Time) {
	machines := r.target.ListMachines()
	if r.cluster != nil || len(machines) < 2 {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	r.record.Underlay = monitor.FetchUnderlay(ctx, machines, origin, r.Workload.Warmup, r.Workload.Duration)
	if r.record.Underlay == nil {
		r.logf("the report lacks the underlay's figures, because no machine runs fathom-bench probe")
	}
}

// completeRecord adds what the driver knows to the record, and those of errs that are not nil.
func (r *runner) completeRecord(errs []error) {
	for _, err := range errs {
		if err != nil {
			r.record.Failures = append(r.record.Failures, err.Error())
		}
	}
	r.driver.FillRecord(r.record)
	if r.outside != nil {
		r.outside.driver.FillRecord(r.record)
	}
	if r.balancers != nil {
		r.balancers.FillRecord(r.record)
	}
}

// setStartTime selects the start of the measured period, and publishes it to the other generators.
func (r *runner) setStartTime(ctx context.Context) error {
	delay := load.FlowLead + r.Workload.Warmup
	if !r.MeasurementStart.IsZero() {
		requestedDelay := time.Until(r.MeasurementStart)
		if requestedDelay < delay {
			r.logf("the state was loaded too late: the measured period starts %.1f s after --start-time",
				(delay - requestedDelay).Seconds())
		}
		delay = max(delay, requestedDelay)
	}
	r.record.StartTime = history.Now() + int64(delay)
	if r.rendezvous == nil {
		return nil
	}
	return r.rendezvous.PublishStartTime(ctx, r.record.StartTime+r.target.Simulators[0].ClockOffset.Load())
}

// getOrigin returns the start of the measured period.
func (r *runner) getOrigin() time.Time {
	return time.Now().Add(time.Duration(r.record.StartTime - history.Now()))
}

// callWithTimeout bounds a call to processes that a fault may have destroyed.
func callWithTimeout(ctx context.Context, call func(context.Context) error) error {
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	return call(ctx)
}

func (r *runner) saveMetrics(ctx context.Context) error {
	return monitor.SaveEndpoint(ctx, r.target.Processes, "/metrics", filepath.Join(r.OutputDirectory, "metrics"), ".txt")
}

func (r *runner) startRecording(ctx context.Context) error {
	if r.cluster == nil {
		if err := r.measureClocks(ctx); err != nil {
			return err
		}
	}
	return r.target.ForEachSimulator(func(_ int, simulator *target.Simulator) error {
		_, err := simulator.StartRecording(ctx, &simv1.StartRecordingRequest{Source: simulator.Name})
		return err
	})
}

func (r *runner) measureClocks(ctx context.Context) error {
	return r.target.ForEachSimulator(func(_ int, simulator *target.Simulator) error {
		sample, err := monitor.MeasureClock(ctx, simulator)
		if err == nil {
			r.recordClockSample(sample)
		}
		return err
	})
}

// recordClockSample is safe for concurrent calls with samples of different simulators.
func (r *runner) recordClockSample(sample *simv1.ClockSample) {
	if r.Share.Index == 0 {
		r.history.AddClockSample(sample)
	}
	if r.rendezvous != nil && sample.Source == r.target.Simulators[0].Name {
		r.record.ReferenceClock = append(r.record.ReferenceClock, sample)
	}
}

// fetchRecordings stops all recordings before it copies any, so that they end together.
func (r *runner) fetchRecordings(ctx context.Context) error {
	r.logf("fetching the simulators' histories")
	stopErrors := make([]error, len(r.target.Simulators))
	_ = callWithTimeout(ctx, func(ctx context.Context) error {
		return r.target.ForEachSimulator(func(index int, simulator *target.Simulator) error {
			_, stopErrors[index] = simulator.StopRecording(ctx, &simv1.StopRecordingRequest{})
			return nil
		})
	})
	return r.target.ForEachSimulator(func(index int, simulator *target.Simulator) error {
		if stopErrors[index] != nil {
			return stopErrors[index]
		}
		return simulator.FetchRecording(ctx, r.getHistoryDirectory())
	})
}

// runLoad returns when all changes have returned and the last probe has ended.
func (r *runner) runLoad(ctx context.Context) []error {
	r.hasUnchangedState = false
	var flowErr, callErr, outsideErr, balancerErr error
	var tasks sync.WaitGroup
	tasks.Go(func() { r.driver.RunChanges(ctx, r.record.StartTime) })
	tasks.Go(func() { outsideErr = r.runOutside(ctx) })
	if r.balancers != nil {
		tasks.Go(func() { balancerErr = r.balancers.Run(ctx, r.record.StartTime) })
	}
	tasks.Go(func() { r.driver.RunNameQueries(ctx, r.record.StartTime, r.Workload) })
	tasks.Go(func() { flowErr = r.driver.RunFlows(ctx, r.record.StartTime) })
	tasks.Go(func() { callErr = r.driver.RunCalls(ctx, r.record.StartTime, r.Workload.Duration) })
	_ = notify.Sleep(ctx, time.Until(r.getOrigin().Add(r.Workload.Duration+r.Workload.Probes.Timeout)))
	tasks.Wait()
	return []error{flowErr, callErr, outsideErr, balancerErr}
}

// startDisruptions starts the faults, the controller changes and the profiles. wait returns when all have ended.
func (r *runner) startDisruptions(ctx context.Context, origin time.Time) (wait func() []error) {
	injector := &faults.Injector{Target: r.target, Network: r.network, Disks: r.disks, History: r.history, Logf: r.logf}
	if r.cluster != nil {
		// Controller changes modify the cluster's inventory, so the injector uses the initial one.
		injector.Cluster = new(*r.cluster)
		injector.Cluster.Inventory = new(*r.cluster.Inventory)
	}
	var faultErr, changeErr, linkErr error
	var tasks sync.WaitGroup
	tasks.Go(func() { r.record.Faults, faultErr = injector.Run(ctx, origin, r.plan.Faults) })
	tasks.Go(func() { changeErr = r.runControllerChanges(ctx, origin) })
	if r.Link != nil {
		tasks.Go(func() { linkErr = r.measureLink(ctx, origin) })
	}
	if r.Profile {
		tasks.Go(func() { r.saveProfiles(ctx, origin) })
		tasks.Go(func() { r.saveTiming(ctx, origin) })
	}
	return func() []error {
		tasks.Wait()
		return []error{faultErr, changeErr, linkErr}
	}
}

// findExitedProcesses reports each local process that ended without a fault, and starts it again.
func (r *runner) findExitedProcesses() (errs []error) {
	if r.cluster == nil {
		return nil
	}
	for _, process := range r.cluster.Processes {
		if err := r.cluster.CheckAlive(process.Name); err != nil {
			errs = append(errs, err, r.cluster.Start(process.Name))
		}
	}
	return errs
}

// newProgressLogger returns a function that logs the rates every progressInterval of the measured period.
func (r *runner) newProgressLogger(origin time.Time) func(record.FleetSample) {
	var changeCount, packetCount int64
	lastTime := time.Now()
	nextTime := origin
	return func(sample record.FleetSample) {
		packetCount += sample.SentPacketCount
		if time.Now().Before(nextTime) || time.Since(origin) > r.Workload.Duration+time.Second {
			return
		}
		seconds := time.Since(lastTime).Seconds()
		savedCount := r.driver.SavedChangeCount.Load()
		r.logf("%3.0f of %.0f s: %.0f changes/s, %.0f packets/s, %d flows, %d direct rules, %d hosts connected",
			time.Since(origin).Seconds(), r.Workload.Duration.Seconds(), float64(savedCount-changeCount)/seconds,
			float64(packetCount)/seconds, sample.FlowCount, sample.DirectRuleCount, sample.ConnectedHostCount)
		changeCount = savedCount
		packetCount = 0
		lastTime = time.Now()
		nextTime = nextTime.Add(progressInterval)
	}
}
