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
	// ActiveCost is the cost of a tenant's popped and unfinished items at which Pop passes over it.
	ActiveCost int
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
	// activeCost is that of the items that were popped and are not finished.
	activeCost int
	// turn is the element in Queue.rotation, or nil.
	turn *list.Element
}

// Queue is a bounded queue that serves tenants by deficit round robin, so a
// tenant's delay does not depend on the backlog of others. It is not safe for concurrent use.
type Queue[T any] struct {
	limits  QueueLimits
	tenants map[string]*tenantQueue[T]
	// rotation holds each *tenantQueue[T] that Pop may serve, in order of service.
	rotation list.List
	cost     int
}

// NewQueue returns an empty queue.
func NewQueue[T any](limits QueueLimits) *Queue[T] {
	return &Queue[T]{limits: limits, tenants: map[string]*tenantQueue[T]{}}
}

// Cost returns the total cost of the queued items.
func (q *Queue[T]) Cost() int { return q.cost }

// ListValues returns every queued value, including those that Pop would pass over.
func (q *Queue[T]) ListValues() (values []T) {
	for _, queue := range q.tenants {
		for _, item := range queue.items {
			values = append(values, item.value)
		}
	}
	return values
}

// Push adds an item with a positive cost, or returns false if a limit forbids it.
// A tenant's only item is exempt from the tenant's limits.
func (q *Queue[T]) Push(tenant string, cost int, value T) bool {
	if q.cost+cost > 2*q.limits.SharedCost {
		return false
	}
	queue := q.tenants[tenant]
	switch {
	case queue == nil:
		queue = &tenantQueue[T]{name: tenant}
		q.tenants[tenant] = queue
	case queue.cost == 0:
	case queue.cost+cost > q.limits.TenantCost,
		q.cost+cost > q.limits.SharedCost && queue.cost+cost > q.limits.SharedCost/len(q.tenants):
		return false
	}
	queue.items = append(queue.items, queuedItem[T]{value, cost})
	queue.cost += cost
	q.cost += cost
	q.updateRotation(queue)
	return true
}

// Finish reports that a popped item of tenant, with this cost, is no longer active.
func (q *Queue[T]) Finish(tenant string, cost int) {
	queue := q.tenants[tenant]
	queue.activeCost -= cost
	q.updateRotation(queue)
	if queue.activeCost == 0 && queue.cost == 0 {
		delete(q.tenants, tenant)
	}
}

func (q *Queue[T]) updateRotation(queue *tenantQueue[T]) {
	switch isServable := queue.cost > 0 && queue.activeCost < q.limits.ActiveCost; {
	case isServable && queue.turn == nil:
		queue.turn, queue.deficit = q.rotation.PushBack(queue), quantum
	case !isServable && queue.turn != nil:
		q.rotation.Remove(queue.turn)
		queue.turn = nil
	}
}

// Pop removes the next item, for which Finish must follow. ok is false if no tenant can be served.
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
		queue.activeCost += item.cost
		q.updateRotation(queue)
		return item.value, true
	}
	return value, false
}
