package raftnode

import (
	"testing"

	"github.com/stretchr/testify/require"

	shardv1 "fathom.example/fathom/api/fathom/shard/v1"
)

func TestFollowerThatIsCutOffFromItsLeaderAwaitsNoQuorum(t *testing.T) {
	const leaderID, successorID = 2, 3
	newFollower := func() (*group, *peer) {
		leader := &peer{stream: &outboundStream{}}
		g := &group{replicaID: 1, engine: &engine{peers: map[uint64]*peer{leaderID: leader, successorID: {stream: &outboundStream{}}}}}
		g.state = &shardv1.ShardState{Configuration: &shardv1.Configuration{VoterIds: []uint64{1, leaderID, successorID}}}
		g.setLeader(leaderID)
		g.setLeader(0)
		return g, leader
	}
	g, leader := newFollower()
	require.True(t, g.isQuorumReachable(), "the leader is stalled")
	leader.health.loss.unacknowledgedPollCount = maxUnacknowledgedPollCount + 1
	require.False(t, g.isQuorumReachable(), "the other voter may still follow the leader")
	g.setLeader(successorID)
	require.True(t, g.reads.isQuorumReachable, "the successor is reachable before the next poll")

	g, leader = newFollower()
	leader.health.loss.unacknowledgedPollCount = maxUnacknowledgedPollCount + 1
	g.leadership.termTick++
	require.True(t, g.isQuorumReachable(), "an election has begun")

	g, leader = newFollower()
	leader.stream = nil
	require.True(t, g.isQuorumReachable(), "the leader has crashed")
}
