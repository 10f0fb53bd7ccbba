package machine

import (
	"testing"

	"github.com/stretchr/testify/require"

	fathomv1 "fathom.example/fathom/api/fathom/v1"
)

func TestSnapshotWithoutDeletionRecordsKeepsItsTenantsDeleted(t *testing.T) {
	m := newTestTenants(t)
	deletion := &fathomv1.Operation{Kind: &fathomv1.Operation_DeleteTenant{DeleteTenant: &fathomv1.DeleteTenant{}}}
	tenantID := m.applyWrite(m.newWrite("delete", deletion)).Write.TenantId
	m.reload() // A snapshot of the first epoch has no records, like one of an earlier release.
	m.position.Epoch = 1
	m.reload()
	m.Read(func(state TenantState) { require.True(t, state.IsTenantDeleted(tenantID)) })
}

func TestDeletedTenantsKeepsTheLatestDeletions(t *testing.T) {
	var deleted deletedTenants
	for tenantID := range uint64(maxDeletedTenantCount + 2) {
		deleted.addTenant(tenantID)
	}
	require.Len(t, deleted.tenantIDs, maxDeletedTenantCount)
	require.EqualValues(t, 2, deleted.tenantIDs[0])
}
