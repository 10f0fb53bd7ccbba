package link

import (
	"testing"

	"github.com/stretchr/testify/require"

	feedv1 "fathom.example/fathom/api/fathom/feed/v1"
)

func TestFrameQueueHoldsManySmallFramesButFewLargeOnes(t *testing.T) {
	queue := newFrameQueue()
	for dataSize, expectedCount := range map[int]int{100: 512, 60 << 10: 64, 4 << 20: 32} {
		frame := &feedv1.Frame{Batches: []*feedv1.Batch{{Records: []*feedv1.Record{{Data: make([]byte, dataSize)}}}}}
		weighted := weighFrame(frame)
		for queue.capacity.TryAcquire(weighted.weight) {
			queue.frames <- weighted
		}
		require.Len(t, queue.takeFrames(<-queue.frames), expectedCount, "%d bytes", dataSize)
	}
}
