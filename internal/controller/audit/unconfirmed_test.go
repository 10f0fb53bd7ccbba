package audit

import (
	"testing"

	"github.com/stretchr/testify/require"

	"fathom.example/fathom/internal/model/feature"
)

func TestRetractionDeletesOnlyEntriesThatWereNeverKnownToBeCommitted(t *testing.T) {
	const commitIndex = 5
	for _, appliedIndex := range []uint64{3, 7} {
		store := openStoreWithVersions(t, 1, appliedIndex)
		retract, err := store.TrackUnconfirmed(newProgress(commitIndex, feature.Version3), func() error {
			applyVersions(store, 1, 10, feature.Version3)
			return nil
		})
		require.NoError(t, err)
		require.Len(t, listVersions(t, testTenantID, store), 10)
		require.NoError(t, retract())
		keptIndex := max(commitIndex, appliedIndex)
		require.Len(t, listVersions(t, testTenantID, store), int(keptIndex))
		require.False(t, store.HasReached(testShard, 0, keptIndex+1))
	}
}
