package waits

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestEvaluationsThatSkipAFrontendGetAShareOfACore(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var budget skipBudget
		// measureShare offers an evaluation of a new wait in every millisecond, and returns the share of the time that they take.
		measureShare := func(duration time.Duration) float64 {
			var evaluationTime time.Duration
			for start := time.Now(); time.Since(start) < duration; {
				startedAt := time.Now()
				isAllowed := budget.allowsEvaluation(startedAt)
				time.Sleep(time.Millisecond)
				if isAllowed {
					budget.chargeEvaluation(startedAt)
					evaluationTime += time.Millisecond
				}
			}
			return float64(evaluationTime) / float64(duration)
		}
		require.InDelta(t, 1, measureShare(100*time.Millisecond), 0, "the burst")
		require.InDelta(t, 0.1, measureShare(10*time.Second), 0.01)

		budget.chargeEvaluation(time.Now().Add(-time.Minute))
		require.False(t, budget.allowsEvaluation(time.Now()))
		require.True(t, budget.allowsEvaluation(time.Now().Add(-overBudgetSkipInterval)), "a wait that a stalled frontend delays")
		time.Sleep(skipBurst + time.Millisecond)
		require.True(t, budget.allowsEvaluation(time.Now()), "after the overload")
	})
}
