package audit

import (
	"crypto/rand"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	commandv1 "fathom.example/fathom/api/fathom/command/v1"
	"fathom.example/fathom/internal/model/feature"
	"fathom.example/fathom/test/knownissues"
)

func TestKnownIssueSeveralHeavyTenantsExpireTheEntriesOfOthers(t *testing.T) {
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
	require.NoError(t, store.expireOldestHour(0))
	remainingCount := len(listVersions(t, lightID, store))
	knownissues.ExpectFailure(t, func(t require.TestingT) { require.Equal(t, 200, remainingCount) })
}

func TestKnownIssueInheritedLossOfADeletedTenantIsNotReported(t *testing.T) {
	fileSystem := vfs.NewCrashableMem()
	previous := openStore(t, fileSystem)
	applyVersions(previous, 5, 10, feature.Version2)
	require.NoError(t, previous.Sync())
	upgraded := openStore(t, fileSystem.CrashClone(vfs.CrashCloneCfg{}))
	upgraded.ListTenantVersions = func(int) map[uint64]uint64 { return nil }
	applyVersions(upgraded, 11, 12, feature.Version3)
	require.NoError(t, repairFrom(t, upgraded))
	missingBefore := getMissingBefore(t, upgraded)
	knownissues.ExpectFailure(t, func(t require.TestingT) { require.NotZero(t, missingBefore) })
}
