package raftnode

// The tests restore a backup while the cluster's epoch is ahead of the clock. See journal/bugs/restore/restore-with-a-slow-clock.md.

import (
	"bytes"
	"testing"

	"github.com/stretchr/testify/require"

	"fathom.example/fathom/internal/replication/witness"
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
	c.waitForMetadata(c.nodes...)
	c.stop(c.nodes...)
	return backup, fastEpoch
}

func TestRestoreBehindAWitnessSaysSoAndSucceedsWhenRepeated(t *testing.T) {
	c := startWitnessedCluster(t, 1)
	n := c.nodes[0]
	backup, fastEpoch := c.stopInEpochOfAFastClock()
	n.recordFile = c.newRecordFile()
	n.saveCredentials()
	c.restore(n, backup)
	// A frontend or gateway has followed fastEpoch.
	c.witnesses.listReachable()[0].SendProgress(witness.NewProgress(fastEpoch, []uint64{1, 1}))
	c.start(n)
	c.waitForReason(n, reasonOldDisks)
	require.Eventually(t, func() bool { return witness.ReadLastEpoch(n.credentials) == fastEpoch }, testTimeout, testPollInterval)
	c.stop(n)

	n.wipeDisk()
	config := n.newRestoreConfig()
	config.KnownEpoch = witness.ReadLastEpoch(n.credentials)
	epoch, err := Restore(config, backup)
	require.NoError(t, err)
	c.start(n)
	c.waitForEpoch(epoch, n)
}

func TestRestoreRefusesALaterEpochAndExceedsItWhenRepeated(t *testing.T) {
	t.Parallel()
	for name, recoversPeer := range map[string]bool{"served": false, "prepared recovery": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := startTestCluster(t, clusterOptions{memberCount: 2})
			peer, prepared := c.nodes[0], c.nodes[1]
			backup, peerEpoch := c.stopInEpochOfAFastClock()
			prepared.saveCredentials()
			c.restore(prepared, backup)
			if recoversPeer {
				peerEpoch = c.recover(peer, c.nodes...)
			} else {
				c.start(peer)
			}
			c.start(prepared)
			c.waitForReason(prepared, "repeat `fathom cluster restore`")
			c.waitForReason(peer, "repeat `fathom cluster restore`")
			c.stop(c.nodes...)

			epoch := c.restore(prepared, backup)
			require.Greater(t, epoch, peerEpoch)
			c.start(c.nodes...)
			c.waitForEpoch(epoch, c.nodes...)
		})
	}
}

func TestRestoreExceedsTheEpochOfAReplacedDirectory(t *testing.T) {
	t.Parallel()
	c := startTestCluster(t, clusterOptions{memberCount: 1})
	n := c.nodes[0]
	backup, fastEpoch := c.stopInEpochOfAFastClock()
	require.NoError(t, n.disk.Rename(dataDirectory, "/replaced"))
	config := n.newRestoreConfig()
	config.ReplacedDirectories = []string{"/replaced"}
	epoch, err := Restore(config, backup)
	require.NoError(t, err)
	require.Greater(t, epoch, fastEpoch)
}

func TestRestoreDoesNotYieldToAnEarlierAttemptOfAFastClock(t *testing.T) {
	t.Parallel()
	c := startTestCluster(t, clusterOptions{})
	prepared, peer := c.nodes[0], c.nodes[1]
	backup := c.takeBackup(prepared)
	c.stop(c.nodes...)
	prepared.saveCredentials()
	prepared.wipeDisk()
	fastEpoch := prepared.prepareWithFastClock(bytes.NewBuffer(backup.Bytes()), nil, c.nodes[1:]...)
	c.start(prepared, peer)
	require.Eventually(t, func() bool { return peer.getProcess().Status().Epoch == fastEpoch }, testTimeout, testPollInterval)
	c.stop(prepared)

	c.restore(prepared, backup)
	c.start(prepared)
	c.waitForReason(prepared, "repeat `fathom cluster restore`")
	c.stop(prepared)
	epoch := c.restore(prepared, backup)
	c.start(prepared, c.nodes[2])
	c.waitForEpoch(epoch, c.nodes...)
}
