package raftnode

import (
	"io"
	"log/slog"
	"maps"
	"slices"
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

func TestShardDoesNotReturnToAMemberThatHasJustHandedItOver(t *testing.T) {
	t.Parallel()
	c := startTestCluster(t, clusterOptions{shardCount: 1})
	// startsTransfer returns nil unless the leader could transfer. The view says that the preferred leader is healthy.
	startsTransfer := func(e *engine, report *shardv1.NodeReport) *bool {
		g := e.findGroup(systemShard)
		index := slices.IndexFunc(g.placement.ReplicaIds, func(id uint64) bool { return g.isLeader() && g.canLead(id) })
		if index < 0 || g.raft.BasicStatus().LeadTransferee != 0 {
			return nil
		}
		id, placement, view := g.placement.ReplicaIds[index], g.placement, e.node.view.Load()
		defer func() {
			g.placement = placement
			e.node.view.Store(view)
		}()
		g.placement, g.leadership.nextBalanceTime = placement.CloneVT(), time.Time{}
		g.placement.LeaderId, e.peers[getMemberID(id)].health.report = id, report
		stale := *view
		stale.isSpread, stale.members = true, maps.Clone(view.members)
		stale.members[getMemberID(id)] = memberView{isAvailable: true, isSettled: true}
		e.node.view.Store(&stale)
		g.balanceLeadership(time.Now())
		return new(g.raft.BasicStatus().LeadTransferee != 0)
	}
	for _, report := range []*shardv1.NodeReport{{IsImpaired: true}, {IsSlow: true}, {}} {
		var isStarted *bool
		require.Eventually(t, func() bool {
			isStarted = readEngine(c.waitForLeader(systemShard, c.nodes...), func(e *engine) *bool { return startsTransfer(e, report) })
			return isStarted != nil
		}, testTimeout, testPollInterval)
		require.Equal(t, report.SizeVT() == 0, *isStarted, "report %v", report)
	}
}

func TestOwnStallIsNoSilenceOfAPeer(t *testing.T) {
	for stall, expected := range map[time.Duration]bool{time.Second: true, time.Minute: false} {
		pollTime := time.Now()
		running := &peer{stream: &outboundStream{}, health: peerHealth{echoTime: pollTime}}
		silent := &peer{stream: &outboundStream{}, health: peerHealth{echoTime: pollTime.Add(-DefaultElectionTimeout)}}
		e := &engine{node: &Node{config: Config{ElectionTimeout: DefaultElectionTimeout}}, pollTime: pollTime}
		e.peers = map[uint64]*peer{2: running, 3: silent}
		now := pollTime.Add(stall)
		e.excuseSilence(now)
		require.Equal(t, expected, e.isResponsive(running, now), "stall %s", stall)
		require.False(t, e.isResponsive(silent, now), "stall %s", stall)
	}
}
