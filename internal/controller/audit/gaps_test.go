package audit

import (
	"testing"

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
