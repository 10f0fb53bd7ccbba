package raftnode

import (
	"errors"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	shardv1 "fathom.example/fathom/api/fathom/shard/v1"
	"fathom.example/fathom/internal/base/processors"
)

// readEngine returns the result of read, which runs in the event loop of n.
func readEngine[T any](n *testNode, read func(*engine) T) T {
	e, results := n.getProcess().engine.Load(), make(chan T, 1)
	e.post(func() { results <- read(e) })
	return <-results
}

// loseThirdMember returns once the two others are a bare quorum, and one of them leads all shards.
func (c *testCluster) loseThirdMember() (leader, follower *testNode) {
	c.crash(c.nodes[2])
	c.waitUntil(func() error {
		leader = c.waitForCommonLeader(c.nodes[:2]...)
		return readEngine(leader, func(e *engine) error {
			for g := range e.listGroups() {
				if !g.isLeader() || !g.isQuorumBare(g.listVoterPeers()) {
					return errors.New("the member does not lead a bare quorum")
				}
			}
			return nil
		})
	})
	return leader, c.getOtherNodes(leader, c.nodes[2])[0]
}

// requireStableTerm fails if the leader loses its term of the system shard within three election timeouts of its own clock.
func (c *testCluster) requireStableTerm(leader *testNode) {
	getTickCount := func(e *engine) uint64 { return e.tickCount }
	term, endTick := leader.getProcess().ShardStatus(systemShard).Term, readEngine(leader, getTickCount)+3*electionTicks
	for readEngine(leader, getTickCount) < endTick {
		time.Sleep(testPollInterval)
	}
	status := leader.getProcess().ShardStatus(systemShard)
	require.True(c.t, status.IsLeader)
	require.Equal(c.t, term, status.Term)
}

func TestLeaderOfABareQuorumOutlastsAFollowersStall(t *testing.T) {
	t.Parallel()
	c := startTestCluster(t, clusterOptions{shardCount: 1})
	leader, follower := c.loseThirdMember()
	resumed := make(chan struct{})
	resume := sync.OnceFunc(func() { close(resumed) })
	defer resume()
	follower.getProcess().engine.Load().post(func() { <-resumed })
	c.requireStableTerm(leader)
	resume()
	c.write(leader, 1)

	// Without a connection, the follower may be part of another quorum.
	c.crash(follower)
	require.Eventually(t, func() bool { return !leader.getProcess().ShardStatus(systemShard).IsLeader }, testTimeout, testPollInterval)
}

func TestStallingLeaderStaysUntilTheQuorumHasASpareVoter(t *testing.T) {
	t.Parallel()
	var stalling atomic.Pointer[testNode]
	c := startLoadedCluster(t, func(_ *testCluster, n *testNode) processors.Load {
		if n == stalling.Load() {
			return stallingLoad
		}
		return idleLoad
	})
	leader, _ := c.loseThirdMember()
	stalling.Store(leader)
	c.waitUntil(func() error {
		return readEngine(leader, func(e *engine) error {
			if !e.load.stall.isExcessive || time.Now().Before(e.findGroup(systemShard).leadership.nextBalanceTime) {
				return errors.New("no handover is due")
			}
			return nil
		})
	})
	c.requireStableTerm(leader)
	c.start(c.nodes[2])
	c.waitForCommonLeader(c.getOtherNodes(leader)...)
}

func TestReturnedPeerDoesNotCountInTheMedianStall(t *testing.T) {
	now := time.Now()
	e := &engine{node: &Node{config: Config{ElectionTimeout: DefaultElectionTimeout}}, peers: map[uint64]*peer{}}
	addPeer := func(stall, upTime time.Duration) {
		e.peers[uint64(len(e.peers))] = &peer{stream: &outboundStream{}, health: peerHealth{
			report: &shardv1.NodeReport{StallUs: stall.Microseconds()}, echoTime: now, unavailableTime: now.Add(-upTime),
		}}
	}
	addPeer(stallingLoad.Stall, time.Minute)
	addPeer(idleLoad.Stall, time.Second)
	require.Equal(t, stallingLoad.Stall, e.computePeerMedian(now, (*peer).getStall))
}
