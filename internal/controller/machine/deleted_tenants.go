package machine

import (
	"slices"

	commandv1 "fathom.example/fathom/api/fathom/command/v1"
	"fathom.example/fathom/internal/controller/catalog"
	"fathom.example/fathom/internal/model"
)

// maxDeletedTenantCount bounds the deletions that one shard remembers.
const maxDeletedTenantCount = 1 << 16

// deletedTenants is commandv1.DeletedTenants. An ID counter alone does not tell a deleted tenant from one that a restore
// or recovery has discarded, because a slow clock starts the epoch below that tenant's ID. Only waits read it.
type deletedTenants struct {
	minCounter uint64
	// tenantIDs is in the order of the deletions. Its elements are immutable, so snapshots share them.
	tenantIDs []uint64
}

func (d *deletedTenants) addTenant(tenantID uint64) {
	d.tenantIDs = append(d.tenantIDs[max(0, len(d.tenantIDs)+1-maxDeletedTenantCount):], tenantID)
}

func (d *deletedTenants) encodeChunks(epoch uint64) []*commandv1.SnapshotChunk {
	if epoch == 0 {
		return nil
	}
	stored := &commandv1.DeletedTenants{MinCounter: d.minCounter, TenantIds: d.tenantIDs}
	return []*commandv1.SnapshotChunk{{AuditLogs: []*commandv1.AuditLog{{DeletedTenants: stored}}}}
}

// decodeDeletedTenants also accepts a snapshot of an earlier release, which has recorded no deletions.
func decodeDeletedTenants(snapshot *commandv1.SnapshotChunk, state *catalog.Shard) (decoded deletedTenants) {
	for _, log := range snapshot.GetAuditLogs() {
		if stored := log.GetDeletedTenants(); stored != nil {
			return deletedTenants{stored.MinCounter, stored.TenantIds}
		}
	}
	state.AdvanceCounter(func(counter uint64) uint64 {
		decoded.minCounter = counter
		return counter
	})
	return decoded
}

// IsTenantDeleted reports whether this epoch has deleted the tenant, or an earlier release may have.
// After a restore or recovery it is false once maxDeletedTenantCount other deletions have followed.
func (s TenantState) IsTenantDeleted(tenantID uint64) bool {
	return s.Catalog.Replica().IsDeleted(tenantID) && (s.Position.Epoch == 0 ||
		model.CounterOfID(tenantID) < s.deletedTenants.minCounter || slices.Contains(s.deletedTenants.tenantIDs, tenantID))
}
