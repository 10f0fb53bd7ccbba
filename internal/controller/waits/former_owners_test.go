package waits

import (
	"math"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	queryv1 "fathom.example/fathom/api/fathom/query/v1"
	"fathom.example/fathom/internal/controller/apitest"
	"fathom.example/fathom/internal/controller/catalog"
	"fathom.example/fathom/internal/controller/machine"
)

func TestClaimPrunesOnlyTheAddressReleasesThatItCovers(t *testing.T) {
	const settledHostID, laggingHostID, silentHostID = math.MaxUint64 - 255, math.MaxUint64 - 511, math.MaxUint64 - 767
	set := apitest.StartControllers(t, 1)[0]
	apitest.CommitFirstEntry(t, set)
	apitest.RetryCall(t, func() error { return set.WaitForShard(t.Context(), 1) })
	commitDeparture(t, set, "a", silentHostID)
	waiter := &Waiter{shards: set, claims: NewClaimTable()}
	var releases *catalog.AddressReleases
	set.Tenants[1].Read(func(state machine.TenantState) {
		epoch, index := state.Position.Epoch, state.Position.Index
		releases = state.Catalog.GetAddressReleases()
		tenantID := releases.Capture()[0].TenantID
		for _, hostID := range []uint64{settledHostID, laggingHostID, catalog.AnyHostID} {
			releases.Load([]catalog.AddressRelease{{TenantID: tenantID, Version: 1, HostID: hostID, Index: index}})
		}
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
	require.Eventually(t, func() bool { return len(releases.Capture()) < 4 }, apitest.Timeout, time.Millisecond)
	var hostIDs []uint64
	for _, release := range releases.Capture() {
		hostIDs = append(hostIDs, release.HostID)
	}
	require.Equal(t, []uint64{silentHostID, laggingHostID, catalog.AnyHostID}, hostIDs)

	t.Log("the tenant's only host reports the version, which settles the release on any host")
	set.Tenants[1].Read(func(state machine.TenantState) {
		claim := &queryv1.Claim{Epoch: state.Position.Epoch, Indexes: []uint64{0, state.Position.Index}}
		waiter.claims.ApplySettlement(secondFrontend, &queryv1.Settlement{Shared: claim, CoveredHostIds: []uint64{silentHostID}})
	})
	require.Eventually(t, func() bool { return len(releases.Capture()) == 0 }, apitest.Timeout, time.Millisecond)
}
