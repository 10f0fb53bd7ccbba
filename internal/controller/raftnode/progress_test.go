package raftnode

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"fathom.example/fathom/internal/replication/witness"
)

const tenantShard = 1

// writeWitnessed saves a command in tenantShard, and waits until the running witnesses know of it.
func (c *testCluster) writeWitnessed(n *testNode) {
	c.waitUntil(func() error { return c.ledger.propose(c.t.Context(), n.getProcess(), tenantShard) })
	var position Position
	c.waitUntil(func() (err error) {
		position, err = n.getProcess().ReadBarrier(c.t.Context(), tenantShard)
		return err
	})
	c.waitUntil(func() error {
		for _, candidate := range c.witnesses.listReachable() {
			if witness.GetShardProgress(candidate.Progress, position.Epoch, tenantShard).GetIndex() < position.Index {
				return fmt.Errorf("%s has not reached %+v", candidate.Name, position)
			}
		}
		return nil
	})
}

// readTenantValues waits until n serves a read of tenantShard, and does not compare the result with the ledger.
func (c *testCluster) readTenantValues(n *testNode) []uint64 {
	c.waitUntil(func() error {
		_, err := n.getProcess().ReadBarrier(c.t.Context(), tenantShard)
		return err
	})
	return n.getProcess().stateMachines[tenantShard].getValues()
}

func TestTenantShardOnOldDisksWaitsForTheCurrentOnes(t *testing.T) {
	c := startWitnessedCluster(t, 3)
	c.waitUntilPlacementsRecorded(c.nodes[0])
	c.waitForWitnesses(c.nodes...)
	loadOldDisks := copyDisks(c.nodes)
	c.writeWitnessed(c.nodes[0])
	c.crash(c.nodes...)
	loadCurrentDisks := copyDisks(c.nodes)
	loadOldDisks()
	c.start(c.nodes...)
	for _, n := range c.nodes {
		c.waitForReason(n, reasonOldDisks)
	}
	require.ErrorIs(t, c.ledger.propose(t.Context(), c.nodes[0].getProcess(), tenantShard), ErrNotSaved)

	// Any two disks have the write. The third keeps what shard 0 has committed meanwhile.
	c.waitForWitnesses(c.nodes...)
	c.stop(c.nodes...)
	thirdDisk := c.nodes[2].disk
	loadCurrentDisks()
	c.nodes[2].disk = thirdDisk
	c.start(c.nodes...)
	c.verify(c.nodes...)
}

// The current disks lack what the system shard has committed meanwhile, which could be revocations.
// See journal/decisions/known-limits.md.
func TestCurrentDisksNeedARecoveryAfterTheSystemShardServedFromOldOnes(t *testing.T) {
	c := startWitnessedCluster(t, 3)
	n := c.nodes[0]
	c.waitUntilPlacementsRecorded(n)
	c.waitForWitnesses(c.nodes...)
	loadOldDisks := copyDisks(c.nodes)
	c.writeWitnessed(n)
	c.crash(c.nodes...)
	loadCurrentDisks := copyDisks(c.nodes)
	loadOldDisks()
	c.start(c.nodes...)
	c.waitForReason(n, reasonOldDisks)
	c.waitUntil(func() error {
		status := n.getProcess().ShardStatus(systemShard)
		for _, candidate := range c.witnesses.listReachable() {
			if !status.IsServing || witness.GetShardProgress(candidate.Progress, 0, systemShard).GetTerm() < status.Term {
				return fmt.Errorf("%s has not reached the term of %+v", candidate.Name, status)
			}
		}
		return nil
	})

	c.stop(c.nodes...)
	loadCurrentDisks()
	c.start(c.nodes...)
	require.Eventually(t, func() bool { return n.getProcess().ShardStatus(systemShard).WaitReason == oldDisksReason },
		testTimeout, testPollInterval)
	c.requireNotServing(c.nodes...)
	c.waitForReason(n, "If these are the current ones, and old disks have run meanwhile, run `fathom cluster recover` on these")

	c.waitForEpoch(c.recover(n, c.nodes...), c.nodes...)
	c.verify(c.nodes...)
}

func TestLateWitnessStopsAShardThatStartedFromOldDisks(t *testing.T) {
	for name, newCount := range map[string]int{"shorter log": 1, "longer log": 20} {
		t.Run(name, func(t *testing.T) {
			c := startWitnessedCluster(t, 3)
			late, others := c.witnesses.processes[0], c.witnesses.processes[1:]
			c.waitUntilPlacementsRecorded(c.nodes[0])
			c.witnesses.setRunning(false, others...)
			loadOldDisks := copyDisks(c.nodes)
			for range 10 {
				c.writeWitnessed(c.nodes[0])
			}
			c.crash(c.nodes...)
			loadOldDisks()
			for _, n := range c.nodes {
				n.recordFile.replaceRecord(nil)
			}
			c.ledger.truncate(systemShard, 0)
			c.ledger.truncate(tenantShard, 0)
			c.witnesses.setRunning(false, late)
			c.witnesses.setRunning(true, others...)
			c.start(c.nodes...)
			c.write(c.nodes[0], newCount)

			c.witnesses.setRunning(true, late)
			for _, n := range c.nodes {
				c.waitForReason(n, rollbackReason)
			}
			c.crash(c.nodes...)
			c.witnesses.setRunning(false, late)
			c.start(c.nodes...)
			c.waitForReason(c.nodes[0], rollbackReason)
			c.waitForEpoch(c.recover(c.nodes[0], c.nodes...), c.nodes...)
			c.verify(c.nodes...)
		})
	}
}

func TestStartsWithASlowClockUseDifferentTerms(t *testing.T) {
	knownTerm := uint64(time.Now().Add(time.Hour).Unix())
	terms := map[uint64]bool{}
	for range 3 {
		term := getUnusedTerm(knownTerm)
		require.Greater(t, term, knownTerm+1000)
		terms[term] = true
	}
	require.Greater(t, len(terms), 1)
}

func TestProgressOfALaterEpochStopsTheCluster(t *testing.T) {
	c := startWitnessedCluster(t, 1)
	c.witnesses.listReachable()[0].SendProgress(witness.NewProgress(1, []uint64{1, 1}))
	c.waitForReason(c.nodes[0], reasonOldDisks)
}

// Every process has the state that it would have after a power loss at the time of the image, from which it must serve.
// The node has no credentials directory, which equals one that is rolled back too. See journal/decisions/known-limits.md.
func TestRollbackThatNoProcessRemembersServesTheOldState(t *testing.T) {
	c := startWitnessedCluster(t, 1)
	n := c.nodes[0]
	c.witnesses.setRunning(false, c.witnesses.processes...)
	c.write(n, 1)
	expected := c.readTenantValues(n)
	image := n.takeImage()
	c.write(n, 1)
	require.NotEqual(t, expected, c.readTenantValues(n))
	c.crash(n)
	n.loadImage(image)
	c.ledger = newLedger(t)
	c.witnesses.setRunning(true, c.witnesses.processes...)
	c.start(n)
	require.Equal(t, expected, c.readTenantValues(n))
}
