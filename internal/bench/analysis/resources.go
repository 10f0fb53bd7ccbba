package analysis

import (
	"slices"

	"fathom.example/fathom/internal/bench/record"
	"fathom.example/fathom/internal/inventory"
)

const bytesPerMegabyte = 1e6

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
		samples, summary := samplesByRole[role], RoleResources{Role: role}
		for _, sample := range samples {
			summary.ProcessCount = max(summary.ProcessCount, sample.ProcessCount)
			summary.MeanCores += sample.Cores / float64(len(samples))
			summary.PeakResidentMegabytes = max(summary.PeakResidentMegabytes, sample.ResidentBytes/bytesPerMegabyte)
			summary.PeakProcessMegabytes = max(summary.PeakProcessMegabytes, sample.MaxResidentBytes/bytesPerMegabyte)
		}
		if role == string(inventory.Simhost) {
			summary.KilobytesPerHost = summary.PeakResidentMegabytes * 1000 / float64(run.HostCount)
		}
		for third := range summary.Thirds {
			summary.Thirds[third] = averageLevels(samples[len(samples)*third/3 : len(samples)*(third+1)/3])
		}
		summaries = append(summaries, summary)
	}
	return summaries
}

func averageLevels(samples []record.ResourceSample) (levels Levels) {
	for _, sample := range samples {
		count := float64(len(samples) * sample.ProcessCount)
		levels.ResidentMegabytes += sample.ResidentBytes / bytesPerMegabyte / count
		levels.DiskMegabytes += sample.DiskBytes / bytesPerMegabyte / count
		levels.Goroutines += sample.Goroutines / count
		levels.OpenFiles += sample.OpenFiles / count
	}
	return levels
}
