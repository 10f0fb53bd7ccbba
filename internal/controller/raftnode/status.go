package raftnode

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	shardv1 "fathom.example/fathom/api/fathom/shard/v1"
	"fathom.example/fathom/internal/base/notify"
)

const notPlacedReason = "the shard is placed on other controllers"

// ReplicaStatus is this node's view of one shard.
type ReplicaStatus struct {
	// Placement is Placed for shard 0, which every member follows. If it is NotPlaced, only the leader, the term
	// and the commit index are known.
	Placement PlacementState
	// IsServing is set when the replica has rejoined, caught up once, and is in
	// the cluster's current epoch. Until then its state must not be exposed.
	IsServing bool
	// WaitReason says why IsServing is false.
	WaitReason string
	// IsStopped is set while the replica cannot pass an internal error.
	IsStopped bool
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
	// LastQuorumConfirmation is like LastQuorumContact, but does not wait until the entries have been applied.
	LastQuorumConfirmation time.Time
	// ConfirmationDelay is what the network adds to a read barrier, and so to the age of LastQuorumContact: a round trip
	// to the leader, and one to its quorum. It is 0 on an impaired node, whose callers should try another.
	ConfirmationDelay time.Duration
	// IsQuorumReachable is true while the machines of a quorum acknowledge this node's packets, even if their processes
	// are stalled or have no leader. It is false on an impaired node too, and on a follower that is cut off from its leader.
	IsQuorumReachable bool
	// QuorumReturnTime is the last arrival of a confirmation after an interruption.
	QuorumReturnTime time.Time
}

// ShardPlacement names the members that have a replica of one shard.
type ShardPlacement struct {
	// Voters are those before the move, while there is one.
	Voters []string
	// Source and Target are the two ends of a move. Either may be empty.
	Source, Target string
	// MoveStep is "copying", "removing", or empty if the shard is not moving.
	MoveStep string
}

// MemberStatus is a member and this node's connection to it.
type MemberStatus struct {
	Member
	// IsLearner is set while the member votes in no shard, or is receiving a replica.
	IsLearner   bool
	IsReachable bool
	// IsImpaired is set if the member has recently been slow or partly disconnected.
	IsImpaired bool
	// IsDiskStalled is set if the member's fsync takes many seconds.
	IsDiskStalled bool
	IsLeaving     bool
	// IsLoading is set while a replica with which the member votes is not serving, or is still copying data,
	// and while a shard lacks the member's vote.
	IsLoading bool
	// HasUnwritableCredentials is set if the member cannot record acknowledged writes in its credentials directory.
	HasUnwritableCredentials bool
	// Failures are those of the member's last report.
	Failures []Failure
}

// Status is this node's view of the cluster.
type Status struct {
	ClusterID string
	Epoch     uint64
	// WaitReason is empty if every placed replica is serving.
	WaitReason string
	Members    []MemberStatus
	Shards     []ReplicaStatus
	Placements []ShardPlacement
	// WitnessProblem is empty while a majority of WitnessNames is reachable.
	WitnessNames   []string
	WitnessProblem string
}

// ShardStatus returns the status of one shard without waiting for I/O. It
// panics if shardIndex is out of range.
func (n *Node) ShardStatus(shardIndex int) ReplicaStatus { return n.replicas[shardIndex].getStatus() }

// LeadersChanged is broadcast when the leader of a shard changes, or the metadata of a member may have.
func (n *Node) LeadersChanged() *notify.Signal { return &n.leadersChanged }

// Status works without a quorum.
func (n *Node) Status() Status {
	cluster := n.cluster.Load()
	status := Status{
		ClusterID:      cluster.ClusterId,
		Epoch:          cluster.Membership.Epoch,
		WitnessNames:   cluster.Membership.Witnesses.GetNames(),
		WitnessProblem: n.describeWitnessProblem(cluster.Membership),
	}
	view := n.view.Load()
	isVoter := map[string]bool{}
	isTarget := map[string]bool{}
	for shardIndex, replica := range n.replicas {
		shard := replica.getStatus()
		status.Shards = append(status.Shards, shard)
		if status.WaitReason == "" && !shard.IsServing && shard.Placement == Placed && (!shard.IsStopped || shardIndex == systemShard) {
			status.WaitReason = fmt.Sprintf("shard %d: %s", shardIndex, shard.WaitReason)
		}
		placement := describePlacement(cluster.Membership, shardIndex, view)
		status.Placements = append(status.Placements, placement)
		isTarget[placement.Target] = true
		for _, name := range placement.Voters {
			isVoter[name] = true
		}
	}
	for _, member := range cluster.Membership.Members {
		described := MemberStatus{
			Member:        convertMember(member),
			IsReachable:   member.Name == n.name || view.members[member.Id].isConnected,
			IsImpaired:    view.members[member.Id].isImpaired,
			IsDiskStalled: view.members[member.Id].isDiskStalled,
			IsLeaving:     member.IsLeaving,
		}
		described.HasUnwritableCredentials = view.members[member.Id].hasUnwritableCredentials
		described.Failures = decodeFailures(view.members[member.Id].failures)
		described.IsLearner = !isVoter[member.Name] || isTarget[member.Name]
		described.IsLoading = slices.ContainsFunc(view.members[member.Id].loadingShards, func(shardIndex uint32) bool {
			return slices.Contains(status.Placements[shardIndex].Voters, member.Name)
		}) || n.checkVoterCounts(cluster.Membership, member.Id) != nil
		status.Members = append(status.Members, described)
	}
	return status
}

func describePlacement(membership *shardv1.Membership, shardIndex int, view *clusterView) (described ShardPlacement) {
	placement := getPlacement(membership, shardIndex)
	isCopying := false
	for _, member := range membership.Members {
		id, state := findPlacedReplica(placement, member.Id)
		if state != NotPlaced && !isJoining(placement, id) {
			described.Voters = append(described.Voters, member.Name)
		}
		switch state {
		case Joining:
			described.Target = member.Name
			isCopying = !slices.Contains(view.shards[shardIndex].report.GetConfiguration().GetVoterIds(), id)
		case Leaving:
			described.Source = member.Name
		}
	}
	if described.Source != "" && !isCopying {
		described.MoveStep = "removing"
	} else if described.Target != "" {
		described.MoveStep = "copying"
	}
	return described
}

// CheckVoterCounts returns an error while a shard has too few voters, and this member is not one of them.
func (n *Node) CheckVoterCounts() error {
	membership := n.cluster.Load().Membership
	return n.checkVoterCounts(membership, findMemberByName(membership, n.name).GetId())
}

func (n *Node) checkVoterCounts(membership *shardv1.Membership, memberID uint64) error {
	for shardIndex, placement := range membership.Placements {
		voterIDs := placement.Configuration.GetVoterIds()
		hasTooFew := len(voterIDs) > 0 && len(voterIDs) < n.config.Bootstrap.getReplicaCount()
		if hasTooFew && findReplicaID(voterIDs, memberID) == 0 && isActiveMember(membership, memberID) {
			return newUnavailableError("waiting for a replica of shard %d, which has only %d", shardIndex, len(voterIDs))
		}
	}
	return nil
}

// Members returns the members that this node knows, ordered by ID.
func (n *Node) Members() (members []Member) {
	for _, member := range n.cluster.Load().Membership.Members {
		members = append(members, convertMember(member))
	}
	return members
}

// IsMember reports whether the membership that this node knows includes it.
func (n *Node) IsMember() bool { return findMemberByName(n.cluster.Load().Membership, n.name) != nil }

// publishStopped marks every shard as not serving.
func (n *Node) publishStopped(reason string) {
	n.view.Store(&clusterView{shards: make([]shardView, len(n.replicas))})
	for _, replica := range n.replicas {
		status := replica.getStatus()
		replica.finalQuorumContactUs = max(replica.finalQuorumContactUs, status.LastQuorumContact.UnixMicro())
		replica.setStatus(ReplicaStatus{WaitReason: reason, Applied: status.Applied})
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
	if status.LeaderName != r.status.LeaderName {
		r.leadersChanged.Broadcast()
	}
	r.status = status
}

// newUnavailableError explains why the replica cannot complete a call.
func (r *replica) newUnavailableError() error {
	return newUnavailableError("%s", cmp.Or(r.getStatus().WaitReason, "no leader with a quorum is reachable"))
}

func (g *group) publishStatus() {
	status := ReplicaStatus{
		IsServing:         g.isServing(),
		IsStopped:         g.isStopped(),
		LeaderName:        findMemberByID(g.engine.getMembership(), getMemberID(g.leaderID)).GetName(),
		IsLeader:          g.isLeader(),
		Term:              g.hardState.GetTerm(),
		CommitIndex:       g.hardState.GetCommit(),
		Applied:           g.applied,
		LastQuorumContact: g.reads.lastQuorumContact,
	}
	status.LastQuorumConfirmation, status.QuorumReturnTime = g.reads.lastQuorumConfirmation, g.reads.quorumReturnTime
	if !g.engine.health.isImpaired {
		status.ConfirmationDelay = 2 * g.leadership.quorumRoundTrip
		status.IsQuorumReachable = g.reads.isQuorumReachable
	}
	if g.index != systemShard {
		status.Placement = g.placementState
	}
	if status.Placement != Placed && g.leaderID == 0 {
		reportedLeaderID := g.engine.node.view.Load().shards[g.index].leaderID
		status.LeaderName = findMemberByID(g.engine.getMembership(), reportedLeaderID).GetName()
	}
	if !status.IsServing {
		status.WaitReason = g.describeWait()
	} else if supervisor := g.replica.supervisor; supervisor != nil && !supervisor.hasServed.Load() {
		supervisor.hasServed.Store(true)
	}
	g.replica.setStatus(status)
}

func (g *group) describeWait() string {
	switch {
	case g.isStopped():
		return describeStop(g.stop.failure)
	case g.replicaID == 0:
		return "waiting for shard 0, which confirms the placement"
	case !g.rejoin.isComplete:
		return g.describeRejoinWait()
	case g.leaderID == 0:
		return "waiting for a leader to be elected"
	default:
		return fmt.Sprintf("catching up: applied index %d, commit index %d", g.applied.Index, g.hardState.GetCommit())
	}
}
