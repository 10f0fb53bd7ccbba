package admission

import (
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

// fillQueue pushes items whose value is the tenant's name, and returns how many were admitted.
func fillQueue(queue *Queue[string], tenant string, cost int) (count int) {
	for queue.Push(tenant, cost, tenant) {
		count++
	}
	return count
}

func popAll[T any](queue *Queue[T]) (values []T) {
	for value, ok := queue.Pop(); ok; value, ok = queue.Pop() {
		values = append(values, value)
	}
	return values
}

func TestBacklogDelaysAnotherTenantByOneQuantum(t *testing.T) {
	queue := NewQueue[string](QueueLimits{TenantCost: 1000, SharedCost: 4000, ActiveCost: 4000})
	require.Equal(t, 1000, fillQueue(queue, "flood", 1))
	require.True(t, queue.Push("small", 1, "small"))
	order := popAll(queue)
	require.Len(t, order, 1001)
	require.Equal(t, quantum, slices.Index(order, "small"))
	require.Zero(t, queue.Cost())
}

func TestFullQueueAdmitsOnlyTenantsBelowAnEqualShare(t *testing.T) {
	queue := NewQueue[string](QueueLimits{TenantCost: 100, SharedCost: 200, ActiveCost: 100})
	require.Equal(t, 100, fillQueue(queue, "first", 1))
	require.Equal(t, 100, fillQueue(queue, "second", 1))
	require.Equal(t, 200/3, fillQueue(queue, "third", 1))
	require.Equal(t, 1, fillQueue(queue, "large", 120), "a tenant's only item is exempt from its limits")
	for index := range 100 {
		fillQueue(queue, fmt.Sprint(index), 1)
	}
	require.Equal(t, 400, queue.Cost())
}

func TestActiveTenantIsPassedOverUntilFinish(t *testing.T) {
	queue := NewQueue[int](QueueLimits{TenantCost: 1000, SharedCost: 1000, ActiveCost: 100})
	queue.Push("large", 100, 1)
	queue.Push("large", 100, 2)
	require.Equal(t, []int{1}, popAll(queue))
	queue.Push("small", 1, 3)
	require.Equal(t, []int{3}, popAll(queue))
	queue.Finish("large", 100)
	require.Equal(t, []int{2}, popAll(queue))
	queue.Finish("large", 100)
	queue.Finish("small", 1)
	require.Empty(t, queue.tenants)
}
