package raftnode

import (
	"bytes"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"
)

const fastElectionTimeout = 100 * time.Millisecond

// startPlacedCluster returns a serving cluster in which each shard has three replicas.
func startPlacedCluster(t *testing.T, options clusterOptions) *testCluster {
	options.snapshotThreshold = 8 << 10
	c := newTestCluster(t, options)
	c.bootstrap.ReplicaCount = 3
	c.start(c.nodes...)
	c.waitUntilBalanced(c.nodes...)
	return c
}

func (c *testCluster) findNodes(names []string) []*testNode {
	return slices.DeleteFunc(
		slices.Clone(c.nodes),
		func(n *testNode) bool { return !slices.Contains(names, n.member.Name) },
	)
}

// waitUntilBalanced waits until nodes are the only members, share the tenant shards evenly, and hold no other state.
func (c *testCluster) waitUntilBalanced(nodes ...*testNode) {
	c.t.Helper()
	replicaCount := min(c.bootstrap.getReplicaCount(), len(nodes))
	meanCount := float64(replicaCount*c.bootstrap.ShardCount) / float64(len(nodes))
	c.waitUntil(func() error {
		for _, n := range nodes {
			status := n.getProcess().Status()
			placedCount := 0.0
			for shardIndex, placement := range status.Placements {
				if placement.MoveStep != "" || len(placement.Voters) != replicaCount {
					return fmt.Errorf("shard %d has the placement %+v", shardIndex, placement)
				}
				if slices.Contains(placement.Voters, n.member.Name) {
					placedCount++
				} else if shardIndex != systemShard && len(n.getProcess().stateMachines[shardIndex].getValues()) > 0 {
					return fmt.Errorf("%s still has the state of shard %d", n.member.Name, shardIndex)
				}
			}
			if status.WaitReason != "" || len(status.Members) != len(nodes) || placedCount <= meanCount-1 ||
				placedCount >= meanCount+1 {
				return fmt.Errorf(
					"%s has %g replicas, %d members and the wait reason %q", n.member.Name, placedCount,
					len(status.Members), status.WaitReason,
				)
			}
		}
		return nil
	})
}

// verifyReplicas writes through every voter that observer knows, and checks its state. No load may be running.
func (c *testCluster) verifyReplicas(observer *testNode) {
	c.t.Helper()
	for shardIndex := range c.bootstrap.ShardCount {
		c.waitUntil(func() error {
			for _, n := range c.findNodes(observer.getProcess().Status().Placements[shardIndex].Voters) {
				process := n.getProcess()
				err := errors.Join(c.ledger.propose(c.t.Context(), process, shardIndex),
					c.ledger.read(c.t.Context(), process, shardIndex))
				values := process.stateMachines[shardIndex].getValues()
				if err != nil || !process.ShardStatus(shardIndex).IsServing {
					return fmt.Errorf("%s does not serve shard %d: %w", n.member.Name, shardIndex, err)
				}
				c.ledger.verifyValues(shardIndex, values)
			}
			return nil
		})
	}
}

// startRemoval returns once the membership marks removed as leaving.
func (c *testCluster) startRemoval(through, removed *testNode) {
	c.waitUntil(func() error {
		_, err := through.getProcess().markLeaving(c.t.Context(), removed.member.Name)
		return err
	})
}

func TestShardsFollowAddedAndRemovedMembers(t *testing.T) {
	t.Parallel()
	c := startPlacedCluster(t, clusterOptions{shardCount: 6, electionTimeout: fastElectionTimeout})
	for range 3 {
		c.start(c.addNode())
	}
	stopLoad := c.startLoad(4)
	for _, added := range c.nodes[3:] {
		c.addMember(c.nodes[0], added)
	}
	c.waitUntilBalanced(c.nodes...)
	c.crash(c.nodes[0])
	c.startRemoval(c.nodes[5], c.nodes[0])
	c.waitUntilBalanced(c.nodes[1:]...)
	c.startRemoval(c.nodes[5], c.nodes[1])
	remaining := c.nodes[2:]
	c.waitUntilBalanced(remaining...)
	stopLoad()
	c.crash(c.nodes...)
	c.start(remaining...)
	c.waitUntilBalanced(remaining...)
	c.verifyReplicas(remaining[0])
}

func TestFullyReplicatedClusterIsSpread(t *testing.T) {
	t.Parallel()
	c := startTestCluster(t, clusterOptions{memberCount: 7, shardCount: 7, electionTimeout: fastElectionTimeout})
	stopLoad := c.startLoad(2)
	c.waitUntilBalanced(c.nodes...)
	stopLoad()
	c.verifyReplicas(c.nodes[0])
}

func TestFaultsAtEachStepOfAMove(t *testing.T) {
	// Each fault returns the function that ends it.
	faults := map[string]func(c *testCluster, n *testNode, oldDisk *vfs.MemFS) func(){
		"power loss": func(c *testCluster, _ *testNode, _ *vfs.MemFS) func() {
			c.crash(c.nodes...)
			return func() { c.start(c.nodes...) }
		},
		"old disk": func(c *testCluster, n *testNode, oldDisk *vfs.MemFS) func() {
			c.crash(n)
			n.disk = oldDisk
			return func() { c.start(n) }
		},
		"partition": func(c *testCluster, n *testNode, _ *vfs.MemFS) func() {
			c.partition(n)
			return c.network.heal
		},
	}
	// The configuration's version is 1 before the move, and rises with each step.
	for stepIndex, step := range []string{"placed", "learner added", "promoted", "source removed"} {
		for name, injectFault := range faults {
			t.Run(step+"/"+name, func(t *testing.T) {
				t.Parallel()
				c := startPlacedCluster(t, clusterOptions{electionTimeout: fastElectionTimeout})
				target := c.addNode()
				stopLoad := c.startLoad(2)
				c.write(c.nodes[0], 3)
				victim := c.nodes[rand.N(len(c.nodes))]
				t.Logf("the fault hits %s", victim.member.Name)
				oldDisk := victim.copyDisk()
				c.start(target)
				c.addMember(c.nodes[0], target)
				c.waitUntilServing(target)
				source := c.waitForLeader(1, c.nodes[:3]...)
				c.startRemoval(target, source)
				c.waitUntil(func() error {
					if slices.ContainsFunc(
						c.nodes,
						func(n *testNode) bool { return n.hasReachedMoveStep(uint64(stepIndex + 1)) },
					) {
						return nil
					}
					return errors.New("the move has not reached the step")
				})
				endFault := injectFault(c, victim, oldDisk)
				time.Sleep(3 * fastElectionTimeout)
				endFault()
				c.waitUntilBalanced(c.getOtherNodes(source)...)
				stopLoad()
				c.verifyReplicas(target)
			})
		}
	}
}

// hasReachedMoveStep reports whether the node's replica of shard 1 knows of a move, and of the configuration version.
func (n *testNode) hasReachedMoveStep(configurationVersion uint64) bool {
	g, err := n.getProcess().getGroup(1)
	results := make(chan bool, 1)
	return err == nil && g.engine.post(func() {
		results <- g.placement.GetVersion() > 0 && g.state.Configuration.Version >= configurationVersion
	}) && <-results
}

func TestMovedReplicasOnOldDisksElectNoLeader(t *testing.T) {
	t.Parallel()
	// Shard 0 is on the first three members, shard 1 on the next three, and the last three start without a shard.
	c := startPlacedCluster(t, clusterOptions{memberCount: 9, electionTimeout: fastElectionTimeout})
	c.verifyReplicas(c.nodes[0])
	moved := c.nodes[3:6]
	var oldDisks []*vfs.MemFS
	for _, n := range moved {
		oldDisks = append(oldDisks, n.copyDisk())
	}
	for _, n := range moved {
		c.startRemoval(c.nodes[0], n)
	}
	c.waitUntilBalanced(c.getOtherNodes(moved...)...)
	c.verifyReplicas(c.nodes[0])

	c.crash(moved...)
	for index, n := range moved {
		n.disk = oldDisks[index]
	}
	c.partition(moved...)
	c.start(moved...)
	c.waitForReason(moved[0], "cannot prove")
	require.ErrorContains(t, c.ledger.propose(t.Context(), moved[0].getProcess(), 1), "confirms the placement")
	c.network.heal()
	c.waitForReason(moved[0], "is not a member")
}

func TestBackupAndRecoveryOfPlacedShards(t *testing.T) {
	t.Parallel()
	// Shards 0 and 2 are on the first three members, and shard 1 on the others.
	c := startPlacedCluster(t, clusterOptions{memberCount: 6, shardCount: 3, electionTimeout: fastElectionTimeout})
	first := c.nodes[0]
	c.verifyReplicas(first)
	takeBackup := func() *bytes.Buffer {
		var backup bytes.Buffer
		c.waitUntil(func() error {
			backup.Reset()
			return first.getProcess().Backup(t.Context(), &backup)
		})
		return &backup
	}
	backup := takeBackup()
	c.crash(c.nodes...)
	first.wipeDisk()
	_, err := Restore(
		RestoreConfig{Name: first.member.Name, DataDirectory: dataDirectory, Bootstrap: c.bootstrap, FS: first.disk},
		backup,
	)
	require.NoError(t, err)
	c.start(c.nodes...)
	c.waitUntilBalanced(c.nodes...)
	c.verifyReplicas(first)

	backup = takeBackup()
	survivors := c.getOtherNodes(c.findNodes(first.getProcess().Status().Placements[1].Voters)...)
	c.stop(c.nodes...)
	config := RecoverConfig{DataDirectory: dataDirectory, FS: survivors[0].disk}
	for _, n := range survivors {
		config.MemberNames = append(config.MemberNames, n.member.Name)
	}
	_, err = Recover(config)
	require.ErrorContains(t, err, "no survivor has a replica of shards [1")
	config.Backup = backup
	_, err = Recover(config)
	require.NoError(t, err)
	c.start(survivors...)
	c.waitUntilBalanced(survivors...)
	c.verifyReplicas(survivors[0])
}

func TestLeadersLeaveAnImpairedMember(t *testing.T) {
	for name, impair := range map[string]func(*testCluster){
		"slow disk": func(c *testCluster) {
			c.nodes[0].diskFault.Store(new(func(operation errorfs.Op) error {
				if operation.Kind == errorfs.OpFileSyncData {
					time.Sleep(300 * time.Millisecond)
				}
				return nil
			}))
		},
		"one link is cut in one direction": func(c *testCluster) { c.network.block(c.nodes[:1], c.nodes[1:2]) },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := startTestCluster(t, clusterOptions{})
			c.moveLeaders(c.nodes[0])
			stopLoad := c.startLoad(2)
			impair(c)
			c.waitForLeader(0, c.nodes[1:]...)
			stopLoad()
			for _, n := range c.nodes {
				c.write(n, 1)
			}
			c.nodes[0].diskFault.Store(nil)
			c.verify(c.nodes...)
		})
	}
}
