package raftnode

import (
	"cmp"
	"slices"

	shardv1 "fathom.example/fathom/api/fathom/shard/v1"
)

const (
	// A write costs each replica replicaCostFactor times what it costs its leader in addition.
	replicaCostFactor = 1.5
	// A leader moves only if the two members' costs then still differ by spreadTolerance times a member's mean cost of
	// leading. Further moves then go below finalSpreadTolerance, so that the variation of a steady load causes none.
	spreadTolerance      = 0.4
	finalSpreadTolerance = 0.1
)

// placeLeaders prefers each shard's replica on the member that leads the most shards, because the shards of one leader
// share its packets and fsyncs, unless the load needs more members. A member's return moves no leader. See load.go.
func (b balancer) placeLeaders() {
	if b.view.isSpread {
		b.spreadLeaders()
		return
	}
	for _, placement := range b.membership.Placements {
		placement.LeaderId = slices.MaxFunc(placement.ReplicaIds, func(first, second uint64) int {
			return b.view.compareLeaders(getMemberID(first), getMemberID(second))
		})
	}
}

// compareLeaders puts slow members last, and orders the others by the number of shards that they lead. The lower ID wins a tie.
func (v *clusterView) compareLeaders(firstID, secondID uint64) int {
	getRank := func(member memberView) int {
		if member.isSlow {
			return member.ledCount - MaxShardCount - 1
		}
		return member.ledCount
	}
	return cmp.Or(cmp.Compare(getRank(v.members[firstID]), getRank(v.members[secondID])), cmp.Compare(secondID, firstID))
}

// spreadLeaders evens out the members' costs with few moves. A cost is in bytes of log per second.
func (b balancer) spreadLeaders() {
	costs := map[uint64]float64{}
	var totalRate float64
	getRate := func(shardIndex int) float64 { return float64(b.view.shards[shardIndex].report.GetLogBytesPerSecond()) }
	for shardIndex, placement := range b.membership.Placements {
		// A shard that has left its preferred leader stays with the new one.
		if leaderID := findReplicaID(placement.ReplicaIds, b.view.shards[shardIndex].leaderID); leaderID != 0 &&
			!b.view.members[getMemberID(placement.LeaderId)].canReceiveLoad() {
			placement.LeaderId = leaderID
		}
		totalRate += getRate(shardIndex)
		costs[getMemberID(placement.LeaderId)] += getRate(shardIndex)
		for _, id := range placement.ReplicaIds {
			costs[getMemberID(id)] += replicaCostFactor * getRate(shardIndex)
		}
	}
	meanCost := totalRate / float64(len(b.membership.Members))
	// Each move lowers the sum of the squares of the costs by twice its gain, so the loop ends.
	for tolerance := spreadTolerance * meanCost; ; tolerance = finalSpreadTolerance * meanCost {
		var moved *shardv1.Placement
		var movedRate, bestGain float64
		var successorID uint64
		// The system shard stays, because its leader runs the balancer.
		for shardIndex := systemShard + 1; shardIndex < len(b.membership.Placements); shardIndex++ {
			placement, rate := b.membership.Placements[shardIndex], getRate(shardIndex)
			for _, id := range placement.ReplicaIds {
				gain := rate * (costs[getMemberID(placement.LeaderId)] - costs[getMemberID(id)] - rate - tolerance)
				if gain > bestGain && b.view.members[getMemberID(id)].canReceiveLoad() && !isJoining(placement, id) {
					moved, movedRate, successorID, bestGain = placement, rate, id, gain
				}
			}
		}
		if moved == nil {
			return
		}
		costs[getMemberID(moved.LeaderId)] -= movedRate
		costs[getMemberID(successorID)] += movedRate
		moved.LeaderId = successorID
	}
}
