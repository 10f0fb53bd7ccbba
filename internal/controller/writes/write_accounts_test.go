package writes

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	fathomv1 "fathom.example/fathom/api/fathom/v1"
	"fathom.example/fathom/internal/controller/access"
	"fathom.example/fathom/internal/controller/apitest"
	"fathom.example/fathom/internal/controller/token"
	"fathom.example/fathom/internal/model/feature"
)

func TestTenantAboveItsWriteQuotaBlocksNoOperator(t *testing.T) {
	set := apitest.StartControllerAtVersion(t, feature.Latest)
	pipeline := newTestPipeline(set)
	creation := apitest.NewTenantCreation("acme")
	creation.Operations[0].GetCreateTenant().Quota = &fathomv1.Quota{MaxWritesPerSecond: 5}
	apitest.CommitWrite(t, set, creation)
	summary, _ := set.Tenants[1].FindSummary("acme")
	tenant := access.Caller{Token: &fathomv1.Token{Tenant: "acme", TenantId: summary.ID}}
	operator := access.Caller{Token: &fathomv1.Token{Id: token.InitialID}}
	deletion := &fathomv1.Operation{Kind: &fathomv1.Operation_DeleteRule{}}
	quotaUpdate := &fathomv1.Operation{Kind: &fathomv1.Operation_UpdateTenant{UpdateTenant: &fathomv1.UpdateTenant{}}}
	now := time.Now()
	countAdmitted := func(caller access.Caller, operation *fathomv1.Operation) (admittedCount int) {
		request := &fathomv1.WriteRequest{Tenant: "acme", Operations: []*fathomv1.Operation{operation}}
		for range 100 {
			if pipeline.admitWrite(&pendingWrite{receiptTime: now}, caller, set.Tenants[1], request, nil) == nil {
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
