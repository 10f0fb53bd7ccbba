package loadrig

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"runtime/pprof"
	"slices"
	"strings"
	"time"

	"fathom.example/fathom/internal/harness/bench/monitor"
	"fathom.example/fathom/internal/harness/devcluster/inventory"
)

// readCPUSeconds returns the CPU time of each process that answers, by name.
func (r *rig) readCPUSeconds(ctx context.Context) map[string]float64 {
	seconds := map[string]float64{}
	for name, metrics := range monitor.ReadMetrics(ctx, r.cluster.Processes) {
		seconds[name] = metrics[monitor.CPUMetric]
	}
	return seconds
}

// formatCores lists the cores that each role has used over seconds, and those of the busiest controller.
func formatCores(before, after map[string]float64, seconds float64) string {
	cores := map[string]float64{}
	for name := range after {
		if _, ok := before[name]; ok {
			role, _, _ := strings.Cut(name, "-")
			used := (after[name] - before[name]) / seconds
			cores[role] += used
			if role == string(inventory.Controller) {
				cores["controller_max"] = max(cores["controller_max"], used)
			}
		}
	}
	var fields []string
	for _, role := range slices.Sorted(maps.Keys(cores)) {
		fields = append(fields, fmt.Sprintf("%s=%.2f", role, cores[role]))
	}
	return strings.Join(fields, " ")
}

// saveProfiles profiles every process and the harness. It ends a second before the period, whose successor does the same.
func (r *rig) saveProfiles(ctx context.Context, rate int) error {
	var harnessProfile bytes.Buffer
	if err := pprof.StartCPUProfile(&harnessProfile); err != nil {
		return err
	}
	urlPath := fmt.Sprintf("/debug/pprof/profile?seconds=%d", max(1, int(r.Duration.Seconds())-1))
	suffix := fmt.Sprintf("-%d.pprof", rate)
	err := monitor.SaveEndpoint(ctx, r.cluster.Processes, urlPath, r.OutputDirectory, suffix)
	pprof.StopCPUProfile()
	return errors.Join(err, os.WriteFile(filepath.Join(r.OutputDirectory, "harness"+suffix), harnessProfile.Bytes(), 0o644))
}

// listFirstServers returns one gateway, frontend and controller.
func (r *rig) listFirstServers() (processes []inventory.Process) {
	for _, role := range []inventory.Role{inventory.Gateway, inventory.Frontend, inventory.Controller} {
		processes = append(processes, r.cluster.ListByRole(role)[0])
	}
	return processes
}

// printMemory prints the memory of one server of each role after step, and saves their heap profiles.
func (r *rig) printMemory(ctx context.Context, step string) error {
	processes := r.listFirstServers()
	before := monitor.ReadMetrics(ctx, processes)
	if err := monitor.SaveEndpoint(ctx, processes, "/debug/pprof/heap?gc=1", r.OutputDirectory, "-"+step+".heap"); err != nil {
		return err
	}
	after := monitor.ReadMetrics(ctx, processes)
	line := fmt.Sprintf("after %s, live/resident MB:", step)
	for _, process := range processes {
		line += fmt.Sprintf(" %s=%.0f/%.0f", process.Role,
			after[process.Name]["go_memstats_heap_alloc_bytes"]/1e6, before[process.Name][monitor.ResidentMetric]/1e6)
	}
	r.printf("%s", line)
	return nil
}

// measureRestarts kills and starts one server of each role in turn.
func (r *rig) measureRestarts(ctx context.Context) error {
	for _, process := range r.listFirstServers() {
		if err := r.cluster.Kill(process.Name); err != nil {
			return err
		}
		startTime := time.Now()
		if err := r.cluster.Start(process.Name); err != nil {
			return err
		}
		if err := r.cluster.WaitUntilReady(ctx, process.Name); err != nil {
			return err
		}
		seconds := time.Since(startTime).Seconds()
		metrics := monitor.ReadMetrics(ctx, []inventory.Process{process})[process.Name]
		r.printf("restart of %s: %.1f s, %.1f CPU s, %.0f MB resident", process.Name, seconds,
			metrics[monitor.CPUMetric], metrics[monitor.ResidentMetric]/1e6)
	}
	return nil
}
