package raftnode

import (
	"slices"

	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	shardv1 "fathom.example/fathom/api/fathom/shard/v1"
)

func newConfState(configuration *shardv1.Configuration) *raftpb.ConfState {
	return raftpb.EnsureConfState(&raftpb.ConfState{
		Voters:   slices.Clone(configuration.VoterIds),
		Learners: slices.Clone(configuration.LearnerIds),
	})
}

func newConfChange(changeType raftpb.ConfChangeType, id uint64) *raftpb.ConfChange {
	return &raftpb.ConfChange{Type: &changeType, NodeId: &id}
}

// reconcileConfiguration proposes one change that moves the shard toward the
// roster. The library ignores it while another change is pending.
func (g *group) reconcileConfiguration() {
	roster, current := g.engine.getRoster(), g.state.Configuration
	if roster.Version < current.RosterVersion || g.dispatched.term != g.hardState.GetTerm() {
		return
	}
	change := g.chooseConfigurationChange(roster)
	if change == nil {
		return
	}
	id := change.GetNodeId()
	isChanged := func(other uint64) bool { return other == id }
	next := current.CloneVT()
	next.Version, next.RosterVersion = current.Version+1, roster.Version
	next.VoterIds, next.LearnerIds = slices.DeleteFunc(next.VoterIds, isChanged), slices.DeleteFunc(next.LearnerIds, isChanged)
	switch change.GetType() {
	case raftpb.ConfChangeAddNode:
		next.VoterIds = append(next.VoterIds, id)
	case raftpb.ConfChangeAddLearnerNode:
		next.LearnerIds = append(next.LearnerIds, id)
	}
	change.Context = mustEncode(next.MarshalVT())
	_ = g.raft.ProposeConfChange(change)
}

// chooseConfigurationChange returns nil if nothing is to be done. A leader never
// removes itself: it transfers leadership, and its successor removes it.
func (g *group) chooseConfigurationChange(roster *shardv1.Roster) *raftpb.ConfChange {
	current := g.state.Configuration
	for _, id := range slices.Concat(current.LearnerIds, current.VoterIds) {
		if id != g.engine.selfID && !isActiveMember(roster, id) {
			return newConfChange(raftpb.ConfChangeRemoveNode, id)
		}
	}
	for _, member := range roster.Members {
		switch {
		case member.IsLeaving:
		case !isInConfiguration(current, member.Id):
			return newConfChange(raftpb.ConfChangeAddLearnerNode, member.Id)
		case slices.Contains(current.LearnerIds, member.Id) && g.isCaughtUp(member.Id):
			return newConfChange(raftpb.ConfChangeAddNode, member.Id)
		}
	}
	return nil
}

// applyConfigurationChange ignores a change from an earlier epoch or version.
func (g *group) applyConfigurationChange(encoded []byte) {
	change, next := new(raftpb.ConfChange), new(shardv1.Configuration)
	mustSucceed(proto.Unmarshal(encoded, change))
	mustSucceed(next.UnmarshalVT(change.Context))
	if current := g.state.Configuration; next.Epoch != current.Epoch || next.Version != current.Version+1 {
		return
	}
	g.state = g.state.CloneVT()
	g.state.Configuration = next
	if g.raft != nil {
		g.raft.ApplyConfChange(change)
	}
}
