package worker

import (
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

// timedSource has a backlog until endsAt, whose batches take batchDuration each.
type timedSource struct {
	endsAt        time.Time
	batchDuration time.Duration
}

func (s timedSource) ReadBatch(*struct{}) (byteCount int, isDrained bool) {
	return 0, !time.Now().Before(s.endsAt)
}

func (s timedSource) ProcessBatch(*struct{}, Turn) { time.Sleep(s.batchDuration) }

func TestSlowQueueHoldsNoCoreOfOthers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		scheduler := NewScheduler(2)
		serveBacklog := func(duration, batchDuration time.Duration) {
			queue := &Queue[struct{}]{
				scheduler: scheduler, source: timedSource{time.Now().Add(duration), batchDuration},
				buffers: &sync.Pool{New: func() any { return new(struct{}) }},
			}
			queue.serveBacklog(batchSize{}, make(chan struct{}, 1), 0)
		}
		var slowQueues sync.WaitGroup
		defer slowQueues.Wait()
		for range 3 {
			slowQueues.Go(func() { serveBacklog(time.Minute, time.Second) })
		}
		time.Sleep(10*time.Second + time.Millisecond)
		startedAt := time.Now()
		serveBacklog(10*time.Millisecond, time.Millisecond)
		require.Equal(t, 10*time.Millisecond, time.Since(startedAt))
	})
}
