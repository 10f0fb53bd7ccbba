// Package fairqueue orders the work of several tenants, so that one tenant's delay does not depend on another's backlog.
package fairqueue

import "iter"

// maxUnusedCount bounds Queue.unused.
const maxUnusedCount = 256

type item[T any] struct {
	value T
	cost  int
}

type tenantQueue[T any] struct {
	name  string
	items []item[T]
	// firstItem backs items until that grows.
	firstItem [1]item[T]
	// credit is negative while the tenant repays an item that cost more than it had.
	credit int
}

// Queue serves tenants by surplus round robin. The zero value is empty. It is not safe for concurrent use.
type Queue[T any] struct {
	tenants map[string]*tenantQueue[T]
	// rotation has the values of tenants, in order of service.
	rotation []*tenantQueue[T]
	length   int
	// unused has empty queues for reuse, because most tenants have only one value at a time.
	unused []*tenantQueue[T]
}

// Len returns the number of queued values.
func (q *Queue[T]) Len() int { return q.length }

// Push adds a value with a positive cost.
func (q *Queue[T]) Push(tenant string, cost int, value T) {
	queue := q.tenants[tenant]
	if queue == nil {
		if q.tenants == nil {
			q.tenants = map[string]*tenantQueue[T]{}
		}
		if last := len(q.unused) - 1; last >= 0 {
			queue, q.unused = q.unused[last], q.unused[:last]
		} else {
			queue = new(tenantQueue[T])
		}
		queue.name, queue.items = tenant, queue.firstItem[:0]
		q.tenants[tenant] = queue
		q.rotation = append(q.rotation, queue)
	}
	queue.items = append(queue.items, item[T]{value, cost})
	q.length++
}

// PeekOldest returns the first queued value of a tenant.
func (q *Queue[T]) PeekOldest(tenant string) (value T, ok bool) {
	if queue := q.tenants[tenant]; queue != nil {
		return queue.items[0].value, true
	}
	return value, false
}

// PopRound gives each tenant quantum more credit, and removes and yields its values while it has any.
// If the caller stops early, the next round starts with the next tenant. The caller must not push meanwhile.
func (q *Queue[T]) PopRound(quantum int) iter.Seq[T] {
	return func(yield func(T) bool) {
		for range len(q.rotation) {
			queue := q.rotation[0]
			q.rotation[0] = nil
			q.rotation = q.rotation[1:]
			queue.credit = min(queue.credit, 0) + quantum
			shouldContinue := true
			for shouldContinue && queue.credit > 0 && len(queue.items) > 0 {
				next := queue.items[0]
				queue.items[0] = item[T]{}
				queue.items = queue.items[1:]
				queue.credit -= next.cost
				q.length--
				shouldContinue = yield(next.value)
			}
			if len(queue.items) > 0 {
				q.rotation = append(q.rotation, queue)
			} else {
				delete(q.tenants, queue.name)
				if *queue = (tenantQueue[T]{}); len(q.unused) < maxUnusedCount {
					q.unused = append(q.unused, queue)
				}
			}
			if !shouldContinue {
				return
			}
		}
	}
}
