package catalog

import (
	"testing"

	"github.com/stretchr/testify/require"

	"fathom.example/fathom/internal/model/feature"
	"fathom.example/fathom/test/knownissues"
)

func TestGrowthBeforeFinalizationReservesTheBroadcastAddress(t *testing.T) {
	shard := newTestShard(t, "10.0.0.0/30")
	createPort(t, shard, "older")
	growth := parseOperations(t, `{"update_subnet": {"name": "subnet-1", "prefix": "10.0.0.0/29"}}`)
	_, err := shard.Write(Request{Tenant: "acme", FeatureVersion: feature.Version3, Operations: growth})
	require.NoError(t, err)
	addresses := createPort(t, shard, "newer").Addresses
	knownissues.ExpectFailure(t, func(t require.TestingT) { require.NotContains(t, addresses, "10.0.0.3") })
}
