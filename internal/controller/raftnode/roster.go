package raftnode

import (
	"slices"

	shardv1 "fathom.example/fathom/api/fathom/shard/v1"
)

// newInitialRoster numbers members from 1.
func newInitialRoster(epoch uint64, members []Member) (*shardv1.Roster, error) {
	roster := &shardv1.Roster{Epoch: epoch, Version: 1, NextMemberId: 1}
	for _, member := range members {
		if err := appendMember(roster, member); err != nil {
			return nil, err
		}
	}
	return roster, nil
}

// newCluster returns the first record of an epoch whose members are those of bootstrap.
func newCluster(bootstrap Bootstrap, epoch uint64) (*shardv1.Cluster, error) {
	roster, err := newInitialRoster(epoch, bootstrap.Members)
	return &shardv1.Cluster{
		ClusterId:     bootstrap.ClusterID,
		ShardCount:    uint32(bootstrap.ShardCount),
		InitialRoster: roster,
		Roster:        roster,
	}, err
}

// appendMember validates member and adds it to roster with the next ID.
func appendMember(roster *shardv1.Roster, member Member) error {
	if err := member.validate(); err != nil {
		return err
	}
	if len(roster.Members) >= MaxMemberCount {
		return newInvalidArgumentError("member %q exceeds the limit of %d members", member.Name, MaxMemberCount)
	}
	for _, other := range roster.Members {
		if other.Name == member.Name || other.PeerAddress == member.PeerAddress {
			return newInvalidArgumentError("member %q with peer_address %q conflicts with member %q at %q",
				member.Name, member.PeerAddress, other.Name, other.PeerAddress)
		}
	}
	roster.Members = append(roster.Members, &shardv1.Member{
		Id: roster.NextMemberId, Name: member.Name, PeerAddress: member.PeerAddress, Metadata: member.Metadata,
	})
	roster.NextMemberId++
	return nil
}

// findMemberByName returns nil if roster has no such member.
func findMemberByName(roster *shardv1.Roster, name string) *shardv1.Member {
	return findMember(roster, func(member *shardv1.Member) bool { return member.Name == name })
}

// findMemberByID returns nil if roster has no such member.
func findMemberByID(roster *shardv1.Roster, id uint64) *shardv1.Member {
	return findMember(roster, func(member *shardv1.Member) bool { return member.Id == id })
}

func findMember(roster *shardv1.Roster, matches func(*shardv1.Member) bool) *shardv1.Member {
	if index := slices.IndexFunc(roster.Members, matches); index >= 0 {
		return roster.Members[index]
	}
	return nil
}

// isActiveMember reports whether id is in roster and not leaving.
func isActiveMember(roster *shardv1.Roster, id uint64) bool {
	member := findMemberByID(roster, id)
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
	roster := cluster.InitialRoster
	if state.GetConfiguration() != nil && state.Configuration.Epoch == roster.Epoch {
		return state
	}
	normalized := &shardv1.ShardState{
		Epoch:         state.GetEpoch(),
		Configuration: &shardv1.Configuration{Epoch: roster.Epoch, Version: 1, RosterVersion: roster.Version},
	}
	for _, member := range roster.Members {
		normalized.Configuration.VoterIds = append(normalized.Configuration.VoterIds, member.Id)
	}
	if shardIndex == 0 {
		normalized.Roster = roster
	}
	return normalized
}
