package machine

import (
	"crypto/rand"
	"fmt"
	"testing"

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
