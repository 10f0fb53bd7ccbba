package admission

import (
	"math"
	"time"
)

// See journal/decisions/write-limit.md.
const (
	// An overloaded stage limits writes, so that their latency, or the lag of frontends and gateways, stays at its target.
	targetLatency    = 250 * time.Millisecond
	targetReplicaLag = 500 * time.Millisecond
	// minLimit is a cost per second, about 500 small writes. It is admitted at any lag, which may have another cause than load.
	minLimit = 10 * time.Millisecond
	// A tenant is heavy if it causes more than heavyTenantFraction of the load.
	heavyTenantFraction = 0.3
	// maxCountedCost is the most that one write counts for in the total. A higher cost is mostly a penalty for its size.
	maxCountedCost = 50 * time.Millisecond
)

// writeLimiter is a token bucket for the writes of all tenants. A tenant may take tokens only while more remain than it
// has recently used. The level of the bucket thus settles at the max-min fair share, and the heaviest are refused first.
type writeLimiter struct {
	controller, replicas stage
	// pendingCost covers the admitted writes without a result, and savedCost all that had one.
	pendingCost time.Duration
	savedCost   float64
	history     loadHistory
	// clusterSavedCost is the real cost of the saved writes of all controllers.
	clusterSavedCost float64
	// requestedCost, refusedCost and hasHeavyTenant are those of the next loadSample.
	requestedCost, refusedCost float64
	hasHeavyTenant             bool
	// recentRate is the cluster's saved cost per second. It decays as the usage of an account does.
	recentRate float64
	// latency is the mean of the latest interval in which writes had results. The next one's is being summed.
	latency, latencySum time.Duration
	latencyCount        int

	// refusal names the stage that has the lower limit, or is nil. limit, a cost per second, and tokens are valid while it is set.
	refusal       *Refusal
	limit, tokens float64
	refillTime    time.Time
	// isOnlyForHeavyTenants exempts the other tenants from the limit.
	isOnlyForHeavyTenants bool
}

// admitWrite takes tokens for a write of a tenant whose writes of about the last second cost recentCost for each of its weight shares.
func (l *writeLimiter) admitWrite(cost time.Duration, recentCost, weight float64, now time.Time) bool {
	cost = min(cost, maxCountedCost)
	l.requestedCost += cost.Seconds()
	isHeavy := recentCost*weight > heavyTenantFraction*(l.recentRate+l.pendingCost.Seconds())
	l.hasHeavyTenant = l.hasHeavyTenant || isHeavy
	if l.refusal != nil {
		l.refillTokens(now)
		if recentCost+cost.Seconds() > l.tokens && (isHeavy || !l.isOnlyForHeavyTenants) {
			l.refusedCost += cost.Seconds()
			return false
		}
		l.tokens = max(0, l.tokens-cost.Seconds())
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

// recordSavedWrite takes the real cost of a write of any controller.
func (l *writeLimiter) recordSavedWrite(cost time.Duration) {
	l.clusterSavedCost += min(cost, maxCountedCost).Seconds()
	l.recentRate += cost.Seconds()
}

func (l *writeLimiter) updateLimit(load Load, now time.Time) {
	if l.latencyCount > 0 {
		l.latency = l.latencySum / time.Duration(l.latencyCount)
	} else if l.pendingCost == 0 {
		l.latency = 0
	}
	l.latencySum = 0
	l.latencyCount = 0

	l.history.addSample(loadSample{
		time:           now,
		savedCost:      l.savedCost,
		clusterCost:    l.clusterSavedCost + l.pendingCost.Seconds(),
		requestedCost:  l.requestedCost,
		refusedCost:    l.refusedCost,
		hasHeavyTenant: l.hasHeavyTenant,
	})
	l.recentRate *= math.Exp(-l.history.getLatest().elapsed.Seconds())
	l.hasHeavyTenant = false
	if len(l.history) == 1 {
		return
	}
	// The replicas have applied what was saved ReplicaLag ago.
	appliedCost := l.history.estimateSavedCost(now.Add(-load.ReplicaLag))
	controllerLimit := l.controller.updateLimit(
		&l.history, controllerStage, l.savedCost, l.pendingCost.Seconds(), l.latency, targetLatency+load.NetworkDelay+load.SaveDelay,
	)
	replicaLimit := l.replicas.updateLimit(
		&l.history, replicaStage, appliedCost, l.savedCost-appliedCost, load.ReplicaLag, targetReplicaLag,
	)
	limit := min(controllerLimit, replicaLimit)

	if l.refusal != nil {
		l.refillTokens(now)
	} else {
		// An empty bucket would refuse the lightest tenants too.
		l.tokens = max(limit*l.history.getLatest().elapsed.Seconds(), minLimit.Seconds())
		l.refillTime = now
	}
	l.limit = limit
	limiting, stageName := &l.controller, controllerStage
	if replicaLimit < controllerLimit {
		limiting, stageName = &l.replicas, replicaStage
	}
	l.refusal, l.isOnlyForHeavyTenants = nil, limiting.cause == heavyTenant
	if !math.IsInf(limit, 1) {
		l.refusal = newOverloadRefusal(limiting.formatReason(stageName))
	}
}
