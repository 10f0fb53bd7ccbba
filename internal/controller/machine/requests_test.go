package machine

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	commandv1 "fathom.example/fathom/api/fathom/command/v1"
	fathomv1 "fathom.example/fathom/api/fathom/v1"
	"fathom.example/fathom/internal/controller/raftnode"
	"fathom.example/fathom/internal/model/feature"
)

// newFillerHeader returns a request whose record is so large that older ones expire on time.
func newFillerHeader(number int) *commandv1.Header {
	header := NewHeader("filler", fmt.Sprint(number), nil, 0)
	header.Refusal = &fathomv1.WriteError{Message: strings.Repeat("x", 200<<10)}
	return header
}

func TestRefusedWriteStaysRefusedWhileItIsRetried(t *testing.T) {
	m := newTestTenants(t)
	absentPort := m.newWrite("early", newPortDeletion("db"))
	require.NotNil(t, m.applyWrite(absentPort).Error)
	require.Nil(t, m.applyWrite(m.newWrite("deploy", newPortCreation("db", ""))).Error)
	reusedID := m.newWrite("deploy", newPortDeletion("db"))
	for second := range 300 {
		filler := m.newWrite("")
		filler.Header = newFillerHeader(second)
		writes := []*commandv1.Write{filler}
		if second%50 == 0 {
			writes = append(writes, reusedID, absentPort)
			m.reload()
		}
		entries := m.newEntries(&commandv1.TenantCommand{Writes: writes})
		entries[0].Time = entries[0].Time.Add(time.Duration(second) * time.Second)
		m.Apply(entries)
		for index, result := range entries[0].Result.(*TenantCommandResult).Writes[1:] {
			require.Equal(t, fathomv1.Outcome_OUTCOME_REFUSED, result.Error.GetOutcome(), "write %d after %d s", index, second)
		}
	}
}

func TestSystemCommandWithAReusedIDIsRefusedOnlyIfThatLasts(t *testing.T) {
	createToken := func(s *testSystem, name string) fathomv1.Outcome {
		return s.applyCommand(&commandv1.SystemCommand{
			Header: NewHeader("", "deploy", []byte(name), 0),
			Kind:   &commandv1.SystemCommand_CreateToken{CreateToken: &commandv1.CreateToken{Name: name}},
		}).Error.GetOutcome()
	}
	s := newTestSystem(t, feature.Version3)
	require.Zero(t, createToken(s, "first"))
	require.Equal(t, fathomv1.Outcome_OUTCOME_NOT_SAVED, createToken(s, "second"))
	s.version = feature.Version4
	for second := 0; second < 300; second += 2 {
		require.Equal(t, fathomv1.Outcome_OUTCOME_REFUSED, createToken(s, "second"), "after %d s", second)
		s.applyCommand(&commandv1.SystemCommand{Header: newFillerHeader(second)})
	}
}

// recreateTenant returns the ID of the new tenant.
func (m *testTenants) recreateTenant(deletionID string) uint64 {
	deletion := m.newWrite(deletionID,
		&fathomv1.Operation{Kind: &fathomv1.Operation_DeleteTenant{DeleteTenant: &fathomv1.DeleteTenant{Force: true}}})
	deleted := m.applyWrite(deletion)
	require.Nil(m.t, deleted.Error)
	require.True(m.t, deleted.EqualVT(m.applyWrite(deletion)), "the retry of the deletion")
	creation := &fathomv1.Operation_CreateTenant{CreateTenant: &fathomv1.CreateTenant{Subnets: []string{"10.0.0.0/8"}}}
	return m.applyWrite(m.newWrite(fmt.Sprint(m.position.Index), &fathomv1.Operation{Kind: creation})).Write.TenantId
}

func TestTenantCanUseTheRequestIDsOfItsDeletedNamesake(t *testing.T) {
	m := newTestTenants(t)
	boot := m.newWrite("boot", newPortCreation("web", ""))
	otherContent := m.newWrite("boot", newPortCreation("db", ""))
	first := m.applyWrite(boot)
	for step := range 3 {
		tenantID := m.recreateTenant(fmt.Sprint("step-", step))
		boot.TokenTenantId = 0
		require.True(t, first.EqualVT(m.applyWrite(boot)), "the operator's retry")
		boot.TokenTenantId = tenantID
		otherContent.TokenTenantId = tenantID
		saved := m.applyWrite(boot)
		require.Equal(t, tenantID, saved.Write.GetTenantId())
		m.reload()
		require.True(t, saved.EqualVT(m.applyWrite(boot)))
		require.Contains(t, m.applyWrite(otherContent).Error.GetMessage(), "different content")
	}
}

// A tool that plans again sends other content when it retries.
func TestOperatorCannotRepeatARequestIDInARecreatedTenant(t *testing.T) {
	m := newTestTenants(t)
	require.Nil(t, m.applyWrite(m.newWrite("apply", newPortCreation("web", ""))).Error)
	m.recreateTenant("delete")
	require.Contains(t, m.applyWrite(m.newWrite("apply", newPortCreation("db", ""))).Error.GetMessage(), "different content")
}

func TestHostTokenGetsNoRetainedResultAboutAnotherHost(t *testing.T) {
	m := newTestTenants(t)
	summary, _ := m.FindSummary("acme")
	applyAs := func(hostID uint64, write *commandv1.Write) *commandv1.Result {
		write.TokenHostId = hostID
		write.TokenTenantId = summary.ID
		return m.applyWrite(write)
	}
	created := m.applyWrite(m.newBoundWrite("create", 1, newPortCreation("payroll", "host-1")))
	creation := newPortCreation("pod", "")
	creation.GetCreatePort().Addresses = created.Write.Results[0].GetPort().Addresses
	conflict := m.newWrite("conflict", creation)
	require.Contains(t, m.applyWrite(conflict).Error.GetMessage(), "payroll")
	require.NotContains(t, applyAs(2*testHostID, m.newWrite("own-conflict", creation)).Error.Message, "payroll")
	deletion := m.newWrite("delete", newPortDeletion("payroll"))
	deleted := m.applyWrite(deletion)

	require.NotContains(t, applyAs(2*testHostID, conflict).Error.Message, "payroll")
	require.Equal(t, fathomv1.Outcome_OUTCOME_NOT_SAVED, applyAs(2*testHostID, deletion).Error.GetOutcome())
	require.True(t, deleted.EqualVT(applyAs(testHostID, deletion)))
	own := m.newWrite("own", newPortDeletion("absent"))
	require.True(t, applyAs(testHostID, own).EqualVT(applyAs(testHostID, own)), "the retry of its own refusal")
}

func TestBeforeVersion4ATenantGetsNoResultOfItsDeletedNamesake(t *testing.T) {
	m := &testTenants{t: t}
	m.Tenants = NewTenants(1, 2, &m.published)
	applyWrite := func(write *commandv1.Write) *commandv1.Result {
		command := &commandv1.TenantCommand{FeatureVersion: uint32(feature.Version3), Writes: []*commandv1.Write{write}}
		encoded, err := command.MarshalVT()
		require.NoError(t, err)
		entries := []raftnode.Entry{{Index: m.position.Index + 1, Time: time.Now(), Command: encoded}}
		m.Apply(entries)
		return entries[0].Result.(*TenantCommandResult).Writes[0]
	}
	creation := &fathomv1.Operation{
		Kind: &fathomv1.Operation_CreateTenant{CreateTenant: &fathomv1.CreateTenant{Subnets: []string{"10.0.0.0/8"}}},
	}
	deletion := &fathomv1.Operation{Kind: &fathomv1.Operation_DeleteTenant{DeleteTenant: &fathomv1.DeleteTenant{Force: true}}}
	saved := m.newWrite("saved", newPortCreation("web", ""))
	refused := m.newWrite("refused", newPortDeletion("db"))
	for _, write := range []*commandv1.Write{m.newWrite("create", creation), saved, refused, m.newWrite("delete", deletion)} {
		require.Equal(t, write == refused, applyWrite(write).Error != nil)
	}
	tenantID := applyWrite(m.newWrite("recreate", creation)).Write.TenantId
	m.reload()
	for _, write := range []*commandv1.Write{saved, refused} {
		write.TokenTenantId = tenantID
		require.Contains(t, applyWrite(write).Error.GetMessage(), "deleted tenant of the same name")
	}
	m.Read(func(state TenantState) { require.Zero(t, state.Catalog.Replica().Tenant(tenantID).PortCount()) })
}
