package bench

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"time"

	"fathom.example/fathom/internal/base/notify"
	"fathom.example/fathom/internal/harness/bench/monitor"
	"fathom.example/fathom/internal/harness/bench/timing"
	"fathom.example/fathom/internal/harness/devcluster/inventory"
)

// maxProfileDuration bounds a CPU profile, which otherwise covers the middle half of the run.
const maxProfileDuration = 20 * time.Second

func (r *runner) saveProfiles(ctx context.Context, origin time.Time) {
	var processes []inventory.Process
	for _, role := range inventory.Roles {
		processes = append(processes, r.target.ListByRole(role)[0])
	}
	_ = notify.Sleep(ctx, time.Until(origin.Add(r.Workload.Duration/4)))
	path := fmt.Sprintf("/debug/pprof/profile?seconds=%.0f",
		max(1, min(r.Workload.Duration/2, maxProfileDuration).Seconds()))
	if err := monitor.SaveEndpoint(ctx, processes, path, filepath.Join(r.OutputDirectory, "profiles"),
		".pprof"); err != nil {
		r.logf("a profile is missing: %v", err)
	}
}

// saveTiming writes the tables of the measured period to timing.md.
func (r *runner) saveTiming(ctx context.Context, origin time.Time) {
	_ = notify.Sleep(ctx, time.Until(origin))
	ctx, cancel := context.WithDeadline(ctx, origin.Add(r.Workload.Duration))
	defer cancel()
	tables := timing.FormatTables(timing.Collect(ctx, r.target.Processes))
	if err := os.WriteFile(filepath.Join(r.OutputDirectory, "timing.md"), []byte(tables), 0o644); err != nil {
		r.logf("the timing tables are missing: %v", err)
	}
}
