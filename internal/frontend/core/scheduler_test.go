package core

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestManyBusyTenantsDoNotStarveHeartbeatsOrSessionStarts(t *testing.T) {
	const tenantCount, stepCount = 1000, 12_000
	config := DefaultConfig()
	var stopwatch time.Duration
	config.ReadStopwatch = func() time.Duration {
		stopwatch += frameCost
		return stopwatch
	}
	s := newScheduler(config)
	s.enqueueJob(sessionQueueID, classPorts, nil)
	for index := range uint64(tenantCount) {
		s.enqueueJob(256+index, classFlows, nil)
	}
	stepCounts := map[uint64]int{}
	for range stepCount {
		queue, next := s.startStep()
		stepCounts[queue.id]++
		s.enqueueTask(queue.id, next)
		s.finishStep(queue, 0)
	}
	require.Greater(t, stepCounts[sessionQueueID], stepCount/5)
	require.Len(t, stepCounts, tenantCount+1)
}
