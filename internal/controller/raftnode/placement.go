package raftnode

import (
	"slices"

	shardv1 "fathom.example/fathom/api/fathom/shard/v1"
)

// A replica ID, which is a Raft ID, has the member ID in its low bits. The high bits hold the membership version that
// placed the replica, so a member that receives a shard a second time is a new replica. They are 0 for an epoch's
// initial replicas and in the system shard, whose replicas last as long as their members.
const memberIDBits = 32

func newReplicaID(shardIndex int, memberID, membershipVersion uint64) uint64 {
	if shardIndex == systemShard {
		return memberID
	}
	return membershipVersion<<memberIDBits | memberID
}

func getMemberID(replicaID uint64) uint64 { return replicaID & (1<<memberIDBits - 1) }

// findReplicaID returns the element of replicaIDs that belongs to the member, or 0.
func findReplicaID(replicaIDs []uint64, memberID uint64) uint64 {
	for _, id := range replicaIDs {
		if getMemberID(id) == memberID {
			return id
		}
	}
	return 0
}

func removeID(ids []uint64, removedID uint64) []uint64 {
	return slices.DeleteFunc(slices.Clone(ids), func(id uint64) bool { return id == removedID })
}

// getPlacement returns a shard's placement. A membership without placements has every shard on every member.
func getPlacement(membership *shardv1.Membership, shardIndex int) *shardv1.Placement {
	if len(membership.Placements) > 0 {
		return membership.Placements[shardIndex]
	}
	placement := new(shardv1.Placement)
	for _, member := range membership.Members {
		if member.IsLeaving {
			placement.LeavingIds = append(placement.LeavingIds, member.Id)
			placement.Version = membership.Version
		} else {
			placement.ReplicaIds = append(placement.ReplicaIds, member.Id)
		}
	}
	placement.LeaderId = placement.ReplicaIds[0]
	return placement
}

// makePlacementsExplicit stores the placements in membership, so that they no longer follow its list of members.
func makePlacementsExplicit(membership *shardv1.Membership, shardCount int) {
	placements := make([]*shardv1.Placement, shardCount)
	for shardIndex := range placements {
		placements[shardIndex] = getPlacement(membership, shardIndex)
	}
	membership.Placements = placements
}

// placeInitially gives each shard the next replicaCount members in turn. requiredID, unless it is 0, is one of them.
func placeInitially(membership *shardv1.Membership, shardCount, replicaCount int, requiredID uint64) {
	if replicaCount == 0 || len(membership.Members) <= replicaCount {
		return
	}
	memberIndex := 0
	for range shardCount {
		placement := new(shardv1.Placement)
		if requiredID != 0 {
			placement.ReplicaIds = []uint64{requiredID}
		}
		for len(placement.ReplicaIds) < replicaCount {
			id := membership.Members[memberIndex%len(membership.Members)].Id
			memberIndex++
			if id != requiredID {
				placement.ReplicaIds = append(placement.ReplicaIds, id)
			}
		}
		placement.LeaderId = slices.Min(placement.ReplicaIds)
		membership.Placements = append(membership.Placements, placement)
	}
}

// matchesConfiguration reports whether configuration has exactly the voters of placement. The version excludes that a leader
// with an earlier membership adds a leaving replica afterwards.
func matchesConfiguration(placement *shardv1.Placement, configuration *shardv1.Configuration) bool {
	if configuration.GetMembershipVersion() < placement.Version ||
		len(configuration.GetVoterIds()) != len(placement.ReplicaIds) {
		return false
	}
	return !slices.ContainsFunc(placement.ReplicaIds, func(id uint64) bool {
		return !slices.Contains(configuration.VoterIds, id)
	})
}

// PlacementState says whether a member holds a replica of a shard.
type PlacementState int

// The states of a replica. A move takes one from Joining to Placed, and another from Leaving to NotPlaced.
const (
	Placed PlacementState = iota
	Joining
	Leaving
	NotPlaced
)

// findPlacedReplica returns the member's replica in placement. The ID is 0 if the state is NotPlaced.
func findPlacedReplica(placement *shardv1.Placement, memberID uint64) (uint64, PlacementState) {
	if id := findReplicaID(placement.LeavingIds, memberID); id != 0 {
		return id, Leaving
	}
	id := findReplicaID(placement.ReplicaIds, memberID)
	switch {
	case id == 0:
		return 0, NotPlaced
	case isJoining(placement, id):
		return id, Joining
	default:
		return id, Placed
	}
}

// isJoining relies on the balancer adding no replica to a placement before it has recorded a configuration.
func isJoining(placement *shardv1.Placement, replicaID uint64) bool {
	return placement.Configuration != nil && !slices.Contains(placement.Configuration.VoterIds, replicaID)
}
