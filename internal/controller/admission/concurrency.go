package admission

import "sync"

// ConcurrencyLimiter counts the calls in progress of each tenant. The zero value is ready for concurrent use.
type ConcurrencyLimiter struct {
	mutex  sync.Mutex
	counts map[uint64]int
}

// Acquire starts a call unless the tenant already has limit calls. Release must follow a true result.
func (l *ConcurrencyLimiter) Acquire(tenantID uint64, limit int) bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.counts[tenantID] >= limit {
		return false
	}
	if l.counts == nil {
		l.counts = map[uint64]int{}
	}
	l.counts[tenantID]++
	return true
}

// Release ends a call.
func (l *ConcurrencyLimiter) Release(tenantID uint64) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.counts[tenantID]--; l.counts[tenantID] == 0 {
		delete(l.counts, tenantID)
	}
}
