package analysis

import (
	"fmt"
	"slices"
	"time"

	"fathom.example/fathom/internal/harness/bench/record"
	"fathom.example/fathom/internal/harness/bench/stats"
	"fathom.example/fathom/internal/harness/bench/workload"
)

// Promises holds the promised p99 by figure name.
var Promises = map[string]stats.Milliseconds{FigureBoot: 1000, FigureRevocation: 2000, FigureVersion: 2000}

// A run is invalid beyond these limits.
const (
	maxLatenessMilliseconds = 20
	maxLatePacketShare      = 0.01
	// minOffloadedFraction is the least part of the planned offloaded revocations that must have been direct.
	minOffloadedFraction = 0.8
)

// judge sets the verdict fields of the result.
func (r *Result) judge(run *record.Run, series map[string]stats.Series) {
	r.LatePacketShare = measureLatePackets(run)
	r.InvalidReasons, r.MissedPromises = r.findInvalidReasons(run), r.findMissedPromises(run, series)
	r.Passed = r.ViolationCount == 0 && len(r.InvalidReasons) == 0 && len(r.MissedPromises) == 0
}

// measureLatePackets leaves out the periods in which a fault, not the generator, delays a simulator.
func measureLatePackets(run *record.Run) float64 {
	faults := slices.Concat(run.Faults, run.ExternalFaults)
	var lateCount, sentCount int64
	for _, sample := range run.Fleet {
		isExcused := slices.ContainsFunc(faults, func(fault record.Fault) bool {
			return fault.Role == workload.RoleSimhost && sample.Time > fault.StartTime-int64(3*time.Second) &&
				(fault.EndTime == 0 || sample.Time < fault.EndTime+int64(2*time.Second))
		})
		if sample.Time >= run.StartTime && !isExcused {
			lateCount, sentCount = lateCount+sample.LatePacketCount, sentCount+sample.SentPacketCount
		}
	}
	return divide(lateCount, sentCount)
}

func (r *Result) findInvalidReasons(run *record.Run) []string {
	reasons := append([]string{}, run.Failures...)
	require := func(condition bool, format string, arguments ...any) {
		if !condition {
			reasons = append(reasons, fmt.Sprintf(format, arguments...))
		}
	}
	require(r.Write.Count > 0 || r.DeliveryCount > 0, "the run has no samples")
	for _, name := range FigureNames {
		count := r.Get(name).Count
		require(count >= run.MinimumSamples[name], "%s has %d samples; expected at least %d", name, count, run.MinimumSamples[name])
	}
	require(run.Generator.LatenessP99Milliseconds <= maxLatenessMilliseconds,
		"the change generator was %.1f ms late at p99; the limit is %d ms", run.Generator.LatenessP99Milliseconds, maxLatenessMilliseconds)
	require(r.LatePacketShare <= maxLatePacketShare,
		"the simulators sent %.1f%% of packets more than 10 ms late; the limit is %.0f%%", 100*r.LatePacketShare, 100*maxLatePacketShare)
	// A fault may prevent offload.
	expectedCount := int(minOffloadedFraction * run.OffloadedShare * float64(r.Revocation.Count))
	require(len(r.Faults) > 0 || r.OffloadedRevocation.Count >= expectedCount,
		"%d of %d revocations were of offloaded flows; expected at least %d", r.OffloadedRevocation.Count, r.Revocation.Count, expectedCount)
	return reasons
}

// findMissedPromises adds the clock error to each p99 before it compares.
func (r *Result) findMissedPromises(run *record.Run, series map[string]stats.Series) []string {
	missed, scope := []string{}, run.LatencyPromises
	if scope.Disabled {
		return missed
	}
	if scope.Group != "" {
		series = selectGroup(series, run, scope.Group)
	}
	start, end := time.Duration(0), run.Duration
	for _, window := range run.Windows {
		if window.Name == scope.Window {
			start, end = window.Start, window.End
		}
	}
	for _, name := range FigureNames {
		if limit, ok := Promises[name]; ok {
			if p99 := stats.GetPercentile(series[name].SelectPeriod(start, end).SortLatencies(), 99); p99+r.ClockErrorMilliseconds > limit {
				missed = append(missed, fmt.Sprintf("%s has a p99 of %s; the promise is %s", name, p99, limit))
			}
		}
	}
	return missed
}
