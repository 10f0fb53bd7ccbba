package server

import (
	"testing"

	"github.com/stretchr/testify/require"

	commandv1 "fathom.example/fathom/api/fathom/command/v1"
	fathomv1 "fathom.example/fathom/api/fathom/v1"
	"fathom.example/fathom/internal/controller/token"
	"fathom.example/fathom/internal/model/feature"
	"fathom.example/fathom/internal/network/auth/authtest"
)

func TestMissingCreationRecordShowsALossWithoutCoverage(t *testing.T) {
	shards := startControllerAtVersion(t, feature.Version2)
	shards.system.Audit.Append(&commandv1.AuditEntry{TenantId: 257, Version: 5})
	retryCall(t, func() error { return shards.checkQuorumContact(1) })
	require.True(t, shards.lacksCreationRecord(t.Context(), 257))
	shards.system.Audit.Append(&commandv1.AuditEntry{TenantId: 257, Version: 1})
	require.False(t, shards.lacksCreationRecord(t.Context(), 257))
}

func TestExportReportsALossBeforeAnEpochWithoutCoverage(t *testing.T) {
	runAfterRecovery(t, authtest.NewAuthority(t), feature.Version2, nil, func(shards *Shards) {
		listRecords := func(startTime string) (response *fathomv1.ListAuditRecordsResponse) {
			retryCall(t, func() (err error) {
				request := &fathomv1.ListAllAuditRecordsRequest{StartTime: startTime}
				response, err = (&clusterService{shards: shards}).ListAllAuditRecords(newCallContext(t.Context(), token.InitialID), request)
				return err
			})
			return response
		}
		newCreationFunc(t, shards)("acme", "creation")
		response := listRecords("")
		require.True(t, response.Incomplete)
		require.NotEmpty(t, response.MissingBeforeTime)
		require.False(t, listRecords(response.MissingBeforeTime).Incomplete)

		summary, _ := shards.tenantShards[1].FindSummary("acme")
		shards.system.Audit.Append(&commandv1.AuditEntry{TenantId: summary.ID, Version: 1, OperationField: 1})
		require.False(t, listRecords("").Incomplete)
	})
}
