package audit

import (
	"context"
	"errors"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	commandv1 "fathom.example/fathom/api/fathom/command/v1"
	"fathom.example/fathom/internal/model"
	"fathom.example/fathom/internal/model/feature"
)

const testShard = 1

var testTenantID = model.MakeID(1, testShard)

// newProgress describes a log whose entry at index is version index of one tenant, at the time of appendVersions.
func newProgress(index uint64, version feature.Version) Progress {
	entryTime := time.UnixMilli(int64(index) * time.Minute.Milliseconds())
	return Progress{ShardIndex: testShard, Index: index, Time: entryTime, FeatureVersion: version}
}

// applyVersions loads a snapshot of the entries before first, and applies those up to last.
func applyVersions(store *Store, first, last uint64, version feature.Version) {
	store.RecordSkipped(newProgress(first-1, version))
	for index := first; index <= last; index++ {
		appendVersions(store, testTenantID, index, index)
		store.RecordApplied(newProgress(index, version))
	}
}

func openStoreWithVersions(t *testing.T, first, last uint64) *Store {
	store := openStore(t, vfs.NewMem())
	applyVersions(store, first, last, feature.Version3)
	return store
}

// repairFrom makes one attempt.
func repairFrom(t *testing.T, store *Store, sources ...*Store) error {
	return store.repairGap(t.Context(), testShard, querySources(t.Context(), newPeers(sources)))
}

// newPeers returns a peer that does not answer for each nil in sources.
func newPeers(sources []*Store) (peers []Peer) {
	for _, source := range sources {
		readPage := func(_ context.Context, query *commandv1.AuditQuery) (*commandv1.AuditPage, error) {
			if source == nil {
				return nil, errors.New("no answer")
			}
			return source.ReadPage(query)
		}
		peers = append(peers, Peer{ReadPage: readPage})
	}
	return peers
}

func getMissingBefore(t *testing.T, store *Store) time.Duration {
	pages := []*commandv1.AuditPage{{Coverage: store.GetCoverage(), CurrentShards: []uint32{testShard}}}
	unixMs, found := FindMissingBefore(pages, testShard)
	require.True(t, found)
	return time.Duration(unixMs) * time.Millisecond
}

func TestGapIsCopiedInPartsFromThePeersThatHaveThem(t *testing.T) {
	const lastVersion = 3 * maxSeekCount * 60
	early := openStoreWithVersions(t, 1, lastVersion/2)
	for hour := range uint64(2 * maxSeekCount) {
		appendVersions(early, model.MakeID(1, testShard+1), 60*hour, 60*hour)
	}
	late := openStoreWithVersions(t, lastVersion/4, lastVersion)
	erased := openStoreWithVersions(t, lastVersion, lastVersion)
	require.NoError(t, repairFrom(t, erased, early, late, nil))
	require.True(t, erased.IsCopying(testShard))
	require.NotZero(t, getMissingBefore(t, erased))
	require.NoError(t, repairFrom(t, late, early, erased))
	require.NoError(t, repairFrom(t, erased, early, late, nil))
	require.False(t, erased.IsCopying(testShard))
	require.Zero(t, getMissingBefore(t, erased))
	require.Len(t, listVersions(t, 0, erased), lastVersion)
}

func TestEntriesThatNoPeerHasAreReportedAsLost(t *testing.T) {
	store := openStoreWithVersions(t, 21, 30)
	peer := openStoreWithVersions(t, 11, 30)
	require.Error(t, repairFrom(t, store, peer, nil))
	require.True(t, store.IsCopying(testShard))
	require.NoError(t, repairFrom(t, store, peer))
	require.False(t, store.IsCopying(testShard))
	require.Len(t, listVersions(t, 0, store), 20)
	require.Equal(t, 20*time.Minute+time.Millisecond, getMissingBefore(t, store))

	erased := openStoreWithVersions(t, 31, 30)
	require.NoError(t, repairFrom(t, erased, store))
	require.Equal(t, getMissingBefore(t, store), getMissingBefore(t, erased))
}

func TestExpiredEntriesAreReportedAlsoByACopy(t *testing.T) {
	full := openStoreWithVersions(t, 1, 70)
	require.NoError(t, errors.Join(full.Sync(), full.expireOldestHour(0)))
	erased := openStoreWithVersions(t, 71, 70)
	require.NoError(t, repairFrom(t, erased, full))
	require.Equal(t, time.Hour, getMissingBefore(t, full))
	require.Equal(t, time.Hour, getMissingBefore(t, erased))
}

func TestEntriesAfterAClockRewindAreCopied(t *testing.T) {
	source := openStoreWithVersions(t, 1, 200)
	lagging := openStoreWithVersions(t, 1, 200)
	source.Append(&commandv1.AuditEntry{TenantId: testTenantID, Version: 201, UnixMs: 1})
	source.RecordApplied(Progress{ShardIndex: testShard, Index: 201, Time: time.UnixMilli(1)})
	applyVersions(source, 202, 210, feature.Version3)
	applyVersions(lagging, 211, 210, feature.Version3)
	require.NoError(t, repairFrom(t, lagging, source))
	require.Len(t, listVersions(t, 0, lagging), 210)
}

func TestStoresOfThePreviousReleaseAreMerged(t *testing.T) {
	var stores []*Store
	for _, versions := range [][2]uint64{{1, 10}, {8, 20}} {
		fileSystem := vfs.NewCrashableMem()
		previous := openStore(t, fileSystem)
		applyVersions(previous, versions[0], versions[1], feature.Version2)
		require.NoError(t, previous.Sync())
		require.Nil(t, previous.GetCoverage())
		upgraded := openStore(t, fileSystem.CrashClone(vfs.CrashCloneCfg{}))
		applyVersions(upgraded, 21, 22, feature.Version3)
		require.False(t, upgraded.IsCopying(testShard))
		stores = append(stores, upgraded)
	}
	require.NoError(t, repairFrom(t, stores[0], stores[1]))
	require.Len(t, listVersions(t, 0, stores[0]), 22)
	require.Zero(t, getMissingBefore(t, stores[0]))
}

func TestCoverageAfterAPowerLossMatchesTheEntries(t *testing.T) {
	fileSystem := vfs.NewCrashableMem()
	store := openStore(t, fileSystem)
	applyVersions(store, 1, 10, feature.Version3)
	require.NoError(t, store.Sync())
	applyVersions(store, 11, 20, feature.Version3)
	restarted := openStore(t, fileSystem.CrashClone(vfs.CrashCloneCfg{}))
	restarted.RecordSkipped(newProgress(10, feature.Version3))
	require.False(t, restarted.IsCopying(testShard))
	restarted.RecordSkipped(newProgress(11, feature.Version3))
	require.True(t, restarted.IsCopying(testShard))
}

func TestFailedDiskBoundsMemoryAndLeavesAGap(t *testing.T) {
	store := openStoreWithVersions(t, 1, 1)
	require.NoError(t, store.closeDatabase())
	content := make([]byte, 1<<20)
	for version := uint64(2); version < 3*maxUnsyncedSize>>20; version++ {
		store.Append(&commandv1.AuditEntry{TenantId: testTenantID, Version: version, Content: content})
		store.RecordApplied(newProgress(version, feature.Version3))
		if version == 50 {
			require.Error(t, store.Sync())
		}
	}
	require.Less(t, store.pending.Len()+store.unsynced.Len(), maxUnsyncedSize+2*len(content))
	require.True(t, store.IsCopying(testShard))
	require.NoError(t, store.recoverDatabase(nil))
}

func TestCorruptStoreIsCopiedAgain(t *testing.T) {
	store := openStoreWithVersions(t, 1, 10)
	require.NoError(t, errors.Join(store.Sync(), store.recoverDatabase(pebble.ErrCorruption)))
	require.Empty(t, listVersions(t, 0, store))
	require.NoError(t, repairFrom(t, store, openStoreWithVersions(t, 1, 10)))
	require.Len(t, listVersions(t, 0, store), 10)
}
