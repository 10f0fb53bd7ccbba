package admission

import (
	"maps"
	"sync"
	"time"

	"golang.org/x/time/rate"
)

const (
	// burstSeconds is the size of a tenant's token bucket, in seconds of its rate.
	burstSeconds  = 2
	sweepInterval = 10 * time.Second
)

// RateLimiter limits the events per second of each tenant. It holds state only
// for recently active tenants. The zero value is ready for concurrent use.
type RateLimiter struct {
	mutex     sync.Mutex
	buckets   map[string]*rate.Limiter
	lastSweep time.Time
}

// Allow reports whether tenant may have one more event at now.
func (l *RateLimiter) Allow(tenant string, eventsPerSecond int, now time.Time) bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.buckets == nil {
		l.buckets = map[string]*rate.Limiter{}
	}
	if now.Sub(l.lastSweep) > sweepInterval {
		l.lastSweep = now
		maps.DeleteFunc(l.buckets, func(_ string, bucket *rate.Limiter) bool { return bucket.TokensAt(now) >= float64(bucket.Burst()) })
	}
	bucket := l.buckets[tenant]
	if bucket == nil || bucket.Limit() != rate.Limit(eventsPerSecond) {
		bucket = rate.NewLimiter(rate.Limit(eventsPerSecond), burstSeconds*eventsPerSecond)
		l.buckets[tenant] = bucket
	}
	return bucket.AllowN(now, 1)
}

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
