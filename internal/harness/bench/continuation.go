package bench

// A run in an existing cluster that keeps its tenants saves what a later run needs to continue on them, so that a large
// state is loaded once for several workloads.

import (
	"context"
	"encoding/gob"
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"time"

	"github.com/google/renameio/v2"

	"fathom.example/fathom/internal/harness/bench/load"
	"fathom.example/fathom/internal/harness/bench/record"
	"fathom.example/fathom/internal/harness/history"
)

// continuation is the content of a generator's state file. Only the build that wrote it generates the same plans.
type continuation struct {
	// Inputs holds the JSON of the run's plan.Input, after those of the runs that it continued. Package gob would decode
	// a pointer to 0 in a workload as nil.
	Inputs         []byte
	GeneratorCount int
	State          *load.State
}

func (r *runner) getStatePath(directory string) string {
	return filepath.Join(directory, record.FormatGeneratorName(r.Share.Index)+".state")
}

// readEarlierRun sets r.inputs and r.earlierState, if the run continues another.
func (r *runner) readEarlierRun() error {
	if r.EarlierDirectory == "" {
		return nil
	}
	file, err := os.Open(r.getStatePath(r.EarlierDirectory))
	if err != nil {
		return fmt.Errorf("--after %q: expected a complete run with --keep-state that no other has continued: %w",
			r.EarlierDirectory, err)
	}
	defer file.Close()
	var saved continuation
	if err := gob.NewDecoder(file).Decode(&saved); err != nil {
		return fmt.Errorf("%s: %w", file.Name(), err)
	}
	if saved.GeneratorCount != max(1, r.Share.Count) {
		return fmt.Errorf("--generator: a count of %d differs from the %d of the run in %q", max(1, r.Share.Count),
			saved.GeneratorCount, r.EarlierDirectory)
	}
	r.earlierState = saved.State
	return json.Unmarshal(saved.Inputs, &r.inputs)
}

// adoptEarlierRun is called before the first write. It removes the earlier run's state file, which that write outdates.
func (r *runner) adoptEarlierRun(ctx context.Context) error {
	earlierHistory := filepath.Join(r.EarlierDirectory, record.HistoryDirectoryName)
	if err := history.LinkEarlierFiles(earlierHistory, r.getHistoryDirectory(), record.FormatGeneratorName(r.Share.Index)); err != nil {
		return err
	}
	r.driver.RestoreState(r.earlierState)
	r.earlierState = nil
	if err := os.Remove(r.getStatePath(r.EarlierDirectory)); err != nil {
		return err
	}
	r.logf("continuing the run in %s", r.EarlierDirectory)
	err := r.driver.DeleteLeftoverPorts(ctx)
	r.hasUnchangedState = err == nil
	return err
}

// saveUnchangedState keeps the tenants usable after a run that failed, or was interrupted, before its first change.
func (r *runner) saveUnchangedState() error {
	if !r.hasUnchangedState || !r.KeepState {
		return nil
	}
	r.inputs[len(r.inputs)-1].IsLoadOnly = true
	return r.saveState()
}

// saveState lets a later run continue this one.
func (r *runner) saveState() error {
	inputs, err := json.Marshal(r.inputs)
	if err != nil {
		return err
	}
	file, err := renameio.NewPendingFile(r.getStatePath(r.OutputDirectory))
	if err != nil {
		return err
	}
	defer func() { _ = file.Cleanup() }() // It has no effect after the replacement.
	saved := continuation{Inputs: inputs, GeneratorCount: max(1, r.Share.Count), State: r.driver.GetState()}
	if err := gob.NewEncoder(file).Encode(saved); err != nil {
		return err
	}
	return file.CloseAtomicallyReplace()
}

// continueEarlierRun is loadInitialState for a run that continues another.
func (r *runner) continueEarlierRun(ctx context.Context) error {
	start := time.Now()
	if err := r.waitForFleet(ctx, readinessTimeout, 0); err != nil {
		return err
	}
	if r.rendezvous != nil {
		if err := r.rendezvous.Open(ctx); err != nil {
			return err
		}
	}
	if err := r.adoptEarlierRun(ctx); err != nil {
		return err
	}
	otherPortCount := 0
	if r.rendezvous != nil {
		if err := r.waitUntil(ctx, maxRendezvousDelay, "waiting for the other generators", func(ctx context.Context) (err error) {
			otherPortCount, err = r.rendezvous.SumPortCounts(ctx)
			return err
		}); err != nil {
			return err
		}
	}
	err := r.waitForFleet(ctx, readinessTimeout, otherPortCount+r.driver.CountEarlierPorts())
	r.record.LoadSeconds = time.Since(start).Seconds()
	return err
}
