package raftnode

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	shardv1 "fathom.example/fathom/api/fathom/shard/v1"
)

func (c *testCluster) takeBackup(n *testNode) *bytes.Buffer {
	var backup bytes.Buffer
	c.waitUntil(func() error {
		backup.Reset()
		return n.getProcess().Backup(c.t.Context(), &backup)
	})
	return &backup
}

// restore erases the disk of the stopped node n, and prepares it from backup with the backup's members.
func (c *testCluster) restore(n *testNode, backup *bytes.Buffer) uint64 {
	n.wipeDisk()
	config := n.newRestoreConfig()
	config.Bootstrap.Members = nil
	epoch, err := Restore(config, bytes.NewReader(backup.Bytes()))
	require.NoError(c.t, err)
	return epoch
}

func (c *testCluster) waitUntilPlacementsRecorded(n *testNode) {
	c.waitUntil(func() error {
		placements := n.getProcess().cluster.Load().Membership.Placements
		if len(placements) == 0 || slices.ContainsFunc(placements, func(placement *shardv1.Placement) bool {
			return !matchesConfiguration(placement, placement.Configuration)
		}) {
			return errors.New("a placement has no recorded configuration")
		}
		return nil
	})
}

func TestShardWithOnlyErasedReplicasDoesNotServe(t *testing.T) {
	for name, isRestored := range map[string]bool{"first epoch": false, "after a restore": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			// Shard 0 is on the first three members, and shard 1 on the others.
			c := startPlacedCluster(t, clusterOptions{memberCount: 6, electionTimeout: fastElectionTimeout})
			first := c.nodes[0]
			c.verifyReplicas(first)
			if isRestored {
				backup := c.takeBackup(first)
				c.crash(c.nodes...)
				c.restore(first, backup)
				c.start(c.nodes...)
				c.waitUntilBalanced(c.nodes...)
			}
			c.waitUntilPlacementsRecorded(first)
			erased := c.findNodes(first.getProcess().Status().Placements[1].Voters)
			c.crash(erased...)
			for _, n := range erased {
				n.wipeDisk()
			}
			c.start(erased...)
			c.waitForReason(erased[0], "shard 1: cannot prove safety: a majority of the members lost their data")
			require.ErrorIs(t, c.ledger.propose(t.Context(), erased[0].getProcess(), 1), ErrNotSaved)
		})
	}
}

// copyDisks returns a function that rolls the disks of nodes back to the present. They must be stopped then.
func copyDisks(nodes []*testNode) (loadCopies func()) {
	var copies []*vfs.MemFS
	for _, n := range nodes {
		copies = append(copies, n.copyDisk())
	}
	return func() {
		for index, n := range nodes {
			n.disk = copies[index]
		}
	}
}

func TestLearnerAheadOfRolledBackVotersAdoptsTheirLog(t *testing.T) {
	const lostCount = 5
	for name, scenario := range map[string]struct {
		losesElection, restartsLearner bool
		newCount                       int
	}{
		"shorter log":                      {newCount: 1},
		"longer log, restarted learner":    {newCount: 2 * lostCount, restartsLearner: true},
		"longer log, with a lost election": {newCount: 2 * lostCount, losesElection: true},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := startPlacedCluster(t, clusterOptions{memberCount: 4, shardCount: 1, electionTimeout: fastElectionTimeout})
			voters := c.nodes[:3]
			learner := c.nodes[3]
			c.waitUntilPlacementsRecorded(voters[0])
			loadOldDisks := copyDisks(voters)
			if scenario.losesElection {
				leader := c.waitForLeader(systemShard, voters...)
				c.crash(leader)
				c.write(learner, 1)
				c.start(leader)
			}
			c.write(learner, lostCount)
			c.crash(voters...)
			if scenario.restartsLearner {
				c.stop(learner)
				c.start(learner)
				c.waitUntil(func() error {
					status := learner.getProcess().ShardStatus(systemShard)
					if status.CommitIndex == 0 || status.Applied.Index < status.CommitIndex {
						return errors.New("the learner has not applied its log")
					}
					return nil
				})
			}
			loadOldDisks()
			c.ledger.truncate(systemShard, 0)
			c.partition(learner)
			c.start(voters...)
			c.waitUntil(func() error { return voters[0].getProcess().ConfirmMembership(t.Context(), listNames(c.nodes)) })
			c.write(voters[0], scenario.newCount)
			c.network.heal()
			for _, n := range c.nodes {
				c.waitForReason(n, rollbackReason)
			}
			c.ledger.minEpoch.Store(1)
			c.waitForEpoch(c.recover(voters[0], c.nodes...), voters[0])
			c.verify(c.nodes...)
		})
	}
}

func TestMembershipThatOnlyALearnerKeptCanBeChanged(t *testing.T) {
	t.Parallel()
	c := startPlacedCluster(t, clusterOptions{memberCount: 4, shardCount: 1, electionTimeout: fastElectionTimeout})
	voters := slices.Clone(c.nodes[:3])
	learner := c.nodes[3]
	c.waitUntilPlacementsRecorded(voters[0])
	loadOldDisks := copyDisks(voters)
	c.addMember(learner, c.addNode())
	c.crash(voters...)
	loadOldDisks()
	c.ledger.truncate(systemShard, 0)
	c.start(voters...)
	c.waitForReason(voters[0], "cannot prove safety")
	c.ledger.minEpoch.Store(1)
	c.waitForEpoch(c.recover(learner, c.nodes[:4]...), learner)
	c.verify(learner)

	ctx, cancel := context.WithTimeout(t.Context(), testTimeout)
	defer cancel()
	added := c.addNode()
	c.waitUntil(func() error { return learner.getProcess().AddMember(ctx, added.member) })
}

// The prepared member has answered, so the wait reason names only the other one.
func TestJoinedMemberNamesTheRemedyAfterThePreparedOneHasAnswered(t *testing.T) {
	t.Parallel()
	c := startTestCluster(t, clusterOptions{electionTimeout: fastElectionTimeout})
	prepared, joined, other := c.nodes[0], c.nodes[1], c.nodes[2]
	backup := c.takeBackup(prepared)
	c.crash(c.nodes...)
	joined.wipeDisk()
	other.wipeDisk()
	c.restore(prepared, backup)
	c.start(prepared, joined)
	c.waitUntil(func() error {
		if status := joined.getProcess().Status(); status.Epoch == 0 || !strings.Contains(status.WaitReason, "answer from controller-3") {
			return fmt.Errorf("epoch %d, wait reason %q", status.Epoch, status.WaitReason)
		}
		return nil
	})
	c.crash(prepared)
	prepared.wipeDisk()
	c.start(prepared, other)
	c.waitForReason(joined, "repeat `fathom cluster restore`")
	c.requireNotServing(c.nodes...)
}

func TestEpochWhoseOnlyCopyIsErasedDoesNotServe(t *testing.T) {
	expectedReasons := map[string]string{"restore": "repeat `fathom cluster restore`", "recovery": "no member has a replica"}
	for name, prepare := range map[string]func(*testCluster, *bytes.Buffer){
		"restore": func(c *testCluster, backup *bytes.Buffer) {
			c.restore(c.nodes[0], backup)
			c.start(c.nodes[0])
		},
		"recovery": func(c *testCluster, _ *bytes.Buffer) { c.recover(c.nodes[0], c.nodes...) },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := startTestCluster(t, clusterOptions{electionTimeout: fastElectionTimeout})
			c.write(c.nodes[0], 3)
			backup := c.takeBackup(c.nodes[0])
			c.crash(c.nodes...)
			c.nodes[1].wipeDisk()
			c.nodes[2].wipeDisk()
			prepare(c, backup)
			c.start(c.nodes[1])
			c.waitUntil(func() error {
				if c.nodes[1].getProcess().Status().Epoch == 0 {
					return errors.New("the second member has not adopted the epoch")
				}
				return nil
			})
			c.crash(c.nodes[0])
			c.nodes[0].wipeDisk()
			c.start(c.nodes[0], c.nodes[2])
			c.waitForReason(c.nodes[1], expectedReasons[name])
			c.requireNotServing(c.nodes...)
		})
	}
}
