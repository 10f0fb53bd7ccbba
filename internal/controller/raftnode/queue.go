package raftnode

import (
	"sync"

	"fathom.example/fathom/internal/base/notify"
)

// queue passes items from any goroutine to one consumer, which takes them in
// batches. push never blocks, so each producer bounds what it has outstanding.
type queue[T any] struct {
	// ready holds a token whenever items may be non-empty.
	ready chan struct{}

	mutex    sync.Mutex
	items    []T
	isClosed bool
}

func newQueue[T any]() *queue[T] { return &queue[T]{ready: make(chan struct{}, 1)} }

// push returns false, and drops items, if the queue is closed.
func (q *queue[T]) push(items ...T) bool {
	q.mutex.Lock()
	isOpen := !q.isClosed
	if isOpen {
		q.items = append(q.items, items...)
	}
	q.mutex.Unlock()
	notify.Wake(q.ready)
	return isOpen
}

// take returns all queued items. The queue reuses previous, the last result.
func (q *queue[T]) take(previous []T) []T {
	clear(previous)
	q.mutex.Lock()
	defer q.mutex.Unlock()
	items := q.items
	q.items = previous[:0]
	return items
}

// close refuses further items and returns the remaining ones.
func (q *queue[T]) close() []T {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	items := q.items
	q.items = nil
	q.isClosed = true
	return items
}
