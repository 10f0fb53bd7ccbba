package catalog

import (
	"testing"

	"github.com/stretchr/testify/require"

	fathomv1 "fathom.example/fathom/api/fathom/v1"
	"fathom.example/fathom/internal/model"
	"fathom.example/fathom/internal/model/feature"
)

func TestHighestPortQuotaDependsOnTheFeatureVersion(t *testing.T) {
	require.Less(t, MaxPortQuota*model.MaxAddressesPerPort, allocatorCapacity)
	shard := newTestShard(t, "10.0.0.0/24")
	setQuota := func(version feature.Version, maxPorts uint32) error {
		update := &fathomv1.Operation_UpdateTenant{UpdateTenant: &fathomv1.UpdateTenant{Quota: &fathomv1.Quota{MaxPorts: maxPorts}}}
		_, err := shard.Write(Request{Tenant: "acme", Operations: []*fathomv1.Operation{{Kind: update}}, FeatureVersion: version})
		return err
	}
	require.ErrorContains(t, setQuota(feature.Version4, 1_000_001), "must be at most 1000000")
	require.NoError(t, setQuota(feature.Version5, 2_000_000))
	require.ErrorContains(t, setQuota(feature.Version5, 2_000_001), "must be at most 2000000")
}
