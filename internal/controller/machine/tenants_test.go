package machine

import (
	"bytes"
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	commandv1 "fathom.example/fathom/api/fathom/command/v1"
	fathomv1 "fathom.example/fathom/api/fathom/v1"
	"fathom.example/fathom/internal/controller/catalog"
	"fathom.example/fathom/internal/model/feature"
)

const testHostID = 1 << 8

func (m *testTenants) newBoundWrite(
	requestID string, registryIndex uint64, operations ...*fathomv1.Operation,
) *commandv1.Write {
	write := m.newWrite(requestID, operations...)
	write.HostIds = map[string]uint64{"host-1": testHostID}
	write.RegistryIndex = registryIndex
	return write
}

func TestRetryAfterSnapshotReturnsTheFirstResult(t *testing.T) {
	m := newTestTenants(t)
	refusedWrite := m.newWrite("refused", newPortDeletion("web"))
	savedWrite := m.newWrite("saved", newPortCreation("web", ""))
	refusal := m.applyWrite(refusedWrite)
	saved := m.applyWrite(savedWrite)
	require.Equal(t, fathomv1.Outcome_OUTCOME_REFUSED, refusal.Error.Outcome)
	require.EqualValues(t, 2, saved.Write.Version)

	m.reload()
	require.True(t, refusal.EqualVT(m.applyWrite(refusedWrite)))
	require.True(t, saved.EqualVT(m.applyWrite(savedWrite)))
	require.Equal(t, 2, m.published.recordCount)
}

func TestSummaryFollowsTheTenantWithoutTheMutex(t *testing.T) {
	m := newTestTenants(t)
	getWriteRate := func() int {
		m.mutex.Lock()
		defer m.mutex.Unlock()
		summary, _ := m.FindSummary("acme")
		return summary.WritesPerSecond
	}
	require.Equal(t, catalog.DefaultWriteRate, getWriteRate())
	update := &fathomv1.UpdateTenant{Quota: &fathomv1.Quota{MaxWritesPerSecond: 7}}
	m.applyWrite(m.newWrite("update", &fathomv1.Operation{Kind: &fathomv1.Operation_UpdateTenant{UpdateTenant: update}}))
	require.Equal(t, 7, getWriteRate())
	m.reload()
	require.Equal(t, 7, getWriteRate())
	m.applyWrite(
		m.newWrite(
			"delete",
			&fathomv1.Operation{Kind: &fathomv1.Operation_DeleteTenant{DeleteTenant: &fathomv1.DeleteTenant{Force: true}}},
		),
	)
	require.Zero(t, getWriteRate())
}

func TestHostBarrierRejectsOnlyTheStaleAttempt(t *testing.T) {
	m := newTestTenants(t)
	require.Nil(t, m.applyWrite(m.newBoundWrite("before", 4, newPortCreation("db", "host-1"))).Error)
	barrier := &commandv1.TenantCommand{HostBarrier: &commandv1.HostBarrier{RegistryIndex: 5, HostId: testHostID}}
	require.Equal(t, 1, m.applyCommand(barrier).HostPortCount)

	m.reload()
	creation := newPortCreation("web", "host-1")
	require.Equal(t, fathomv1.Outcome_OUTCOME_NOT_SAVED,
		m.applyWrite(m.newBoundWrite("after", 4, creation)).Error.Outcome)
	require.Nil(t, m.applyWrite(m.newBoundWrite("after", 5, creation)).Error)
}

func TestDeparturesLastUntilTheHostHasSettled(t *testing.T) {
	m := newTestTenants(t)
	var tenantID uint64
	for _, requestID := range []string{"first", "second"} {
		tenantID = m.applyWrite(
			m.newBoundWrite(requestID, 1, newPortCreation("web", "host-1"), newPortDeletion("web")),
		).Write.TenantId
	}
	m.reload()
	for _, settledIndex := range []uint64{0, m.position.Index - 1} {
		m.Departures.Prune(func(_, index uint64) bool { return index <= settledIndex })
		require.Equal(t, []uint64{testHostID}, m.Departures.ListHosts(tenantID))
	}
	m.Departures.Prune(func(_, _ uint64) bool {
		m.Departures.add(tenantID, m.position.Index+1, 2*testHostID)
		return true
	})
	require.Equal(t, []uint64{2 * testHostID}, m.Departures.ListHosts(tenantID),
		"a departure that was added during Prune")
}

func TestRestoreRefusesEveryTruncation(t *testing.T) {
	m := newTestTenants(t)
	encoded := encodeSnapshot(t, m)
	for size := range encoded {
		require.Error(t, m.Restore(m.position, bytes.NewReader(encoded[:size])), "%d of %d bytes", size, len(encoded))
	}
}

func TestLaterFeatureVersionIsNotApplied(t *testing.T) {
	m := newTestTenants(t)
	entries := m.newEntries(&commandv1.TenantCommand{})
	entries[0].Command, _ = (&commandv1.TenantCommand{FeatureVersion: uint32(feature.Latest) + 1}).MarshalVT()
	require.Panics(t, func() { m.Apply(entries) })

	header, _ := (&commandv1.SnapshotChunk{Header: &commandv1.SnapshotHeader{FeatureVersion: uint32(feature.Latest) + 1}}).MarshalVT()
	require.ErrorContains(
		t, m.Restore(m.position, bytes.NewReader(append([]byte{byte(len(header))}, header...))), fmt.Sprint("feature version ", feature.Latest+1),
	)
}

func TestRetainedRefusalDoesNotReachALaterTenant(t *testing.T) {
	m := newTestTenants(t)
	first, _ := m.FindSummary("acme")
	write := m.newWrite("refused", newPortDeletion("web"))
	otherContent := m.newWrite("refused", newPortDeletion("db"))
	refusal := m.applyWrite(write).Error
	write.TokenTenantId = first.ID
	otherContent.TokenTenantId = first.ID
	require.True(t, refusal.EqualVT(m.applyWrite(write).Error), "a retry with the first tenant's token")
	require.Contains(t, m.applyWrite(otherContent).Error.GetMessage(), "different content")

	m.applyWrite(
		m.newWrite(
			"delete",
			&fathomv1.Operation{Kind: &fathomv1.Operation_DeleteTenant{DeleteTenant: &fathomv1.DeleteTenant{Force: true}}},
		),
	)
	second := m.applyWrite(
		m.newWrite(
			"recreate",
			&fathomv1.Operation{
				Kind: &fathomv1.Operation_CreateTenant{CreateTenant: &fathomv1.CreateTenant{Subnets: []string{"10.0.0.0/8"}}},
			},
		),
	)
	m.reload()
	write.TokenTenantId = second.Write.TenantId
	require.Nil(t, m.applyWrite(m.newWrite("boot", newPortCreation("web", ""))).Error)
	require.Equal(t, second.Write.TenantId, m.applyWrite(write).Write.GetTenantId())
}
