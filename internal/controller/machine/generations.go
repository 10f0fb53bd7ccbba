package machine

// After a restore or recovery, generations jump to the epoch in Unix seconds. That is not above those of the discarded
// history for a port that has moved more than once per second since the previous epoch.

import (
	"time"

	commandv1 "fathom.example/fathom/api/fathom/command/v1"
	"fathom.example/fathom/internal/controller/raftnode"
)

// CollectGenerations raises each tenant's element of generations to the highest generation of its ports in a stopped
// controller's data directory. It omits the generations that are behind the clock.
func CollectGenerations(directory, clusterID string, shardCount int, generations map[uint64]uint32) error {
	clock := uint32(time.Now().Unix())
	for shardIndex := 1; shardIndex < shardCount; shardIndex++ {
		tenants := NewTenants(shardIndex, shardCount, discardingPublisher{})
		replay := func() error { return raftnode.LoadShard(directory, clusterID, shardIndex, tenants) }
		if err := replayWithoutPanic(replay); err != nil {
			return err
		}
		if tenants.position.Index > 0 && tenants.position.Epoch == 0 {
			break // No generation has jumped yet.
		}
		tenants.Read(func(state TenantState) {
			for tenant := range state.Catalog.Replica().Tenants() {
				for port := range tenant.Ports() {
					if port.Generation() >= max(clock, generations[tenant.ID()]) {
						generations[tenant.ID()] = port.Generation()
					}
				}
			}
		})
	}
	return nil
}

// AddDiscardedGenerations makes CollectRevocations pass on a result of CollectGenerations.
func (h *History) AddDiscardedGenerations(generations map[uint64]uint32) {
	h.ledger = mergeLedgers(h.ledger, &commandv1.RevocationLedger{PortGenerations: generations})
}

// GetDiscardedGeneration returns commandv1.Write.DiscardedGeneration for a write to the tenant.
func (s *System) GetDiscardedGeneration(tenantID uint64) uint32 {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	return s.ledger.PortGenerations[tenantID]
}
