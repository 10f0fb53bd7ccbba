package raftnode

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"

	shardv1 "fathom.example/fathom/api/fathom/shard/v1"
)

func TestVoterDoesNotCampaignWhileItsVoteIsBeingSaved(t *testing.T) {
	t.Parallel()
	const tickInterval = DefaultElectionTimeout / electionTicks
	const syncTicks = 150
	c := startTestCluster(t, clusterOptions{memberCount: 2, shardCount: 1})
	voter, candidate := c.nodes[0], c.nodes[1]
	candidateID := candidate.getProcess().engine.Load().selfID
	c.crash(candidate)
	e := voter.getProcess().engine.Load()
	elapsedTicks := make(chan int, 1)
	e.post(func() {
		g := e.findGroup(systemShard)
		// A message of a later term leaves the replica a follower without a leader.
		g.step(&raftpb.Message{Type: raftpb.MsgAppResp.Enum(), From: &candidateID, Term: new(g.hardState.GetTerm() + 2)})
		g.processReady()
		g.leadership.voteDelay = 0
		g.scheduleCampaign(0)
		g.yieldToCandidate(&raftpb.Message{Type: raftpb.MsgPreVoteResp.Enum(), To: &candidateID})
		tick := 0
		for ; tick < syncTicks && g.leadership.campaignTick != 0 && (tick == 0 || !g.isRaftTickDue()); tick++ {
			e.tickCount++
			g.leadership.voteDelay += 2 * tickInterval // updateVoteDelay doubles the age of a running fsync.
			g.campaignIfDue()
		}
		elapsedTicks <- tick
	})
	require.Equal(t, syncTicks, <-elapsedTicks)
}

func TestElectionTimerResumesSoonAfterALongDiskStall(t *testing.T) {
	t.Parallel()
	e := &engine{node: &Node{config: Config{ElectionTimeout: DefaultElectionTimeout}}}
	g := &group{engine: e, state: &shardv1.ShardState{Configuration: &shardv1.Configuration{VoterIds: []uint64{1}}}}
	endTime := time.Now()
	e.syncTimer.start(endTime.Add(-15 * time.Second))
	g.updateVoteDelay(endTime)
	e.syncTimer.finish()
	g.updateVoteDelay(endTime.Add(DefaultElectionTimeout / 2))
	require.False(t, g.isRaftTickDue())
	g.updateVoteDelay(endTime.Add(DefaultElectionTimeout))
	require.True(t, g.isRaftTickDue())
}
