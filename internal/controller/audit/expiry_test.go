package audit

import (
	"crypto/rand"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	commandv1 "fathom.example/fathom/api/fathom/command/v1"
)

func TestTenantThatFillsTheStoreLosesOnlyItsOwnEntries(t *testing.T) {
	const lightID, heavyID, versionsPerHour = 1, 2, 200
	store := openStore(t, vfs.NewMem())
	appendVersions(store, lightID, 1, 200)
	content := make([]byte, 64<<10)
	for version := range int64(2 * versionsPerHour) {
		rand.Read(content)
		unixMs := (1 + version/versionsPerHour) * time.Hour.Milliseconds()
		store.Append(&commandv1.AuditEntry{TenantId: heavyID, Version: uint64(version) + 1, UnixMs: unixMs, Content: content})
	}
	require.NoError(t, store.Sync())
	require.NoError(t, store.database.Flush())
	for _, expectedCount := range []int{versionsPerHour, 0} {
		require.NoError(t, store.expireOldestHour(0))
		require.Len(t, listVersions(t, lightID, store), 200)
		require.Len(t, listVersions(t, heavyID, store), expectedCount)
	}
}

func TestSeveralHeavyTenantsExpireNoEntriesOfOthers(t *testing.T) {
	const lightID, heavyTenantCount = 1, 8
	store := openStore(t, vfs.NewMem())
	appendVersions(store, lightID, 1, 200)
	content := make([]byte, 64<<10)
	for version := range uint64(400) {
		rand.Read(content)
		store.Append(&commandv1.AuditEntry{
			TenantId: 2 + version%heavyTenantCount, Version: version + 1, UnixMs: time.Hour.Milliseconds(), Content: content,
		})
	}
	require.NoError(t, store.Sync())
	require.NoError(t, store.database.Flush())
	for range heavyTenantCount {
		if len(listVersions(t, 0, store)) > 200 {
			require.NoError(t, store.expireOldestHour(0))
		}
		require.Len(t, listVersions(t, lightID, store), 200)
	}
	require.Len(t, listVersions(t, 0, store), 200)
}

func TestHeavyTenantIsFoundAmongMoreTenantsThanAreMeasured(t *testing.T) {
	const heavyID = 500
	store := openStore(t, vfs.NewMem())
	for tenantID := range uint64(1000) {
		appendVersions(store, tenantID+1, 59, 60)
	}
	content := make([]byte, 1<<20)
	rand.Read(content)
	store.Append(&commandv1.AuditEntry{TenantId: heavyID, Version: 1, Content: content})
	require.NoError(t, store.Sync())
	expired, err := selectExpiry(store.database, 64<<20, 1)
	require.NoError(t, err)
	require.Equal(t, &expiry{tenantIDs: []uint64{heavyID}}, expired)

	require.NoError(t, expired.deleteEntries(store.database))
	byteCount, err := store.database.EstimateDiskUsage(firstEntryKey, encodeKey(2, 0, 0))
	require.NoError(t, err)
	require.Less(t, int(byteCount), len(content), "the deletion frees the space")
}
