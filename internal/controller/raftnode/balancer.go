package raftnode

import (
	"cmp"
	"slices"

	shardv1 "fathom.example/fathom/api/fathom/shard/v1"
)

// maxJoiningCount bounds the replicas that one member receives at a time.
const maxJoiningCount = 2

// balancer changes the placements of a membership by one step. Replicas move only for their counts and zones.
// It has no I/O and no clock.
type balancer struct {
	// membership has explicit placements, and still the version of its predecessor.
	membership   *shardv1.Membership
	replicaCount int
	view         *clusterView
}

// move replaces the replica sourceID with a new one on the member targetID. Either may be 0.
type move struct {
	shardIndex int
	sourceID   uint64
	targetID   uint64
	// zoneGain and countGain are positive if the move spreads the shard over zones, or the replicas over members.
	zoneGain, countGain int
}

func compareMoves(a, b move) int {
	return cmp.Or(cmp.Compare(a.zoneGain, b.zoneGain), cmp.Compare(a.countGain, b.countGain))
}

func (b balancer) updatePlacements() {
	for shardIndex, placement := range b.membership.Placements {
		reported := b.view.shards[shardIndex].report.GetConfiguration()
		if matchesConfiguration(placement, reported) {
			placement.Configuration = reported
			placement.LeavingIds = nil
		}
		b.cancelStalledMove(placement)
	}
	b.membership.Members = slices.DeleteFunc(b.membership.Members, b.hasDeparted)
	for shardIndex := range b.membership.Placements {
		b.startRequiredMove(shardIndex)
	}
	for next, found := b.findBestMove(); found; next, found = b.findBestMove() {
		b.startMove(next)
	}
	b.placeLeaders()
}

func (b balancer) hasDeparted(member *shardv1.Member) bool {
	return member.IsLeaving && !slices.ContainsFunc(b.membership.Placements, func(placement *shardv1.Placement) bool {
		_, state := findPlacedReplica(placement, member.Id)
		return state != NotPlaced
	})
}

// cancelStalledMove reverses a move whose target is lost, saves nothing or is being removed.
func (b balancer) cancelStalledMove(placement *shardv1.Placement) {
	for _, id := range placement.ReplicaIds {
		memberID := getMemberID(id)
		target := b.view.members[memberID]
		if isJoining(placement, id) && (target.isLost || target.isDiskStalled || !isActiveMember(b.membership, memberID)) {
			placement.ReplicaIds = slices.Clone(placement.Configuration.VoterIds)
			placement.LeavingIds = []uint64{id}
			b.finishChange(placement)
			return
		}
	}
}

// startRequiredMove empties a leaving member, or corrects the number of replicas.
func (b balancer) startRequiredMove(shardIndex int) {
	placement := b.membership.Placements[shardIndex]
	if !matchesConfiguration(placement, placement.Configuration) {
		return
	}
	activeCount := 0
	for _, member := range b.membership.Members {
		if !member.IsLeaving {
			activeCount++
		}
	}
	excessCount := len(placement.ReplicaIds) - min(b.replicaCount, activeCount)
	sourceIDs := slices.DeleteFunc(slices.Clone(placement.ReplicaIds), func(id uint64) bool {
		return isActiveMember(b.membership, getMemberID(id))
	})
	targetIDs := b.listTargets(placement, b.countJoiningReplicas())
	switch {
	case len(sourceIDs) == len(placement.ReplicaIds):
		// No member that stays has the data yet.
	case len(sourceIDs) > 0 && (excessCount > 0 || !b.hasCandidateMember(placement)):
		sourceIDs = slices.DeleteFunc(sourceIDs, func(id uint64) bool {
			return !b.hasRunningQuorum(removeID(placement.ReplicaIds, id))
		})
		targetIDs = []uint64{0}
	case len(sourceIDs) > 0:
	case excessCount > 0 && b.areAllAvailable(placement):
		sourceIDs = placement.ReplicaIds
		targetIDs = []uint64{0}
	case excessCount < 0:
		sourceIDs = []uint64{0}
	}
	if moves := b.listMoves(shardIndex, sourceIDs, targetIDs, b.countReplicas()); len(moves) > 0 {
		b.startMove(slices.MaxFunc(moves, compareMoves))
	}
}

func (b balancer) hasRunningQuorum(replicaIDs []uint64) bool {
	runningIDs := slices.DeleteFunc(slices.Clone(replicaIDs), func(id uint64) bool {
		return !b.view.members[getMemberID(id)].isRunning()
	})
	return len(runningIDs) >= getQuorumSize(len(replicaIDs))
}

// hasCandidateMember reports whether a member could receive a replica of the shard, now or soon.
func (b balancer) hasCandidateMember(placement *shardv1.Placement) bool {
	return slices.ContainsFunc(b.membership.Members, func(member *shardv1.Member) bool {
		return !member.IsLeaving && b.view.members[member.Id].isRunning() &&
			findReplicaID(placement.ReplicaIds, member.Id) == 0
	})
}

// findBestMove returns the optional move that gains most. The system shard moves only for zones, because every
// member applies it anyway.
func (b balancer) findBestMove() (best move, found bool) {
	counts := b.countReplicas()
	joiningCounts := b.countJoiningReplicas()
	for shardIndex, placement := range b.membership.Placements {
		if !matchesConfiguration(placement, placement.Configuration) || !b.areAllAvailable(placement) {
			continue
		}
		targetIDs := b.listTargets(placement, joiningCounts)
		for _, candidate := range b.listMoves(shardIndex, placement.ReplicaIds, targetIDs, counts) {
			isUseful := candidate.zoneGain > 0 || candidate.zoneGain == 0 && candidate.countGain > 0 && shardIndex != systemShard
			if isUseful && (!found || compareMoves(candidate, best) > 0) {
				best = candidate
				found = true
			}
		}
	}
	return best, found
}

func (b balancer) areAllAvailable(placement *shardv1.Placement) bool {
	return !slices.ContainsFunc(placement.ReplicaIds, func(id uint64) bool {
		return !b.view.members[getMemberID(id)].isAvailable
	})
}

func (b balancer) countJoiningReplicas() map[uint64]int {
	counts := map[uint64]int{}
	for _, placement := range b.membership.Placements {
		for _, id := range placement.ReplicaIds {
			if isJoining(placement, id) {
				counts[getMemberID(id)]++
			}
		}
	}
	return counts
}

// listTargets returns the members that can receive a replica of the shard now.
func (b balancer) listTargets(placement *shardv1.Placement, joiningCounts map[uint64]int) (memberIDs []uint64) {
	for _, member := range b.membership.Members {
		target := b.view.members[member.Id]
		hasCapacity := target.isAvailable && !target.isDiskStalled && joiningCounts[member.Id] < maxJoiningCount
		if hasCapacity && !member.IsLeaving && findReplicaID(placement.ReplicaIds, member.Id) == 0 {
			memberIDs = append(memberIDs, member.Id)
		}
	}
	return memberIDs
}

func (b balancer) listMoves(shardIndex int, sourceIDs, targetIDs []uint64, counts map[uint64]int) (moves []move) {
	getZone := func(id uint64) string { return findMemberByID(b.membership, getMemberID(id)).Zone }
	for _, sourceID := range sourceIDs {
		remainingByZone := map[string]int{}
		for _, id := range removeID(b.membership.Placements[shardIndex].ReplicaIds, sourceID) {
			remainingByZone[getZone(id)]++
		}
		countZonePeers := func(id uint64) int {
			if id == 0 {
				return 0
			}
			return remainingByZone[getZone(id)]
		}
		for _, targetID := range targetIDs {
			moves = append(moves, move{
				shardIndex: shardIndex,
				sourceID:   sourceID,
				targetID:   targetID,
				zoneGain:   countZonePeers(sourceID) - countZonePeers(targetID),
				countGain:  counts[getMemberID(sourceID)] - counts[targetID] - 1,
			})
		}
	}
	return moves
}

func (b balancer) startMove(started move) {
	placement := b.membership.Placements[started.shardIndex]
	if started.sourceID != 0 {
		placement.ReplicaIds = removeID(placement.ReplicaIds, started.sourceID)
		placement.LeavingIds = []uint64{started.sourceID}
	}
	if started.targetID != 0 {
		id := newReplicaID(started.shardIndex, started.targetID, b.membership.Version+1)
		placement.ReplicaIds = append(placement.ReplicaIds, id)
	}
	b.finishChange(placement)
}

func (b balancer) finishChange(placement *shardv1.Placement) {
	placement.Version = b.membership.Version + 1
	if !slices.Contains(placement.ReplicaIds, placement.LeaderId) {
		placement.LeaderId = placement.ReplicaIds[len(placement.ReplicaIds)-1]
	}
}

func (b balancer) countReplicas() map[uint64]int {
	counts := map[uint64]int{}
	for _, placement := range b.membership.Placements {
		for _, id := range placement.ReplicaIds {
			counts[getMemberID(id)]++
		}
	}
	return counts
}
