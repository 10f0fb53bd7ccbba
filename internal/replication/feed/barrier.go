package feed

import (
	"context"
	"slices"
	"time"

	feedv1 "fathom.example/fathom/api/fathom/feed/v1"
	"fathom.example/fathom/internal/model"
)

// barrierRetryInterval is the time after which a barrier is also sent to the next controller.
const barrierRetryInterval = 100 * time.Millisecond

// barrierWait is one call of ReadBarrier.
type barrierWait struct {
	// id is above that of every request that was sent before the call.
	id uint64
	// positions holds the results so far, and pendingShards the shards without one.
	positions     model.Positions
	pendingShards []int
	attemptCount  int
	retryAt       time.Duration
}

// ReadBarrier returns once the sink holds everything that was committed before the call, except in the
// tenant shards that it returns, which lack a quorum. While the system shard lacks one, it blocks until ctx ends.
func (s *Subscriber) ReadBarrier(ctx context.Context) (unreadShards []int, err error) {
	wait := barrierWait{id: s.lastBarrierID.Add(1)}
	err = s.changed.WaitUntil(ctx, func() bool {
		s.mutex.Lock()
		defer s.mutex.Unlock()
		if !s.applier.isEpochInstalled() {
			return false
		}
		s.collectBarrierResults(&wait)
		if s.clock >= wait.retryAt {
			s.sendBarriers(&wait)
		}
		isAwaited := func(shard int) bool {
			return shard == model.SystemShard || len(s.selector.listFreshControllers(s.clock, shard)) > 0
		}
		return !slices.ContainsFunc(wait.pendingShards, isAwaited) && s.applier.applied.Covers(wait.positions)
	})
	return wait.pendingShards, err
}

// collectBarrierResults also takes the results of later calls, whose reads began after this one's call as well.
func (s *Subscriber) collectBarrierResults(wait *barrierWait) {
	if wait.positions.Indexes == nil || wait.positions.Epoch != s.applier.epoch {
		wait.positions = model.Positions{Epoch: s.applier.epoch, Indexes: make([]uint64, len(s.applier.shards))}
		wait.pendingShards = nil
		for shard := range s.applier.shards {
			wait.pendingShards = append(wait.pendingShards, shard)
		}
	}
	wait.pendingShards = slices.DeleteFunc(wait.pendingShards, func(shard int) bool {
		result := s.barrierResults[uint32(shard)]
		if result.GetId() < wait.id || result.Epoch != wait.positions.Epoch {
			return false
		}
		wait.positions.Indexes[shard] = result.Index
		return true
	})
}

// sendBarriers asks each shard's source first, because that is known to deliver, and then the other controllers.
func (s *Subscriber) sendBarriers(wait *barrierWait) {
	for _, shard := range wait.pendingShards {
		controllers := s.selector.listFreshControllers(s.clock, shard)
		if len(controllers) == 0 {
			continue
		}
		firstIndex := max(0, slices.Index(controllers, s.selector.assignments[shard].source))
		controllers[(firstIndex+wait.attemptCount)%len(controllers)].Send(func(request *feedv1.Request) {
			request.Barriers = append(request.Barriers, &feedv1.Barrier{Id: wait.id, Shard: uint32(shard)})
		})
	}
	wait.attemptCount++
	wait.retryAt = s.clock + s.ExtendTimeout(barrierRetryInterval)
}
