package audit

import (
	"context"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	commandv1 "fathom.example/fathom/api/fathom/command/v1"
	fathomv1 "fathom.example/fathom/api/fathom/v1"
	"fathom.example/fathom/internal/model/feature"
)

// reportsInheritedLoss upgrades a store that lacks lostVersions of a tenant whose version 3 is its deletion.
func reportsInheritedLoss(t *testing.T, lostVersions ...uint64) bool {
	deletion := &fathomv1.Operation{Kind: &fathomv1.Operation_DeleteTenant{DeleteTenant: &fathomv1.DeleteTenant{}}}
	encoded, err := (&fathomv1.WriteRequest{Operations: []*fathomv1.Operation{deletion}}).MarshalVT()
	require.NoError(t, err)
	fileSystem := vfs.NewCrashableMem()
	previous := openStore(t, fileSystem)
	appendVersions(previous, 0, 1, 1)
	for version, content := range map[uint64][]byte{1: nil, 2: nil, 3: encoded} {
		if !slices.Contains(lostVersions, version) {
			previous.Append(&commandv1.AuditEntry{TenantId: testTenantID, Version: version, UnixMs: 1, Content: content})
		}
	}
	require.NoError(t, previous.Sync())
	upgraded := openStore(t, fileSystem.CrashClone(vfs.CrashCloneCfg{}))
	upgraded.ListTenantVersions = func(int) map[uint64]uint64 { return nil }
	upgraded.RecordSkipped(newProgress(10, feature.Version3))
	require.NoError(t, repairFrom(t, upgraded))
	return getMissingBefore(t, upgraded) != 0
}

func TestInheritedLossOfADeletedTenantIsReported(t *testing.T) {
	assert.False(t, reportsInheritedLoss(t))
	for lostVersion := uint64(1); lostVersion <= 3; lostVersion++ {
		assert.True(t, reportsInheritedLoss(t, lostVersion), lostVersion)
	}
}

// The store equals that of a cluster that never had the tenant. See journal/decisions/known-limits.md.
func TestInheritedLossOfEveryRecordOfADeletedTenantIsNotReported(t *testing.T) {
	require.False(t, reportsInheritedLoss(t, 1, 2, 3))
}

func TestLossThatThePreviousReleaseHasMergedIsReported(t *testing.T) {
	for firstVersion, expected := range map[uint64]bool{1: false, 5: true} {
		merged := openStore(t, vfs.NewMem())
		merged.ListTenantVersions = func(int) map[uint64]uint64 { return map[uint64]uint64{testTenantID: 10} }
		merged.IsShardCurrent = func(int) bool { return true }
		appendVersions(merged, testTenantID, firstVersion, 10)
		merged.RecordApplied(newProgress(10, feature.Version3))
		merged.verifyShards(t.Context(), func() []Peer { return nil })
		require.Equal(t, expected, getMissingBefore(t, merged) != 0)
	}
}

func TestRepairGapsVerifiesTheShards(t *testing.T) {
	store := openStoreWithVersions(t, 1, 10)
	store.IsShardCurrent = func(int) bool { return true }
	var repairer sync.WaitGroup
	defer repairer.Wait()
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	repairer.Go(func() { store.RepairGaps(ctx, func() []Peer { return nil }) })
	require.Eventually(t, func() bool { return findShard(store.GetCoverage(), testShard).GetIsVerified() }, time.Minute, 10*time.Millisecond)
}
