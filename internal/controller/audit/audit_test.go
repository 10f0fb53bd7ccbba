package audit

import (
	"errors"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/atomicfs"
	"github.com/stretchr/testify/require"

	commandv1 "fathom.example/fathom/api/fathom/command/v1"
	"fathom.example/fathom/internal/base/durable/pebblefs"
)

func openStore(t *testing.T, fileSystem vfs.FS) *Store {
	store, err := Open(fileSystem, "/audit")
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, store.Close()) })
	return store
}

// appendVersions makes one version a minute.
func appendVersions(store *Store, tenantID, first, last uint64) {
	for version := first; version <= last; version++ {
		store.Append(&commandv1.AuditEntry{
			TenantId: tenantID,
			Version:  version,
			UnixMs:   int64(version) * time.Minute.Milliseconds(),
		})
	}
}

func listVersions(t *testing.T, tenantID uint64, stores ...*Store) (versions []uint64) {
	for query := (&commandv1.AuditQuery{TenantId: tenantID, Limit: 70}); ; {
		var pages []*commandv1.AuditPage
		for _, store := range stores {
			page, err := store.ReadPage(query)
			require.NoError(t, err)
			pages = append(pages, page)
		}
		merged := MergePages(query, pages)
		for _, entry := range merged.Entries {
			versions = append(versions, entry.Version)
		}
		query.Cursor = merged.NextCursor
		if query.Cursor == nil {
			return versions
		}
	}
}

func TestControllersWithGapsTogetherListEveryVersionOnce(t *testing.T) {
	const versionCount = 5000
	first := openStore(t, vfs.NewMem())
	second := openStore(t, vfs.NewMem())
	for _, tenantID := range []uint64{1, 2, 3} {
		appendVersions(first, tenantID, 1, 1000)
		appendVersions(second, tenantID, 900, 3000)
		appendVersions(first, tenantID, 2990, versionCount)
	}
	versions := listVersions(t, 2, first, second)
	require.Len(t, versions, versionCount)
	require.IsDecreasing(t, versions)
	require.Len(t, listVersions(t, 0, first, second), 3*versionCount)
	require.Empty(t, listVersions(t, 4, first, second))
}

func TestSyncedEntriesSurviveAPowerLoss(t *testing.T) {
	fileSystem := vfs.NewCrashableMem()
	store := openStore(t, fileSystem)
	appendVersions(store, 1, 1, 2)
	require.NoError(t, store.Sync())
	require.Equal(t, []uint64{2, 1}, listVersions(t, 1, openStore(t, fileSystem.CrashClone(vfs.CrashCloneCfg{}))))
}

func TestFullStoreLosesItsOldestHour(t *testing.T) {
	store := openStore(t, vfs.NewMem())
	appendVersions(store, 1, 1, 61)
	require.NoError(t, store.Sync())
	require.NoError(t, store.expireOldestHour(maxSize))
	require.Len(t, listVersions(t, 1, store), 61)
	require.NoError(t, store.expireOldestHour(0))
	require.Equal(t, []uint64{61, 60}, listVersions(t, 1, store))
}

func TestEntriesOutlastAFailureOfTheDisk(t *testing.T) {
	store := openStore(t, vfs.NewMem())
	store.failStop.RecordFailure(errors.New("no space left"))
	appendVersions(store, 1, 1, 2)
	err := store.Sync()
	require.ErrorContains(t, err, "no space left")
	require.NoError(t, store.recoverDatabase(err))
	require.Equal(t, []uint64{2, 1}, listVersions(t, 1, store))
}

func TestStoreOfAnotherFormatVersionIsRefusedAndKept(t *testing.T) {
	fileSystem := vfs.NewMem()
	store, err := Open(fileSystem, "/audit")
	require.NoError(t, err)
	appendVersions(store, 7, 1, 2)
	require.NoError(t, store.Close())
	marker, version, err := atomicfs.LocateMarker(fileSystem, "/audit", "audit-format")
	require.NoError(t, err)
	require.Equal(t, "1", version)

	require.NoError(t, marker.Move("2"))
	_, err = Open(fileSystem, "/audit")
	require.ErrorIs(t, err, pebblefs.ErrUnsupportedFormat)

	require.NoError(t, errors.Join(marker.Move("1"), marker.Close()))
	require.Equal(t, []uint64{2, 1}, listVersions(t, 7, openStore(t, fileSystem)))
}
