package catalog

import (
	"errors"
	"math"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	statev1 "fathom.example/fathom/api/fathom/state/v1"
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
		return release.HostID == testHostIDs["host-2"] && !release.Prefix.IsValid()
	}))

	releases.Prune(8, func(release AddressRelease) bool {
		return release.HostID == testHostIDs["host-2"] && release.Index == 7
	})
	require.Len(t, releases.Capture(), 1)
	require.Equal(t, "10.0.0.2/32", releases.Capture()[0].Prefix.String())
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

func TestSnapshotOfRelease5ReleasesEverything(t *testing.T) {
	shard := newTestShard(t, "10.0.0.0/24")
	mustWrite(t, shard, `{"create_port": {"name": "old", "host": "host-2"}}`, `{"delete_port": {"name": "old"}}`)
	created := mustWrite(t, shard, `{"create_port": {"name": "web", "host": "host-1"}}`)
	loader := NewLoader(1)
	for encoded, err := range shard.Capture().Chunks() {
		var chunk statev1.CatalogChunk
		require.NoError(t, errors.Join(err, chunk.UnmarshalVT(encoded)))
		chunk.HasAllReleases = false
		for _, release := range chunk.AddressReleases {
			release.PrefixLength = 0
		}
		encoded, err = chunk.MarshalVT()
		require.NoError(t, errors.Join(err, loader.Load(encoded)))
	}
	loaded, err := loader.Finish()
	require.NoError(t, err)
	expected := append(shard.GetAddressReleases().Capture(), NewTenantRelease(created.TenantID, created.Version, math.MaxUint64))
	require.Equal(t, expected, findReleases(t, loaded, "web"), "after a rollback, release 5 needs its own releases")
}

func TestReleasesBeyondTheLimitStayPending(t *testing.T) {
	shard := newTestShard(t, "10.0.0.0/24")
	mustWrite(t, shard, `{"create_port": {"name": "first", "host": "host-1"}}`, `{"create_port": {"name": "second", "host": "host-2"}}`)
	mustWrite(t, shard, `{"delete_port": {"name": "first"}}`)
	releases := shard.GetAddressReleases()
	releases.add(slices.Repeat(releases.Capture(), maxUnprunedReleaseCount))
	mustWrite(t, shard, `{"delete_port": {"name": "second"}}`)
	mustWrite(t, shard, `{"create_port": {"name": "third"}}`, `{"create_port": {"name": "fourth"}}`)
	require.Len(t, releases.Capture(), 2)
	require.Equal(t, []string{"any"}, listReleasingHosts(t, shard, "third"))
	require.Equal(t, []string{"any", "host-2"}, listReleasingHosts(t, shard, "fourth"))
}

func TestMergedReleasesOfRoutesConcernOnlyPublicAddresses(t *testing.T) {
	shard := newSampleShard(t)
	mustWrite(t, shard, `{"create_port": {"name": "private"}}`, `{"create_port": {"name": "public", "public_addresses": ["spare"]}}`)
	mustWrite(t, shard, `{"delete_route": {"name": "old"}}`)
	shard.addressReleases.AssignIndex(1)
	exceedExactReleaseCount(&shard.addressReleases)
	require.Len(t, shard.addressReleases.Capture(), maxRoutedReleaseCount+1)
	require.Empty(t, findReleases(t, shard, "private"))
	require.Len(t, findReleases(t, shard, "public"), 1)
}
