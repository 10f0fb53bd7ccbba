package raftnode

import (
	"bytes"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// prepareWithFastClock restores backup on n, for n and keptNodes. It reads the directory of source, unless that is nil.
func (n *testNode) prepareWithFastClock(backup *bytes.Buffer, source *testNode, keptNodes ...*testNode) (epoch uint64) {
	config := n.newRestoreConfig()
	config.Bootstrap.Members = []Member{n.member}
	for _, kept := range keptNodes {
		config.Bootstrap.Members = append(config.Bootstrap.Members, kept.member)
	}
	if source != nil {
		n.disk = source.copyDisk()
		config.FS, config.ReplacedDirectories = n.disk, []string{"/replaced"}
		require.NoError(n.cluster.t, n.disk.Rename(dataDirectory, "/replaced"))
	}
	config.KnownEpoch = uint64(time.Now().Add(time.Hour).UnixMicro())
	epoch, err := Restore(config, backup)
	require.NoError(n.cluster.t, err)
	return epoch
}

func TestRestartedMemberKeepsWritesAfterARestoreOfAFastClock(t *testing.T) {
	t.Parallel()
	c, member, prepared := overtakeRestoreOfAFastClock(t, true)
	c.stop(member)
	c.start(prepared, member)
	c.waitForReason(prepared, "it has saved writes that may be later")
	c.requireNotServing(prepared)
	c.waitForEpoch(c.recover(member, member), member)
	c.verify(member)
}

func TestRestoreUnderANewNameDiscardsTheWritesThatItHasRead(t *testing.T) {
	t.Parallel()
	c := startTestCluster(t, clusterOptions{memberCount: 1})
	member, prepared := c.nodes[0], c.addNode()
	backup := c.takeBackup(member)
	c.stop(member)
	c.start(member)
	c.write(member, 1)
	c.crash(member)
	epoch := prepared.prepareWithFastClock(backup, member, member)
	c.start(prepared, member)
	c.waitForEpoch(epoch, c.nodes...)
}

func TestKeptMemberRefusesARestoreThatReplacesAllHoldersOfAWrite(t *testing.T) {
	t.Parallel()
	c := startTestCluster(t, clusterOptions{})
	members, holders, kept := c.nodes, c.nodes[:2], c.nodes[2]
	backup := c.takeBackup(kept)
	c.stop(members...)
	prepared := c.addNode()
	prepared.prepareWithFastClock(backup, kept, kept)
	c.start(members...)
	c.verify(members...)
	c.stop(kept)
	c.write(holders[0], 1)
	c.stop(holders...)

	c.start(prepared, kept)
	c.waitForReason(prepared, "the controllers that are replaced may have saved writes")
	c.stop(prepared)
	epoch := c.recover(kept, members...)
	c.start(holders...)
	c.waitForEpoch(epoch, members...)
	c.verify(members...)
}

func TestRestoreAtANewAddressDiscardsNoLaterWrite(t *testing.T) {
	t.Parallel()
	c := startTestCluster(t, clusterOptions{memberCount: 2})
	members, kept, replaced := c.nodes, c.nodes[0], c.nodes[1]
	c.waitUntilPlacementsRecorded(kept)
	backup := c.takeBackup(kept)
	c.stop(members...)
	prepared := c.addNode()
	prepared.member.Name, prepared.credentials = replaced.member.Name, replaced.credentials
	prepared.prepareWithFastClock(backup, replaced, kept)
	c.start(members...)
	c.write(kept, 1)
	c.stop(members...)
	c.start(prepared, kept)
	c.waitForReason(prepared, "it has saved writes that may be later")
}

func TestMemberKeepsItsLaterWritesAfterTheRestoreHasServedWithoutIt(t *testing.T) {
	t.Parallel()
	c, member, prepared := overtakeRestoreOfAFastClock(t, false)
	c.stop(member)
	c.start(prepared)
	c.addMember(prepared, member)
	c.start(member)
	c.waitForReason(member, "it has saved writes that may be later")
	c.stop(prepared)
	c.waitForEpoch(c.recover(member, member), member)
	c.verify(member)
}

// A former member that is stopped looks like a destroyed one, and a running one like the cluster beside which a backup
// is being tested. The restore must serve in both of those cases. See journal/decisions/known-limits.md.
func TestRestoreThatKeepsNoControllerLeavesLaterWritesOnTheFormerOnes(t *testing.T) {
	t.Parallel()
	for name, isMemberStopped := range map[string]bool{"stopped member": true, "running member": false} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c, member, prepared := overtakeRestoreOfAFastClock(t, false)
			require.NotEmpty(t, c.readTenantValues(member))
			if isMemberStopped {
				c.stop(member)
			}
			c.start(prepared)
			require.Empty(t, c.readTenantValues(prepared))
			if isMemberStopped {
				c.start(member)
			}
			c.verify(member)
		})
	}
}

// abandonRestore gives a stopped member a directory that was prepared after knownEpoch, once its members have saved a
// write without it.
func abandonRestore(t *testing.T, knownEpoch uint64) (c *testCluster, kept, prepared *testNode) {
	c = startTestCluster(t, clusterOptions{memberCount: 2})
	kept, prepared = c.nodes[0], c.nodes[1]
	c.waitUntilPlacementsRecorded(kept)
	require.Eventually(t, func() bool { return len(kept.getProcess().Members()[1].Metadata) > 0 }, testTimeout, testPollInterval)
	backup := c.takeBackup(kept)
	c.stop(c.nodes...)
	originalDisk := prepared.disk
	prepared.wipeDisk()
	config := prepared.newRestoreConfig()
	config.KnownEpoch = knownEpoch
	_, err := Restore(config, backup)
	require.NoError(t, err)
	abandonedDisk := prepared.disk
	prepared.disk = originalDisk
	c.start(c.nodes...)
	c.write(kept, 1)
	c.stop(prepared)
	prepared.disk = abandonedDisk
	return c, kept, prepared
}

func TestAbandonedRestoreDiscardsNoLaterWrite(t *testing.T) {
	t.Parallel()
	c, kept, prepared := abandonRestore(t, 0)
	c.start(prepared)
	c.waitForReason(kept, "it has saved writes")
	c.stop(prepared)
	c.waitForEpoch(c.recover(kept, kept), kept)
	c.verify(kept)
}

func TestRunningMemberRefusesAnAbandonedRestoreThatIsAheadOfItsClock(t *testing.T) {
	t.Parallel()
	c, kept, prepared := abandonRestore(t, uint64(time.Now().Add(time.Hour).UnixMicro()))
	c.start(prepared)
	c.waitForReason(kept, "it kept running, and has saved writes that may be later")
	c.crash(kept)
	c.start(kept)
	c.waitForReason(kept, "it kept running, and has saved writes that may be later")
	c.stop(prepared)
	c.waitForEpoch(c.recover(kept, kept), kept)
	c.verify(kept)
}

func TestLeaderThatWasNeverStoppedKeepsItsWritesAfterARestore(t *testing.T) {
	t.Parallel()
	c := startTestCluster(t, clusterOptions{})
	c.waitUntilPlacementsRecorded(c.nodes[0])
	leader := c.waitForCommonLeader(c.nodes...)
	prepared := c.getOtherNodes(leader)[0]
	backup := c.takeBackup(leader)
	c.stop(prepared)
	prepared.wipeDisk()
	_, err := Restore(prepared.newRestoreConfig(), backup)
	require.NoError(t, err)
	c.write(leader, 1)
	c.start(prepared)
	c.waitForReason(leader, "it has saved writes")
	c.stop(c.nodes...)
	c.waitForEpoch(c.recover(leader, leader), leader)
	c.verify(leader)
}

func TestRunningMemberWithoutTheWrittenShardKeepsItsLogs(t *testing.T) {
	t.Parallel()
	c := startPlacedCluster(t, clusterOptions{memberCount: 4})
	c.waitUntilPlacementsRecorded(c.nodes[0])
	idle := c.nodes[slices.IndexFunc(c.nodes, func(n *testNode) bool {
		return n.getProcess().ShardStatus(tenantShard).Placement == NotPlaced
	})]
	prepared := c.getOtherNodes(idle)[0]
	c.waitUntil(func() error { return c.ledger.propose(t.Context(), idle.getProcess(), systemShard) })
	backup := c.takeBackup(prepared)
	c.stop(prepared)
	prepared.wipeDisk()
	_, err := Restore(prepared.newRestoreConfig(), backup)
	require.NoError(t, err)
	preparationTime := time.Now()
	require.Eventually(t, func() bool {
		return idle.getProcess().ShardStatus(systemShard).LastQuorumContact.After(preparationTime)
	},
		testTimeout, testPollInterval)
	c.start(prepared)
	c.waitForReason(idle, "other shards may have saved writes")
}

func TestRunningMemberWithoutAQuorumAdoptsARestore(t *testing.T) {
	t.Parallel()
	c := startPlacedCluster(t, clusterOptions{memberCount: 4})
	running, stopped := c.nodes[0], c.nodes[1:]
	c.waitUntilPlacementsRecorded(running)
	require.Eventually(t, func() bool { return len(running.getProcess().Members()[1].Metadata) > 0 }, testTimeout, testPollInterval)
	c.waitUntil(func() error { return c.ledger.propose(t.Context(), running.getProcess(), systemShard) })
	backup := c.takeBackup(running)
	c.crash(stopped...)
	epoch := c.restore(stopped[0], backup)
	c.start(stopped...)
	require.Eventually(t, func() bool { return running.getProcess().ShardStatus(systemShard).Applied.Epoch == epoch },
		testTimeout, testPollInterval)
}
