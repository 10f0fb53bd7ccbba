package link

import (
	"golang.org/x/sync/semaphore"

	feedv1 "fathom.example/fathom/api/fathom/feed/v1"
)

// The frames that have been read and not applied have at most maxQueuedWeight. That is 32 large frames, but enough small
// ones that the limit does not bound the rate of changes per call of the sink.
const (
	maxQueuedWeight    = 512
	maxFrameWeight     = 16
	bytesPerWeightUnit = 8 << 10
)

// frameQueue passes frames from the reader of a link to its handler.
type frameQueue struct {
	frames   chan queuedFrame
	capacity *semaphore.Weighted
}

type queuedFrame struct {
	*feedv1.Frame
	weight int64
}

func newFrameQueue() frameQueue {
	return frameQueue{make(chan queuedFrame, maxQueuedWeight), semaphore.NewWeighted(maxQueuedWeight)}
}

func weighFrame(frame *feedv1.Frame) queuedFrame {
	return queuedFrame{frame, int64(min(1+frame.SizeVT()/bytesPerWeightUnit, maxFrameWeight))}
}

// takeFrames returns first and the frames that are queued behind it.
func (q frameQueue) takeFrames(first queuedFrame) []*feedv1.Frame {
	frames, weight := []*feedv1.Frame{first.Frame}, first.weight
	for range len(q.frames) {
		next := <-q.frames
		frames, weight = append(frames, next.Frame), weight+next.weight
	}
	q.capacity.Release(weight)
	return frames
}
