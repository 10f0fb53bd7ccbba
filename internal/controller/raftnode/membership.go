package raftnode

import (
	"slices"

	shardv1 "fathom.example/fathom/api/fathom/shard/v1"
)

// newInitialMembership numbers members from 1.
func newInitialMembership(epoch uint64, members []Member) (*shardv1.Membership, error) {
	membership := &shardv1.Membership{Epoch: epoch, Version: 1, NextMemberId: 1}
	for _, member := range members {
		if err := appendMember(membership, member); err != nil {
			return nil, err
		}
	}
	return membership, nil
}

// newCluster returns the first record of an epoch whose members are those of bootstrap.
func newCluster(bootstrap Bootstrap, epoch uint64) (*shardv1.Cluster, error) {
	membership, err := newInitialMembership(epoch, bootstrap.Members)
	if err != nil {
		return nil, err
	}
	return &shardv1.Cluster{
		ClusterId:         bootstrap.ClusterID,
		ShardCount:        uint32(bootstrap.ShardCount),
		InitialMembership: membership,
		Membership:        membership,
	}, nil
}

// appendMember validates member and adds it to membership with the next ID.
func appendMember(membership *shardv1.Membership, member Member) error {
	if err := member.validate(); err != nil {
		return err
	}
	if len(membership.Members) >= MaxMemberCount {
		return newInvalidArgumentError("member %q exceeds the limit of %d members", member.Name, MaxMemberCount)
	}
	for _, other := range membership.Members {
		if other.Name == member.Name || other.PeerAddress == member.PeerAddress {
			return newInvalidArgumentError("member %q with peer_address %q conflicts with member %q at %q",
				member.Name, member.PeerAddress, other.Name, other.PeerAddress)
		}
	}
	membership.Members = append(membership.Members, &shardv1.Member{
		Id: membership.NextMemberId, Name: member.Name, PeerAddress: member.PeerAddress, Metadata: member.Metadata,
	})
	membership.NextMemberId++
	return nil
}

func convertMember(member *shardv1.Member) Member {
	return Member{
		ID:          member.Id,
		Name:        member.Name,
		PeerAddress: member.PeerAddress,
		Metadata:    member.Metadata,
		Zone:        member.Zone,
	}
}

// findMemberByName returns nil if membership has no such member.
func findMemberByName(membership *shardv1.Membership, name string) *shardv1.Member {
	return findMember(membership, func(member *shardv1.Member) bool { return member.Name == name })
}

// findMemberByID returns nil if membership has no such member.
func findMemberByID(membership *shardv1.Membership, id uint64) *shardv1.Member {
	return findMember(membership, func(member *shardv1.Member) bool { return member.Id == id })
}

func findMember(membership *shardv1.Membership, matches func(*shardv1.Member) bool) *shardv1.Member {
	if index := slices.IndexFunc(membership.Members, matches); index >= 0 {
		return membership.Members[index]
	}
	return nil
}

// isActiveMember reports whether id is in membership and not leaving.
func isActiveMember(membership *shardv1.Membership, id uint64) bool {
	member := findMemberByID(membership, id)
	return member != nil && !member.IsLeaving
}

// isInConfiguration reports whether id is a voter or a learner.
func isInConfiguration(configuration *shardv1.Configuration, id uint64) bool {
	return slices.Contains(configuration.VoterIds, id) || slices.Contains(configuration.LearnerIds, id)
}

func getQuorumSize(voterCount int) int { return voterCount/2 + 1 }

// normalizeState returns state with the initial membership of cluster's epoch
// in place of a missing membership or that of an earlier epoch.
func normalizeState(state *shardv1.ShardState, cluster *shardv1.Cluster, shardIndex int) *shardv1.ShardState {
	membership := cluster.InitialMembership
	if state.GetConfiguration() != nil && state.Configuration.Epoch == membership.Epoch {
		return state
	}
	normalized := &shardv1.ShardState{
		Epoch: state.GetEpoch(),
		Configuration: &shardv1.Configuration{
			Epoch:             membership.Epoch,
			Version:           1,
			MembershipVersion: membership.Version,
		},
	}
	configuration := normalized.Configuration
	configuration.VoterIds = getPlacement(membership, shardIndex).ReplicaIds
	if shardIndex == systemShard {
		normalized.Membership = membership
		for _, member := range membership.Members {
			if !slices.Contains(configuration.VoterIds, member.Id) {
				configuration.LearnerIds = append(configuration.LearnerIds, member.Id)
			}
		}
	}
	return normalized
}
