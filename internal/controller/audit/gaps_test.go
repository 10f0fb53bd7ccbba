package audit

import (
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"fathom.example/fathom/internal/model/feature"
)

func TestEntriesBetweenTwoGapsAreNotReportedAsLost(t *testing.T) {
	first := openStoreWithVersions(t, 1, 10)
	applyVersions(first, 21, 30, feature.Version3)
	applyVersions(first, 41, 50, feature.Version3)
	second := openStoreWithVersions(t, 1, 22)
	applyVersions(second, 29, 50, feature.Version3)
	for _, pair := range [][2]*Store{{first, second}, {second, first}, {first, second}} {
		require.NoError(t, repairFrom(t, pair[0], pair[1]))
	}
	for _, store := range []*Store{first, second} {
		require.Len(t, listVersions(t, 0, store), 50)
		require.Zero(t, getMissingBefore(t, store))
	}
}

func TestLossFromBeforeTheCoverageIsReported(t *testing.T) {
	for firstVersion, expected := range map[uint64]time.Duration{1: 0, 5: 10*time.Minute + time.Millisecond} {
		fileSystem := vfs.NewCrashableMem()
		previous := openStore(t, fileSystem)
		applyVersions(previous, firstVersion, 10, feature.Version2)
		require.NoError(t, previous.Sync())
		upgraded := openStore(t, fileSystem.CrashClone(vfs.CrashCloneCfg{}))
		upgraded.ListTenantVersions = func(int) map[uint64]uint64 { return map[uint64]uint64{testTenantID: 12} }
		applyVersions(upgraded, 11, 12, feature.Version3)
		require.NoError(t, repairFrom(t, upgraded))
		require.Equal(t, expected, getMissingBefore(t, upgraded))
	}
}
