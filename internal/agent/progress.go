package agent

import (
	"sync/atomic"
	"time"

	"fathom.example/fathom/internal/agent/conntrack"
)

// frameQueue is the part of a device.Socket that a readProgress uses.
type frameQueue interface {
	InspectQueue() (isEmpty bool, dropCount uint64)
}

// readProgress knows for which period all frames of a guest have been forwarded. It is safe for concurrent use.
type readProgress struct {
	queue    frameQueue
	openedAt time.Time
	// batchCount is the number of batches that are being read or processed.
	batchCount atomic.Int32
	dropCount  atomic.Uint64
	// No frame was dropped after droppedAt, and all that preceded drainedAt have been processed. Both are relative to openedAt.
	droppedAt, drainedAt atomic.Int64
	// firstFrameAt is relative to openedAt too, and 0 while the guest may still be running on another host.
	firstFrameAt atomic.Int64
}

// beginBatch precedes a read, and returns its time.
func (p *readProgress) beginBatch() time.Duration {
	p.batchCount.Add(1)
	return time.Since(p.openedAt)
}

// endBatch follows the processing of the frames of a read.
func (p *readProgress) endBatch() { p.batchCount.Add(-1) }

// recordFrames is for a read at readAt that returned frames.
func (p *readProgress) recordFrames(readAt time.Duration) {
	if p.firstFrameAt.Load() == 0 {
		p.firstFrameAt.Store(int64(readAt))
	}
}

// recordDrain is for a read at readAt that emptied the queue, once its batch and all earlier ones have been processed.
func (p *readProgress) recordDrain(readAt time.Duration) { p.drainedAt.Store(int64(readAt)) }

// getObservation dates the queue's drops since the last call to now.
func (p *readProgress) getObservation() conntrack.Observation {
	isEmpty, dropCount := p.queue.InspectQueue()
	isIdle := isEmpty && p.batchCount.Load() == 0
	now := time.Since(p.openedAt)
	if dropCount != p.dropCount.Load() {
		p.droppedAt.Store(int64(now))
		p.dropCount.Store(dropCount)
	}
	firstFrameAt := p.firstFrameAt.Load()
	if firstFrameAt == 0 {
		return conntrack.Observation{}
	}
	observed := conntrack.Observation{StartAge: now - time.Duration(max(firstFrameAt, p.droppedAt.Load()))}
	if !isIdle {
		observed.EndAge = now - time.Duration(p.drainedAt.Load())
	}
	return observed
}
