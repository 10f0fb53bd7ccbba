package admission

import (
	"math"
	"sort"
	"time"
)

// See journal/decisions/write-limit.md.
const (
	// Writes are limited while their latency, or the lag of frontends and gateways, exceeds its target.
	targetLatency    = 250 * time.Millisecond
	targetReplicaLag = 500 * time.Millisecond
	// minLimit is a cost per second, about 500 small writes. It is admitted at any lag, which may have another cause than load.
	minLimit = 10 * time.Millisecond
	// minThroughputFraction is admitted while a backlog drains, so that light tenants need not wait for that.
	minThroughputFraction = 0.25
	// throughputDecay is the time constant of a stage's measured throughput.
	throughputDecay = 500 * time.Millisecond
	// For overloadDuration after a limit, the backlog alone restores it, because a lag shows a new backlog only late.
	overloadDuration = time.Second
	// maxCountedCost is the most that one write counts for in the total. A higher cost is mostly a penalty for its size.
	maxCountedCost = 50 * time.Millisecond
	// maxHistoryLength samples cover the longest lag that replicas report.
	maxHistoryLength = 512
)

// stage is a queue that every write passes: this controller, or the slowest replicas that count. Costs are in seconds.
type stage struct {
	// completedCost is the sum over the writes that have left the stage, and throughput its average increase per second.
	completedCost, throughput float64
	// overloadedUntil is overloadDuration after the stage last had a limit.
	overloadedUntil time.Time
	// lastBacklogCost is that of the updateLimit at lastUpdateTime.
	lastBacklogCost float64
	lastUpdateTime  time.Time
}

func (s *stage) recordProgress(completedCost float64, elapsed time.Duration) {
	rate := max(0, completedCost-s.completedCost) / elapsed.Seconds()
	s.throughput += (1 - math.Exp(-float64(elapsed)/float64(throughputDecay))) * (rate - s.throughput)
	s.completedCost = max(s.completedCost, completedCost)
}

// updateLimit returns the cost per second at which backlogCost converges to what the stage completes in targetLag.
// There is no limit before lag exceeds targetLag, and none below half of that backlog, so a limited stage is never idle.
func (s *stage) updateLimit(backlogCost float64, lag, targetLag time.Duration, now time.Time) float64 {
	// The lag after a stall is no overload if the backlog shrinks fast enough to be gone within targetLag.
	isDraining := (s.lastBacklogCost-backlogCost)*targetLag.Seconds() > backlogCost*now.Sub(s.lastUpdateTime).Seconds()
	s.lastBacklogCost, s.lastUpdateTime = backlogCost, now
	isOverloaded := lag > targetLag && !isDraining || now.Before(s.overloadedUntil)
	if !isOverloaded || backlogCost <= s.throughput*targetLag.Seconds()/2 {
		return math.Inf(1)
	}
	s.overloadedUntil = now.Add(overloadDuration)
	return max(minLimit.Seconds(), minThroughputFraction*s.throughput, 2*s.throughput-backlogCost/targetLag.Seconds())
}

type savedSample struct {
	time      time.Time
	savedCost float64
}

// writeLimiter is a token bucket for the writes of all tenants. A tenant may take tokens only while more remain than it
// has recently used. The level of the bucket thus settles at the max-min fair share, and the heaviest are refused first.
type writeLimiter struct {
	controller, replicas stage
	// pendingCost covers the admitted writes without a result, and savedCost all that had one.
	pendingCost time.Duration
	savedCost   float64
	history     []savedSample
	// latency is the mean of the latest interval in which writes had results. The next one's is being summed.
	latency, latencySum time.Duration
	latencyCount        int

	// limit, a cost per second, and tokens are valid while isLimiting is true.
	isLimiting    bool
	limit, tokens float64
	refillTime    time.Time
}

// admitWrite takes tokens for a write of a tenant whose writes of about the last second cost recentCost.
func (l *writeLimiter) admitWrite(cost time.Duration, recentCost float64, now time.Time) bool {
	cost = min(cost, maxCountedCost)
	if l.isLimiting {
		l.refillTokens(now)
		if recentCost+cost.Seconds() > l.tokens {
			return false
		}
		l.tokens -= cost.Seconds()
	}
	l.pendingCost += cost
	return true
}

// refillTokens lets the bucket reach one second of the limit, so that a single tenant can use all of it.
func (l *writeLimiter) refillTokens(now time.Time) {
	if elapsed := now.Sub(l.refillTime); elapsed > 0 {
		l.tokens = min(l.tokens+l.limit*elapsed.Seconds(), max(l.limit, 2*maxCountedCost.Seconds()))
		l.refillTime = now
	}
}

// finishWrite takes the cost that admitWrite got. A write without a result shows neither throughput nor latency.
func (l *writeLimiter) finishWrite(cost, latency time.Duration, hasResult bool) {
	cost = min(cost, maxCountedCost)
	l.pendingCost -= cost
	if hasResult {
		l.savedCost += cost.Seconds()
		l.latencySum += latency
		l.latencyCount++
	}
}

func (l *writeLimiter) updateLimit(load Load, now time.Time) {
	if l.latencyCount > 0 {
		l.latency = l.latencySum / time.Duration(l.latencyCount)
	} else if l.pendingCost == 0 {
		l.latency = 0
	}
	l.latencySum = 0
	l.latencyCount = 0

	l.history = append(l.history[max(0, len(l.history)+1-maxHistoryLength):], savedSample{now, l.savedCost})
	if len(l.history) == 1 {
		return
	}
	// The replicas have applied what was saved ReplicaLag ago.
	appliedUntil := now.Add(-load.ReplicaLag)
	index := sort.Search(len(l.history)-1, func(index int) bool { return !l.history[index].time.Before(appliedUntil) })
	appliedCost := l.history[index].savedCost
	elapsed := now.Sub(l.history[len(l.history)-2].time)
	l.controller.recordProgress(l.savedCost, elapsed)
	l.replicas.recordProgress(appliedCost, elapsed)
	limit := min(
		l.controller.updateLimit(l.pendingCost.Seconds(), l.latency, targetLatency+load.NetworkDelay+load.SaveDelay+load.ElectionDelay, now),
		l.replicas.updateLimit(l.savedCost-appliedCost, load.ReplicaLag, targetReplicaLag+load.FailoverLag, now),
	)

	if l.isLimiting {
		l.refillTokens(now)
	} else {
		// An empty bucket would refuse the lightest tenants too.
		l.tokens = max(limit*elapsed.Seconds(), minLimit.Seconds())
		l.refillTime = now
	}
	l.isLimiting = !math.IsInf(limit, 1)
	l.limit = limit
}
