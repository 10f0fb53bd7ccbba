package raftnode

import (
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestBusyEventLoopPollsAfterEachSlowIteration(t *testing.T) {
	t.Parallel()
	const iterationCount = 8
	c := startTestCluster(t, clusterOptions{memberCount: 1})
	e := c.nodes[0].getProcess().engine.Load()
	// Each poll sends the heartbeats, and publishes a view.
	views := map[*clusterView]bool{}
	done := make(chan struct{})
	var stallLoop func(remainingCount int)
	stallLoop = func(remainingCount int) {
		if remainingCount == 0 {
			close(done)
			return
		}
		e.post(func() {
			views[e.node.view.Load()] = true
			time.Sleep(DefaultElectionTimeout / 3)
			stallLoop(remainingCount - 1)
		})
	}
	stallLoop(iterationCount)
	<-done
	require.Equal(t, iterationCount, len(views))
}

// Heartbeats are queued behind a large command, which can outlast the election timeout.
func TestFragmentsOfALargeCommandKeepTheLeader(t *testing.T) {
	t.Parallel()
	c := startTestCluster(t, clusterOptions{memberCount: 2, shardCount: 1})
	var attemptCount byte
	for _, isSendingFragments := range []bool{true, false} {
		var hasLeader bool
		c.waitUntil(func() error {
			leader := c.waitForLeader(systemShard, c.nodes...)
			attemptCount++
			if _, err := leader.getProcess().Propose(t.Context(), systemShard, append([]byte{attemptCount}, make([]byte, 2*fragmentSize)...)); err != nil {
				return err
			}
			e := c.getOtherNodes(leader)[0].getProcess().engine.Load()
			errs := make(chan error, 1)
			e.post(func() {
				g := e.findGroup(systemShard)
				e.tick()
				g.processReady()
				p := e.peers[getMemberID(g.leaderID)]
				if p == nil || p.health.fragmentTime.IsZero() {
					errs <- errors.New("the follower has no fragment from its leader")
					return
				}
				g.leadership.leaderContactTick = e.tickCount - electionTicks
				p.isSendingFragments = isSendingFragments
				e.tick()
				hasLeader = g.raft.BasicStatus().Lead != 0
				errs <- nil
			})
			return <-errs
		})
		require.Equal(t, isSendingFragments, hasLeader)
	}
}
