package machine

import (
	"time"

	"fathom.example/fathom/internal/controller/raftnode"
)

// FindLastGenerationTime returns the time from which an epoch gives every port in a stopped controller's data
// directory a higher generation than it has there. Generations jump to the epoch in Unix seconds, so that time is in
// the future if a port has moved more than once per second since the previous epoch.
func FindLastGenerationTime(directory, clusterID string, shardCount int) (time.Time, error) {
	var generation uint32
	for shardIndex := 1; shardIndex < shardCount; shardIndex++ {
		tenants := NewTenants(shardIndex, shardCount, discardingPublisher{})
		replay := func() error { return raftnode.LoadShard(directory, clusterID, shardIndex, tenants) }
		if err := replayWithoutPanic(replay); err != nil {
			return time.Time{}, err
		}
		if tenants.position.Index > 0 && tenants.position.Epoch == 0 {
			break // No generation has jumped yet.
		}
		tenants.Read(func(state TenantState) {
			for tenant := range state.Catalog.Replica().Tenants() {
				for port := range tenant.Ports() {
					generation = max(generation, port.Generation())
				}
			}
		})
	}
	return time.Unix(int64(generation)+1, 0), nil
}
