package admission

import (
	"cmp"
	"math"
	"time"

	"fathom.example/fathom/internal/base/inflight"
)

// See journal/decisions/stalls-and-overload.md.
const (
	// maxStandingDuration is the time for which a queue may stand at the usual load. Such a queue has another cause than
	// the writes, such as a stall or the hosts of a lost zone, so refusals would hardly shorten it.
	maxStandingDuration = 8 * time.Second
	// A queue with a risen load or a heavy tenant may need maxServiceTime, past and future. minServiceTime measures the rate at which it is served.
	maxServiceTime = 2 * time.Second
	minServiceTime = 150 * time.Millisecond
	// recoveryCheckInterval is the period over which an overloaded stage compares its spare time with the refused writes.
	recoveryCheckInterval = 2 * time.Second
	// minThroughputFraction is admitted while a backlog drains, so that light tenants need not wait for that.
	minThroughputFraction = 0.25
	// throughputDecay is the time constant of a stage's measured throughput.
	throughputDecay = 500 * time.Millisecond
)

// overloadCause is the evidence that a stage lacks capacity, or "" if there is none.
type overloadCause string

const (
	risenLoad     overloadCause = "risen_load"
	standingQueue overloadCause = "standing_queue"
	// heavyTenant limits only the tenants above heavyTenantFraction. Their backlog delays all others, whatever has slowed the stage.
	heavyTenant overloadCause = "heavy_tenant"
)

// The names of the stages.
const (
	controllerStage = "controller"
	replicaStage    = "replicas"
)

// stage is a queue that every write passes: this controller, or the slowest replicas that count. Costs are in seconds.
type stage struct {
	// completedCost is the sum over the writes that have left the stage, and throughput its average increase per second.
	completedCost, throughput float64
	// queueTimer runs while the lag exceeds its target. servedCost has left the stage since its start.
	queueTimer inflight.ServiceTimer
	servedCost float64
	cause      overloadCause
	// During an overload, the stage has had no limit for unlimitedDuration since checkStart.
	checkStart        loadSample
	unlimitedDuration time.Duration
}

// formatReason returns "" unless the stage is overloaded.
func (s *stage) formatReason(stageName string) string {
	if s.cause == "" {
		return ""
	}
	return stageName + "_" + string(s.cause)
}

func (s *stage) recordProgress(load loadSample, completedCost, backlogCost float64, isLagging bool) {
	addedCost := max(0, completedCost-s.completedCost)
	s.completedCost += addedCost
	s.throughput += (1 - math.Exp(-float64(load.elapsed)/float64(throughputDecay))) * (addedCost/load.elapsed.Seconds() - s.throughput)
	if !isLagging {
		backlogCost = 0
	}
	if !s.queueTimer.RecordBacklog(backlogCost, load.time) {
		s.servedCost = 0
	} else if addedCost > 0 {
		s.queueTimer.RecordProgress(load.time)
		s.servedCost += addedCost
	}
}

// findOverloadCause tells a lack of capacity from a stall, which neither raises the load nor leaves a standing queue.
func (s *stage) findOverloadCause(history *loadHistory, backlogCost float64, isDelayingAllTenants bool) overloadCause {
	load, serviceTime := history.getLatest(), s.queueTimer.GetServiceTime()
	isLong := serviceTime >= minServiceTime && serviceTime.Seconds()*(1+backlogCost/s.servedCost) > maxServiceTime.Seconds()
	switch {
	case isLong && history.hasLoadRisen():
		return risenLoad
	case s.queueTimer.GetElapsedTime(load.time) > maxStandingDuration:
		return standingQueue
	case (isLong || isDelayingAllTenants) && load.hasHeavyTenant:
		return heavyTenant
	}
	return ""
}

// updateLimit returns the cost per second at which backlogCost converges to what the stage completes in targetLag.
// There is no limit without an overload, and none below half of that backlog, so a limited stage is never idle.
func (s *stage) updateLimit(
	history *loadHistory, stageName string, completedCost, backlogCost float64, lag, targetLag time.Duration,
) float64 {
	load := history.getLatest()
	s.recordProgress(load, completedCost, backlogCost, lag > targetLag)
	// The replicas apply writes in order, so only a refusal protects the other tenants from a heavy one. The controller's queue is fair.
	cause := s.findOverloadCause(history, backlogCost, stageName == replicaStage && lag > targetLag)
	isBacklogShort := backlogCost <= s.throughput*targetLag.Seconds()/2
	if s.cause == "" {
		s.cause = cause
		s.checkStart, s.unlimitedDuration = load, 0
	} else if s.checkRecovery(load, isBacklogShort) {
		s.cause = cause
	} else if s.cause == heavyTenant {
		s.cause = cmp.Or(cause, heavyTenant)
	}
	if s.cause == "" || isBacklogShort {
		return math.Inf(1)
	}
	return max(minLimit.Seconds(), minThroughputFraction*s.throughput, 2*s.throughput-backlogCost/targetLag.Seconds())
}

// checkRecovery reports whether the stage could have served the refused writes in the time in which its backlog was short.
// The limit keeps the lag at its target, so the lag cannot show the end of an overload.
func (s *stage) checkRecovery(load loadSample, isBacklogShort bool) bool {
	if isBacklogShort {
		s.unlimitedDuration += load.elapsed
	}
	elapsed := load.time.Sub(s.checkStart.time)
	if elapsed < recoveryCheckInterval {
		return false
	}
	spareCost := (load.requestedCost - s.checkStart.requestedCost) * s.unlimitedDuration.Seconds() / elapsed.Seconds()
	hasRecovered := load.refusedCost-s.checkStart.refusedCost <= spareCost && s.queueTimer.GetElapsedTime(load.time) < elapsed
	s.checkStart, s.unlimitedDuration = load, 0
	return hasRecovered
}
