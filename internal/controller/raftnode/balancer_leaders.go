package raftnode

import (
	"cmp"
	"slices"
)

// placeLeaders prefers each shard's replica on the member that leads the most shards, because the shards of one leader
// share its packets and fsyncs. Neither load nor a member's return moves a leader. See journal/decisions/stable-leaders.md.
func (b balancer) placeLeaders() {
	for _, placement := range b.membership.Placements {
		placement.LeaderId = slices.MaxFunc(placement.ReplicaIds, func(first, second uint64) int {
			return b.view.compareLeaders(getMemberID(first), getMemberID(second))
		})
	}
}

// compareLeaders orders members by the number of shards that they lead. The lower ID wins a tie.
func (v *clusterView) compareLeaders(firstID, secondID uint64) int {
	return cmp.Or(cmp.Compare(v.members[firstID].ledCount, v.members[secondID].ledCount), cmp.Compare(secondID, firstID))
}
