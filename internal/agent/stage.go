package agent

import (
	"sync"
	"sync/atomic"

	"fathom.example/fathom/internal/agent/guest"
)

const (
	// fullBatchSize is the number of packets from which another CPU saves more time than waking it costs.
	fullBatchSize    = 64
	stageQueueLength = 8
)

var batchPool = sync.Pool{New: func() any { return new(guest.Batch) }}

// stage is the second half of one direction of an attachment. A full batch, which indicates a backlog, is processed
// on the stage's goroutine while the caller prepares the next. Any other is processed by the caller, without delay.
type stage struct {
	process      func(*guest.Batch)
	queue        chan *guest.Batch
	pendingCount atomic.Int32
	stopped      chan struct{}
}

func startStage(process func(*guest.Batch)) *stage {
	s := &stage{process: process, queue: make(chan *guest.Batch, stageQueueLength), stopped: make(chan struct{})}
	go s.run()
	return s
}

func (s *stage) run() {
	for {
		select {
		case batch := <-s.queue:
			s.processAndRelease(batch)
			s.pendingCount.Add(-1)
		case <-s.stopped:
			return
		}
	}
}

// submit takes a batch from batchPool. The batches of one caller are processed in order.
func (s *stage) submit(batch *guest.Batch) {
	if len(batch.Packets) < fullBatchSize && s.pendingCount.Load() == 0 {
		s.processAndRelease(batch)
		return
	}
	s.pendingCount.Add(1)
	select {
	case s.queue <- batch:
	case <-s.stopped:
	}
}

func (s *stage) processAndRelease(batch *guest.Batch) {
	if len(batch.Packets) > 0 {
		s.process(batch)
	}
	batch.Reset()
	batchPool.Put(batch)
}

func (s *stage) stop() { close(s.stopped) }
