// Package interference measures what heavy tenants cost the others, and generates such tenants from a seed.
package interference

import (
	"cmp"
	"fmt"
	"maps"
	"math"
	"slices"

	"fathom.example/fathom/internal/harness/bench/analysis"
	"fathom.example/fathom/internal/harness/bench/stats"
	"fathom.example/fathom/internal/harness/devcluster/inventory"
)

// The other tenants are unaffected within these limits.
const (
	maxLatencyRatio = 1.5
	// latencyToleranceMilliseconds is an increase that is permitted whatever its ratio.
	latencyToleranceMilliseconds = 5
	maxMegabytesPerHeavyTenant   = 200
)

var comparedFigures = []string{
	analysis.FigureBoot, analysis.FigureRevocation, analysis.FigureVersion, analysis.FigureRoundTrip,
}

// Comparison is the verdict on alternating runs of one workload with and without its heavy tenants.
type Comparison struct {
	Workload     string        `json:"workload"`
	Passed       bool          `json:"passed"`
	Measurements []Measurement `json:"measurements"`
	// RunFailures lists the violations, missed promises and invalid runs.
	RunFailures []string `json:"run_failures"`
}

// Measurement holds one value per run. It passes if the median of With is at most Limit.
type Measurement struct {
	Name    string    `json:"name"`
	Without []float64 `json:"without"`
	With    []float64 `json:"with"`
	Limit   float64   `json:"limit"`
	Passed  bool      `json:"passed"`
}

// Runs holds the results of a workload without and with its heavy tenants. Neither list is empty.
type Runs struct {
	Without, With []*analysis.Result
}

// Compare judges the latency, refusals and losses of each group that is in both kinds of run, and the
// memory of each role.
func (r Runs) Compare(heavyTenantCount int) *Comparison {
	comparison := &Comparison{Workload: r.With[0].Workload}
	for _, group := range slices.Sorted(maps.Keys(r.Without[0].Groups)) {
		comparison.Measurements = append(comparison.Measurements, r.compareGroup(group)...)
	}
	// A simulator is left out, because it holds the VMs and agents of hundreds of hosts.
	for _, role := range []inventory.Role{inventory.Controller, inventory.Frontend, inventory.Gateway} {
		memory := r.measure(string(role)+" MB", func(result *analysis.Result) float64 {
			return getPeakMemory(result, role)
		})
		memory.judge(getMedian(memory.Without) + float64(maxMegabytesPerHeavyTenant*heavyTenantCount))
		comparison.Measurements = append(comparison.Measurements, memory)
	}
	comparison.RunFailures = slices.Concat(listRunFailures("without", r.Without), listRunFailures("with", r.With))
	comparison.Passed = len(comparison.RunFailures) == 0 &&
		!slices.ContainsFunc(comparison.Measurements, func(measurement Measurement) bool { return !measurement.Passed })
	return comparison
}

func (r Runs) compareGroup(group string) (measurements []Measurement) {
	// A seed can leave a size group empty.
	getGroup := func(result *analysis.Result) *analysis.GroupFigures {
		return cmp.Or(result.Groups[group], &analysis.GroupFigures{})
	}
	for _, figure := range comparedFigures {
		latency := r.measure(group+" "+figure+" p99", func(result *analysis.Result) float64 {
			return float64(getGroup(result).Get(figure).P99)
		})
		baseline := getMedian(latency.Without)
		latency.judge(min(max(baseline*maxLatencyRatio, baseline+latencyToleranceMilliseconds), math.MaxFloat32))
		// An infinite baseline gives no limit.
		latency.Passed = latency.Passed && !stats.Milliseconds(baseline).IsInfinite()
		measurements = append(measurements, latency)
	}
	refusals := r.measure(group+" refusals", func(result *analysis.Result) float64 {
		return float64(getGroup(result).RefusedChangeCount)
	})
	losses := r.measure(group+" lost packets", func(result *analysis.Result) float64 {
		return float64(getGroup(result).LostPacketCount - getGroup(result).ExcusedLossCount)
	})
	// One refusal or loss in any run is too many.
	refusals.Passed = slices.Max(refusals.With) == 0
	losses.Passed = slices.Max(losses.With) == 0
	return append(measurements, refusals, losses)
}

func (r Runs) measure(name string, getValue func(*analysis.Result) float64) Measurement {
	measurement := Measurement{Name: name}
	for _, result := range r.Without {
		measurement.Without = append(measurement.Without, getValue(result))
	}
	for _, result := range r.With {
		measurement.With = append(measurement.With, getValue(result))
	}
	return measurement
}

func (m *Measurement) judge(limit float64) {
	m.Limit = limit
	m.Passed = getMedian(m.With) <= limit
}

// getMedian returns the higher of the two middle values if their number is even.
func getMedian(values []float64) float64 { return slices.Sorted(slices.Values(values))[len(values)/2] }

func getPeakMemory(result *analysis.Result, role inventory.Role) float64 {
	for _, resources := range result.Resources {
		if resources.Role == string(role) {
			return resources.PeakProcessMegabytes
		}
	}
	return 0
}

func listRunFailures(kind string, results []*analysis.Result) (failures []string) {
	for index, result := range results {
		reasons := slices.Concat(result.InvalidReasons, result.MissedPromises)
		if result.ViolationCount > 0 {
			reasons = append(reasons, fmt.Sprintf("%d violations", result.ViolationCount))
		}
		for _, reason := range reasons {
			failures = append(failures, fmt.Sprintf("%s-%d: %s", kind, index+1, reason))
		}
	}
	return failures
}
