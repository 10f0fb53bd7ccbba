// Package admission shares a controller's capacity between tenants.
package admission

import "container/list"

// quantum is the cost that a tenant may dequeue in one round.
const quantum = 64

// QueueLimits bounds a Queue, in the unit of the items' cost.
type QueueLimits struct {
	// TenantCost bounds one tenant's items.
	TenantCost int
	// SharedCost is the total above which only tenants below an equal share of
	// it are admitted. The total never exceeds twice this.
	SharedCost int
}

type queuedItem[T any] struct {
	value T
	cost  int
}

type tenantQueue[T any] struct {
	name    string
	items   []queuedItem[T]
	cost    int
	deficit int
}

// Queue is a bounded queue that serves tenants by deficit round robin, so a
// tenant's delay does not depend on the backlog of others. It is not safe for concurrent use.
type Queue[T any] struct {
	limits  QueueLimits
	tenants map[string]*tenantQueue[T]
	// rotation holds each *tenantQueue[T] of tenants, in order of service.
	rotation list.List
	cost     int
}

// NewQueue returns an empty queue.
func NewQueue[T any](limits QueueLimits) *Queue[T] {
	return &Queue[T]{limits: limits, tenants: map[string]*tenantQueue[T]{}}
}

// Cost returns the total cost of the queued items.
func (q *Queue[T]) Cost() int { return q.cost }

// Push adds an item with a positive cost, or returns false if a limit forbids it.
// A tenant's only item is exempt from the tenant's limits.
func (q *Queue[T]) Push(tenant string, cost int, value T) bool {
	if q.cost+cost > 2*q.limits.SharedCost {
		return false
	}
	queue := q.tenants[tenant]
	switch {
	case queue == nil:
		queue = &tenantQueue[T]{name: tenant, deficit: quantum}
		q.tenants[tenant] = queue
		q.rotation.PushBack(queue)
	case queue.cost+cost > q.limits.TenantCost,
		q.cost+cost > q.limits.SharedCost && queue.cost+cost > q.limits.SharedCost/len(q.tenants):
		return false
	}
	queue.items = append(queue.items, queuedItem[T]{value, cost})
	queue.cost += cost
	q.cost += cost
	return true
}

// Pop removes the next item. ok is false if the queue is empty.
func (q *Queue[T]) Pop() (value T, ok bool) {
	for element := q.rotation.Front(); element != nil; element = q.rotation.Front() {
		queue := element.Value.(*tenantQueue[T])
		item := queue.items[0]
		if item.cost > queue.deficit {
			queue.deficit += quantum
			q.rotation.MoveToBack(element)
			continue
		}
		queue.items[0], queue.items = queuedItem[T]{}, queue.items[1:]
		queue.deficit -= item.cost
		queue.cost -= item.cost
		q.cost -= item.cost
		if len(queue.items) == 0 {
			q.rotation.Remove(element)
			delete(q.tenants, queue.name)
		}
		return item.value, true
	}
	return value, false
}
