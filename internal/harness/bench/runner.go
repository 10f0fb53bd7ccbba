package bench

import (
	"context"
	"errors"
	"fmt"
	"net/netip"
	"os"
	"path/filepath"
	"time"

	simv1 "fathom.example/fathom/api/fathom/sim/v1"
	fathomv1 "fathom.example/fathom/api/fathom/v1"
	"fathom.example/fathom/internal/base/notify"
	"fathom.example/fathom/internal/harness/bench/faults"
	"fathom.example/fathom/internal/harness/bench/load"
	"fathom.example/fathom/internal/harness/bench/monitor"
	"fathom.example/fathom/internal/harness/bench/plan"
	"fathom.example/fathom/internal/harness/bench/record"
	"fathom.example/fathom/internal/harness/bench/target"
	"fathom.example/fathom/internal/harness/bench/workload"
	"fathom.example/fathom/internal/harness/devcluster"
	"fathom.example/fathom/internal/harness/devcluster/inventory"
	"fathom.example/fathom/internal/harness/history"
)

const (
	// readinessTimeout bounds the start of the cluster, and the attachment of the initial VMs.
	readinessTimeout = 5 * time.Minute
	pollInterval     = 100 * time.Millisecond
	progressInterval = 5 * time.Second
	// maxRendezvousDelay bounds each wait for the first generator.
	maxRendezvousDelay = 30 * time.Minute
)

// runner holds the state of one run. A field is nil until its stage has run.
type runner struct {
	Options
	startTime time.Time
	plan      *plan.Plan
	// inputs ends with that of this run. earlierState is nil unless the run continues another and has not yet written.
	inputs       []plan.Input
	earlierState *load.State
	// hasUnchangedState is true from the deletion of the earlier run's leftover ports until the first change.
	hasUnchangedState bool
	// cluster, network and disks are set only for a local cluster.
	cluster *devcluster.Cluster
	network *faults.Network
	disks   map[string]*faults.Disk
	// outside is set only for a workload that has one.
	outside *outsideRun
	// balancers is set only for a workload that has load balancers.
	balancers *load.BalancerDriver
	// rendezvous is set only in a run with several generators.
	rendezvous *load.Rendezvous
	target     *target.Target
	history    *history.Writer
	driver     *load.Driver
	record     *record.Run
}

func (r *runner) logf(format string, arguments ...any) {
	fmt.Fprintf(r.Progress, "[%6.1f s] %s\n", time.Since(r.startTime).Seconds(), fmt.Sprintf(format, arguments...))
}

func (r *runner) execute(ctx context.Context) (err error) {
	if r.ClusterDirectory == "" {
		err = r.startLocalCluster(ctx)
	} else {
		err = r.openExistingCluster(ctx)
	}
	if err != nil {
		return err
	}
	r.record = r.newRecord()
	if r.Share.Count > 1 {
		r.rendezvous = load.NewRendezvous(r.target.Client, r.plan, r.Workload.Seed, r.Share.Count)
	}
	if r.earlierState == nil {
		r.plan.SelectShare(r.Share)
	} else {
		r.plan.SelectTenants(func(tenant int) bool { return r.earlierState.TenantIDs[tenant] != 0 })
	}
	run := r.runPrimary
	if r.LoadOnly {
		run = r.loadTenants
	} else if r.Share.Index > 0 {
		run = r.runSecondary
		description := "waiting for a first generator with the same workload and flags"
		if err := r.waitUntil(ctx, maxRendezvousDelay, description, r.rendezvous.CheckOpen); err != nil {
			return err
		}
	}
	header := &simv1.Header{Source: record.FormatGeneratorName(r.Share.Index)}
	r.history, err = history.Create(r.getHistoryDirectory(), header)
	if err != nil {
		return err
	}
	r.driver = load.NewDriver(r.plan, r.target, r.history, r.Workload.Changes.Timeout)
	err = run(ctx)
	if err := r.history.Close(); err != nil {
		return err
	}
	if err != nil {
		return errors.Join(err, r.saveUnchangedState())
	}
	if !r.LoadOnly {
		err = r.record.SaveGenerator(r.OutputDirectory, r.Share.Index)
	}
	if r.KeepState && r.cluster == nil {
		err = errors.Join(err, r.saveState())
	}
	return err
}

// runPrimary is the run of the only generator, or of the first.
func (r *runner) runPrimary(ctx context.Context) error {
	status, err := r.target.Client.GetStatus(ctx, &fathomv1.GetStatusRequest{})
	if err != nil {
		return fmt.Errorf("get the cluster's feature version: %w", err)
	}
	topology := r.target.BuildTopology()
	topology.FeatureVersion = status.FeatureVersion
	r.history.AddEvent(&simv1.Event{Event: &simv1.Event_Topology{Topology: topology}})
	prepare := r.loadInitialState
	if r.earlierState != nil {
		prepare = r.continueEarlierRun
	}
	if err := prepare(ctx); err != nil {
		return err
	}
	r.waitForLeaders(ctx)
	if err := r.loadOutside(ctx); err != nil {
		return fmt.Errorf("load the outside: %w", err)
	}
	if r.Workload.LoadBalancers != nil {
		r.balancers = load.NewBalancerDriver(r.driver, r.Workload, r.record, r.getOutsideEndpoint())
		if err := r.balancers.LoadTenants(ctx); err != nil {
			return fmt.Errorf("load the load balancers: %w", err)
		}
	}
	return r.measure(ctx)
}

func (r *runner) getHistoryDirectory() string {
	return filepath.Join(r.OutputDirectory, record.HistoryDirectoryName)
}

// waitUntil polls check until it returns nil, and logs its error every progressInterval.
func (r *runner) waitUntil(
	ctx context.Context, timeout time.Duration, description string, check func(context.Context) error,
) error {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	for logTime := time.Now(); ; {
		reason := check(context.WithoutCancel(ctx))
		if reason == nil {
			return nil
		}
		if err := notify.Sleep(ctx, pollInterval); err != nil {
			return fmt.Errorf("%s: %w: %w", description, reason, err)
		}
		if time.Since(logTime) >= progressInterval {
			r.logf("%s: %v", description, reason)
			logTime = time.Now()
		}
	}
}

// waitForFleet returns when all hosts but the fenced ones are connected, and there are at least expectedVMCount VMs.
func (r *runner) waitForFleet(ctx context.Context, timeout time.Duration, expectedVMCount int) error {
	return r.waitUntil(ctx, timeout, "the fleet is incomplete", func(ctx context.Context) error {
		hostCount, vmCount := r.target.CountAttachments(ctx)
		expectedHostCount := r.target.CountHosts() - r.record.CountFencedHosts()
		if hostCount < expectedHostCount || vmCount < expectedVMCount {
			return fmt.Errorf("%d of %d hosts are connected, and %d VMs of at least %d are attached", hostCount,
				expectedHostCount, vmCount, expectedVMCount)
		}
		return nil
	})
}

func (r *runner) loadInitialState(ctx context.Context) error {
	if err := r.waitForFleet(ctx, readinessTimeout, 0); err != nil {
		return err
	}
	_, earlierVMCount := r.target.CountAttachments(ctx)
	start := time.Now()
	if r.rendezvous != nil {
		if err := r.rendezvous.Open(ctx); err != nil {
			return err
		}
	}
	if err := r.loadTenants(ctx); err != nil {
		return err
	}
	// The other generators may load for longer than readinessTimeout, so only a period without progress is an error.
	for vmCount := earlierVMCount; ; {
		err := r.waitForFleet(ctx, readinessTimeout, earlierVMCount+r.Workload.Fleet.Ports)
		r.record.LoadSeconds = time.Since(start).Seconds()
		previousCount := vmCount
		if err != nil {
			_, vmCount = r.target.CountAttachments(ctx)
		}
		if vmCount <= previousCount {
			return err
		}
	}
}

// loadTenants loads the tenants of this generator.
func (r *runner) loadTenants(ctx context.Context) error {
	r.logf("loading %d tenants and %d ports", r.Workload.Fleet.Tenants, r.Workload.Fleet.Ports)
	progressContext, stopProgress := context.WithCancel(ctx)
	defer stopProgress()
	go func() {
		for notify.Sleep(progressContext, progressInterval) == nil {
			r.logf("loaded %d ports", r.driver.LoadedPortCount.Load())
		}
	}()
	if err := r.driver.LoadInitialState(ctx); err != nil {
		return fmt.Errorf("load the initial state: %w", err)
	}
	r.logf("loaded all %d ports of this generator", r.driver.LoadedPortCount.Load())
	return nil
}

func (r *runner) newRecord() *record.Run {
	w := r.Workload
	run := &record.Run{
		Description: record.Description{
			Workload:     w.Name,
			Scale:        r.Scale,
			Seed:         w.Seed,
			HostCount:    r.target.CountHosts(),
			PortCount:    w.Fleet.Ports,
			TenantCount:  w.Fleet.Tenants,
			MachineCount: 1, DriverMachine: monitor.DescribeMachine(),
		},
		Duration:        w.Duration,
		Windows:         w.Windows,
		LatencyPromises: w.LatencyPromises,
		FullFanOut:      r.plan.ComputeFullFanOut(w.Fleet.Hosts),
		OffloadedShare:  w.Probes.OffloadedShare,
		GatewayCapacity: w.Cluster.GatewayCapacity,
		MinimumSamples:  getMinimumSamples(w),
		GeneratorCount:  max(1, r.Share.Count),
	}
	machines := map[netip.Addr]bool{}
	for _, process := range r.target.Processes {
		if !process.IP.IsLoopback() {
			machines[process.IP] = true
		}
		run.Processes = append(run.Processes, record.Process{
			Name: process.Name, Role: workload.Keyword(process.Role), Zone: process.Zone,
			Address: process.Address, FirstHostAddress: process.FirstHostAddress,
			FirstHost: process.FirstHost, HostCount: process.HostCount,
		})
	}
	run.MachineCount = max(1, len(machines))
	for _, class := range w.Traffic {
		run.Classes = append(run.Classes, record.Class{
			Name:        class.Name,
			Heavy:       class.Heavy,
			MeasureGaps: class.MeasureGaps,
		})
	}
	return run
}

// deleteTenants deletes this generator's tenants, once no recording could hold the effects.
func (r *runner) deleteTenants(ctx context.Context) (err error) {
	if r.Share.Index > 0 {
		err = r.waitUntil(ctx, maxRendezvousDelay, "waiting for the first generator to end", r.rendezvous.CheckClosed)
	}
	r.logf("deleting the tenants")
	return errors.Join(err, r.driver.DeleteTenants(ctx))
}

// close stops a local cluster and removes the run's state.
func (r *runner) close(ctx context.Context) error {
	var errs []error
	if r.rendezvous != nil && r.Share.Index == 0 && r.driver != nil && !r.LoadOnly && ctx.Err() == nil {
		if err := r.rendezvous.Close(ctx); err != nil {
			r.logf("the generators' tenant remains: %v", err)
		}
	}
	if r.driver != nil && r.cluster == nil && !r.KeepState && ctx.Err() == nil {
		if err := r.deleteTenants(ctx); err != nil {
			r.logf("some tenants remain: %v", err)
		}
	}
	errs = append(errs, r.closeOutside())
	if r.target != nil {
		r.target.Close()
	}
	if r.cluster != nil {
		errs = append(errs, r.cluster.Kill(r.cluster.ListNames(inventory.Roles...)...))
		if !r.KeepState {
			errs = append(errs, os.RemoveAll(filepath.Join(r.cluster.Directory, "data")))
		}
	}
	for _, disk := range r.disks {
		errs = append(errs, disk.Close())
	}
	if r.network != nil {
		errs = append(errs, r.network.Close())
	}
	return errors.Join(errs...)
}
