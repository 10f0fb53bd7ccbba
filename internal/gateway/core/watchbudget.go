package core

import (
	"sync"
	"sync/atomic"

	"fathom.example/fathom/internal/model/balancer"
)

const (
	// maxWatchedBackends bounds the memory and the queries. Beyond it, only the refusals of hosts steer further load balancers.
	maxWatchedBackends = 1 << 17
	// maxWatchSize counts a watch as one more backend, as watchBudget does.
	maxWatchSize = balancer.MaxBackends + 1
)

// watchBudget divides maxWatchedBackends among the tenants by max-min fairness. Once it is used up, a smaller tenant still gets
// its watch, and the largest tenants lose theirs in the next round. Calls of addBackends must be serialized.
type watchBudget struct {
	totalCount, largestCount atomic.Int64
	// tenantCounts maps a tenant ID to its int64, which is positive.
	tenantCounts sync.Map
}

func (b *watchBudget) getTenantCount(tenantID uint64) int64 {
	value, _ := b.tenantCounts.Load(tenantID)
	count, _ := value.(int64)
	return count
}

// admitsWatch leaves a margin of one watch to isExceededBy, so that no watch ends and starts in turn.
func (b *watchBudget) admitsWatch(tenantID uint64) bool {
	return b.totalCount.Load() < maxWatchedBackends || b.getTenantCount(tenantID)+2*maxWatchSize <= b.largestCount.Load()
}

// isExceededBy reports whether a watch of the tenant must end.
func (b *watchBudget) isExceededBy(tenantID uint64) bool {
	return b.totalCount.Load() > maxWatchedBackends+maxWatchSize && b.getTenantCount(tenantID)+maxWatchSize > b.largestCount.Load()
}

// addBackends takes a delta that may be negative.
func (b *watchBudget) addBackends(tenantID uint64, delta int) {
	if delta == 0 {
		return
	}
	previousCount := b.getTenantCount(tenantID)
	count := previousCount + int64(delta)
	b.totalCount.Add(int64(delta))
	if count == 0 {
		b.tenantCounts.Delete(tenantID)
	} else {
		b.tenantCounts.Store(tenantID, count)
	}
	largestCount := max(count, b.largestCount.Load())
	if largestCount == previousCount {
		largestCount = 0
		for _, value := range b.tenantCounts.Range {
			if largestCount = max(largestCount, value.(int64)); largestCount == previousCount {
				break
			}
		}
	}
	b.largestCount.Store(largestCount)
}
