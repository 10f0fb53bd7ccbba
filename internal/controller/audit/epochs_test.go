package audit

import (
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	commandv1 "fathom.example/fathom/api/fathom/command/v1"
	"fathom.example/fathom/internal/model/feature"
)

func TestRepeatedLogIndexOverwritesNoEntry(t *testing.T) {
	const indexCount = 100
	appendEpochs := func(store *Store, epochs ...int64) {
		for _, epoch := range epochs {
			for index := range uint64(indexCount) {
				store.Append(&commandv1.AuditEntry{Version: index + 1, UnixMs: 1000 * epoch})
			}
		}
		require.NoError(t, store.Sync())
	}
	first := openStore(t, vfs.NewMem())
	appendEpochs(first, 1)
	appendEpochs(first, 2, 3)
	appendEpochs(first, 1, 3) // The log is replayed.
	second := openStore(t, vfs.NewMem())
	appendEpochs(second, 3, 2, 1)
	// An earlier release replays the last epoch.
	replayed := &commandv1.AuditEntry{Version: 2, UnixMs: 3000}
	encoded, err := replayed.MarshalVT()
	require.NoError(t, err)
	require.NoError(t, first.database.Set(getKey(replayed), encoded, nil))
	for _, stores := range [][]*Store{{first}, {second}, {first, second}} {
		require.Len(t, listVersions(t, 0, stores...), 3*indexCount)
	}
	page, err := first.ReadPage(&commandv1.AuditQuery{Limit: 2})
	require.NoError(t, err)
	require.Len(t, page.Entries, 3)
	require.Len(t, page.NextCursor, len(NewStartCursor(time.Time{})), "the only length that a page token may have")
}

// restoreBackup loads a snapshot at index and starts epoch from it.
func restoreBackup(index, epoch uint64, stores ...*Store) {
	for _, store := range stores {
		progress := newProgress(index, feature.Version3)
		store.RecordSkipped(progress)
		progress.Epoch, progress.Index = epoch, index+1
		store.RecordApplied(progress)
	}
}

func TestRestoreOfANewerBackupReportsItsMissingEntries(t *testing.T) {
	peer := openStoreWithVersions(t, 1, 10)
	latePeer := openStoreWithVersions(t, 1, 10)
	restoreBackup(10, 1, peer, latePeer)
	latePeer.RecordApplied(Progress{ShardIndex: testShard, Epoch: 1, Index: 12, Time: time.UnixMilli(0).Add(time.Hour)})
	restored := openStore(t, vfs.NewMem())
	restoreBackup(20, 2, restored)
	for restored.IsCopying(testShard) {
		require.NoError(t, repairFrom(t, restored, peer))
	}
	restoreBackup(20, 2, peer)
	latePeer.RecordSkipped(Progress{ShardIndex: testShard, Epoch: 2, Index: 21, Time: newProgress(20, 0).Time})
	for _, store := range []*Store{restored, peer, latePeer} {
		if store.IsCopying(testShard) {
			require.NoError(t, repairFrom(t, store, restored))
		}
		require.Equal(t, 20*time.Minute+time.Millisecond, getMissingBefore(t, store))
		store.RecordSkipped(newProgress(20, feature.Version3))
		require.False(t, store.IsCopying(testShard), "after a restart")
	}
}

func TestRestoreOfANewerBackupFindsItsEntriesInAnEarlierEpoch(t *testing.T) {
	complete := openStoreWithVersions(t, 1, 25)
	outdated := openStoreWithVersions(t, 1, 10)
	restoreBackup(10, 1, complete, outdated)
	restoreBackup(20, 2, complete, outdated)
	require.False(t, complete.IsCopying(testShard))
	require.True(t, outdated.IsCopying(testShard))
	require.NoError(t, repairFrom(t, outdated, complete))
	require.Len(t, listVersions(t, 0, outdated), 25)
	require.Zero(t, getMissingBefore(t, outdated))
}

func TestLossIncludesTheEntriesThatARestoreDiscards(t *testing.T) {
	restored := openStore(t, vfs.NewMem())
	restoreBackup(10, uint64(time.Hour.Microseconds()), restored)
	require.NoError(t, repairFrom(t, restored))
	require.Equal(t, time.Hour+time.Millisecond, getMissingBefore(t, restored))
}

func TestEntriesThatARestoreDiscardsAreCopiedToEveryStore(t *testing.T) {
	complete := openStoreWithVersions(t, 1, 25)
	outdated := openStoreWithVersions(t, 1, 10)
	restoreBackup(10, 1, complete, outdated)
	erased := openStore(t, vfs.NewMem())
	erased.RecordSkipped(Progress{ShardIndex: testShard, Epoch: 1, Index: 11, FeatureVersion: feature.Latest})
	require.NoError(t, repairFrom(t, erased, outdated, complete))
	require.False(t, erased.IsCopying(testShard))
	require.Len(t, listVersions(t, 0, erased), 25)
	require.NoError(t, repairFrom(t, outdated, nil, erased))
	require.Len(t, listVersions(t, 0, outdated), 25)
	require.EqualValues(t, 25, findEpochEnd(outdated.GetCoverage().Shards[testShard], 0).Index, "it would copy them again")
}
