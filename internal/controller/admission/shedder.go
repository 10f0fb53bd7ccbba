package admission

import (
	"sync"
	"time"
)

// See journal/admission-control.md.
const (
	// targetLatency is the mean write latency above which a measurementInterval is slow.
	targetLatency       = 100 * time.Millisecond
	measurementInterval = 100 * time.Millisecond
	// overloadIntervalCount consecutive slow intervals start the shedding. The backlog of an election drains in fewer.
	overloadIntervalCount = 3
	// recoveryDuration without a refusal ends the shedding.
	recoveryDuration = time.Second
	// minPendingLimit writes may be pending at any latency, which may have another cause than load.
	minPendingLimit = 512
)

// LoadShedder limits the pending writes of an overloaded controller to the number that it
// finishes in half of targetLatency. The zero value is ready for concurrent use.
type LoadShedder struct {
	mutex           sync.Mutex
	pendingCount    int
	pendingByTenant map[string]int

	intervalStart     time.Time
	finishedCount     int
	totalLatency      time.Duration
	slowIntervalCount int

	// pendingLimit applies before sheddingEnd.
	pendingLimit int
	sheddingEnd  time.Time
}

// Start counts a write of tenant as pending, or returns false if it must be refused. Finish must follow
// a true result. Above the limit, and up to twice the limit, only tenants below an equal share are admitted.
func (s *LoadShedder) Start(tenant string, now time.Time) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if now.Before(s.sheddingEnd) && s.pendingCount >= s.pendingLimit &&
		(s.pendingCount >= 2*s.pendingLimit || s.pendingByTenant[tenant]*len(s.pendingByTenant) >= s.pendingLimit) {
		s.sheddingEnd = now.Add(recoveryDuration)
		return false
	}
	if s.pendingByTenant == nil {
		s.pendingByTenant = map[string]int{}
	}
	s.pendingCount++
	s.pendingByTenant[tenant]++
	return true
}

// Finish ends a write of tenant that started at startTime.
func (s *LoadShedder) Finish(tenant string, startTime, now time.Time) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.pendingCount--
	if s.pendingByTenant[tenant]--; s.pendingByTenant[tenant] == 0 {
		delete(s.pendingByTenant, tenant)
	}
	s.finishedCount++
	s.totalLatency += now.Sub(startTime)
	if now.Sub(s.intervalStart) >= measurementInterval {
		s.finishInterval(now)
	}
}

func (s *LoadShedder) finishInterval(now time.Time) {
	s.pendingLimit = max(minPendingLimit, int(time.Duration(s.finishedCount)*(targetLatency/2)/now.Sub(s.intervalStart)))
	if s.totalLatency <= time.Duration(s.finishedCount)*targetLatency {
		s.slowIntervalCount = 0
	} else if s.slowIntervalCount++; s.slowIntervalCount >= overloadIntervalCount {
		s.sheddingEnd = now.Add(recoveryDuration)
	}
	s.intervalStart, s.finishedCount, s.totalLatency = now, 0, 0
}
