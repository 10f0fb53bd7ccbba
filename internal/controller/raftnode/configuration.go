package raftnode

import (
	"slices"

	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	shardv1 "fathom.example/fathom/api/fathom/shard/v1"
	"fathom.example/fathom/internal/controller/raftnode/storage"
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

// removalDelayTicks lets a leaving voter finish the calls that it has accepted, and its subscribers go elsewhere.
const removalDelayTicks = 2 * electionTicks

func (g *group) postponeRemovals() { g.removalTick = g.engine.tickCount + removalDelayTicks }

// reconcileConfiguration proposes one change that moves the shard toward its
// placement. The library ignores it while another change is pending.
func (g *group) reconcileConfiguration() {
	current := g.state.Configuration
	if g.membership.Version < current.MembershipVersion || g.dispatched.term != g.hardState.GetTerm() {
		return
	}
	change := g.chooseConfigurationChange()
	if change == nil {
		return
	}
	id := change.GetNodeId()
	next := &shardv1.Configuration{
		Epoch:             current.Epoch,
		Version:           current.Version + 1,
		MembershipVersion: g.membership.Version,
		VoterIds:          removeID(current.VoterIds, id),
		LearnerIds:        removeID(current.LearnerIds, id),
	}
	switch change.GetType() {
	case raftpb.ConfChangeAddNode:
		next.VoterIds = append(next.VoterIds, id)
	case raftpb.ConfChangeAddLearnerNode:
		next.LearnerIds = append(next.LearnerIds, id)
	}
	change.Context = mustEncode(next.MarshalVT())
	_ = g.raft.ProposeConfChange(change)
}

// chooseConfigurationChange returns nil if nothing can be done now. A move adds a learner, promotes it, and only then
// removes a voter. A leader never removes itself: it transfers leadership, and its successor removes it.
func (g *group) chooseConfigurationChange() *raftpb.ConfChange {
	current := g.state.Configuration
	followerIDs := g.listRequiredFollowers()
	for _, id := range current.LearnerIds {
		if !slices.Contains(followerIDs, id) {
			return newConfChange(raftpb.ConfChangeRemoveNode, id)
		}
	}
	for _, id := range followerIDs {
		if !isInConfiguration(current, id) {
			return newConfChange(raftpb.ConfChangeAddLearnerNode, id)
		}
	}
	for _, id := range g.placement.ReplicaIds {
		if slices.Contains(current.VoterIds, id) {
			continue
		}
		if !g.isCaughtUp(id) || g.index == systemShard && !isWitnessed(g.membership) {
			return nil
		}
		return newConfChange(raftpb.ConfChangeAddNode, id)
	}
	for _, id := range current.VoterIds {
		switch {
		case slices.Contains(g.placement.ReplicaIds, id):
		case id == g.replicaID || g.engine.tickCount < g.removalTick:
			return nil
		case slices.Contains(followerIDs, id):
			return newConfChange(raftpb.ConfChangeAddLearnerNode, id)
		default:
			return newConfChange(raftpb.ConfChangeRemoveNode, id)
		}
	}
	if current.MembershipVersion < g.placement.Version {
		// This changes only the recorded membership version. See matchesConfiguration.
		return newConfChange(raftpb.ConfChangeUpdateNode, 0)
	}
	return nil
}

// listRequiredFollowers returns the replicas that must receive the log. In the system shard those are all members.
func (g *group) listRequiredFollowers() (ids []uint64) {
	if g.index != systemShard {
		return g.placement.ReplicaIds
	}
	for _, member := range g.membership.Members {
		ids = append(ids, member.Id)
	}
	return ids
}

// syncConfiguration makes the commit index durable before the current configuration is reported. A removed replica
// deletes its data after that report, so a restart must not return to a configuration that needs its vote.
func (g *group) syncConfiguration() {
	configuration := g.state.Configuration
	if g.raft == nil {
		g.durableConfiguration = configuration
		return
	}
	g.enqueueWrite(
		storage.Update{HardState: g.hardState, MustSync: true},
		func() { g.durableConfiguration = configuration },
	)
}

// applyConfigurationChange ignores a change from an earlier epoch or version.
func (g *group) applyConfigurationChange(encoded []byte) {
	change := new(raftpb.ConfChange)
	next := new(shardv1.Configuration)
	mustSucceed(proto.Unmarshal(encoded, change))
	mustSucceed(next.UnmarshalVT(change.Context))
	if current := g.state.Configuration; next.Epoch != current.Epoch || next.Version != current.Version+1 {
		return
	}
	g.state = g.state.CloneVT()
	g.state.Configuration = next
	g.syncConfiguration()
	if g.raft != nil {
		g.raft.ApplyConfChange(change)
	}
}
