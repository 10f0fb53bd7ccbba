package raftnode

import (
	"io"
	"log/slog"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	shardv1 "fathom.example/fathom/api/fathom/shard/v1"
)

func TestReportFromBeforeAReconnectionCountsNoLedShard(t *testing.T) {
	const peerID = 2
	now := time.Now()
	report := &shardv1.NodeReport{LedShards: []*shardv1.ShardReport{{Index: systemShard}}}
	p := &peer{stream: &outboundStream{}, health: peerHealth{report: report, echoTime: now}}
	node := &Node{logger: slog.New(slog.DiscardHandler), config: Config{ElectionTimeout: DefaultElectionTimeout}}
	node.view.Store(&clusterView{})
	e := &engine{ctx: t.Context(), node: node, selfID: 1, peers: map[uint64]*peer{peerID: p}}
	countLedShards := func() int {
		e.publishView(&shardv1.NodeReport{}, now)
		return node.view.Load().members[peerID].ledCount
	}
	require.Equal(t, 1, countLedShards())
	e.setStream(p, nil, io.EOF)
	e.setStream(p, &outboundStream{}, nil)
	require.Zero(t, countLedShards())
}
