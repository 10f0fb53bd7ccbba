package admission

import (
	"math"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"fathom.example/fathom/test/knownissues"
)

func TestKnownIssueWriteLimitRenewsItselfBelowItsTarget(t *testing.T) {
	const shortLatency = targetLatency * 4 / 5
	// A backlog of one latency is what a stage holds that keeps up with its load.
	findLastLimit := func(hasStall bool) (limit float64) {
		current, now := stage{throughput: 1}, startTime
		if hasStall {
			require.False(t, math.IsInf(current.updateLimit((2*targetLatency).Seconds(), 2*targetLatency, targetLatency, now), 1))
		}
		for range 10 * overloadDuration / updateInterval {
			now = now.Add(updateInterval)
			limit = current.updateLimit(shortLatency.Seconds(), shortLatency, targetLatency, now)
		}
		return limit
	}
	require.Equal(t, math.Inf(1), findLastLimit(false))
	limit := findLastLimit(true)
	knownissues.ExpectFailure(t, func(t require.TestingT) { require.Equal(t, math.Inf(1), limit) })
}

func TestKnownIssueConcurrentSlowWritesAreAdmittedByTheirEstimate(t *testing.T) {
	const applyDuration, writeCount = 20 * time.Millisecond, 500
	measuredCost := WriteWork{OperationCount: 1, ApplyDuration: applyDuration, CPUDuration: applyDuration}.ComputeCost()
	// computeAdmittedDuration returns the shard's time for concurrent writes that follow a measured one.
	computeAdmittedDuration := func(estimatedCost time.Duration) (total time.Duration) {
		var controller Controller
		request := newWrite("acme", estimatedCost)
		ticket, err := controller.Admit(request, startTime)
		require.NoError(t, err)
		ticket.Finish(measuredCost, startTime)
		for range writeCount {
			if _, err := controller.Admit(request, startTime); err == nil {
				total += applyDuration
			}
		}
		return total
	}
	require.LessOrEqual(t, computeAdmittedDuration(measuredCost), maxShare)
	admittedDuration := computeAdmittedDuration(bootCost)
	knownissues.ExpectFailure(t, func(t require.TestingT) { require.LessOrEqual(t, admittedDuration, maxShare) })
}
