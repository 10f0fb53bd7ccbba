package server

// Before feature version 3, as after the restore of an old backup, stores do not record their gaps. A tenant whose
// creation has no record still shows a loss.

import (
	"context"
	"slices"
	"time"

	commandv1 "fathom.example/fathom/api/fathom/command/v1"
	fathomv1 "fathom.example/fathom/api/fathom/v1"
	"fathom.example/fathom/internal/controller/audit"
	"fathom.example/fathom/internal/model"
)

// lacksCreationRecord reports whether all stores answer, have no coverage, and lack the first record of the tenant.
func (s *Shards) lacksCreationRecord(ctx context.Context, tenantID uint64) bool {
	if s.system.Audit.GetCoverage() != nil {
		return false
	}
	return !slices.ContainsFunc(s.fetchAuditPages(ctx, audit.NewCreationQuery(tenantID)), func(page *commandv1.AuditPage) bool {
		return page == nil || page.Coverage != nil || len(page.Entries) > 0 || page.NextCursor != nil
	})
}

// markLossBeforeEpoch is markIncomplete for stores without coverage. It examines the oldest tenant of each local shard.
func (s *Shards) markLossBeforeEpoch(ctx context.Context, response *fathomv1.ListAuditRecordsResponse, startTime time.Time) {
	epoch := s.node.ShardStatus(model.SystemShard).Applied.Epoch
	epochMs := int64(epoch/1000) + 1
	if epoch == 0 || startTime.UnixMilli() >= epochMs || s.system.Audit.GetCoverage() != nil {
		return
	}
	for shardIndex := range s.tenantShards {
		var oldestID uint64
		for tenantID := range s.listTenantVersions(shardIndex) {
			if oldestID == 0 || tenantID < oldestID {
				oldestID = tenantID
			}
		}
		if oldestID != 0 && s.lacksCreationRecord(ctx, oldestID) {
			setMissingBefore(response, epochMs)
			return
		}
	}
}
