package raftnode

import (
	"context"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"
)

func TestFailingDisksOnAMajority(t *testing.T) {
	for _, scenario := range []struct {
		name          string
		injectFault   func(*testNode)
		hasPowerLoss  bool
		expectedError string
	}{
		{"full", (*testNode).failWrites, false, "no space left on device"},
		{"fsync", (*testNode).failSyncs, false, "input/output error"},
		{"fsync and power loss", (*testNode).failSyncs, true, "input/output error"},
	} {
		t.Run(scenario.name, func(t *testing.T) {
			t.Parallel()
			c := startTestCluster(t, clusterOptions{snapshotThreshold: 8 << 10})
			stopLoad := c.startLoad(8)
			c.write(c.nodes[0], 50)
			failing := c.nodes[:2]
			for _, n := range failing {
				scenario.injectFault(n)
			}
			for _, n := range failing {
				c.waitForReason(n, scenario.expectedError)
			}
			c.requireNotServing(failing...)
			require.Error(t, c.ledger.propose(t.Context(), c.nodes[2].getProcess(), 0))
			if scenario.hasPowerLoss {
				c.crash(c.nodes...)
			}
			for _, n := range failing {
				n.diskFault.Store(nil)
			}
			if scenario.hasPowerLoss {
				c.start(c.nodes...)
			}
			c.write(c.nodes[0], 20)
			stopLoad()
			c.verify(c.nodes...)
		})
	}
}

func TestFullDiskOnAMinorityDoesNotStopWrites(t *testing.T) {
	t.Parallel()
	c := startTestCluster(t, clusterOptions{})
	c.nodes[0].failWrites()
	c.write(c.nodes[1], 20)
	c.waitForReason(c.nodes[0], "no space left on device")
	c.nodes[0].diskFault.Store(nil)
	c.verify(c.nodes...)
}

func TestNodeThatCannotCreateItsDirectoryRecovers(t *testing.T) {
	t.Parallel()
	c := startTestCluster(t, clusterOptions{})
	n := c.nodes[0]
	for expectedError, injectFault := range map[string]func(){
		"no space left on device": n.failWrites,
		"input/output error":      n.failSyncs,
	} {
		c.write(n, 5)
		c.crash(n)
		n.wipeDisk()
		injectFault()
		c.start(n)
		c.waitForReason(n, expectedError)
		n.diskFault.Store(nil)
		c.verify(c.nodes...)
	}
}

func TestRunRefusesAnotherNodesDirectory(t *testing.T) {
	t.Parallel()
	c := startTestCluster(t, clusterOptions{memberCount: 2})
	runWithFirstDisk := func() error {
		config, _ := c.nodes[1].newConfig()
		config.FS = c.nodes[0].disk
		node, err := New(config)
		require.NoError(t, err)
		ctx, cancel := context.WithTimeout(t.Context(), testTimeout)
		defer cancel()
		return node.Run(ctx)
	}
	c.stop(c.nodes[1])
	require.ErrorContains(t, runWithFirstDisk(), "another process may be using")
	c.stop(c.nodes[0])
	require.ErrorContains(t, runWithFirstDisk(), `it holds member "controller-1"`)
}

func TestLeaderSavesWritesWhileItsOwnFsyncIsBlocked(t *testing.T) {
	t.Parallel()
	c := startTestCluster(t, clusterOptions{shardCount: 1})
	leader := c.nodes[0]
	c.moveLeaders(leader)
	released := make(chan struct{})
	leader.diskFault.Store(new(func(operation errorfs.Op) error {
		if operation.Kind == errorfs.OpFileSyncData {
			<-released
		}
		return nil
	}))
	func() {
		defer close(released)
		require.NoError(t, c.ledger.propose(t.Context(), leader.getProcess(), 0))
	}()
	c.verify(c.nodes...)
}
