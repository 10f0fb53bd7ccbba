// Package worker runs the packet queues of a real host on all its cores, and shares the cores between tenants.
package worker

import (
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"fathom.example/fathom/internal/base/fibonaccihash"
)

// maxUsageLead is how far a tenant's CPU time may be behind that of the others. It bounds what idle time earns.
const maxUsageLead = 2 * time.Millisecond

// maxPollingCount bounds the cores that polling occupies. It suffices for the two directions of one port.
const maxPollingCount = 2

const (
	// bulkDuration is how long a tenant counts as having a bulk transfer after a large batch.
	bulkDuration   = 2 * time.Millisecond
	bulkBucketBits = 8
)

// Scheduler shares a number of cores between the queues that have a backlog, giving the next free one to the tenant
// that has used the least CPU time. A queue without a backlog does not wait for it. It is safe for concurrent use.
type Scheduler struct {
	coreCount int
	// slowQueues schedules the queues whose batches take so long that no other queue should wait for one.
	slowQueues *Scheduler
	// busyCount is written with mutex held.
	busyCount    atomic.Int32
	pollingCount atomic.Int32
	// bulkDeadlines holds, by a hash of the tenant ID, the time after startedAt until which a bulk transfer is assumed.
	bulkDeadlines [1 << bulkBucketBits]atomic.Int64
	startedAt     time.Time

	mutex   sync.Mutex
	waiters []waiter
	// usages holds the CPU time of each tenant that is above minUsage.
	usages   map[uint64]time.Duration
	minUsage time.Duration
}

type waiter struct {
	tenantID uint64
	granted  chan<- struct{}
}

// NewScheduler returns the scheduler of a process with processorCount processors. If there are several, backlogs leave
// one free, because the Go runtime notices a readable socket at once only on an idle processor.
func NewScheduler(processorCount int) *Scheduler {
	scheduler := newScheduler(max(1, processorCount-1))
	scheduler.slowQueues = newScheduler(scheduler.coreCount)
	return scheduler
}

func newScheduler(coreCount int) *Scheduler {
	return &Scheduler{coreCount: coreCount, usages: map[uint64]time.Duration{}, startedAt: time.Now()}
}

// acquireCore returns when tenantID may process one batch. granted must have capacity 1.
func (s *Scheduler) acquireCore(tenantID uint64, granted chan struct{}) {
	s.mutex.Lock()
	s.waiters = append(s.waiters, waiter{tenantID, granted})
	s.grantCore()
	s.mutex.Unlock()
	<-granted
}

// releaseCore charges tenantID for a batch. If granted is not nil, it then acts as acquireCore without a gap, so that
// the tenant competes for the core that it has released.
func (s *Scheduler) releaseCore(tenantID uint64, cpuTime time.Duration, granted chan struct{}) {
	s.mutex.Lock()
	s.usages[tenantID] = s.getUsage(tenantID) + cpuTime
	s.busyCount.Add(-1)
	if granted != nil {
		s.waiters = append(s.waiters, waiter{tenantID, granted})
	}
	s.grantCore()
	s.mutex.Unlock()
	if granted != nil {
		<-granted
	}
}

func (s *Scheduler) getUsage(tenantID uint64) time.Duration {
	return max(s.usages[tenantID], s.minUsage)
}

func (s *Scheduler) grantCore() {
	if len(s.waiters) == 0 || int(s.busyCount.Load()) == s.coreCount {
		return
	}
	nextIndex := 0
	for index, candidate := range s.waiters {
		if s.getUsage(candidate.tenantID) < s.getUsage(s.waiters[nextIndex].tenantID) {
			nextIndex = index
		}
	}
	next := s.waiters[nextIndex]
	s.waiters = slices.Delete(s.waiters, nextIndex, nextIndex+1)
	if usage := s.getUsage(next.tenantID); usage-s.minUsage > 2*maxUsageLead {
		s.minUsage = usage - maxUsageLead
		maps.DeleteFunc(s.usages, func(_ uint64, usage time.Duration) bool { return usage <= s.minUsage })
	}
	s.busyCount.Add(1)
	next.granted <- struct{}{}
}

// hasSpareCore reports whether backlogs use less than half of the cores. The others are left to the guests.
func (s *Scheduler) hasSpareCore() bool { return int(s.busyCount.Load()) < (s.coreCount+1)/2 }

// startPolling returns true if the caller may occupy a core until stopPolling.
func (s *Scheduler) startPolling() bool {
	count := s.pollingCount.Load()
	return s.coreCount > maxPollingCount && count < maxPollingCount && s.hasSpareCore() &&
		s.pollingCount.CompareAndSwap(count, count+1)
}

func (s *Scheduler) stopPolling() { s.pollingCount.Add(-1) }

func (s *Scheduler) getBulkDeadline(tenantID uint64) *atomic.Int64 {
	return &s.bulkDeadlines[fibonaccihash.GetBucket(tenantID, bulkBucketBits)]
}

func (s *Scheduler) recordBulkTransfer(tenantID uint64) {
	s.getBulkDeadline(tenantID).Store(int64(time.Since(s.startedAt) + bulkDuration))
}

func (s *Scheduler) hasBulkTransfer(tenantID uint64) bool {
	return int64(time.Since(s.startedAt)) < s.getBulkDeadline(tenantID).Load()
}
