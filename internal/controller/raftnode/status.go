package raftnode

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	shardv1 "fathom.example/fathom/api/fathom/shard/v1"
)

// ReplicaStatus is this node's view of one shard.
type ReplicaStatus struct {
	// IsServing is set when the replica has rejoined, caught up once, and is in
	// the cluster's current epoch. Until then its state must not be exposed.
	IsServing bool
	// WaitReason says why IsServing is false.
	WaitReason string
	// LeaderName is empty if no leader is known.
	LeaderName  string
	IsLeader    bool
	Term        uint64
	CommitIndex uint64
	Applied     Position
	// LastQuorumContact is a local time at which the state machine was
	// current: it has applied every entry that was committed before then. It
	// advances about every 60 ms while a quorum is reachable, and is zero
	// while IsServing is false.
	LastQuorumContact time.Time

	configuration *shardv1.Configuration
}

// MemberStatus is a member and this node's connection to it.
type MemberStatus struct {
	Member
	IsReachable bool
}

// Status is this node's view of the cluster.
type Status struct {
	ClusterID string
	Epoch     uint64
	// WaitReason is empty if every shard is serving.
	WaitReason string
	Members    []MemberStatus
	Shards     []ReplicaStatus
}

// ShardStatus returns the status of one shard without waiting for I/O. It
// panics if shardIndex is out of range.
func (n *Node) ShardStatus(shardIndex int) ReplicaStatus { return n.replicas[shardIndex].getStatus() }

// Status works without a quorum.
func (n *Node) Status() Status {
	cluster := n.cluster.Load()
	status := Status{ClusterID: cluster.ClusterId, Epoch: cluster.Roster.Epoch}
	for shardIndex, replica := range n.replicas {
		shard := replica.getStatus()
		status.Shards = append(status.Shards, shard)
		if status.WaitReason == "" && !shard.IsServing {
			status.WaitReason = fmt.Sprintf("shard %d: %s", shardIndex, shard.WaitReason)
		}
	}
	reachableIDs := *n.reachableIDs.Load()
	for _, member := range cluster.Roster.Members {
		status.Members = append(status.Members, MemberStatus{
			Member: Member{
				ID: member.Id, Name: member.Name, PeerAddress: member.PeerAddress, Metadata: member.Metadata,
				IsLearner: slices.ContainsFunc(status.Shards, func(shard ReplicaStatus) bool {
					return shard.configuration != nil && !slices.Contains(shard.configuration.VoterIds, member.Id)
				}),
			},
			IsReachable: member.Name == n.name || slices.Contains(reachableIDs, member.Id),
		})
	}
	return status
}

// Members returns the members that this node knows, ordered by ID.
func (n *Node) Members() []Member {
	var members []Member
	for _, member := range n.Status().Members {
		members = append(members, member.Member)
	}
	return members
}

// publishStopped marks every shard as not serving.
func (n *Node) publishStopped(reason string) {
	n.reachableIDs.Store(new([]uint64))
	for _, replica := range n.replicas {
		replica.setStatus(ReplicaStatus{WaitReason: reason, Applied: replica.getStatus().Applied})
	}
}

func (r *replica) getStatus() ReplicaStatus {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.status
}

func (r *replica) setStatus(status ReplicaStatus) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.status = status
}

// newUnavailableError explains why the replica cannot complete a call.
func (r *replica) newUnavailableError() error {
	return newUnavailableError("%s", cmp.Or(r.getStatus().WaitReason, "no leader with a quorum is reachable"))
}

func (g *group) publishStatus() {
	status := ReplicaStatus{
		IsServing:         g.isServing(),
		LeaderName:        findMemberByID(g.engine.getRoster(), g.leaderID).GetName(),
		IsLeader:          g.isLeader(),
		Term:              g.hardState.GetTerm(),
		CommitIndex:       g.hardState.GetCommit(),
		Applied:           g.applied,
		LastQuorumContact: g.reads.lastQuorumContact,
		configuration:     g.state.Configuration,
	}
	if !status.IsServing {
		status.WaitReason = g.describeWait()
	}
	g.replica.setStatus(status)
}

func (g *group) describeWait() string {
	switch {
	case !g.rejoin.isComplete:
		return g.describeRejoinWait()
	case g.leaderID == 0:
		return "waiting for a leader to be elected"
	default:
		return fmt.Sprintf("catching up: applied index %d, commit index %d", g.applied.Index, g.hardState.GetCommit())
	}
}
