package feed

import (
	"context"
	"sync/atomic"

	"golang.org/x/sync/semaphore"

	feedv1 "fathom.example/fathom/api/fathom/feed/v1"
)

const (
	maxReadAheadBytes  = 8 << 20
	maxReadAheadFrames = 8192
)

type queuedFrame struct {
	frame *feedv1.Frame
	size  int64
}

// frameQueue holds the frames that were read and not yet applied. Reading ahead keeps the TCP
// window open while the sink waits for its lock, and makes the sink's backlog measurable.
type frameQueue struct {
	frames    chan queuedFrame
	room      *semaphore.Weighted
	byteCount atomic.Int64
}

func newFrameQueue() *frameQueue {
	return &frameQueue{frames: make(chan queuedFrame, maxReadAheadFrames), room: semaphore.NewWeighted(maxReadAheadBytes)}
}

// pushFrame blocks while the queue is full.
func (q *frameQueue) pushFrame(ctx context.Context, frame *feedv1.Frame) error {
	size := int64(min(frame.SizeVT(), maxReadAheadBytes))
	if err := q.room.Acquire(ctx, size); err != nil {
		return err
	}
	q.byteCount.Add(size)
	select {
	case q.frames <- queuedFrame{frame, size}:
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}

// popFrame blocks while the queue is empty, and returns nil once frames is closed and drained.
func (q *frameQueue) popFrame() *feedv1.Frame {
	queued := <-q.frames
	q.byteCount.Add(-queued.size)
	q.room.Release(queued.size)
	return queued.frame
}
