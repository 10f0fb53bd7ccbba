// Package bench runs a workload against a cluster, records what happens, and judges the record.
//
// The stages are separate packages: workload reads the file, plan expands it, load and faults
// execute the plan against a target, monitor observes, analysis computes the figures from the
// history and the record, and report presents them.
package bench

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"runtime/debug"
	"time"

	"fathom.example/fathom/internal/harness/bench/analysis"
	"fathom.example/fathom/internal/harness/bench/faults"
	"fathom.example/fathom/internal/harness/bench/monitor"
	"fathom.example/fathom/internal/harness/bench/plan"
	"fathom.example/fathom/internal/harness/bench/record"
	"fathom.example/fathom/internal/harness/bench/report"
	"fathom.example/fathom/internal/harness/bench/workload"
)

// Options configures Run.
type Options struct {
	Workload *workload.Workload
	// Scale labels the run; Workload is already scaled.
	Scale float64
	// OutputDirectory must be empty or absent.
	OutputDirectory string
	// ClusterDirectory holds the inventory of an existing cluster. If it is empty, Run starts a local one.
	ClusterDirectory string
	// FathomPath is the binary of a local cluster.
	FathomPath string
	// KeepState keeps a local cluster's data, or the run's tenants in an existing cluster.
	KeepState bool
	// LoadOnly ends the run once the tenants exist, and keeps them. It needs only the controllers of an existing cluster.
	LoadOnly bool
	// EarlierDirectory, unless it is empty, is the output directory of the last run on the tenants that this one uses.
	EarlierDirectory string
	// Profile saves a CPU profile of the first process of each role.
	Profile bool
	// ExternalFaults means that another program applies the faults of processes. Run omits those of
	// the workload, and records when each process was not ready.
	ExternalFaults bool
	// MeasurementStart, unless it is zero, is when the measured period starts.
	MeasurementStart time.Time
	// Share is the part of the load that this process makes. With several, ClusterDirectory must be set.
	Share plan.Share
	// Link, unless it is nil, puts a process of the local cluster behind an emulated link.
	Link *LinkOptions
	// Progress receives a line for each stage and every few seconds.
	Progress io.Writer
}

// Run executes the workload and records it in the output directory, for Check. The error wraps
// faults.ErrNeedsNamespace if the workload cannot run in this process's network namespace; nothing has
// been written then.
func Run(ctx context.Context, options Options) error {
	// The other generators may use the directory of the first.
	if err := requireEmptyDirectory("output-dir", options.OutputDirectory); err != nil && options.Share.Index == 0 {
		return err
	}
	relaxCollector(generatorGCPercent)
	options.KeepState = options.KeepState || options.LoadOnly
	r := &runner{Options: options, startTime: time.Now()}
	return errors.Join(r.execute(ctx), r.close(ctx))
}

// relaxCollector lets the heap grow by percent between collections, until memory is short.
func relaxCollector(percent int) {
	debug.SetGCPercent(percent)
	debug.SetMemoryLimit(min(debug.SetMemoryLimit(-1), monitor.GetMemoryBytes()/4*3))
}

// GetCheckerMemoryBytes returns the checker's share of the machine's memory, or of GOMEMLIMIT. The rest is for packets,
// samples and garbage.
func GetCheckerMemoryBytes() int64 {
	return min(debug.SetMemoryLimit(-1), monitor.GetMemoryBytes()) / 3
}

// Check judges the run recorded in directory, and saves the result there. faultsPath, unless
// it is empty, declares the faults that were applied from outside the harness.
func Check(directory, faultsPath string) (*analysis.Result, error) {
	// The checker keeps most of what it allocates, so collections are rare until memory is short.
	relaxCollector(200)
	run, err := record.Load(directory)
	if err != nil {
		return nil, err
	}
	if faultsPath != "" {
		if err := faults.Declare(faultsPath, directory, run); err != nil {
			return nil, err
		}
	}
	if err := run.MergeGenerators(directory); err != nil {
		return nil, err
	}
	result, err := analysis.Analyze(directory, run, GetCheckerMemoryBytes())
	if err != nil {
		return nil, err
	}
	return result, report.Save(directory, result)
}

func requireEmptyDirectory(field, directory string) error {
	entries, err := os.ReadDir(directory)
	if len(entries) > 0 {
		return fmt.Errorf("%s %q: is not empty", field, directory)
	}
	if err != nil && !errors.Is(err, os.ErrNotExist) {
		return fmt.Errorf("%s %q: %w", field, directory, err)
	}
	return nil
}
