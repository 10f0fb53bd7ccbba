package catalog

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestAddressReleaseLastsUntilItsHostHasSettled(t *testing.T) {
	shard := newTestShard(t, "10.0.0.0/24")
	mustWrite(t, shard, `{"create_port": {"name": "older", "host": "host-1"}}`)
	mustWrite(t, shard, `{"update_port": {"name": "older", "addresses": ["10.0.0.20"]}}`)
	for range 5000 {
		mustWrite(t, shard, `{"create_port": {"name": "other", "host": "host-2"}}`, `{"delete_port": {"name": "other"}}`)
	}
	releases := shard.GetAddressReleases()
	releases.Prune(releases.Capture(), 7, func(_, _ uint64) bool { return false })
	require.Len(t, releases.Capture(), maxHostReleaseCount+2)
	require.True(t, slices.ContainsFunc(releases.Capture(), func(release AddressRelease) bool {
		return release.HostID == testHostIDs["host-2"] && !release.Address.IsValid()
	}))

	releases.Prune(releases.Capture(), 8, func(hostID, index uint64) bool { return hostID == testHostIDs["host-2"] && index == 7 })
	require.Len(t, releases.Capture(), 1)
	require.Equal(t, "10.0.0.2", releases.Capture()[0].Address.String())
}
