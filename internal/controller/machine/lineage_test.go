package machine

import (
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	commandv1 "fathom.example/fathom/api/fathom/command/v1"
	fathomv1 "fathom.example/fathom/api/fathom/v1"
	"fathom.example/fathom/internal/controller/audit"
	"fathom.example/fathom/internal/controller/raftnode"
	"fathom.example/fathom/internal/model/feature"
)

// newAuditedReplica returns a tenant shard that has applied one write of the tenant acme in each of terms.
func newAuditedReplica(t *testing.T, terms ...uint64) *Tenants {
	replica := NewTenants(1, 2, discardingPublisher{})
	var err error
	replica.Audit, err = audit.Open(vfs.NewMem(), "/audit")
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, replica.Audit.Close()) })
	operation := &fathomv1.Operation{Kind: &fathomv1.Operation_CreateTenant{CreateTenant: &fathomv1.CreateTenant{}}}
	for index, term := range terms {
		request, err := (&fathomv1.WriteRequest{Tenant: "acme", Operations: []*fathomv1.Operation{operation}}).MarshalVT()
		require.NoError(t, err)
		write := &commandv1.Write{Header: NewHeader("acme", string(rune('a'+index)), request, 0), Request: request}
		command, err := (&commandv1.TenantCommand{FeatureVersion: uint32(feature.Latest), Writes: []*commandv1.Write{write}}).MarshalVT()
		require.NoError(t, err)
		entries := []raftnode.Entry{{Index: uint64(index + 1), Term: term, Time: time.Unix(1_800_000_000+int64(term), 0), Command: command}}
		replica.Apply(entries)
		require.Nil(t, entries[0].Result.(*TenantCommandResult).Writes[0].Error)
		operation.Kind = &fathomv1.Operation_UpdateTenant{UpdateTenant: &fathomv1.UpdateTenant{Quota: &fathomv1.Quota{MaxPorts: uint32(100 + index)}}}
	}
	return replica
}

// The survivor led term 1 and appended a write that no other replica received. The lost controller has saved the write
// of term 2 at the same index and version, and returns with its audit store after the recovery.
func TestRecoveryFromADeposedLeaderMarksTheReplacedWriteAsDiscarded(t *testing.T) {
	survivor, lost := newAuditedReplica(t, 1, 1), newAuditedReplica(t, 1, 2)
	survivor.StartEpoch(raftnode.Position{Epoch: 1_900_000_000_000_000, Index: 4})
	query := &commandv1.AuditQuery{Limit: 10}
	var pages []*commandv1.AuditPage
	for _, replica := range []*Tenants{survivor, lost} {
		page, err := replica.Audit.ReadPage(query)
		require.NoError(t, err)
		pages = append(pages, page)
	}
	var flags []bool
	for _, entry := range audit.MergePages(query, pages).Entries {
		flags = append(flags, entry.IsDiscarded)
	}
	require.Equal(t, []bool{false, false, true}, flags)

	// A list from the lost controller's store alone would omit the write that the tenant has.
	lost.Audit.SetLineage(1, pages[0].Lineages[1])
	query.TenantId = pages[0].Entries[0].TenantId
	page, err := lost.Audit.ReadPage(query)
	require.NoError(t, err)
	require.False(t, audit.IsWithoutGaps(query, page, 2))
}
