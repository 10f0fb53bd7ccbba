package raftnode

// The tests restore a backup while the cluster's epoch is ahead of the clock. See journal/bugs/restore/restore-with-a-slow-clock.md.

import (
	"bytes"
	"testing"

	"github.com/stretchr/testify/require"

	"fathom.example/fathom/internal/replication/witness"
	"fathom.example/fathom/test/knownissues"
)

// stopInEpochOfAFastClock returns a backup from before that epoch, and the epoch.
func (c *testCluster) stopInEpochOfAFastClock() (backup *bytes.Buffer, fastEpoch uint64) {
	prepared := c.nodes[0]
	backup = c.takeBackup(prepared)
	c.stop(c.nodes...)
	for _, n := range c.nodes {
		n.wipeDisk()
	}
	fastEpoch = prepared.prepareWithFastClock(bytes.NewBuffer(backup.Bytes()), nil, c.getOtherNodes(prepared)...)
	c.start(c.nodes...)
	c.waitForEpoch(fastEpoch, c.nodes...)
	c.stop(c.nodes...)
	return backup, fastEpoch
}

func TestKnownIssueRestoreOnNewMachinesMustBeRepeatedAfterAFastClock(t *testing.T) {
	c := startWitnessedCluster(t, 1)
	n := c.nodes[0]
	backup, fastEpoch := c.stopInEpochOfAFastClock()
	n.recordFile = c.newRecordFile()
	c.restore(n, backup)
	// A frontend or gateway has followed fastEpoch.
	c.witnesses.listReachable()[0].SendProgress(witness.NewProgress(fastEpoch, []uint64{1, 1}))
	c.start(n)
	c.waitForReason(n, reasonOldDisks)
	waitReason := n.getProcess().Status().WaitReason
	knownissues.ExpectFailure(t, func(t require.TestingT) { require.Empty(t, waitReason) })
}

func TestKnownIssueEpochOfAFastClockReplacesARestoreOnANewMachine(t *testing.T) {
	t.Parallel()
	c := startTestCluster(t, clusterOptions{memberCount: 2})
	prepared := c.nodes[1]
	backup, fastEpoch := c.stopInEpochOfAFastClock()
	c.restore(prepared, backup)
	c.start(c.nodes...)
	c.waitUntilServing(c.nodes...)
	knownissues.ExpectFailure(t, func(t require.TestingT) { require.Greater(t, prepared.getProcess().Status().Epoch, fastEpoch) })
}
