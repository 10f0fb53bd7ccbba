package catalog

import (
	"math"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

// exceedExactReleaseCount repeats the last release, and prunes.
func exceedExactReleaseCount(releases *AddressReleases) {
	captured := releases.Capture()
	releases.Load(slices.Repeat(captured[len(captured)-1:], maxExactReleaseCount))
	releases.Prune(math.MaxUint64, func(AddressRelease) bool { return false })
}

func TestAddressReleaseLastsUntilItsHostHasSettled(t *testing.T) {
	shard := newTestShard(t, "10.0.0.0/24")
	mustWrite(t, shard, `{"create_port": {"name": "older", "host": "host-1"}}`)
	mustWrite(t, shard, `{"update_port": {"name": "older", "addresses": ["10.0.0.20"]}}`)
	for range 5000 {
		mustWrite(t, shard, `{"create_port": {"name": "other", "host": "host-2"}}`, `{"delete_port": {"name": "other"}}`)
	}
	releases := shard.GetAddressReleases()
	releases.AssignIndex(7)
	releases.Prune(6, func(AddressRelease) bool { return true })
	releases.Prune(7, func(AddressRelease) bool { return false })
	require.Len(t, releases.Capture(), 5001, "none stands for every address")
	exceedExactReleaseCount(releases)
	require.Len(t, releases.Capture(), maxHostReleaseCount+2)
	require.True(t, slices.ContainsFunc(releases.Capture(), func(release AddressRelease) bool {
		return release.HostID == testHostIDs["host-2"] && !release.Address.IsValid()
	}))

	releases.Prune(8, func(release AddressRelease) bool {
		return release.HostID == testHostIDs["host-2"] && release.Index == 7
	})
	require.Len(t, releases.Capture(), 1)
	require.Equal(t, "10.0.0.2", releases.Capture()[0].Address.String())
}

func TestSnapshotKeepsAddressReleases(t *testing.T) {
	shard := newTestShard(t, "10.0.0.0/24")
	mustWrite(t, shard, `{"create_port": {"name": "older", "host": "host-1"}}`)
	mustWrite(t, shard, `{"update_port": {"name": "older", "addresses": ["10.0.0.20"]}}`)
	for range maxHostReleaseCount + 2 {
		mustWrite(t, shard, `{"create_port": {"name": "other", "host": "host-1"}}`, `{"delete_port": {"name": "other"}}`)
	}
	releases := shard.GetAddressReleases()
	releases.AssignIndex(7)
	exceedExactReleaseCount(releases)
	require.Len(t, releases.Capture(), maxHostReleaseCount+2)
	require.Equal(t, releases.Capture(), loadChunks(t, shard.Capture().Chunks(), NewLoader(1)).GetAddressReleases().Capture())
}
