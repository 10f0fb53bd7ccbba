package cli

import (
	"log/slog"
	"os"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"

	shardv1 "fathom.example/fathom/api/fathom/shard/v1"
	"fathom.example/fathom/internal/controller/raftnode/storage"
)

// editSystemLog applies the result of edit, which may also change cluster, to shard 0 of a stopped controller.
func editSystemLog(t *testing.T, path string, edit func(lastIndex uint64, cluster *shardv1.Cluster) storage.Update) {
	directory, err := storage.OpenDirectory(vfs.Default, path)
	require.NoError(t, err)
	defer directory.Close()
	manifest, err := directory.ReadManifest()
	require.NoError(t, err)
	store, err := directory.OpenStore(slog.New(slog.DiscardHandler), func(error) {})
	require.NoError(t, err)
	defer store.Close()
	logs, err := store.LoadLogs(int(manifest.Cluster.ShardCount))
	require.NoError(t, err)
	update := edit(logs[0].Snapshot.Index+uint64(len(logs[0].Entries)), manifest.Cluster)
	update.MustSync = true
	require.NoError(t, store.Write([]storage.Update{update}))
	require.NoError(t, directory.WriteManifest(manifest))
}

// createDeposedDirectory leaves a backup, the directory "deposed" with an uncommitted revocation, and "current", in which
// a later term has committed without that.
func createDeposedDirectory(t *testing.T) {
	cluster := startCluster(t)
	t.Chdir(cluster.Directory)
	requireSuccess(t, "token create first --operator", `{}`)
	requireSuccess(t, "cluster backup backup", `{}`)
	restartController(t, cluster, func() { require.NoError(t, os.CopyFS("current", os.DirFS(restoredDirectory))) })
	requireSuccess(t, "token revoke first", `{}`)
	require.NoError(t, cluster.Stop(restoredController))
	require.NoError(t, os.Rename(restoredDirectory, "deposed"))
	var sharedIndex uint64
	editSystemLog(t, "current", func(lastIndex uint64, _ *shardv1.Cluster) storage.Update {
		sharedIndex = lastIndex
		entry := &raftpb.Entry{Term: new(uint64(1 << 40)), Index: new(lastIndex + 1)}
		return storage.Update{Entries: []*raftpb.Entry{entry}, HardState: &raftpb.HardState{Term: entry.Term, Commit: entry.Index}}
	})
	editSystemLog(t, "deposed", func(uint64, *shardv1.Cluster) storage.Update {
		return storage.Update{HardState: &raftpb.HardState{Commit: &sharedIndex}}
	})
}

func TestRestoreImportsNoRevocationThatALaterTermHasDiscarded(t *testing.T) {
	createDeposedDirectory(t)
	const command = restoreCommand + "deposed --revocations-from current"
	requireSuccess(t, command, `{"revoked_token_count": 0}`)

	// After a rollback, the later term proves nothing.
	editSystemLog(t, "current", func(_ uint64, cluster *shardv1.Cluster) storage.Update {
		cluster.Rollbacks = []*shardv1.Rollback{{}}
		return storage.Update{}
	})
	require.NoError(t, os.RemoveAll(restoredDirectory))
	requireSuccess(t, command, `{"revoked_token_count": 1}`)
}

// The directory would be the same if the revocation had been acknowledged. See journal/decisions/known-limits.md.
func TestRestoreFromADeposedLeaderAloneImportsItsUnsavedRevocation(t *testing.T) {
	createDeposedDirectory(t)
	requireSuccess(t, restoreCommand+"deposed", `{"revoked_token_count": 1}`)
}

func TestRecoveryReadsTheSurvivorsLogBeyondItsCommitIndex(t *testing.T) {
	cluster := startCluster(t)
	t.Chdir(cluster.Directory)
	requireSuccess(t, "token create first --operator", `{}`)
	restartController(t, cluster, func() { require.NoError(t, os.CopyFS("survivor", os.DirFS(restoredDirectory))) })
	requireSuccess(t, "token revoke first", `{}`)
	require.NoError(t, cluster.Stop(restoredController))
	editSystemLog(t, "survivor", func(uint64, *shardv1.Cluster) storage.Update {
		return storage.Update{HardState: &raftpb.HardState{Commit: new(uint64(1))}}
	})
	requireSuccess(t, "cluster recover --data-dir survivor --survivors controller-1 --revocations-from "+restoredDirectory,
		`{"revoked_token_count": 1}`)
}
