package catalog

import (
	"testing"

	"github.com/stretchr/testify/require"

	fathomv1 "fathom.example/fathom/api/fathom/v1"
	"fathom.example/fathom/internal/model/feature"
	"fathom.example/fathom/internal/model/input"
)

func TestFormerBroadcastAddressIsNotAllocated(t *testing.T) {
	for version, expected := range map[feature.Version]string{feature.Version3: "10.0.0.3", feature.Version4: "10.0.0.4"} {
		shard := newTestShard(t, "10.0.0.0/30")
		createPort(t, shard, "older")
		_, err := shard.Write(Request{
			Tenant: "acme", FeatureVersion: version,
			Operations: parseOperations(t, `{"update_subnet": {"name": "subnet-1", "prefix": "10.0.0.0/29"}}`),
		})
		require.NoError(t, err)
		shard = loadChunks(t, shard.Capture().Chunks(), NewLoader(1))
		require.Equal(t, []string{expected}, createPort(t, shard, "newer").Addresses)

		replacement := []string{
			`{"delete_port": {"name": "older"}}`, `{"delete_port": {"name": "newer"}}`,
			`{"delete_subnet": {"name": "subnet-1"}}`, `{"create_subnet": {"name": "new", "prefix": "10.0.0.0/29"}}`,
		}
		settings := shard.cloneSettings(createPort(t, shard, "last").TenantId)
		_, err = tryWrite(t, shard, append([]string{`{"delete_port": {"name": "last"}}`}, append(replacement, `{}`)...)...)
		require.Error(t, err)
		require.True(t, settings.EqualVT(shard.cloneSettings(settings.TenantId)))
		mustWrite(t, shard, append([]string{`{"delete_port": {"name": "last"}}`}, replacement...)...)
		createPort(t, shard, "first")
		require.Equal(t, []string{"10.0.0.3"}, createPort(t, shard, "second").Addresses)
	}
}

func TestRenamedSubnetIsListedOnce(t *testing.T) {
	shard := newTestShard(t, "10.0.1.0/24", "10.0.2.0/24", "10.0.3.0/24")
	first, token, err := shard.ListSubnets("acme", Page{Limit: 2})
	require.NoError(t, err)
	mustWrite(t, shard, `{"update_subnet": {"name": "subnet-1", "new_name": "z"}}`,
		`{"update_subnet": {"name": "subnet-3", "new_name": "a"}}`)
	second, _, err := shard.ListSubnets("acme", Page{After: token})
	require.NoError(t, err)
	require.Equal(t, []string{"10.0.1.0/24", "10.0.2.0/24", "10.0.3.0/24"},
		input.FormatList(append(first, second...), (*fathomv1.Subnet).GetPrefix))

	for _, malformed := range []string{"~!", "~gA", "no name"} {
		_, _, err = shard.ListSubnets("acme", Page{After: malformed})
		requireRefusal(t, err, input.InvalidArgument, "page_token")
	}
}

func TestGrowthReservesTheBroadcastAddressWhileAddressesAreCleared(t *testing.T) {
	shard := newTestShard(t, "10.0.0.0/30")
	createPort(t, shard, "older")
	for _, prefix := range []string{"10.0.0.0/29", "10.0.0.0/28"} {
		mustWrite(t, shard, `{"update_port": {"name": "older", "update_fields": ["addresses"]}}`,
			`{"update_subnet": {"name": "subnet-1", "prefix": "`+prefix+`"}}`,
			`{"update_port": {"name": "older", "addresses": ["10.0.0.2"]}}`)
	}
	require.Equal(t, []string{"10.0.0.4"}, createPort(t, shard, "newer").Addresses)
}
