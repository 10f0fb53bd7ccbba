package follower

import "fathom.example/fathom/internal/model"

// sizeStepCount is the number of steps in which sizeEstimator visits all shards.
const sizeStepCount = 30

// sizeEstimator follows the memory of a replica, without holding its lock for long.
type sizeEstimator struct {
	// byteCounts and measuredShards are indexed by shard.
	byteCounts     []int
	measuredShards []*model.Shard
	stepIndex      int
}

// updateEstimate visits the next shards of state and those that a snapshot has loaded, and returns the size of all in MiB.
// It calls yieldLock often, because a shard of a region has 33,000 tenants, and a waiting writer blocks the packets' readers.
func (e *sizeEstimator) updateEstimate(state *model.State, yieldLock func()) uint32 {
	if len(e.byteCounts) != len(state.Shards) {
		e.byteCounts = make([]int, len(state.Shards))
		e.measuredShards = make([]*model.Shard, len(state.Shards))
	}
	e.stepIndex = (e.stepIndex + 1) % sizeStepCount
	totalByteCount := 0
	for index, shard := range state.Shards {
		if shard != nil && (index%sizeStepCount == e.stepIndex || shard != e.measuredShards[index]) {
			e.measuredShards[index] = shard
			e.byteCounts[index] = shard.EstimateBytesInSteps(yieldLock)
		}
		totalByteCount += e.byteCounts[index]
	}
	return uint32(totalByteCount >> 20)
}
