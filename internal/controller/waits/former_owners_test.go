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
	require.Eventually(t, func() bool { return len(releases.Capture()) < 3 }, apitest.Timeout, time.Millisecond)
	var hostIDs []uint64
	for _, release := range releases.Capture() {
		hostIDs = append(hostIDs, release.HostID)
	}
	require.Equal(t, []uint64{silentHostID, laggingHostID}, hostIDs)
}
