package fairqueue

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestBacklogDoesNotDelayAnotherTenant(t *testing.T) {
	var queue Queue[string]
	for range 1000 {
		queue.Push("heavy", 5, "heavy")
	}
	queue.Push("light", 1, "light")
	require.Equal(t, []string{"heavy", "heavy", "light"}, slices.Collect(queue.PopRound(10)))
	require.Equal(t, 998, queue.Len())
	_, isQueued := queue.PeekOldest("light")
	require.False(t, isQueued)
}

func TestExpensiveValueIsServedAtOnceAndRepaidLater(t *testing.T) {
	var queue Queue[int]
	queue.Push("tenant", 30, 1)
	queue.Push("tenant", 1, 2)
	for _, expected := range [][]int{{1}, nil, nil, {2}} {
		require.Equal(t, expected, slices.Collect(queue.PopRound(10)))
	}
}

func TestInterruptedRoundContinuesWithTheNextTenant(t *testing.T) {
	var queue Queue[string]
	for _, tenant := range []string{"a", "a", "b"} {
		queue.Push(tenant, 1, tenant)
	}
	for range queue.PopRound(10) {
		break
	}
	require.Equal(t, []string{"b", "a"}, slices.Collect(queue.PopRound(10)))
}
