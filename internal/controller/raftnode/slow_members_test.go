package raftnode

import (
	"context"
	"io"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"fathom.example/fathom/internal/base/notify"
	"fathom.example/fathom/internal/network/wire/wiretest"
)

func TestElectionSucceedsWhenAnFsyncOutlastsItsTimeout(t *testing.T) {
	t.Parallel()
	const electionTimeout = 200 * time.Millisecond
	c := startTestCluster(t, clusterOptions{shardCount: 1, electionTimeout: electionTimeout})
	leader := c.waitForLeader(systemShard, c.nodes...)
	survivors := c.getOtherNodes(leader)
	for _, n := range survivors {
		n.diskFault.Store(new(func(operation errorfs.Op) error {
			if operation.Kind == errorfs.OpFileSyncData {
				time.Sleep(3 * electionTimeout)
			}
			return nil
		}))
		defer n.diskFault.Store(nil)
	}
	c.crash(leader)
	c.write(survivors[0], 1)
}

func TestCallOfADistantReplicaHasTimeForItsRoundTrips(t *testing.T) {
	t.Parallel()
	const roundTrip = 300 * time.Millisecond
	var oneWayDelay atomic.Int64
	c := startTestCluster(t, clusterOptions{memberCount: 2, configure: func(_ *testNode, config *Config) {
		config.Listener = wiretest.NewDelayingListener(config.Listener, &oneWayDelay)
		config.HandleCall = func(ctx context.Context, _ int, _ []byte) ([]byte, error) {
			return nil, notify.Sleep(ctx, 3*roundTrip)
		}
	}})
	oneWayDelay.Store(int64(roundTrip / 2))
	c.waitUntil(func() error {
		_, err := c.nodes[0].getProcess().CallReplica(t.Context(), tenantShard, nil)
		return err
	})
}

func TestRemovalAvoidsATargetWhoseDiskStalls(t *testing.T) {
	b := newTestBalancer(1, 1)
	b.addMembers(2, 1)
	b.converge(t)
	b.membership.Members[0].IsLeaving = true
	b.updatePlacements()
	placement := b.membership.Placements[0]
	stalledID := placement.ReplicaIds[DefaultReplicaCount-1]
	b.view.members[stalledID] = memberView{isResponsive: true, isAvailable: true, isDiskStalled: true}
	b.membership.Version++
	b.updatePlacements()
	b.converge(t)
	require.Len(t, placement.ReplicaIds, DefaultReplicaCount)
	require.NotContains(t, placement.ReplicaIds, stalledID)
}

func TestLeavingMembersKeepTheirReplicasUntilASuccessorRuns(t *testing.T) {
	b := newTestBalancer(2, 1)
	b.converge(t)
	for _, member := range b.membership.Members {
		member.IsLeaving = true
	}
	b.addMembers(1, 1)
	const successorID = DefaultReplicaCount + 1
	running := b.view.members[successorID]
	b.view.members[successorID] = memberView{isLost: true}
	b.converge(t)
	require.Len(t, b.membership.Placements[tenantShard].ReplicaIds, DefaultReplicaCount)
	b.view.members[successorID] = running
	b.converge(t)
	require.Len(t, b.membership.Members, 1)
}

// blockSyncs blocks the log's fsyncs on nodes until release is called, or the test ends.
func (c *testCluster) blockSyncs(nodes ...*testNode) (release func()) {
	ctx, cancel := context.WithTimeout(c.t.Context(), testTimeout)
	c.t.Cleanup(cancel)
	for _, n := range nodes {
		n.diskFault.Store(new(func(operation errorfs.Op) error {
			if operation.Kind == errorfs.OpFileSyncData {
				<-ctx.Done()
			}
			return nil
		}))
	}
	return cancel
}

// stallDisk blocks the log's fsyncs on n until the test ends, and returns once one has taken minDuration.
func (c *testCluster) stallDisk(n *testNode, minDuration time.Duration) {
	c.blockSyncs(n)
	c.write(c.getOtherNodes(n)[0], 1)
	timer := &n.getProcess().engine.Load().syncTimer
	require.Eventually(c.t, func() bool { return timer.getDelay(time.Now()) > minDuration }, testTimeout, testPollInterval)
}

func TestStalledDiskFailsRemovalsAndBackupsThatNeedIt(t *testing.T) {
	t.Parallel()
	c := startTestCluster(t, clusterOptions{})
	stalled := c.nodes[2]
	c.stallDisk(stalled, 3*time.Second)
	_, err := c.nodes[0].getProcess().markLeaving(t.Context(), "controller-2")
	assert.ErrorContains(t, err, "2 voters of which 1 are reachable")
	assert.ErrorContains(t, stalled.getProcess().Backup(t.Context(), io.Discard), "disk")
}
