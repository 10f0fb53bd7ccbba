package client

import (
	"sync/atomic"
	"time"

	"github.com/cespare/xxhash/v2"
)

const (
	// minBacklogLimit is the number of unsent writes that a stream holds at any speed. Without an overload, it holds
	// minStallBacklogLimit, which covers a stall of the controller.
	minBacklogLimit      = 4096
	minStallBacklogLimit = 32 << 10
	// Above the limit, a stream takes a write if its tenant's bucket has less than an equal part of the limit.
	backlogBucketCount = 1024
	// overloadDuration is the time after a refusal or a standing queue in which a backlog counts as neither a burst nor a stall.
	overloadDuration = 2 * time.Second
)

// clockOrigin makes monotonic times fit in an atomic integer.
var clockOrigin = time.Now()

// backlog bounds the unsent writes of a stream. A write that waits holds a goroutine, and if it then expires it has cost
// its process as much as a saved one. Under overload such writes would take the CPU time and the stream's mutex from the
// goroutines that send and receive, until nothing is saved. So a refusal neither waits nor locks.
// See journal/decisions/write-collapse.md. The zero value is ready for concurrent use.
type backlog struct {
	count atomic.Int64
	// limit applies if it is above minBacklogLimit.
	limit atomic.Int64
	// Since burstStartTime, count has been at the limit. It is 0 otherwise. Both are durations since clockOrigin.
	burstStartTime, overloadEndTime atomic.Int64
	// Tenants share a bucket only if their hashes collide.
	buckets [backlogBucketCount]atomic.Int32
}

func (b *backlog) getBucket(tenant string) *atomic.Int32 {
	return &b.buckets[xxhash.Sum64String(tenant)%backlogBucketCount]
}

// addWrite returns false if the write must be refused. Otherwise removeWrite must follow.
func (b *backlog) addWrite(tenant string, now time.Time) bool {
	limit, bucket, elapsed := max(minBacklogLimit, b.limit.Load()), b.getBucket(tenant), int64(now.Sub(clockOrigin))
	isOverloaded := b.isOverloaded(now)
	if !isOverloaded {
		limit = max(limit, minStallBacklogLimit)
	}
	switch burstStartTime := b.burstStartTime.Load(); {
	case b.count.Load() < limit:
		if burstStartTime != 0 {
			b.burstStartTime.Store(0)
		}
	case int64(bucket.Load()) < limit/backlogBucketCount:
	case isOverloaded || burstStartTime != 0 && elapsed-burstStartTime > int64(maxSendDelay):
		b.extendOverload(now)
		return false
	case burstStartTime == 0:
		b.burstStartTime.Store(elapsed)
	}
	b.count.Add(1)
	bucket.Add(1)
	return true
}

func (b *backlog) isOverloaded(now time.Time) bool {
	endTime := b.overloadEndTime.Load()
	return endTime != 0 && int64(now.Sub(clockOrigin)) < endTime
}

// extendOverload seldom writes, because all callers read the same cache line.
func (b *backlog) extendOverload(now time.Time) {
	if !b.isOverloaded(now.Add(overloadDuration - maxSendDelay)) {
		b.overloadEndTime.Store(int64(now.Sub(clockOrigin) + overloadDuration))
	}
}

func (b *backlog) removeWrite(tenant string) {
	b.count.Add(-1)
	b.getBucket(tenant).Add(-1)
}
