package waits

import (
	"sync"
	"time"
)

// Under a high change rate every frontend is a few milliseconds behind, and may be skipped. An evaluation then looks up
// the host of each change since, although the frontend is about to be clear. See journal/decisions/change-rate.md.
const (
	// Such evaluations get 1/skipShareDivisor of a core, and may use the share of skipBurst at once.
	skipShareDivisor = 10
	skipBurst        = time.Second
	// Beyond that, each wait makes one per overBudgetSkipInterval, so that it still gets past a stalled frontend.
	overBudgetSkipInterval = 250 * time.Millisecond
)

// skipBudget limits a controller's evaluations of the rule that skip a frontend. The zero value is ready for concurrent use.
type skipBudget struct {
	mutex sync.Mutex
	// fullAt is the time at which the whole burst is available again.
	fullAt time.Time
}

// allowsEvaluation takes the time at which the wait last made such an evaluation, or else started.
func (b *skipBudget) allowsEvaluation(lastEvaluatedAt time.Time) bool {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	return time.Until(b.fullAt) < skipBurst || time.Since(lastEvaluatedAt) >= overBudgetSkipInterval
}

// chargeEvaluation is called at the end of one. The debt is bounded, so that it ends soon after an overload.
func (b *skipBudget) chargeEvaluation(startedAt time.Time) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	now := time.Now()
	debt := max(0, b.fullAt.Sub(now)) + skipShareDivisor*now.Sub(startedAt)
	b.fullAt = now.Add(min(debt, 2*skipBurst))
}
