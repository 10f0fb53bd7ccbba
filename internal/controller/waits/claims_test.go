package waits

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	queryv1 "fathom.example/fathom/api/fathom/query/v1"
	"fathom.example/fathom/internal/model"
	"fathom.example/fathom/internal/network/auth"
)

var (
	firstFrontend  = auth.Identity{Role: auth.RoleFrontend, Name: "frontend-1"}
	secondFrontend = auth.Identity{Role: auth.RoleFrontend, Name: "frontend-2"}
	claimTarget    = versionTarget{tenantID: model.MakeID(5, 1), version: 7, epoch: 3, index: 20}
)

func newClaim(index uint64) *queryv1.Claim {
	return &queryv1.Claim{Epoch: claimTarget.epoch, Indexes: []uint64{0, index}}
}

func newOwnClaims(claim *queryv1.Claim, hosts ...*queryv1.HostClaim) []*queryv1.HostClaims {
	return []*queryv1.HostClaims{{Claim: claim, Hosts: hosts}}
}

func listPendingIDs(table *ClaimTable, hostIDs ...uint64) []uint64 {
	pendingIDs, _, _ := table.listPending(hostIDs, claimTarget)
	return pendingIDs
}

func TestSharedClaimConfirmsOnlyTheHostsThatItCovers(t *testing.T) {
	table := NewClaimTable()
	table.ApplySettlement(firstFrontend, &queryv1.Settlement{Shared: newClaim(19), CoveredHostIds: []uint64{1, 2}})
	require.Equal(t, []uint64{1, 2, 3}, listPendingIDs(table, 1, 2, 3))

	late := &queryv1.HostClaim{HostId: 2}
	table.ApplySettlement(firstFrontend, &queryv1.Settlement{Shared: newClaim(20), Others: newOwnClaims(newClaim(19), late)})
	require.Equal(t, []uint64{2, 3}, listPendingIDs(table, 1, 2, 3))
	require.Equal(t, []uint64{1, 2}, table.trimConfirmed([]uint64{1, 2, 1}, claimTarget))

	table.ApplySettlement(firstFrontend, &queryv1.Settlement{Shared: newClaim(30), Others: newOwnClaims(newClaim(20), late)})
	require.Equal(t, []uint64{3}, listPendingIDs(table, 1, 2, 3))
}

func TestClaimsOfOtherEpochsAndExceptionsConfirmNothing(t *testing.T) {
	table := NewClaimTable()
	table.ApplySettlement(firstFrontend, &queryv1.Settlement{
		Shared:         &queryv1.Claim{Epoch: claimTarget.epoch - 1, Indexes: []uint64{99, 99}},
		CoveredHostIds: []uint64{1},
		Others: newOwnClaims(newClaim(30),
			&queryv1.HostClaim{HostId: 2, Exceptions: []uint64{claimTarget.tenantID, claimTarget.version - 1}},
			&queryv1.HostClaim{HostId: 3, Exceptions: []uint64{claimTarget.tenantID, claimTarget.version}},
			&queryv1.HostClaim{HostId: 4, Exceptions: []uint64{claimTarget.tenantID + 256, 0}},
			&queryv1.HostClaim{HostId: 5, Exceptions: []uint64{claimTarget.tenantID, claimTarget.version, claimTarget.tenantID, 0}}),
	})
	require.Equal(t, []uint64{1, 2, 5}, listPendingIDs(table, 1, 2, 3, 4, 5))
}

// The API server contains the panic of a call, so a lock that stayed held would block every later wait.
func TestPanicInAWaitReleasesItsLocks(t *testing.T) {
	table := NewClaimTable()
	table.byHost[1] = []hostClaim{{}} // A claim without a source makes each lookup panic.
	watch := &hostWatch{waiter: &Waiter{claims: table}, pendingIDs: []uint64{1}}
	require.Panics(t, func() { watch.getUnreachableTime() })
	require.True(t, table.mutex.TryLock())
	require.True(t, watch.mutex.TryLock())
}

func TestNewLinkDoesNotExtendTheClaimsOfTheOldOne(t *testing.T) {
	table := NewClaimTable()
	table.ApplySettlement(firstFrontend, &queryv1.Settlement{Shared: newClaim(19), CoveredHostIds: []uint64{1, 2}})
	table.ApplySettlement(firstFrontend,
		&queryv1.Settlement{IsComplete: true, Shared: newClaim(30), CoveredHostIds: []uint64{2}})
	pendingIDs, _, isConnected := table.listPending([]uint64{1, 2}, claimTarget)
	require.Equal(t, []uint64{1}, pendingIDs)
	require.False(t, isConnected)
}

func TestHostsOfASilentFrontendCountAsConnectedDuringTheirFailover(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		table := NewClaimTable()
		table.ApplySettlement(firstFrontend, &queryv1.Settlement{Shared: newClaim(19), CoveredHostIds: []uint64{1}})
		const slowestFailover = 5300 * time.Millisecond
		time.Sleep(slowestFailover - reconnectTimeout)
		_, _, isConnected := table.listPending([]uint64{1}, claimTarget)
		require.True(t, isConnected)
		time.Sleep(reconnectTimeout)
		_, _, isConnected = table.listPending([]uint64{1}, claimTarget)
		require.False(t, isConnected)
	})
}

func TestAbandonedSessionDoesNotHideTheCurrentOne(t *testing.T) {
	table := NewClaimTable()
	table.ApplySettlement(secondFrontend, &queryv1.Settlement{Shared: newClaim(10), CoveredHostIds: []uint64{1}})
	table.ApplySettlement(firstFrontend, &queryv1.Settlement{Shared: newClaim(10), CoveredHostIds: []uint64{1}})
	closed := &queryv1.HostClaim{HostId: 1, IsDisconnected: true}
	table.ApplySettlement(firstFrontend, &queryv1.Settlement{Others: newOwnClaims(newClaim(10), closed)})
	table.ApplySettlement(secondFrontend, &queryv1.Settlement{Shared: newClaim(20)})
	require.Empty(t, listPendingIDs(table, 1))
}
