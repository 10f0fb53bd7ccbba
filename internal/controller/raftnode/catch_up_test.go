package raftnode

import (
	"testing"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"
)

// exchangeAppends gives g, the leader, one batch of responses from a disconnected follower, and returns the appends
// that it sends. It must run in the event loop.
func exchangeAppends(g *group, followerID uint64, responses ...*raftpb.Message) (appends []*raftpb.Message) {
	p := g.engine.peers[followerID]
	p.stream = &outboundStream{messages: newQueue[peerMessage]()}
	for _, response := range responses {
		response.From, response.To, response.Term = &followerID, &g.replicaID, g.hardState.Term
		g.receive(followerID, peerMessage{raftMessage: response})
	}
	g.processReady()
	for _, message := range p.pending {
		if message.raftMessage.GetType() == raftpb.MsgApp {
			appends = append(appends, message.raftMessage)
		}
	}
	p.stream, p.pending = nil, nil
	return appends
}

func TestAppendsToAReturnedFollowerMakeProgress(t *testing.T) {
	t.Parallel()
	c := startTestCluster(t, clusterOptions{shardCount: 1})
	follower := c.nodes[2]
	followerID := follower.getProcess().engine.Load().selfID
	c.crash(follower)
	for range 8 {
		c.waitUntil(func() error {
			_, err := c.nodes[0].getProcess().Propose(t.Context(), systemShard, make([]byte, maxProbeBytes/2))
			return err
		})
	}

	var appends []*raftpb.Message
	for len(appends) == 0 { // The node may have stopped leading.
		e := c.waitForLeader(systemShard, c.nodes[:2]...).getProcess().engine.Load()
		results := make(chan []*raftpb.Message)
		e.post(func() {
			g := e.findGroup(systemShard)
			g.processReady()
			g.raft.ReportUnreachable(followerID)
			matchIndex := g.getProgress(followerID).Match
			results <- exchangeAppends(g, followerID,
				&raftpb.Message{Type: raftpb.MsgAppResp.Enum(), Index: &matchIndex},
				&raftpb.Message{Type: raftpb.MsgAppResp.Enum(), Index: new(g.lastEntry.index), Reject: new(true)},
				&raftpb.Message{Type: raftpb.MsgHeartbeatResp.Enum()},
			)
		})
		appends = <-results
	}
	require.Len(t, appends, 3)
	backlog, probe, repeatedProbe := appends[0], appends[1], appends[2]
	require.GreaterOrEqual(t, len(backlog.Entries), 8, "entries of an append that preceded an outdated rejection")
	require.Equal(t, probe.GetIndex(), repeatedProbe.GetIndex())
	require.Len(t, repeatedProbe.Entries, len(probe.Entries))
}
