package frontend

import (
	"sync"
	"time"
)

// maxQueuedCallCount is the queue length from which enqueueCall waits until the queue has run.
const maxQueuedCallCount = 1024

// callQueue runs the core calls of all connections in order, many per acquisition of the replica's
// lock. The feed thus never waits behind thousands of goroutines, and they do not each wait for
// a turn between its batches. See journal/reconnect-storm.md.
type callQueue struct {
	// callLocked runs its argument with the lock held.
	callLocked func(func(now time.Duration))

	mutex sync.Mutex
	calls []func(now time.Duration)
}

// enqueueCall may return before call has run. The goroutine that finds the queue empty runs it.
func (q *callQueue) enqueueCall(call func(now time.Duration)) {
	q.mutex.Lock()
	q.calls = append(q.calls, call)
	callCount := len(q.calls)
	q.mutex.Unlock()
	if callCount == 1 || callCount >= maxQueuedCallCount {
		q.callLocked(q.runCalls)
	}
}

// callAndWait returns after call has run.
func (q *callQueue) callAndWait(call func(now time.Duration)) {
	done := make(chan struct{})
	q.enqueueCall(func(now time.Duration) {
		call(now)
		close(done)
	})
	<-done
}

func (q *callQueue) runCalls(now time.Duration) {
	q.mutex.Lock()
	calls := q.calls
	q.calls = nil
	q.mutex.Unlock()
	for _, call := range calls {
		call(now)
	}
}
