package raftnode

import (
	"fmt"
	"maps"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	shardv1 "fathom.example/fathom/api/fathom/shard/v1"
)

// newTestBalancer returns the balancer of five members, which hold every shard.
func newTestBalancer(shardCount, zoneCount int) balancer {
	b := balancer{
		membership:   &shardv1.Membership{Version: 1},
		replicaCount: DefaultReplicaCount,
		view:         &clusterView{members: map[uint64]memberView{}, shards: make([]shardView, shardCount)},
	}
	b.addMembers(DefaultReplicaCount, zoneCount)
	makePlacementsExplicit(b.membership, shardCount)
	for shardIndex := range b.view.shards {
		b.view.shards[shardIndex].report = new(shardv1.ShardReport)
	}
	return b
}

func (b balancer) addMembers(count, zoneCount int) {
	for range count {
		id := uint64(len(b.membership.Members) + 1)
		b.membership.Members = append(
			b.membership.Members,
			&shardv1.Member{Id: id, Zone: fmt.Sprint(id % uint64(zoneCount))},
		)
		b.view.members[id] = memberView{isResponsive: true, isAvailable: true}
	}
}

// converge completes each move at once, until the balancer changes nothing. It returns the number of replica moves.
func (b balancer) converge(t *testing.T) (moveCount int) {
	for range 1000 {
		for shardIndex, placement := range b.membership.Placements {
			moveCount += len(placement.LeavingIds)
			b.view.shards[shardIndex].report.Configuration = &shardv1.Configuration{
				MembershipVersion: placement.Version, VoterIds: slices.Clone(placement.ReplicaIds),
			}
		}
		previous := b.membership.CloneVT()
		b.updatePlacements()
		if b.membership.EqualVT(previous) {
			return moveCount
		}
		b.membership.Version++
	}
	t.Fatal("the balancer does not converge")
	return 0
}

func (b balancer) countLeaders() map[uint64]int {
	counts := map[uint64]int{}
	for _, placement := range b.membership.Placements {
		counts[getMemberID(placement.LeaderId)]++
	}
	return counts
}

func getSpread[Key comparable](counts map[Key]int) int {
	values := slices.Collect(maps.Values(counts))
	return slices.Max(values) - slices.Min(values)
}

func TestBalancerSpreadsOverMembersAndZones(t *testing.T) {
	const shardCount = 31
	for _, memberCount := range []int{6, 9, 15, 30} {
		b := newTestBalancer(shardCount, 3)
		b.addMembers(memberCount-DefaultReplicaCount, 3)
		moveCount := b.converge(t)
		replicaCounts := map[uint64]int{}
		for _, placement := range b.membership.Placements {
			zoneCounts := map[uint64]int{0: 0, 1: 0, 2: 0}
			for _, id := range placement.ReplicaIds {
				replicaCounts[getMemberID(id)]++
				zoneCounts[getMemberID(id)%3]++
			}
			require.Len(t, placement.ReplicaIds, DefaultReplicaCount)
			require.Equal(t, 1, getSpread(zoneCounts))
		}
		require.Len(t, replicaCounts, memberCount)
		require.LessOrEqual(t, getSpread(replicaCounts), 1, "%d members", memberCount)
		minMoveCount := shardCount * DefaultReplicaCount * (memberCount - DefaultReplicaCount) / memberCount
		require.LessOrEqual(t, moveCount, minMoveCount*5/4, "%d members", memberCount)
	}
}

func TestLeadersGatherOnTheMemberThatLeadsMost(t *testing.T) {
	b := newTestBalancer(30, 3)
	b.converge(t)
	require.Equal(t, map[uint64]int{1: 30}, b.countLeaders())
	for id, ledCount := range map[uint64]int{2: 4, 3: 13, 5: 13} {
		b.view.members[id] = memberView{isResponsive: true, isAvailable: true, ledCount: ledCount}
	}
	require.Zero(t, b.converge(t))
	require.Equal(t, map[uint64]int{3: 30}, b.countLeaders())
}

func TestMoveToALostMemberIsCanceled(t *testing.T) {
	b := newTestBalancer(7, 1)
	b.converge(t)
	b.addMembers(1, 1)
	b.updatePlacements()
	require.Equal(t, maxJoiningCount, b.countJoiningReplicas()[6])
	b.membership.Version++
	b.view.members[6] = memberView{isLost: true}
	b.updatePlacements()
	for _, placement := range b.membership.Placements {
		require.ElementsMatch(t, []uint64{1, 2, 3, 4, 5}, placement.ReplicaIds)
	}
}
