package diagnostics

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	commandv1 "fathom.example/fathom/api/fathom/command/v1"
	fathomv1 "fathom.example/fathom/api/fathom/v1"
	"fathom.example/fathom/internal/controller/apicall"
	"fathom.example/fathom/internal/controller/apitest"
	"fathom.example/fathom/internal/controller/machine"
	"fathom.example/fathom/internal/controller/token"
	"fathom.example/fathom/internal/model/feature"
)

func TestAuditListOmitsADeletionThatFollowsTheLookupOfItsTenant(t *testing.T) {
	set := apitest.StartControllerAtVersion(t, feature.Latest)
	apitest.CommitWrite(t, set, apitest.NewTenantCreation("acme"))
	summary, _ := set.Tenants[1].FindSummary("acme")
	// The store has the entry and the catalog still has the tenant, as if the deletion were applied between their reads.
	deletion := &fathomv1.Operation{Kind: &fathomv1.Operation_DeleteTenant{DeleteTenant: &fathomv1.DeleteTenant{}}}
	set.System.Audit.Append(&commandv1.AuditEntry{
		TenantId: summary.ID, Version: 2, UnixMs: time.Now().UnixMilli(),
		Content: apicall.MustMarshal(&fathomv1.WriteRequest{Operations: []*fathomv1.Operation{deletion}}),
	})
	var response *fathomv1.ListAuditRecordsResponse
	apitest.RetryCall(t, func() (err error) {
		ctx := apitest.NewCallContext(t.Context(), token.InitialID)
		response, err = (&Service{shards: set}).ListAuditRecords(ctx, &fathomv1.ListRequest{Tenant: "acme"})
		return err
	})
	require.Len(t, response.Records, 1)
	require.Equal(t, "create_tenant", response.Records[0].Operation)
}

func TestAuditListIsInOrderOfVersionWhateverTheClocksOfItsLeaders(t *testing.T) {
	set := apitest.StartControllerAtVersion(t, feature.Latest)
	apitest.CommitWrite(t, set, apitest.NewTenantCreation("acme"))
	summary, _ := set.Tenants[1].FindSummary("acme")
	expected := []uint64{1}
	for _, hourOffset := range []time.Duration{-1, -1, 30, -1, -3000, 0, 30} {
		expected = slices.Insert(expected, 0, expected[0]+1)
		set.System.Audit.Append(&commandv1.AuditEntry{
			TenantId: summary.ID, Version: expected[0], UnixMs: time.Now().Add(hourOffset * time.Hour).UnixMilli(), OperationField: 1,
		})
	}
	ctx := apitest.NewCallContext(t.Context(), token.InitialID)
	for pageSize := range uint32(4) {
		var versions []uint64
		for request := (&fathomv1.ListRequest{Tenant: "acme", PageSize: pageSize}); versions == nil || request.PageToken != ""; {
			var response *fathomv1.ListAuditRecordsResponse
			apitest.RetryCall(t, func() (err error) {
				response, err = (&Service{shards: set}).ListAuditRecords(ctx, request)
				return err
			})
			for _, record := range response.Records {
				versions = append(versions, record.Version)
			}
			request.PageToken = response.NextPageToken
		}
		require.Equal(t, expected, versions, pageSize)
	}
}

func TestAuditListMarksTheVersionsThatTheRestoreOfAnEarlierReleaseDiscarded(t *testing.T) {
	set := apitest.StartControllerAtVersion(t, feature.Latest)
	apitest.CommitWrite(t, set, apitest.NewTenantCreation("acme"))
	summary, _ := set.Tenants[1].FindSummary("acme")
	const epoch = 1 << 50
	// The snapshots of that release have no lineage, and its entries have no position.
	set.Tenants[1].Read(func(state machine.TenantState) { state.Catalog.JumpEpoch(epoch) })
	for _, version := range []uint64{2, epoch + 1} {
		set.System.Audit.Append(&commandv1.AuditEntry{TenantId: summary.ID, Version: version, UnixMs: time.Now().UnixMilli(), OperationField: 1})
	}
	var response *fathomv1.ListAuditRecordsResponse
	apitest.RetryCall(t, func() (err error) {
		ctx := apitest.NewCallContext(t.Context(), token.InitialID)
		response, err = (&Service{shards: set}).ListAuditRecords(ctx, &fathomv1.ListRequest{Tenant: "acme"})
		return err
	})
	discardedByVersion := map[uint64]bool{}
	for _, record := range response.Records {
		discardedByVersion[record.Version] = record.Discarded
	}
	require.Equal(t, map[uint64]bool{1: false, 2: true, epoch + 1: false}, discardedByVersion)
}
