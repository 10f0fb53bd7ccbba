package raftnode

import (
	"sync/atomic"
	"testing"
	"time"

	"fathom.example/fathom/internal/network/wire/wiretest"
)

func TestElectionSucceedsWhenTheRoundTripExceedsItsTimeout(t *testing.T) {
	t.Parallel()
	var oneWayDelay atomic.Int64
	const electionTimeout = 200 * time.Millisecond
	c := startTestCluster(t, clusterOptions{shardCount: 1, configure: func(_ *testNode, config *Config) {
		config.ElectionTimeout = electionTimeout
		config.Listener = wiretest.NewDelayingListener(config.Listener, &oneWayDelay)
	}})
	oneWayDelay.Store(int64(electionTimeout))
	leader := c.waitForLeader(0, c.nodes...)
	c.crash(leader)
	survivors := c.getOtherNodes(leader)
	for _, n := range survivors {
		c.write(n, 1)
	}
	oneWayDelay.Store(0)
	c.verify(survivors...)
}
