package core

import (
	"sync"
	"time"

	"fathom.example/fathom/internal/network/geneve"
	"fathom.example/fathom/internal/network/packet"
)

const (
	// BacklogLimitBytes bounds the memory of one Forwarder's backlog. One tenant can use at most half.
	BacklogLimitBytes = 32 << 20
	// With a configured capacity, a tenant's queue is also limited to the packets of
	// maxLimitedQueueDelay at that rate, but to no fewer than minLimitedQueueLength.
	maxLimitedQueueDelay  = 250 * time.Millisecond
	minLimitedQueueLength = 64

	// turnDuration is the CPU time that a tenant gets in each round.
	turnDuration = 256 * time.Microsecond
	// maxDebt bounds what one batch can take from later turns, because its time may include a preemption.
	maxDebt = 8 * turnDuration
	// maxTurnBatchSize bounds the packets that are sent together.
	maxTurnBatchSize = 256
	// Queues of up to shortQueueLength share one batch, whose time is not measured.
	shortQueueLength = 4
)

// backlog queues packets by tenant while more arrive than a Forwarder can decide, and divides the measured CPU time
// among the tenants by deficit round-robin. A tenant below its max-min fair share therefore has a short queue
// and loses nothing, and a tenant above it loses its excess at the tail of its own queue.
type backlog struct {
	tenants map[uint64]*backlogTenant
	// first and last are the ends of the round-robin list of all tenants. It is the turn of first.
	first, last *backlogTenant
	// remainingTurnCount is the number of turns after which the current round may end.
	remainingTurnCount int
	memory             queueMemory
	// maxQueueLength is 0 without a configured capacity.
	maxQueueLength int
}

type backlogTenant struct {
	id    uint64
	queue packetQueue
	// credit is the CPU time left of the tenant's turn, and packetCost that of a packet of its last batch.
	credit     time.Duration
	packetCost time.Duration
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
		tenant.offeredCount = 0
		tenant.servedCount = 0
	}
	return floods
}

// MarkLongestQueuesAsFloods is for a caller that cannot even enqueue packets as fast as they arrive. That is over twice
// the forwarding rate, at which a tenant with half of the heaviest one's load is above its fair share.
func (f *Forwarder) MarkLongestQueuesAsFloods() {
	var longest time.Duration
	for tenant := f.backlog.first; tenant != nil; tenant = tenant.next {
		longest = max(longest, tenant.estimateQueueCost())
	}
	for tenant := f.backlog.first; tenant != nil; tenant = tenant.next {
		tenant.isFlooding = tenant.isFlooding || 2*tenant.estimateQueueCost() > longest
	}
}

func (t *backlogTenant) estimateQueueCost() time.Duration {
	return time.Duration(t.queue.packetCount) * t.packetCost
}

func (b *backlog) hasQueue(tenantID uint64) bool { return b.first != nil && b.tenants[tenantID] != nil }

// refuseIfFull reports whether the tenant has a queue that may not grow, and if so counts one refused packet.
func (b *backlog) refuseIfFull(tenantID uint64) bool {
	// No queue is full while one with all the packets would not be.
	if b.hasCapacity(&packetQueue{packetCount: b.memory.packetCount, byteCount: b.memory.byteCount}) {
		return false
	}
	tenant := b.tenants[tenantID]
	if tenant == nil || b.hasCapacity(&tenant.queue) {
		return false
	}
	tenant.offeredCount++
	tenant.isFlooding = true
	return true
}

func (b *backlog) hasCapacity(queue *packetQueue) bool {
	isShortEnough := b.maxQueueLength == 0 || queue.packetCount < b.maxQueueLength
	return isShortEnough && b.memory.hasCapacity(queue, BacklogLimitBytes)
}

// push queues a copy of datagram, or returns false.
func (b *backlog) push(tenantID uint64, datagram *packet.Datagram, digest *geneve.TailDigest) bool {
	tenant := b.tenants[tenantID]
	if tenant == nil && b.hasCapacity(&packetQueue{}) {
		tenant = backlogTenantPool.Get().(*backlogTenant)
		*tenant = backlogTenant{id: tenantID, packetCost: turnDuration / packetQuota}
		b.tenants[tenantID] = tenant
		b.appendTenant(tenant)
	}
	if tenant == nil || b.refuseIfFull(tenantID) {
		return false
	}
	tenant.offeredCount++
	b.memory.push(&tenant.queue, datagram.Source, datagram.Data).digest = *digest
	return true
}

func (b *backlog) appendTenant(tenant *backlogTenant) {
	tenant.next = nil
	tenant.credit += turnDuration
	if b.first == nil {
		b.first = tenant
	} else {
		b.last.next = tenant
	}
	b.last = tenant
}

// endTurn moves the first tenant to the end of the list, or removes it if its queue is empty.
func (b *backlog) endTurn() {
	tenant := b.first
	b.first = tenant.next
	b.remainingTurnCount--
	if tenant.queue.packetCount > 0 {
		b.appendTenant(tenant)
		return
	}
	delete(b.tenants, tenant.id)
	backlogTenantPool.Put(tenant)
}

// planBatch returns the size of the next batch of a backlog that is not empty, and the tenant that has
// it to itself, if there is one.
func (b *backlog) planBatch() (packetCount int, owner *backlogTenant) {
	for b.first.credit <= 0 {
		b.endTurn()
	}
	if tenant := b.first; tenant.queue.packetCount > shortQueueLength {
		affordableCount := int((tenant.credit + tenant.packetCost - 1) / tenant.packetCost)
		return min(tenant.queue.packetCount, affordableCount, maxTurnBatchSize), tenant
	}
	for tenant := b.first; tenant != nil && packetCount < batchSize; tenant = tenant.next {
		if tenant.queue.packetCount > shortQueueLength {
			break
		}
		packetCount += tenant.queue.packetCount
	}
	return packetCount, nil
}

// popBatch fills packets with the start of the planned batch. If that has an owner, chargeBatch must follow.
func (b *backlog) popBatch(packets []*queuedPacket, owner *backlogTenant) {
	for index := range packets {
		tenant := b.first
		packets[index] = b.memory.pop(&tenant.queue)
		tenant.servedCount++
		if owner == nil && tenant.queue.packetCount == 0 {
			b.endTurn()
		}
	}
}

// chargeBatch takes the CPU time of packetCount packets from the turn of the first tenant.
func (b *backlog) chargeBatch(packetCount int, cpuTime time.Duration) {
	tenant := b.first
	tenant.packetCost = max(cpuTime/time.Duration(packetCount), 1)
	tenant.credit = max(tenant.credit-cpuTime, -maxDebt)
	if tenant.credit <= 0 || tenant.queue.packetCount == 0 {
		b.endTurn()
	}
}
