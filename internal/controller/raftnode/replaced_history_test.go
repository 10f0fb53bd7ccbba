package raftnode

import (
	"fmt"
	"log/slog"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"

	"fathom.example/fathom/internal/controller/raftnode/storage"
)

// appendCommandOffline adds an uncommitted command to tenantShard in the directory at path, and returns its index.
func (n *testNode) appendCommandOffline(path string, commandTime time.Time) uint64 {
	t := n.cluster.t
	directory, err := storage.OpenDirectory(n.disk, path)
	require.NoError(t, err)
	defer directory.Close()
	store, err := directory.OpenStore(slog.New(slog.DiscardHandler), func(error) {})
	require.NoError(t, err)
	defer store.Close()
	logs, err := store.LoadLogs(n.cluster.bootstrap.ShardCount)
	require.NoError(t, err)
	log := logs[tenantShard]
	index := log.Snapshot.Index + uint64(len(log.Entries)) + 1
	data := newEntryData(kindCommand, 0, 0, []byte("uncommitted"))
	data.setTime(commandTime)
	entries := []*raftpb.Entry{{Term: new(max(1, log.HardState.GetTerm())), Index: &index, Data: data}}
	require.NoError(t, store.Write([]storage.Update{{ShardIndex: tenantShard, Entries: entries, MustSync: true}}))
	return index
}

func TestEpochFollowsTheCommandsOfAFasterClock(t *testing.T) {
	t.Parallel()
	c := startTestCluster(t, clusterOptions{memberCount: 1})
	n := c.nodes[0]
	backup := c.takeBackup(n)
	c.stop(n)
	commandTime := time.Now().Add(time.Hour)
	n.appendCommandOffline(dataDirectory, commandTime)
	wrongTime := time.Now().Add(24 * time.Hour)
	n.appendCommandOffline(dataDirectory, wrongTime)

	epoch, err := Restore(RestoreConfig{
		Name: n.member.Name, DataDirectory: "/restored", Bootstrap: c.bootstrap, FS: n.disk,
		ReplacedDirectories: []string{dataDirectory},
	}, backup)
	require.NoError(t, err)
	require.Greater(t, epoch, uint64(commandTime.UnixMicro()))
	epoch, err = Recover(RecoverConfig{DataDirectory: dataDirectory, FS: n.disk, MemberNames: []string{n.member.Name}})
	require.NoError(t, err)
	require.Greater(t, epoch, uint64(commandTime.UnixMicro()))
	require.Less(t, epoch, uint64(wrongTime.UnixMicro()))
}

func TestControllerThatARestoreReplacesKeepsItsLaterWrites(t *testing.T) {
	t.Parallel()
	c := startTestCluster(t, clusterOptions{memberCount: 2})
	kept, replaced := c.nodes[0], c.nodes[1]
	backup := c.takeBackup(kept)
	prepared := c.addNode()
	config := prepared.newRestoreConfig()
	config.Bootstrap.Members = []Member{kept.member, prepared.member}
	epoch, err := Restore(config, backup)
	require.NoError(t, err)
	c.write(kept, 1)
	expectedCount := len(kept.getProcess().stateMachines[tenantShard].getValues())
	c.stop(kept)
	kept.wipeDisk()
	c.start(kept, prepared)
	c.waitForReason(replaced, fmt.Sprintf("epoch %d, because it has saved writes since the restore", epoch))
	c.stop(kept, prepared)
	c.waitForEpoch(c.recover(replaced, replaced), replaced)
	require.Len(t, replaced.getProcess().stateMachines[tenantShard].getValues(), expectedCount)
}

// overtakeRestoreOfAFastClock returns a running member with a write, and a stopped node that was prepared before it.
func overtakeRestoreOfAFastClock(t *testing.T, isMemberKept bool) (c *testCluster, member, prepared *testNode) {
	c = startTestCluster(t, clusterOptions{memberCount: 1})
	member, prepared = c.nodes[0], c.addNode()
	backup := c.takeBackup(member)
	c.stop(member)
	config := prepared.newRestoreConfig()
	config.Bootstrap.Members = []Member{prepared.member}
	if isMemberKept {
		config.Bootstrap.Members = append(config.Bootstrap.Members, member.member)
	}
	config.KnownEpoch = uint64(time.Now().Add(time.Hour).UnixMicro())
	_, err := Restore(config, backup)
	require.NoError(t, err)
	c.start(member)
	c.write(member, 1)
	return c, member, prepared
}

func TestRestoreOfAFastClockDiscardsNoLaterWrite(t *testing.T) {
	t.Parallel()
	c, member, prepared := overtakeRestoreOfAFastClock(t, true)
	c.start(prepared)
	c.waitForReason(member, "it has saved writes")
	c.crash(member)
	c.start(member)
	c.waitForReason(member, "it has saved writes")
	epoch := c.recover(member, member)
	c.waitForEpoch(epoch, member)
	c.waitForReason(prepared, "start without the restore")
	c.verify(member)
}
