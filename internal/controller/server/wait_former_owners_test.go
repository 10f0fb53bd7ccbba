package server

import (
	"math"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	queryv1 "fathom.example/fathom/api/fathom/query/v1"
	"fathom.example/fathom/internal/controller/catalog"
	"fathom.example/fathom/internal/controller/machine"
	"fathom.example/fathom/internal/model/feature"
	"fathom.example/fathom/internal/replication/link"
)

func TestClaimPrunesOnlyTheAddressReleasesThatItCovers(t *testing.T) {
	const settledHostID, laggingHostID, silentHostID = math.MaxUint64 - 255, math.MaxUint64 - 511, math.MaxUint64 - 767
	shards := startControllers(t, 1)[0]
	setFeatureVersion(t, shards, feature.Version4)
	commitDeparture(t, shards, "a", silentHostID)
	waiter := &versionWaiter{shards: shards, claims: NewClaimTable(), members: &memberQuerier{hub: &link.Hub{}}}
	var releases *catalog.AddressReleases
	shards.tenantShards[1].Read(func(state machine.TenantState) {
		epoch, index := state.Position.Epoch, state.Position.Index
		releases = state.Catalog.GetAddressReleases()
		releases.Load([]catalog.AddressRelease{{HostID: settledHostID, Index: index}, {HostID: laggingHostID, Index: index}})
		waiter.claims.ApplySettlement(firstFrontend, &queryv1.Settlement{
			Shared: &queryv1.Claim{Epoch: epoch, Indexes: []uint64{0, index}}, CoveredHostIds: []uint64{settledHostID},
			Others: []*queryv1.HostClaims{{
				Claim: &queryv1.Claim{Epoch: epoch, Indexes: []uint64{0, index - 1}}, Hosts: []*queryv1.HostClaim{{HostId: laggingHostID}},
			}},
		})
	})
	var pruner sync.WaitGroup
	t.Cleanup(pruner.Wait)
	pruner.Go(func() { waiter.pruneAddressReleases(t.Context()) })
	require.Eventually(t, func() bool { return len(releases.Capture()) < 3 }, clusterTimeout, time.Millisecond)
	var hostIDs []uint64
	for _, release := range releases.Capture() {
		hostIDs = append(hostIDs, release.HostID)
	}
	require.Equal(t, []uint64{silentHostID, laggingHostID}, hostIDs)
}
