package core

import (
	"sync"
	"time"
)

const (
	// BacklogLimitBytes bounds the memory of one Forwarder's backlog. One tenant can use at most half.
	BacklogLimitBytes = 32 << 20
	// With a configured capacity, a tenant's queue is also limited to the packets of
	// maxLimitedQueueDelay at that rate, but to no fewer than minLimitedQueueLength.
	maxLimitedQueueDelay  = 250 * time.Millisecond
	minLimitedQueueLength = 64
	// backlogQuantum is the number of packets that a tenant sends per turn.
	backlogQuantum = 8

	// limiterBurst is the unused capacity that a limiter saves.
	limiterBurst = 50 * time.Millisecond
	// limiterPollInterval is how often a backlog is served while it waits for the limiter.
	limiterPollInterval = time.Millisecond
)

// backlog queues packets by tenant while more arrive than a Forwarder can decide, and serves the
// tenants round-robin. A tenant below its max-min fair share of packets therefore has a short queue
// and loses nothing, and a tenant above it loses its excess at the tail of its own queue.
type backlog struct {
	tenants map[uint64]*backlogTenant
	// first and last are the ends of the round-robin list of all tenants.
	first, last *backlogTenant
	memory      queueMemory
	// maxQueueLength is 0 without a configured capacity.
	maxQueueLength int
}

type backlogTenant struct {
	id    uint64
	queue packetQueue
	// sentCount counts the packets of the current turn.
	sentCount int
	// offeredCount and servedCount are those of the next Flood.
	offeredCount, servedCount int
	isFlooding                bool
	next                      *backlogTenant
}

var backlogTenantPool = sync.Pool{New: func() any { return new(backlogTenant) }}

func newBacklog(capacity int) backlog {
	created := backlog{tenants: map[uint64]*backlogTenant{}}
	if capacity > 0 {
		created.maxQueueLength = max(minLimitedQueueLength, int(float64(capacity)*maxLimitedQueueDelay.Seconds()))
	}
	return created
}

// Flood counts the packets of a tenant whose queue has been full, or marked as a flood, since it was last empty.
type Flood struct {
	TenantID uint64
	// OfferedCount includes the dropped packets.
	OfferedCount, ServedCount int
}

// SampleFloods returns the counts since the previous call.
func (f *Forwarder) SampleFloods() (floods []Flood) {
	for tenant := f.backlog.first; tenant != nil; tenant = tenant.next {
		if tenant.isFlooding {
			floods = append(floods, Flood{tenant.id, tenant.offeredCount, tenant.servedCount})
		}
		tenant.offeredCount, tenant.servedCount = 0, 0
	}
	return floods
}

// MarkLongestQueuesAsFloods is for a caller that cannot even enqueue packets as fast as they arrive. That is over twice
// the forwarding rate, at which a tenant with half of the heaviest one's rate is above its fair share.
func (f *Forwarder) MarkLongestQueuesAsFloods() {
	longestCount := 0
	for tenant := f.backlog.first; tenant != nil; tenant = tenant.next {
		longestCount = max(longestCount, tenant.queue.packetCount)
	}
	for tenant := f.backlog.first; tenant != nil; tenant = tenant.next {
		tenant.isFlooding = tenant.isFlooding || 2*tenant.queue.packetCount > longestCount
	}
}

// refuseIfFull reports whether the tenant has a queue that may not grow, and if so counts one refused packet.
func (b *backlog) refuseIfFull(tenantID uint64) bool {
	tenant := b.tenants[tenantID]
	if tenant == nil || b.hasRoom(&tenant.queue) {
		return false
	}
	tenant.offeredCount++
	tenant.isFlooding = true
	return true
}

func (b *backlog) hasRoom(queue *packetQueue) bool {
	return b.memory.hasRoom(queue, BacklogLimitBytes) && (b.maxQueueLength == 0 || queue.packetCount < b.maxQueueLength)
}

// push queues a copy of datagram, or returns false.
func (b *backlog) push(tenantID uint64, datagram []byte) bool {
	tenant := b.tenants[tenantID]
	if tenant == nil && b.hasRoom(&packetQueue{}) {
		tenant = backlogTenantPool.Get().(*backlogTenant)
		*tenant = backlogTenant{id: tenantID}
		b.tenants[tenantID] = tenant
		b.appendTenant(tenant)
	}
	if tenant == nil || b.refuseIfFull(tenantID) {
		return false
	}
	tenant.offeredCount++
	b.memory.push(&tenant.queue, datagram)
	return true
}

func (b *backlog) appendTenant(tenant *backlogTenant) {
	tenant.next, tenant.sentCount = nil, 0
	if b.first == nil {
		b.first = tenant
	} else {
		b.last.next = tenant
	}
	b.last = tenant
}

// pop returns the next packet of a backlog that is not empty.
func (b *backlog) pop() *queuedPacket {
	tenant := b.first
	queued := b.memory.pop(&tenant.queue)
	tenant.sentCount++
	tenant.servedCount++
	if tenant.queue.head == nil {
		b.first = tenant.next
		delete(b.tenants, tenant.id)
		backlogTenantPool.Put(tenant)
	} else if tenant.sentCount == backlogQuantum {
		b.first = tenant.next
		b.appendTenant(tenant)
	}
	return queued
}

// limiter is the token bucket of a configured capacity. A rate of 0 is unlimited.
type limiter struct {
	rate float64

	mutex     sync.Mutex
	tokens    float64
	updatedAt time.Time
}

// take returns how many of count packets may be decided now.
func (l *limiter) take(now time.Time, count int) int {
	if l.rate == 0 {
		return count
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if now.After(l.updatedAt) {
		l.tokens = min(l.tokens+l.rate*now.Sub(l.updatedAt).Seconds(), 1+l.rate*limiterBurst.Seconds())
		l.updatedAt = now
	}
	count = min(count, int(l.tokens))
	l.tokens -= float64(count)
	return count
}
