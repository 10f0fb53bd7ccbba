package raftnode

// The tests show what group.appendToLog does and does not do before an fsync has returned.

import (
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// observationPeriod is how long a test watches for what must not happen. A slow machine can only hide a defect.
const observationPeriod = 4 * DefaultElectionTimeout

func (n *testNode) countValues() int {
	return len(n.getProcess().stateMachines[tenantShard].getValues())
}

func TestEntryIsAppliedBeforeItsOwnFsyncAndSurvivesACrash(t *testing.T) {
	t.Parallel()
	for name, isLeaderBlocked := range map[string]bool{"leader": true, "follower": false} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := startTestCluster(t, clusterOptions{})
			blocked := c.waitForCommonLeader(c.nodes...)
			if !isLeaderBlocked {
				blocked = c.getOtherNodes(blocked)[0]
			}
			// After an election, the leader streams entries only to a follower that has acknowledged one, which needs an
			// fsync. So the first write of the term precedes the block.
			c.write(blocked, 1)
			formerCount := blocked.countValues()
			image := blocked.copyDisk()
			release := c.blockSyncs(blocked)
			c.write(blocked, 1)
			require.Greater(t, blocked.countValues(), formerCount)
			require.Eventually(t, func() bool {
				return blocked.getProcess().engine.Load().syncTimer.getDelay(time.Now()) > DefaultElectionTimeout
			}, testTimeout, testPollInterval, "the fsync must still be blocked")

			release()
			c.crash(c.nodes...)
			blocked.disk = image
			c.start(c.nodes...)
			c.verify(c.nodes...)
		})
	}
}

func TestEntryIsNotCommittedBeforeAQuorumHasSyncedIt(t *testing.T) {
	t.Parallel()
	for name, isLeaderBlocked := range map[string]bool{"leader and a follower": true, "both followers": false} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := startTestCluster(t, clusterOptions{})
			leader := c.waitForCommonLeader(c.nodes...)
			blocked := c.getOtherNodes(leader)
			if isLeaderBlocked {
				blocked[0] = leader
			}
			release := c.blockSyncs(blocked...)
			var proposer sync.WaitGroup
			// Any outcome is valid, and the ledger compares it with the state.
			proposer.Go(func() { _ = c.ledger.propose(t.Context(), leader.getProcess(), tenantShard) })
			require.Never(t, func() bool {
				return slices.ContainsFunc(c.nodes, func(n *testNode) bool { return n.countValues() > 0 })
			}, observationPeriod, testPollInterval)
			release()
			proposer.Wait()
			c.write(leader, 1)
			c.verify(c.nodes...)
		})
	}
}

func TestVoteDoesNotCountBeforeItIsSynced(t *testing.T) {
	t.Parallel()
	c := startTestCluster(t, clusterOptions{})
	leader := c.waitForCommonLeader(c.nodes...)
	followers := c.getOtherNodes(leader)
	release := c.blockSyncs(followers[0])
	c.crash(leader)
	require.Never(t, func() bool {
		return slices.ContainsFunc(followers, func(n *testNode) bool { return n.getProcess().ShardStatus(tenantShard).IsLeader })
	}, observationPeriod, testPollInterval)
	release()
	c.waitForLeader(tenantShard, followers...)
}
