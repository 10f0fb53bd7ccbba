package raftnode

import (
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"fathom.example/fathom/internal/network/wire/wiretest"
)

// Three survivors of five need every vote, so two candidates in one term always split it.
func TestSimultaneousCampaignsElectALeaderInOneTerm(t *testing.T) {
	t.Parallel()
	const shardCount = 4
	var oneWayDelay atomic.Int64
	c := startTestCluster(t, clusterOptions{memberCount: 5, shardCount: shardCount, configure: func(_ *testNode, config *Config) {
		config.ElectionTimeout = 2 * time.Second
		config.Listener = wiretest.NewDelayingListener(config.Listener, &oneWayDelay)
	}})
	leader := c.waitForCommonLeader(c.nodes...)
	c.write(leader, 1)
	c.verify(c.nodes...)
	before := leader.getProcess().Status().Shards
	survivors := c.getOtherNodes(leader)[1:]
	oneWayDelay.Store(int64(150 * time.Millisecond)) // The pre-votes cross, whatever the phases of the ticks.
	c.partition(c.getOtherNodes(survivors...)...)
	time.Sleep(500 * time.Millisecond) // The leader's last heartbeats arrive.
	for _, n := range survivors {
		e := n.getProcess().engine.Load()
		e.post(func() {
			for g := range e.listGroups() {
				g.forgetSilentLeader(0)
				g.leadership.campaignTick = e.tickCount + 1
			}
		})
	}
	for shardIndex := range shardCount {
		status := c.waitForLeader(shardIndex, survivors...).getProcess().ShardStatus(shardIndex)
		require.Equal(t, before[shardIndex].Term+1, status.Term, "shard %d", shardIndex)
	}
	oneWayDelay.Store(0)
	c.network.heal()
}
