package audit

import (
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"fathom.example/fathom/internal/model/feature"
)

func TestRestoreReportsALossIfAQuorumOfStoresIsNew(t *testing.T) {
	for newCount, expected := range map[int]time.Duration{2: 0, 3: time.Hour + time.Millisecond} {
		stores := make([]*Store, 5)
		serveEpoch := func(index int, epoch uint64) {
			stores[index].RecordApplied(Progress{Epoch: epoch, Index: 1, FeatureVersion: feature.Latest})
			others := slices.Delete(slices.Clone(stores), index, index+1)
			stores[index].countSurvivingStores(t.Context(), func() []Peer { return newPeers(others) })
		}
		for index := range stores {
			stores[index] = openStore(t, vfs.NewMem())
			stores[index].RecordApplied(Progress{FeatureVersion: feature.Latest})
			if index >= newCount {
				serveEpoch(index, 0)
			}
		}
		for _, replacesDisks := range []bool{false, true} {
			for index := range stores {
				if replacesDisks {
					stores[index] = openStore(t, vfs.NewMem())
				}
				serveEpoch(index, uint64(time.Hour.Microseconds()))
				require.Equal(t, expected, getMissingBefore(t, stores[index]))
			}
		}
	}
}

// Two of five stores survive, and the restored cluster has three controllers.
func TestRestoreIntoASmallerClusterReportsALoss(t *testing.T) {
	stores := make([]*Store, 5)
	for index := range stores {
		stores[index] = openStore(t, vfs.NewMem())
		stores[index].RecordApplied(Progress{Index: 1, FeatureVersion: feature.Latest})
		stores[index].countSurvivingStores(t.Context(), func() []Peer { return newPeers(make([]*Store, 4)) })
	}
	restored := openStore(t, vfs.NewMem())
	restored.RecordApplied(Progress{Epoch: uint64(time.Hour.Microseconds()), Index: 1, FeatureVersion: feature.Latest})
	restored.countSurvivingStores(t.Context(), func() []Peer { return newPeers(stores[:2]) })
	require.NotZero(t, getMissingBefore(t, restored))
}
