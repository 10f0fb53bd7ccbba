package agent

import (
	"sync"
	"sync/atomic"

	"fathom.example/fathom/internal/agent/guest"
)

const (
	// fullBatchSize is the number of packets from which another CPU saves more time than waking it costs.
	fullBatchSize = 64
	// The queue lengths are in batches. A full outbound queue leaves the guest's frames in its socket. A full inbound
	// queue drops packets, so it must hold a TCP window.
	outboundQueueLength = 8
	inboundQueueLength  = 256
)

var batchPool = sync.Pool{New: func() any { return new(guest.Batch) }}

// stage is the second half of one direction of an attachment. A full batch, which indicates a backlog, is processed
// on the stage's goroutine while the caller prepares the next. Any other is processed by the caller, without delay.
type stage struct {
	process      func(*guest.Batch)
	queue        chan *guest.Batch
	pendingCount atomic.Int32
	// mutex is held for reading while a batch is queued, and guards isStopped.
	mutex     sync.RWMutex
	isStopped bool
	finished  chan struct{}
}

func startStage(queueLength int, process func(*guest.Batch)) *stage {
	s := &stage{process: process, queue: make(chan *guest.Batch, queueLength), finished: make(chan struct{})}
	go s.run()
	return s
}

func (s *stage) run() {
	defer close(s.finished)
	for batch := range s.queue {
		s.processAndRelease(batch)
		s.pendingCount.Add(-1)
	}
}

// submit takes a batch from batchPool, and waits while the queue is full. The batches of one caller are processed in
// order.
func (s *stage) submit(batch *guest.Batch) {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	if !s.processInline(batch) {
		s.pendingCount.Add(1)
		s.queue <- batch
	}
}

// trySubmit is like submit, but discards the batch and returns false if the queue is full.
func (s *stage) trySubmit(batch *guest.Batch) bool {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	if s.processInline(batch) {
		return true
	}
	s.pendingCount.Add(1)
	select {
	case s.queue <- batch:
		return true
	default:
		s.pendingCount.Add(-1)
		releaseBatch(batch)
		return false
	}
}

func (s *stage) processInline(batch *guest.Batch) (isProcessed bool) {
	isProcessed = s.isStopped || len(batch.Packets) < fullBatchSize && s.pendingCount.Load() == 0
	if isProcessed {
		s.processAndRelease(batch)
	}
	return isProcessed
}

func (s *stage) processAndRelease(batch *guest.Batch) {
	if len(batch.Packets) > 0 {
		s.process(batch)
	}
	releaseBatch(batch)
}

func releaseBatch(batch *guest.Batch) {
	batch.Reset()
	batchPool.Put(batch)
}

// stop returns when the queued batches have been processed.
func (s *stage) stop() {
	s.mutex.Lock()
	s.isStopped = true
	close(s.queue)
	s.mutex.Unlock()
	<-s.finished
}
