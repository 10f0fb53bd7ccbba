package raftnode

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"
)

// A follower's responses to several probes can arrive in one batch. If the appends that answer them had no entries,
// they would cause the same responses again.
func TestAppendsKeepTheirEntriesAfterAnOutdatedRejection(t *testing.T) {
	t.Parallel()
	c := startTestCluster(t, clusterOptions{shardCount: 1})
	follower := c.nodes[2]
	followerID := follower.getProcess().engine.Load().selfID
	lastIndex := follower.getProcess().ShardStatus(systemShard).CommitIndex
	c.crash(follower)
	for range 8 {
		c.waitUntil(func() error {
			_, err := c.nodes[0].getProcess().Propose(t.Context(), systemShard, make([]byte, maxAppendBytes/4))
			return err
		})
	}

	var sent []peerMessage
	for len(sent) == 0 {
		e := c.waitForLeader(systemShard, c.nodes[:2]...).getProcess().engine.Load()
		results := make(chan []peerMessage)
		e.post(func() {
			g := e.findGroup(systemShard)
			p := e.peers[followerID]
			g.processReady()
			g.raft.ReportUnreachable(followerID)
			p.stream = &outboundStream{messages: newQueue[peerMessage]()}
			matchIndex := max(lastIndex, g.getProgress(followerID).Match)
			for _, index := range []uint64{matchIndex, g.lastEntry.index} {
				g.receive(followerID, peerMessage{raftMessage: &raftpb.Message{
					Type: raftpb.MsgAppResp.Enum(), From: &followerID, To: &g.replicaID, Term: g.hardState.Term,
					Index: &index, Reject: new(index > matchIndex), RejectHint: &matchIndex,
				}})
			}
			g.processReady()
			results <- p.pending
			p.stream, p.pending = nil, nil
		})
		sent = <-results
	}
	require.True(t, slices.ContainsFunc(sent, func(message peerMessage) bool {
		return message.estimateSize() > maxAppendBytes/2
	}), "none of %d messages has the entries that the follower lacks", len(sent))
}
