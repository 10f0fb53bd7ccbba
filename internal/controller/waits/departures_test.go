package waits

import (
	"context"
	"math"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	commandv1 "fathom.example/fathom/api/fathom/command/v1"
	queryv1 "fathom.example/fathom/api/fathom/query/v1"
	fathomv1 "fathom.example/fathom/api/fathom/v1"
	"fathom.example/fathom/internal/controller/apicall"
	"fathom.example/fathom/internal/controller/apitest"
	"fathom.example/fathom/internal/controller/machine"
	"fathom.example/fathom/internal/controller/shards"
	"fathom.example/fathom/internal/model"
)

// commitDeparture creates a tenant and a port on hostID, deletes the port, and returns the tenant's ID.
func commitDeparture(t *testing.T, set *shards.Set, tenant string, hostID uint64) uint64 {
	command := &commandv1.TenantCommand{FeatureVersion: uint32(set.System.GetFeatureVersion())}
	for index, operation := range []*fathomv1.Operation{
		{Kind: &fathomv1.Operation_CreateTenant{CreateTenant: &fathomv1.CreateTenant{Subnets: []string{"10.0.0.0/24"}}}},
		{Kind: &fathomv1.Operation_CreatePort{CreatePort: &fathomv1.CreatePort{Name: "db", Host: "host"}}},
		{Kind: &fathomv1.Operation_DeletePort{DeletePort: &fathomv1.DeletePort{Name: "db"}}},
	} {
		key := [16]byte{tenant[0], byte(index)}
		command.Writes = append(command.Writes, &commandv1.Write{
			Header:  &commandv1.Header{Key: key[:]},
			Request: apicall.MustMarshal(&fathomv1.WriteRequest{Tenant: tenant, Operations: []*fathomv1.Operation{operation}}),
			HostIds: map[string]uint64{"host": hostID},
		})
	}
	result, err := set.Node.Propose(t.Context(), 1, apicall.MustMarshal(command))
	require.NoError(t, err)
	deletion := result.Value.(*machine.TenantCommandResult).Writes[2]
	require.Nil(t, deletion.Error)
	return deletion.Write.TenantId
}

// A controller that replays the log has no claim either, so it is like the ones that never saw it.
func TestSettledDepartureLeavesReplicasWithoutTheClaim(t *testing.T) {
	const settledHostID, pendingHostID = math.MaxUint64 - 255, math.MaxUint64 - 511 // Neither ID has been issued or deleted.
	controllers := apitest.StartControllers(t, 3)
	apitest.CommitFirstEntry(t, controllers[0])
	for index, pruning := range controllers {
		require.Eventually(t, func() bool { return pruning.WaitForShard(t.Context(), 1) == nil }, apitest.Timeout, time.Millisecond)
		pendingTenantID := commitDeparture(t, pruning, string(rune('a'+index)), pendingHostID)
		settledTenantID := commitDeparture(t, pruning, string(rune('n'+index)), settledHostID)
		require.NoError(t, pruning.WaitForShard(t.Context(), 0))
		pruner := departurePruner{waiter: &Waiter{shards: pruning, claims: NewClaimTable()}, tenants: pruning.Tenants[1]}
		for _, set := range controllers {
			departures := &set.Tenants[1].Departures
			require.Eventually(t, func() bool {
				pruner.pruneShard(t.Context(), func(hostID uint64, _ int, _, _ uint64) bool { return hostID == settledHostID })
				return set.WaitForShard(t.Context(), 1) == nil && len(departures.ListHosts(settledTenantID)) == 0
			}, apitest.Timeout, time.Millisecond)
			require.Equal(t, []uint64{pendingHostID}, departures.ListHosts(pendingTenantID))
		}
	}
}

func TestClaimsOfDeletedHostsAreForgotten(t *testing.T) {
	table := NewClaimTable()
	table.ApplySettlement(firstFrontend, &queryv1.Settlement{Shared: newClaim(20), CoveredHostIds: []uint64{1, 2}})
	table.removeHosts(func(hostID uint64) bool { return hostID == 1 })
	require.Len(t, table.byHost, 1)
	require.Equal(t, []uint64{1}, listPendingIDs(table, 1, 2))
}

func TestOnlyAHostEnrolledAfterTheLastLinkStartedCountsAsNeverConnected(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		table := NewClaimTable()
		counter := uint64(time.Now().Add(time.Hour).UnixMicro()) // The clock of the leader that issues the IDs is ahead.
		oldHostID, newHostID := model.MakeID(counter, model.SystemShard), model.MakeID(counter+1, model.SystemShard)
		require.True(t, table.mayHaveConnected(oldHostID))

		nextCounters := make(chan uint64)
		go table.trackObservedHosts(t.Context(), func(context.Context) (uint64, error) { return <-nextCounters, nil })
		finishRead := func(nextCounter uint64) {
			nextCounters <- nextCounter
			synctest.Wait()
		}
		finishRead(counter + 1)
		require.True(t, table.mayHaveConnected(oldHostID))
		require.False(t, table.mayHaveConnected(newHostID))

		for range 2 {
			table.ApplySettlement(firstFrontend, &queryv1.Settlement{IsComplete: true})
			synctest.Wait()
			require.True(t, table.mayHaveConnected(newHostID), "a restarted frontend has forgotten its sessions")
		}
		finishRead(counter + 1)
		require.True(t, table.mayHaveConnected(newHostID), "the read started before the second link")
		finishRead(counter + 2)
		require.True(t, table.mayHaveConnected(newHostID))
	})
}

// A wait can end by the rule before the frontend has published the host's first claim.
func TestHostThatOnlyAClearanceNamesMayHaveConnected(t *testing.T) {
	table := NewClaimTable()
	table.firstObservedCounter = 1
	hostID := model.MakeID(2, model.SystemShard)
	table.Clearances.AddHosts([]uint64{hostID})
	require.False(t, table.mayHaveConnected(hostID))
	table.ApplyClearance(firstFrontend, &queryv1.Clearance{IsComplete: true, Sessions: []*queryv1.SessionRecord{{HostId: hostID}}})
	require.True(t, table.mayHaveConnected(hostID))
}
