package raftnode

import (
	"cmp"
	"slices"

	shardv1 "fathom.example/fathom/api/fathom/shard/v1"
)

// The shards of one leader share its packets and fsyncs, so a cluster uses as few leaders as it can until its load, in
// log bytes per second, exceeds minSpreadLoad. It returns to that below two thirds of it. See journal/shared-rounds.md.
const defaultMinSpreadLoad = 1536 << 10

// placeLeaders chooses the preferred leaders.
func (b balancer) placeLeaders() {
	var load uint64
	for _, shard := range b.view.shards {
		load += shard.report.GetBytesPerSecond()
	}
	switch {
	case load < b.minSpreadLoad*2/3:
		b.colocateLeaders()
	case load > b.minSpreadLoad:
		for b.moveOneLeader() {
		}
	}
}

// colocateLeaders prefers each shard's replica on the healthy member with the lowest ID.
func (b balancer) colocateLeaders() {
	for _, placement := range b.membership.Placements {
		healthyIDs := slices.DeleteFunc(slices.Clone(placement.ReplicaIds), func(id uint64) bool {
			member := b.view.members[getMemberID(id)]
			return member.isLost || member.isImpaired
		})
		if len(healthyIDs) > 0 {
			placement.LeaderId = slices.MinFunc(healthyIDs, func(a, b uint64) int {
				return cmp.Compare(getMemberID(a), getMemberID(b))
			})
		}
	}
}

// moveOneLeader changes the preferred leader whose move lowers the sum of the squared leader loads most. It returns
// false if no move gains enough.
func (b balancer) moveOneLeader() bool {
	loads := map[uint64]float64{}
	measuredLoad := 0.0
	for shardIndex, placement := range b.membership.Placements {
		loads[getMemberID(placement.LeaderId)] += b.getWeight(shardIndex)
		measuredLoad += b.getWeight(shardIndex) - idleShardWeight
	}
	// A smaller gain could be the result of noise.
	minGain := idleShardWeight/2 + loadTolerance*measuredLoad/float64(len(b.membership.Members))
	var best *shardv1.Placement
	var bestID uint64
	var bestGain float64
	for shardIndex, placement := range b.membership.Placements {
		weight := b.getWeight(shardIndex)
		for _, id := range placement.ReplicaIds {
			gain := loads[getMemberID(placement.LeaderId)] - loads[getMemberID(id)] - weight
			target := b.view.members[getMemberID(id)]
			if gain > minGain && gain*weight > bestGain && target.isAvailable && !target.isImpaired {
				best = placement
				bestID = id
				bestGain = gain * weight
			}
		}
	}
	if best != nil {
		best.LeaderId = bestID
	}
	return best != nil
}
