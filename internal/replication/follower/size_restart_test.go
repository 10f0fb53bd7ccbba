package follower

import (
	"testing"

	"github.com/stretchr/testify/require"

	feedv1 "fathom.example/fathom/api/fathom/feed/v1"
	statev1 "fathom.example/fathom/api/fathom/state/v1"
	"fathom.example/fathom/internal/model"
)

// Controllers take a restarted gateway's first estimate for the size of all tenants.
func TestFirstSizeEstimateAfterASnapshotIsComplete(t *testing.T) {
	const shardCount, shardIndex = 17, 16
	var estimator sizeEstimator
	require.Zero(t, estimator.updateEstimate(model.NewState(shardCount, model.Options{}), func() {}))
	state := model.NewState(shardCount, model.Options{})
	for counter := uint64(1); state.Shards[shardIndex].EstimateBytes() < 1<<20; counter++ {
		record, err := (&statev1.Change{TenantId: model.MakeID(counter, shardIndex), Version: 1, CreateTenant: true}).MarshalVT()
		require.NoError(t, err)
		require.NoError(t, state.ApplyBatch(shardIndex, counter, []*feedv1.Record{{Data: record}}, model.NopObserver{}))
	}
	yieldCount := 0
	require.EqualValues(t, 1, estimator.updateEstimate(state, func() { yieldCount++ }))
	require.Greater(t, yieldCount, state.Shards[shardIndex].TenantCount()/2000, "the lock is held for too many tenants")
}
