package machine

import (
	"bytes"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	commandv1 "fathom.example/fathom/api/fathom/command/v1"
	fathomv1 "fathom.example/fathom/api/fathom/v1"
	"fathom.example/fathom/internal/controller/raftnode"
	"fathom.example/fathom/internal/model/feature"
	"fathom.example/fathom/internal/replication/feed"
)

// countingPublisher is a Publisher that counts records.
type countingPublisher struct{ recordCount int }

func (*countingPublisher) Reset(int, int, uint64, uint64) {}

func (p *countingPublisher) Publish(_ int, _ uint64, records []*feed.Record) {
	p.recordCount += len(records)
}

// testTenants is a tenant shard with the tenant "acme".
type testTenants struct {
	*Tenants
	t         testing.TB
	published countingPublisher
}

func newTestTenants(t testing.TB) *testTenants {
	m := &testTenants{t: t}
	m.Tenants = NewTenants(1, 2, &m.published)
	creation := &fathomv1.Operation{
		Kind: &fathomv1.Operation_CreateTenant{CreateTenant: &fathomv1.CreateTenant{Subnets: []string{"10.0.0.0/8"}}},
	}
	require.Nil(t, m.applyWrite(m.newWrite("create-tenant", creation)).Error)
	return m
}

func (m *testTenants) newWrite(requestID string, operations ...*fathomv1.Operation) *commandv1.Write {
	encoded, err := (&fathomv1.WriteRequest{Tenant: "acme", RequestId: requestID, Operations: operations}).MarshalVT()
	require.NoError(m.t, err)
	return &commandv1.Write{Header: NewHeader("acme", requestID, encoded, 1), Request: encoded}
}

func (m *testTenants) newEntries(command *commandv1.TenantCommand) []raftnode.Entry {
	command.FeatureVersion = uint32(feature.Latest)
	encoded, err := command.MarshalVT()
	require.NoError(m.t, err)
	return []raftnode.Entry{{Index: m.position.Index + 1, Time: time.Now(), Command: encoded}}
}

func (m *testTenants) applyCommand(command *commandv1.TenantCommand) *TenantCommandResult {
	entries := m.newEntries(command)
	m.Apply(entries)
	return entries[0].Result.(*TenantCommandResult)
}

func (m *testTenants) applyWrite(write *commandv1.Write) *commandv1.Result {
	return m.applyCommand(&commandv1.TenantCommand{Writes: []*commandv1.Write{write}}).Writes[0]
}

func encodeSnapshot(t testing.TB, machine raftnode.StateMachine) []byte {
	var encoded bytes.Buffer
	require.NoError(t, machine.Snapshot()(&encoded))
	return encoded.Bytes()
}

// reload replaces the state machine with one that has loaded its snapshot.
func (m *testTenants) reload() {
	restored := NewTenants(1, 2, &m.published)
	require.NoError(m.t, restored.Restore(m.position, bytes.NewReader(encodeSnapshot(m.t, m))))
	m.Tenants = restored
}

func newPortCreation(name, host string) *fathomv1.Operation {
	return &fathomv1.Operation{
		Kind: &fathomv1.Operation_CreatePort{CreatePort: &fathomv1.CreatePort{Name: name, Host: host, Tags: []string{"web"}}},
	}
}

func newPortDeletion(name string) *fathomv1.Operation {
	return &fathomv1.Operation{Kind: &fathomv1.Operation_DeletePort{DeletePort: &fathomv1.DeletePort{Name: name}}}
}
