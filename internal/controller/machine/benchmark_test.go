package machine

import (
	"crypto/rand"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	commandv1 "fathom.example/fathom/api/fathom/command/v1"
	fathomv1 "fathom.example/fathom/api/fathom/v1"
	"fathom.example/fathom/internal/model"
	"fathom.example/fathom/internal/model/input"
)

// newBatch returns writes that create and delete 1,000 ports, each on its own host.
func (m *testTenants) newBatch(batchIndex int) (creation, deletion *commandv1.Write) {
	var creations, deletions []*fathomv1.Operation
	hostIDs := map[string]uint64{}
	for offset := range input.MaxOperationsPerWrite {
		number := batchIndex*input.MaxOperationsPerWrite + offset + 1
		name := fmt.Sprint("port-", number)
		host := fmt.Sprint("host-", number)
		creations = append(creations, newPortCreation(name, host))
		deletions = append(deletions, newPortDeletion(name))
		hostIDs[host] = model.MakeID(uint64(number), model.SystemShard)
	}
	creation = m.newWrite(rand.Text(), creations...)
	creation.HostIds = hostIDs
	return creation, m.newWrite(rand.Text(), deletions...)
}

// Each iteration applies one log entry that boots 1,000 ports in a tenant of 20,000.
func BenchmarkApplyBootBatch(b *testing.B) {
	const batchCount = 20
	m := newTestTenants(b)
	for batchIndex := range batchCount {
		creation, _ := m.newBatch(batchIndex)
		require.Nil(b, m.applyWrite(creation).Error)
	}
	for b.Loop() {
		b.StopTimer()
		creation, deletion := m.newBatch(batchCount)
		entries := m.newEntries(&commandv1.TenantCommand{Writes: []*commandv1.Write{creation}})
		b.StartTimer()
		m.Apply(entries)
		b.StopTimer()
		require.Nil(b, m.applyWrite(deletion).Error)
		b.StartTimer()
	}
}

// Each iteration applies one log entry of 1,000 priority updates to a rule with the longest lists.
func BenchmarkApplyLargestResults(b *testing.B) {
	m := newTestTenants(b)
	rule := &fathomv1.FirewallRule{Name: "wide", Direction: "ingress", Action: "deny", Protocol: "tcp"}
	for index := range input.MaxPrefixesPerRule {
		rule.RemotePrefixes = append(rule.RemotePrefixes, fmt.Sprintf("10.%d.0.0/16", index))
		rule.Ports = append(rule.Ports, fmt.Sprintf("%d-%d", 100*index, 100*index+9))
	}
	creation := &fathomv1.Operation{Kind: &fathomv1.Operation_CreateRule{CreateRule: rule}}
	require.Nil(b, m.applyWrite(m.newWrite("create", creation)).Error)
	update := &fathomv1.UpdateRule{Rule: &fathomv1.FirewallRule{Name: "wide", Priority: new(uint32(1))}}
	operations := []*fathomv1.Operation{{Kind: &fathomv1.Operation_UpdateRule{UpdateRule: update}}}
	for b.Loop() {
		require.Nil(b, m.applyWrite(m.newWrite(rand.Text(),
			slices.Repeat(operations, input.MaxOperationsPerWrite)...)).Error)
	}
}

// Each iteration deletes a tenant of 100,000 ports, each on its own host. Run it with -benchtime 3x.
func BenchmarkApplyTenantDeletion(b *testing.B) {
	deletion := &fathomv1.Operation_DeleteTenant{DeleteTenant: &fathomv1.DeleteTenant{Force: true}}
	var deletionTime time.Duration
	for b.Loop() {
		m := newTestTenants(b)
		for batchIndex := range 100 {
			creation, _ := m.newBatch(batchIndex)
			require.Nil(b, m.applyWrite(creation).Error)
		}
		startTime := time.Now()
		require.Nil(b, m.applyWrite(m.newWrite("delete", &fathomv1.Operation{Kind: deletion})).Error)
		deletionTime += time.Since(startTime)
	}
	b.ReportMetric(float64(deletionTime)/float64(b.N), "ns/op")
}
