package analysis

import (
	"fmt"
	"maps"
	"slices"
	"time"

	"fathom.example/fathom/internal/harness/bench/record"
	"fathom.example/fathom/internal/harness/bench/stats"
	"fathom.example/fathom/internal/harness/bench/workload"
	"fathom.example/fathom/internal/harness/checker"
)

// Promises holds the promised p99 by figure name. A boot includes a write and a round trip, so those have the same limit.
var Promises = map[string]stats.Milliseconds{
	FigureBoot: 1000, FigureRevocation: 2000, FigureVersion: 2000, FigureRoundTrip: 1000, FigureWrite: 1000,
	FigureInForce: stats.ToMilliseconds(checker.PromisedWaitLatency), FigurePublicAddress: 1000,
}

// A run is invalid beyond these limits.
const (
	maxLatenessMilliseconds = 20
	maxLatePacketShare      = 0.01
	// minOffloadedFraction is the least part of the planned offloaded revocations that must have been direct.
	minOffloadedFraction = 0.8
)

// minWindowSamples is the number of samples from which a 10 s window is judged.
const minWindowSamples = 100

// allTenants is the group of all samples.
const allTenants = ""

// judge sets the verdict fields of the result.
func (r *Result) judge(run *record.Run, groups map[string]figureSeries) {
	r.LatePacketShare = measureLatePackets(run)
	r.InvalidReasons = r.findInvalidReasons(run)
	r.MissedPromises = r.findMissedPromises(run, groups)
	r.Passed = r.ViolationCount == 0 && len(r.InvalidReasons) == 0 && len(r.MissedPromises) == 0
}

// measureLatePackets leaves out the periods in which a fault, not the generator, delays a simulator.
func measureLatePackets(run *record.Run) float64 {
	faults := run.ListFaults()
	var lateCount, sentCount int64
	for _, sample := range run.Fleet {
		isExcused := slices.ContainsFunc(faults, func(fault record.Fault) bool {
			return fault.Role == workload.RoleSimhost && sample.Time > fault.StartTime-int64(3*time.Second) &&
				(fault.EndTime == 0 || sample.Time < fault.EndTime+int64(2*time.Second))
		})
		if sample.Time >= run.StartTime && !isExcused {
			lateCount += sample.LatePacketCount
			sentCount += sample.SentPacketCount
		}
	}
	return divide(lateCount, max(lateCount, sentCount))
}

func (r *Result) findInvalidReasons(run *record.Run) []string {
	reasons := append([]string{}, run.Failures...)
	require := func(condition bool, format string, arguments ...any) {
		if !condition {
			reasons = append(reasons, fmt.Sprintf(format, arguments...))
		}
	}
	require(r.Write.Count > 0 || r.DeliveryCount > 0, "the run has no samples")
	require(r.UnjudgedTenantCount == 0 && r.Exemptions[checker.ExemptUnknownState] == 0,
		"%d tenants have writes with an unknown outcome, and %d packets and calls were not judged",
		r.UnjudgedTenantCount, r.Exemptions[checker.ExemptUnknownState])
	for _, name := range FigureNames {
		count := r.Get(name).Count
		require(count > 0 || run.MinimumSamples[name] == 0 || len(r.ExcludedSamples[name]) == 0,
			"all samples of %s are excluded", name)
		for _, excludedCount := range r.ExcludedSamples[name] {
			count += excludedCount
		}
		require(count >= run.MinimumSamples[name], "%s has %d samples; expected at least %d", name, count,
			run.MinimumSamples[name])
	}
	require(run.Generator.LatenessP99Milliseconds <= maxLatenessMilliseconds,
		"the change generator was %.1f ms late at p99; the limit is %d ms", run.Generator.LatenessP99Milliseconds,
		maxLatenessMilliseconds)
	require(r.LatePacketShare <= maxLatePacketShare,
		"the simulators sent %.1f%% of packets more than 10 ms late; the limit is %.0f%%", 100*r.LatePacketShare,
		100*maxLatePacketShare)
	require(len(r.Faults) > 0 || run.Generator.UnansweredFlowCount == 0,
		"%d flows were not started, because their simulator did not answer", run.Generator.UnansweredFlowCount)
	mayRefuseWrites := len(r.Faults) > 0 || run.LatencyPromises != workload.LatencyPromises{}
	require(mayRefuseWrites || run.Generator.SkippedFlowCount == 0,
		"%d flows were not started, because their ports had not been created", run.Generator.SkippedFlowCount)
	// A fault may prevent offload.
	expectedCount := int(minOffloadedFraction * run.OffloadedShare * float64(r.Revocation.Count))
	require(len(r.Faults) > 0 || r.OffloadedRevocation.Count >= expectedCount,
		"%d of %d revocations were of offloaded flows; expected at least %d", r.OffloadedRevocation.Count,
		r.Revocation.Count, expectedCount)
	return reasons
}

// findMissedPromises applies each promise to each group, pooled and in its worst window. It adds the
// clock error to each p99 before it compares.
func (r *Result) findMissedPromises(run *record.Run, groups map[string]figureSeries) []string {
	missed := []string{}
	scope := run.LatencyPromises
	if scope.Disabled {
		return missed
	}
	judged := period{0, run.Duration}
	for _, window := range run.Windows {
		if window.Name == scope.Window {
			judged = period{window.Start, min(window.End, run.Duration)}
		}
	}
	for _, name := range FigureNames {
		limit, hasPromise := Promises[name]
		for _, group := range slices.Sorted(maps.Keys(groups)) {
			if !hasPromise || scope.Group != "" && scope.Group != group {
				continue
			}
			subject := name
			if group != allTenants {
				subject += " of group " + group
			}
			series := groups[group][name].SelectPeriod(judged.start, judged.end).ApplyAllowances()
			p99 := stats.GetPercentile(series.SortLatencies(), 99)
			worst := series.FindWorstWindow(judged.start, judged.end, minWindowSamples)
			if p99+r.ClockErrorMilliseconds > limit {
				missed = append(missed, fmt.Sprintf("%s has a p99 of %s; the promise is %s", subject, p99, limit))
			} else if worst.P99+r.ClockErrorMilliseconds > limit {
				missed = append(missed,
					fmt.Sprintf("%s has a p99 of %s in the 10 s from %s (%d samples); the promise is %s",
						subject, worst.P99, worst.Start, worst.Count, limit))
			} else if name == FigureInForce && group == scope.Group && series.GetMax() == stats.Infinite {
				missed = append(missed, subject+" has waits that never succeeded, and that no host's fault explains")
			}
		}
	}
	return missed
}
