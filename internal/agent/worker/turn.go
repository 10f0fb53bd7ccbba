package worker

import (
	"sync"
	"sync/atomic"
)

// Turn is the position of a batch in its queue. The zero value is always first.
type Turn struct {
	order  *batchOrder
	number uint64
}

// Wait returns when all earlier batches of the queue have been processed.
func (t Turn) Wait() {
	if t.order == nil || t.order.finishedCount.Load() == t.number {
		return
	}
	t.order.mutex.Lock()
	defer t.order.mutex.Unlock()
	for t.order.finishedCount.Load() != t.number {
		t.order.finished.Wait()
	}
}

func (t Turn) finish() {
	t.Wait()
	t.order.mutex.Lock()
	t.order.finishedCount.Add(1)
	t.order.mutex.Unlock()
	t.order.finished.Broadcast()
}

type batchOrder struct {
	mutex         sync.Mutex
	finished      sync.Cond
	finishedCount atomic.Uint64
}
