package raftnode

import (
	"log/slog"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	shardv1 "fathom.example/fathom/api/fathom/shard/v1"
	"fathom.example/fathom/test/knownissues"
)

// newLeaderlessGroup returns the best-ranked replica of voterIDs, with a scheduled campaign and without an event loop.
func newLeaderlessGroup(t *testing.T, voterIDs []uint64) *group {
	storage := raft.NewMemoryStorage()
	require.NoError(t, storage.ApplySnapshot(&raftpb.Snapshot{Metadata: &raftpb.SnapshotMetadata{
		Index: new(uint64(1)), Term: new(uint64(1)), ConfState: &raftpb.ConfState{Voters: voterIDs},
	}}))
	node, err := raft.NewRawNode(&raft.Config{
		ID: voterIDs[0], ElectionTick: electionTicks, HeartbeatTick: pollTicks, Storage: storage, MaxInflightMsgs: maxInflightCount,
		PreVote: true, Logger: newRaftLogger(slog.New(slog.DiscardHandler)),
	})
	require.NoError(t, err)
	g := &group{
		engine:    &engine{node: &Node{config: Config{ElectionTimeout: DefaultElectionTimeout}}},
		state:     &shardv1.ShardState{Configuration: &shardv1.Configuration{VoterIds: voterIDs}},
		placement: &shardv1.Placement{LeaderId: voterIDs[0]}, replicaID: voterIDs[0], raft: node,
	}
	g.rejoin.isComplete = true
	g.scheduleCampaign(0)
	return g
}

// The other four voters reach only this replica, so none of them can win. They repeat their pre-votes in turn, each
// after 32 ticks, which is within the range of the library's randomized election timeout.
func TestKnownIssueCandidatesWithoutAQuorumPostponeAnElection(t *testing.T) {
	t.Parallel()
	const grantIntervalTicks, timeoutTicks = 8, 4 * electionTicks
	voterIDs := []uint64{1, 2, 3, 4, 5}
	isCampaignStarted := func(grantCount int) bool {
		g := newLeaderlessGroup(t, voterIDs)
		for tick := 0; tick < timeoutTicks && !g.isPreCandidate(); tick++ {
			if grantIndex := tick / grantIntervalTicks; tick%grantIntervalTicks == 0 && grantIndex < grantCount {
				g.yieldToCandidate(&raftpb.Message{Type: raftpb.MsgPreVoteResp.Enum(), To: &voterIDs[1+grantIndex%4]})
			}
			g.engine.tickCount++
			g.tick(time.Time{})
		}
		return g.isPreCandidate()
	}
	require.True(t, isCampaignStarted(4), "one pre-vote of each candidate must not prevent the campaign")
	isStarted := isCampaignStarted(timeoutTicks / grantIntervalTicks)
	knownissues.ExpectFailure(t, func(t require.TestingT) {
		require.True(t, isStarted, "no campaign within %d ticks", timeoutTicks)
	})
}
