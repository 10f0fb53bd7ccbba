package analysis

import (
	"slices"
	"time"

	"fathom.example/fathom/internal/harness/bench/record"
	"fathom.example/fathom/internal/harness/devcluster/inventory"
)

const (
	bytesPerMegabyte = 1e6
	// minLevelDuration is the shortest run with levels. In a shorter one, logs and caches are still filling.
	minLevelDuration = 10 * time.Minute
	// maxLevelGrowth is the fraction by which the last third of a run may exceed the second.
	maxLevelGrowth = 0.1
)

// leakingResources lists the resources of a Level. Growth up to tolerance is level, whatever its fraction.
var leakingResources = []struct {
	name      string
	tolerance float64
	getAmount func(record.ResourceSample) float64
}{
	{"resident_mb", 5, func(s record.ResourceSample) float64 { return s.MaxResidentBytes / bytesPerMegabyte }},
	{"disk_mb", 1, func(s record.ResourceSample) float64 { return s.DiskBytes / bytesPerMegabyte }},
	{"goroutines", 5, func(s record.ResourceSample) float64 { return s.Goroutines }},
	{"open_files", 5, func(s record.ResourceSample) float64 { return s.OpenFiles }},
}

func summarizeResources(run *record.Run) (summaries []RoleResources) {
	var roles []string
	samplesByRole := map[string][]record.ResourceSample{}
	for _, sample := range run.Resources {
		if sample.Time < run.StartTime || sample.Time > run.StartTime+int64(run.Duration) || sample.ProcessCount == 0 {
			continue
		}
		if !slices.Contains(roles, sample.Role) {
			roles = append(roles, sample.Role)
		}
		samplesByRole[sample.Role] = append(samplesByRole[sample.Role], sample)
	}
	for _, role := range roles {
		samples := samplesByRole[role]
		summary := RoleResources{Role: role}
		for _, sample := range samples {
			summary.ProcessCount = max(summary.ProcessCount, sample.ProcessCount)
			summary.MeanCores += sample.Cores / float64(len(samples))
			summary.PeakResidentMegabytes = max(summary.PeakResidentMegabytes, sample.ResidentBytes/bytesPerMegabyte)
			summary.PeakProcessMegabytes = max(summary.PeakProcessMegabytes, sample.MaxResidentBytes/bytesPerMegabyte)
			summary.FinalProcessMegabytes = sample.MaxResidentBytes / bytesPerMegabyte
		}
		if role == string(inventory.Simhost) {
			summary.KilobytesPerHost = summary.PeakResidentMegabytes * 1000 / float64(run.HostCount)
		}
		if run.Duration >= minLevelDuration && role != record.HarnessRole {
			summary.Levels = measureLevels(samples)
		}
		summaries = append(summaries, summary)
	}
	return summaries
}

// measureLevels returns the level of each resource that can leak.
func measureLevels(samples []record.ResourceSample) (levels []Level) {
	for _, resource := range leakingResources {
		level := Level{Resource: resource.name}
		for third := range level.Thirds {
			var amounts []float64
			for _, sample := range samples[len(samples)*third/3 : len(samples)*(third+1)/3] {
				amounts = append(amounts, resource.getAmount(sample))
			}
			slices.Sort(amounts)
			if len(amounts) > 0 {
				level.Thirds[third] = amounts[len(amounts)/2]
			}
		}
		level.LevelsOff = level.Thirds[2] <= level.Thirds[1]+max(level.Thirds[1]*maxLevelGrowth, resource.tolerance)
		levels = append(levels, level)
	}
	return levels
}
