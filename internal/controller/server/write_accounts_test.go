package server

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	commandv1 "fathom.example/fathom/api/fathom/command/v1"
	fathomv1 "fathom.example/fathom/api/fathom/v1"
	"fathom.example/fathom/internal/controller/machine"
	"fathom.example/fathom/internal/controller/token"
	"fathom.example/fathom/internal/model/feature"
)

func TestTenantAboveItsWriteQuotaBlocksNoOperator(t *testing.T) {
	shards := startControllerAtVersion(t, feature.Latest)
	pipeline := newTestPipeline(shards)
	creation := newTenantCreation("acme")
	creation.Operations[0].GetCreateTenant().Quota = &fathomv1.Quota{MaxWritesPerSecond: 5}
	encoded := mustMarshal(creation)
	retryCall(t, func() error {
		write := &commandv1.Write{Header: machine.NewHeader("acme", "1", encoded, token.InitialID), Request: encoded}
		command := &commandv1.TenantCommand{FeatureVersion: uint32(feature.Latest), Writes: []*commandv1.Write{write}}
		_, err := shards.propose(t.Context(), 1, mustMarshal(command))
		return err
	})
	summary, _ := shards.tenantShards[1].FindSummary("acme")
	tenant := caller{&fathomv1.Token{Tenant: "acme", TenantId: summary.ID}}
	operator := caller{&fathomv1.Token{Id: token.InitialID}}
	deletion := &fathomv1.Operation{Kind: &fathomv1.Operation_DeleteRule{}}
	quotaUpdate := &fathomv1.Operation{Kind: &fathomv1.Operation_UpdateTenant{UpdateTenant: &fathomv1.UpdateTenant{}}}
	now := time.Now()
	countAdmitted := func(caller caller, operation *fathomv1.Operation) (admittedCount int) {
		request := &fathomv1.WriteRequest{Tenant: "acme", Operations: []*fathomv1.Operation{operation}}
		for range 100 {
			if pipeline.admitWrite(&pendingWrite{receiptTime: now}, caller, shards.tenantShards[1], request, nil) == nil {
				admittedCount++
			}
		}
		return admittedCount
	}
	require.Equal(t, 10, countAdmitted(tenant, deletion))
	require.Equal(t, 10, countAdmitted(operator, deletion))
	require.Equal(t, 10, countAdmitted(operator, quotaUpdate))

	now = now.Add(time.Minute)
	require.Equal(t, 10, countAdmitted(operator, deletion))
	require.Zero(t, countAdmitted(tenant, deletion), "an operator's writes count against the quota")
}
