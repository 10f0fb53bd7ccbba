package raftnode

import (
	"bytes"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// A member that has joined a restore keeps its epoch after the operator has given the restore up.
func TestMemberOfAnAbandonedRestoreMakesNoPeerDiscardItsLogs(t *testing.T) {
	t.Parallel()
	for name, keepsOldDisk := range map[string]bool{"previous directory": true, "empty directory": false} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := startTestCluster(t, clusterOptions{memberCount: 5})
			prepared, joined := c.nodes[0], c.nodes[1]
			c.waitUntilPlacementsRecorded(prepared)
			backup := c.takeBackup(prepared)
			c.write(prepared, 3)
			c.stop(c.nodes...)
			oldDisk := prepared.disk
			epoch := c.restore(prepared, backup)
			c.start(prepared, joined)
			c.waitUntilAdopted(joined, epoch)
			c.stop(prepared, joined)

			if prepared.wipeDisk(); keepsOldDisk {
				prepared.disk = oldDisk
			}
			c.start(c.nodes...)
			for _, n := range c.nodes {
				c.waitForReason(n, "move the data directory of "+joined.member.Name+" aside")
			}
			c.stop(joined)
			joined.wipeDisk()
			c.start(joined)
			c.waitForEpoch(0, c.nodes...)
			c.verify(c.nodes...)
		})
	}
}

// abandonRestoreThatLeavesOutAMember returns a stopped cluster whose prepared member has its previous directory again.
// joined has adopted the restore, and leftOut is not among the restore's members.
func abandonRestoreThatLeavesOutAMember(t *testing.T) (c *testCluster, joined, leftOut *testNode) {
	c = startTestCluster(t, clusterOptions{memberCount: 4})
	prepared, joined, leftOut := c.nodes[0], c.nodes[1], c.nodes[3]
	c.waitUntilPlacementsRecorded(prepared)
	backup := c.takeBackup(prepared)
	c.write(prepared, 3)
	c.stop(c.nodes...)
	oldDisk := prepared.disk
	prepared.wipeDisk()
	config := prepared.newRestoreConfig()
	config.Bootstrap.Members = []Member{prepared.member, joined.member, c.nodes[2].member}
	epoch, err := Restore(config, backup)
	require.NoError(t, err)
	c.start(prepared, joined)
	c.waitUntilAdopted(joined, epoch)
	c.stop(prepared, joined)
	prepared.disk = oldDisk
	return c, joined, leftOut
}

func TestLeftOutMemberServesIfItStartsAfterARestoreIsGivenUp(t *testing.T) {
	t.Parallel()
	c, joined, leftOut := abandonRestoreThatLeavesOutAMember(t)
	c.start(c.getOtherNodes(leftOut)...)
	c.waitForReason(joined, "move the data directory of "+joined.member.Name+" aside")
	c.stop(joined)
	joined.wipeDisk()
	c.start(joined, leftOut)
	c.waitForEpoch(0, c.nodes...)
	c.verify(c.nodes...)
}

// The left-out member has intact logs, but adopts the abandoned epoch from the joined one.
func TestLeftOutMemberReturnsFromAnAbandonedRestore(t *testing.T) {
	t.Parallel()
	c, joined, leftOut := abandonRestoreThatLeavesOutAMember(t)
	prepared := c.nodes[0]
	c.start(c.getOtherNodes(prepared)...)
	c.waitForReason(c.nodes[2], "has joined a restore")
	restoreEpoch := joined.getProcess().cluster.Load().Membership.Epoch
	c.waitUntilAdopted(leftOut, restoreEpoch)

	// Neither a restart nor a peer that has not met the restore shows that it was given up.
	c.stop(leftOut, joined)
	c.start(leftOut)
	c.waitForReason(leftOut, "is not a member")
	require.Equal(t, restoreEpoch, leftOut.getProcess().cluster.Load().Membership.Epoch)

	c.start(prepared, joined)
	c.waitUntilAdopted(leftOut, 0)
	c.waitForReason(joined, "move the data directory of "+joined.member.Name+" aside")
	c.stop(joined)
	joined.wipeDisk()
	c.start(joined)
	c.waitForEpoch(0, c.nodes...)
	c.verify(c.nodes...)
}

func (c *testCluster) waitUntilAdopted(n *testNode, epoch uint64) {
	require.Eventually(c.t, func() bool {
		return n.getProcess().cluster.Load().Membership.Epoch == epoch
	}, testTimeout, testPollInterval)
}

// The epochs do not show which of the two commands was the later one, because either clock may be wrong.
func TestRestoreDoesNotYieldToThatOfAnotherBackup(t *testing.T) {
	t.Parallel()
	c := startTestCluster(t, clusterOptions{})
	mistaken, intended := c.nodes[0], c.nodes[1]
	c.waitUntilPlacementsRecorded(mistaken)
	oldBackup := c.takeBackup(mistaken)
	c.write(intended, 3)
	newBackup := c.takeBackup(intended)
	c.stop(c.nodes...)
	intended.saveCredentials()
	mistaken.wipeDisk()
	config := mistaken.newRestoreConfig()
	config.KnownEpoch = uint64(time.Now().Add(time.Hour).UnixMicro())
	_, err := Restore(config, bytes.NewReader(oldBackup.Bytes()))
	require.NoError(t, err)
	c.restore(intended, newBackup)

	c.start(c.nodes...)
	c.waitForReason(intended, "a restore of another backup is prepared on "+mistaken.member.Name)
	c.stop(c.nodes...)
	epoch := c.restore(intended, newBackup)
	c.start(c.nodes...)
	// Neither restore prevails until the operator has removed the other one.
	c.waitForReason(mistaken, "a restore of another backup is prepared on "+intended.member.Name)
	c.stop(mistaken)
	mistaken.wipeDisk()
	c.start(mistaken)
	c.waitForEpoch(epoch, c.nodes...)
	c.verify(c.nodes...)
}
