package raftnode

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"

	shardv1 "fathom.example/fathom/api/fathom/shard/v1"
)

func TestEveryNodeAcceptsWritesAndReads(t *testing.T) {
	for _, memberCount := range []int{1, 2, 3, 5} {
		t.Run(fmt.Sprintf("%d members", memberCount), func(t *testing.T) {
			t.Parallel()
			c := startTestCluster(t, clusterOptions{memberCount: memberCount})
			for _, n := range c.nodes {
				c.write(n, 10)
				c.verify(c.nodes...)
			}
		})
	}
}

func TestPowerLossOnAllNodesKeepsSavedWrites(t *testing.T) {
	for _, memberCount := range []int{1, 3, 5} {
		t.Run(fmt.Sprintf("%d members", memberCount), func(t *testing.T) {
			t.Parallel()
			c := startTestCluster(t, clusterOptions{memberCount: memberCount, snapshotThreshold: 8 << 10})
			stopLoad := c.startLoad(8)
			for range 4 {
				c.write(c.nodes[0], 50)
				c.crash(c.nodes...)
				c.start(c.nodes...)
			}
			stopLoad()
			c.verify(c.nodes...)
		})
	}
}

func TestWritesContinueAfterLeaderCrash(t *testing.T) {
	t.Parallel()
	c := startTestCluster(t, clusterOptions{})
	stopLoad := c.startLoad(8)
	leader := c.waitForLeader(0, c.nodes...)
	c.write(leader, 20)
	c.crash(leader)
	c.write(c.getOtherNodes(leader)[0], 20)
	c.start(leader)
	stopLoad()
	c.verify(c.nodes...)
}

// An isolated leader is what its peers see of a paused one: its old messages arrive late.
func TestDeposedLeaderNeitherSavesNorServes(t *testing.T) {
	t.Parallel()
	c := startTestCluster(t, clusterOptions{})
	oldLeader := c.waitForLeader(0, c.nodes...)
	c.write(oldLeader, 5)
	c.partition(oldLeader)
	c.requireNotServing(oldLeader)
	writeTime := time.Now()
	c.write(c.waitForLeader(0, c.getOtherNodes(oldLeader)...), 5)
	require.True(t, oldLeader.getProcess().ShardStatus(0).LastQuorumContact.Before(writeTime))
	c.network.heal()
	c.verify(c.nodes...)
	require.True(t, oldLeader.getProcess().ShardStatus(0).LastQuorumContact.After(writeTime))
}

func TestLeadersStayWhenTheirPredecessorReturns(t *testing.T) {
	t.Parallel()
	// No stall of the machine may cause an election.
	c := startTestCluster(t, clusterOptions{shardCount: 6, electionTimeout: 2 * time.Second})
	c.moveLeaders(c.nodes[0])
	c.crash(c.nodes[0])
	c.write(c.nodes[1], 1)
	successor := c.waitForCommonLeader(c.nodes[1:]...)
	term := successor.getProcess().ShardStatus(0).Term
	c.start(c.nodes[0])
	c.waitUntil(func() error {
		process := successor.getProcess()
		if !process.view.Load().members[1].isAvailable || process.view.Load().members[1].isImpaired {
			return errors.New("member 1 is not available, or is impaired")
		}
		return nil
	})
	c.write(c.nodes[0], 1)
	for _, placement := range successor.getProcess().cluster.Load().Membership.Placements {
		require.NotEqualValues(t, 1, placement.LeaderId)
	}
	require.Equal(t, successor, c.waitForCommonLeader(c.nodes...))
	require.Equal(t, term, successor.getProcess().ShardStatus(0).Term)
}

func TestSeparatedLeaderJoinsTheOthers(t *testing.T) {
	t.Parallel()
	c := startTestCluster(t, clusterOptions{shardCount: 6})
	leader := c.waitForCommonLeader(c.nodes...)
	term := leader.getProcess().ShardStatus(1).Term
	c.waitUntil(func() error {
		if leader.getProcess().ShardStatus(1).Term == term {
			c.requestTransfer(1, c.getOtherNodes(leader)[0])
			return fmt.Errorf("shard 1 is still in term %d", term)
		}
		return nil
	})
	c.waitForCommonLeader(c.nodes...)
}

func TestShardsOfOneLeaderHaveTheSameSuccessors(t *testing.T) {
	g := &group{
		placement: &shardv1.Placement{LeaderId: 4},
		state:     &shardv1.ShardState{Configuration: &shardv1.Configuration{VoterIds: []uint64{7, 2, newReplicaID(1, 5, 9), 4}}},
	}
	require.Equal(t, []uint64{4, newReplicaID(1, 5, 9), 7, 2}, g.rankVoters())
}

func TestShutdownTransfersLeadership(t *testing.T) {
	t.Parallel()
	c := startTestCluster(t, clusterOptions{shardCount: 1})
	leader := c.waitForLeader(0, c.nodes...)
	c.waitUntilPeersReady(leader)
	term := leader.getProcess().ShardStatus(0).Term
	c.stop(leader)
	others := c.getOtherNodes(leader)
	require.Greater(t, max(others[0].getProcess().ShardStatus(0).Term, others[1].getProcess().ShardStatus(0).Term), term)
	c.write(others[0], 1)
}

// waitUntilPeersReady waits until leader could transfer shard 0 to another node.
func (c *testCluster) waitUntilPeersReady(leader *testNode) {
	e := leader.getProcess().engine.Load()
	c.waitUntil(func() error {
		successorIDs := make(chan uint64, 1)
		e.post(func() { successorIDs <- e.findGroup(0).chooseUrgentSuccessor() })
		if <-successorIDs == 0 {
			return fmt.Errorf("%s has no successor", leader.member.Name)
		}
		return nil
	})
}

func TestFollowerSupportsACandidateOnlyIfTheLeaderIsSilentForItToo(t *testing.T) {
	t.Parallel()
	c := startTestCluster(t, clusterOptions{shardCount: 1})
	for silentTicks, expectedHasLeader := range map[uint64]bool{electionTicks/2 - 1: true, electionTicks / 2: false} {
		var hasLeader bool
		c.waitUntil(func() error {
			followers := c.getOtherNodes(c.waitForLeader(0, c.nodes...))
			e := followers[0].getProcess().engine.Load()
			candidateID := followers[1].getProcess().engine.Load().selfID
			errs := make(chan error, 1)
			e.post(func() {
				g := e.findGroup(0)
				g.processReady()
				if g.leaderID == 0 || g.leaderID == candidateID || g.isLeader() {
					errs <- fmt.Errorf("the follower knows the leader ID %d", g.leaderID)
					return
				}
				g.leadership.leaderContactTick = e.tickCount - silentTicks
				g.stepPeerMessage(&raftpb.Message{Type: raftpb.MsgPreVote.Enum(), From: &candidateID, To: new(g.replicaID),
					Term: new(g.hardState.GetTerm() + 1), LogTerm: new(g.lastEntry.term), Index: new(g.lastEntry.index)})
				hasLeader = g.raft.BasicStatus().Lead != 0
				errs <- nil
			})
			return <-errs
		})
		require.Equal(t, expectedHasLeader, hasLeader, "%d silent ticks", silentTicks)
	}
}

// A follower that returns answers many heartbeats before its first probe.
func TestHeartbeatResponseDoesNotReadTheFollowersBacklog(t *testing.T) {
	t.Parallel()
	c := startTestCluster(t, clusterOptions{shardCount: 1})
	const followerID = 3
	c.crash(c.nodes[followerID-1])
	c.write(c.nodes[0], 20)
	var entryCounts []int
	c.waitUntil(func() error {
		e := c.waitForLeader(0, c.nodes[:2]...).getProcess().engine.Load()
		done := make(chan struct{})
		e.post(func() {
			defer close(done)
			g := e.findGroup(0)
			p := e.peers[followerID]
			g.processReady()
			p.stream = &outboundStream{}
			g.step(&raftpb.Message{Type: raftpb.MsgHeartbeatResp.Enum(), From: new(uint64(followerID))})
			g.processReady()
			for _, message := range p.pending {
				entryCounts = append(entryCounts, len(message.raftMessage.GetEntries()))
			}
			p.stream = nil
			p.pending = nil
		})
		<-done
		if len(entryCounts) == 0 {
			return errors.New("the leader sent no probe")
		}
		return nil
	})
	require.Equal(t, []int{1}, entryCounts)
}

func TestSnapshotsBoundTheDiskAndRestoreALaggingFollower(t *testing.T) {
	t.Parallel()
	c := startTestCluster(t, clusterOptions{shardCount: 1, snapshotThreshold: 1 << 10})
	c.crash(c.nodes[2])
	leader := c.waitForLeader(0, c.nodes[:2]...)
	lagIndex := leader.getProcess().ShardStatus(0).CommitIndex + 10
	c.waitUntil(func() error {
		c.write(leader, 20)
		if firstIndex := getFirstIndex(leader.getProcess().engine.Load().findGroup(0)); firstIndex <= lagIndex {
			return fmt.Errorf("the log starts at index %d, expected above %d", firstIndex, lagIndex)
		}
		return nil
	})
	c.start(c.nodes[2])
	c.verify(c.nodes...)
	for _, n := range c.nodes {
		c.waitUntil(func() error {
			if names, err := n.disk.List(dataDirectory + "/data/snapshots"); err != nil || len(names) != 1 {
				return errors.Join(fmt.Errorf("%s has snapshots %q, expected one", n.member.Name, names), err)
			}
			return nil
		})
	}
}

func TestInvalidProposalsAreNotSaved(t *testing.T) {
	t.Parallel()
	process := startTestCluster(t, clusterOptions{memberCount: 1}).nodes[0].getProcess()
	for expected, call := range map[string]struct{ shardIndex, size int }{
		"shard index 2 is outside 0 to 1": {2, 8},
		"shard index -1":                  {-1, 8},
		"command has 0 bytes":             {0, 0},
		"command has 8388609 bytes":       {0, MaxCommandSize + 1},
	} {
		_, err := process.Propose(t.Context(), call.shardIndex, make([]byte, call.size))
		require.ErrorIs(t, err, ErrNotSaved)
		require.ErrorIs(t, err, ErrInvalidArgument)
		require.ErrorContains(t, err, expected)
	}
	canceled, cancel := context.WithCancel(t.Context())
	cancel()
	_, err := process.Propose(canceled, 0, make([]byte, 8))
	require.ErrorIs(t, err, ErrNotSaved)
}

// Under the race detector, copying one command outlasts the default election timeout, so the test also runs alone.
func TestLargestCommandsReplicate(t *testing.T) {
	c := startTestCluster(t, clusterOptions{shardCount: 1, electionTimeout: 5 * DefaultElectionTimeout})
	var attemptCount byte
	for _, n := range c.nodes {
		// On a slow machine, an attempt can exceed commitTimeout.
		c.waitUntil(func() error {
			attemptCount++
			command := make([]byte, MaxCommandSize)
			command[0] = attemptCount
			_, err := n.getProcess().Propose(t.Context(), 0, command)
			return err
		})
	}
	c.verify(c.nodes...)
}

func TestPendingProposalsAreBounded(t *testing.T) {
	t.Parallel()
	c := newTestCluster(t, clusterOptions{})
	c.start(c.nodes[0])
	c.waitForReason(c.nodes[0], "cannot prove yet")
	process := c.nodes[0].getProcess()
	var calls sync.WaitGroup
	var notSavedCount, overloadedCount atomic.Int64
	const callCount = MaxPendingProposalCount + 10
	calls.Add(callCount)
	for range callCount {
		process.ProposeAsync(0, make([]byte, 8), func(_ Result, err error) {
			defer calls.Done()
			if errors.Is(err, ErrNotSaved) {
				notSavedCount.Add(1)
			}
			if errors.Is(err, ErrOverloaded) {
				overloadedCount.Add(1)
			}
		})
	}
	calls.Wait()
	require.EqualValues(t, callCount, notSavedCount.Load())
	require.EqualValues(t, 10, overloadedCount.Load())
	require.Zero(t, process.replicas[0].pendingProposalBytes.Load())
}

func TestMetricsShowTheLeader(t *testing.T) {
	t.Parallel()
	registry := prometheus.NewRegistry()
	startTestCluster(
		t,
		clusterOptions{memberCount: 1, configure: func(_ *testNode, config *Config) { config.Registerer = registry }},
	)
	families, err := registry.Gather()
	require.NoError(t, err)
	leaderCount := 0.0
	for _, family := range families {
		for _, metric := range family.Metric {
			if family.GetName() == "fathom_raft_leader" {
				leaderCount += metric.GetGauge().GetValue()
			}
		}
	}
	require.EqualValues(t, 2, leaderCount)
}

func TestBootstrapValidation(t *testing.T) {
	for expected, edit := range map[string]func(*Bootstrap){
		"cluster_id is empty":          func(b *Bootstrap) { b.ClusterID = "" },
		"shard_count 257":              func(b *Bootstrap) { b.ShardCount = 257 },
		"members is empty":             func(b *Bootstrap) { b.Members = nil },
		"member name is empty":         func(b *Bootstrap) { b.Members[1].Name = "" },
		`conflicts with member "a"`:    func(b *Bootstrap) { b.Members[1].Name = "a" },
		`peer_address "10.0.0.1:7"`:    func(b *Bootstrap) { b.Members[1].PeerAddress = "10.0.0.1:7" },
		`peer_address "0.0.0.0:7"`:     func(b *Bootstrap) { b.Members[1].PeerAddress = "0.0.0.0:7" },
		`peer_address "example.com:7"`: func(b *Bootstrap) { b.Members[1].PeerAddress = "example.com:7" },
		"metadata has 4097 bytes":      func(b *Bootstrap) { b.Members[1].Metadata = make([]byte, MaxMetadataSize+1) },
	} {
		bootstrap := Bootstrap{
			ClusterID:  "c",
			ShardCount: 1,
			Members:    []Member{{Name: "a", PeerAddress: "10.0.0.1:7"}, {Name: "b", PeerAddress: "10.0.0.2:7"}},
		}
		require.NoError(t, bootstrap.Validate())
		edit(&bootstrap)
		require.ErrorContains(t, bootstrap.Validate(), expected)
	}
}
