package raftnode

import (
	"bytes"
	"errors"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"fathom.example/fathom/test/knownissues"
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

// The left-out member has intact logs, but adopts the abandoned epoch from the joined one, and cannot return from it.
func TestKnownIssueLeftOutMemberKeepsAnAbandonedRestore(t *testing.T) {
	t.Parallel()
	c, joined, leftOut := abandonRestoreThatLeavesOutAMember(t)
	c.start(c.nodes...)
	c.waitUntil(func() error {
		reason := leftOut.getProcess().Status().WaitReason
		if !strings.Contains(reason, "is not a member") && !strings.Contains(reason, "has joined a restore") {
			return errors.New("the left-out member has not met the joined one")
		}
		return nil
	})
	c.stop(joined)
	joined.wipeDisk()
	c.start(joined)
	c.waitUntil(func() error {
		if status := leftOut.getProcess().Status(); status.WaitReason != "" && !strings.Contains(status.WaitReason, "is not a member") {
			return errors.New(status.WaitReason)
		}
		return nil
	})
	knownissues.ExpectFailure(t, func(t require.TestingT) { require.Empty(t, leftOut.getProcess().Status().WaitReason) })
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
