package admission

import (
	"math"
	"time"
)

// See journal/admission-control.md.
const (
	measurementInterval = 50 * time.Millisecond
	// maxSmallWriteCost bounds the writes whose latency is measured. A larger one is slow by itself.
	maxSmallWriteCost = time.Millisecond

	// A slow period lasts while the latency is slowLatencyExcess above its usual value. Shedding starts when the
	// excess has been above toleratedLatencyExcess for sustainedDuration of it, which outlasts an election or a stall.
	// It starts after surgeDuration if the load has just risen by surgeFactor, and exceeds what is saved by as much.
	slowLatencyExcess      = 30 * time.Millisecond
	toleratedLatencyExcess = 100 * time.Millisecond
	sustainedDuration      = 1500 * time.Millisecond
	surgeFactor            = 1.5
	surgeDuration          = 150 * time.Millisecond
	// A controller above saturatedUtilization reads no faster than it saves, so its backlog grows unseen in its clients.
	saturatedUtilization = 0.85
	// toleratedLag is the lag of frontends and gateways that does not count as latency.
	toleratedLag = 100 * time.Millisecond
	// recoveryDuration without a refusal ends the shedding.
	recoveryDuration = time.Second

	// Shedding aims at an excess of toleratedLatencyExcess up to idleUtilization, where refusals save no CPU time that
	// others wait for. The excess falls linearly to latencyExcess at busyUtilization.
	latencyExcess   = 5 * time.Millisecond
	idleUtilization = 0.5
	busyUtilization = 0.7
	// maxBacklogDuration bounds the waiting writes of a tenant above its share, as a time at that share.
	maxBacklogDuration = 20 * time.Millisecond
	// In each interval the budget changes by one of these factors.
	budgetIncrease = 1.05
	budgetDecrease = 0.9
	// usualWeight is the weight of one interval in the usual latency and load.
	usualWeight = 0.01

	// These costs per second, about 2,500 and 10 small writes, are admitted in total
	// and for each tenant at any latency, which may have another cause than load.
	minBudget = 50 * time.Millisecond
	minShare  = 200 * time.Microsecond
	// demandBucketCount buckets, two for each doubling, cover the demands from minShare to 13 s per second.
	demandBucketCount = 32
)

// intervalStatistics holds costs and latencies in seconds.
type intervalStatistics struct {
	startTime                 time.Time
	offeredCost, finishedCost float64
	// offeredCostByDemand divides offeredCost by the demand of each write's tenant.
	offeredCostByDemand [demandBucketCount]float64
	logLatencySum       float64
	latencyCount        int
}

// slowPeriod sums the latest consecutive intervals of high latency.
type slowPeriod struct {
	// intolerableDuration is the time above toleratedLatencyExcess, less the later time below it.
	intolerableDuration       time.Duration
	duration                  time.Duration
	offeredCost, finishedCost float64
}

// overloadControl finds the cost per second that the cluster can save promptly, and divides
// it by max-min fairness: a tenant whose demand is below the share is never refused.
type overloadControl struct {
	interval   intervalStatistics
	replicaLag time.Duration
	// cpuUtilization is the recently used fraction of the controller's cores.
	cpuUtilization float64
	// usualLatency, in seconds, and usualLoad, a cost per second, are averages outside overloads.
	usualLatency, usualLoad float64
	lastLatency             float64

	slow slowPeriod
	// pendingSmallWriteCount counts the admitted writes below maxSmallWriteCost that have not finished.
	pendingSmallWriteCount int

	isShedding      bool
	lastRefusalTime time.Time
	// budget and share are costs per second, for all tenants and for each.
	budget, share float64
	// initialBudget is half of the capacity that was measured when the shedding started.
	initialBudget float64
}

func getBucketDemand(bucket int) float64 { return minShare.Seconds() * math.Exp2(float64(bucket)/2) }

func (o *overloadControl) admitWrite(tenant *account, request Request, now time.Time) bool {
	if now.Sub(o.interval.startTime) >= measurementInterval {
		o.finishInterval(now)
	}
	demand := tenant.demand / request.GetWeight()
	cost := request.Cost.Seconds()
	tenant.demand += cost
	bucket := math.Round(2 * math.Log2(max(1, demand/minShare.Seconds())))
	o.interval.offeredCostByDemand[min(int(bucket), demandBucketCount-1)] += cost
	o.interval.offeredCost += cost
	if !o.isShedding || demand <= o.share {
		return true
	}
	// By Little's law, more than this is in progress only during a stall, which further writes would prolong.
	if tenant.pending.Seconds() <= o.share*request.GetWeight()*(o.usualLatency+maxBacklogDuration.Seconds()) {
		tenant.admissionCredit += o.share / demand
	}
	if tenant.admissionCredit >= 1 {
		tenant.admissionCredit--
		return true
	}
	o.lastRefusalTime = now
	return false
}

func (o *overloadControl) startWrite(estimatedCost time.Duration) {
	if estimatedCost < maxSmallWriteCost {
		o.pendingSmallWriteCount++
	}
}

func (o *overloadControl) finishWrite(estimatedCost, latency time.Duration) {
	o.interval.finishedCost += estimatedCost.Seconds()
	if estimatedCost < maxSmallWriteCost {
		o.interval.logLatencySum += math.Log(max(latency, time.Microsecond).Seconds())
		o.interval.latencyCount++
		o.pendingSmallWriteCount--
	}
}

func (o *overloadControl) finishInterval(now time.Time) {
	duration := min(now.Sub(o.interval.startTime), 2*measurementInterval)
	load := o.interval.offeredCost / now.Sub(o.interval.startTime).Seconds()
	o.isShedding = o.isShedding && now.Sub(o.lastRefusalTime) < recoveryDuration
	if o.interval.latencyCount > 0 || o.replicaLag > toleratedLag {
		latency := max(0, o.replicaLag-toleratedLag).Seconds()
		if o.interval.latencyCount > 0 {
			// The geometric mean disregards the few writes that waited for one shard's election.
			latency += math.Exp(o.interval.logLatencySum / float64(o.interval.latencyCount))
		}
		if o.isShedding {
			o.adjustBudget(latency)
		} else if o.detectOverload(latency, load, duration) {
			o.startShedding(now)
		}
		o.lastLatency = latency
	} else if o.isShedding && o.pendingSmallWriteCount == 0 {
		// The remaining writes are large, and delay no small one.
		o.budget *= budgetIncrease
	}
	if o.isShedding {
		o.share = o.interval.computeShare(o.budget / load)
	}
	o.interval = intervalStatistics{startTime: now}
}

func (o *overloadControl) detectOverload(latency, load float64, duration time.Duration) bool {
	isSurge := load > surgeFactor*o.usualLoad
	o.usualLoad += usualWeight * (load - o.usualLoad)
	if latency < o.usualLatency+slowLatencyExcess.Seconds() {
		o.updateUsualLatency(latency)
		o.slow = slowPeriod{}
		return false
	}
	o.slow.duration += duration
	isSaturated := o.cpuUtilization > saturatedUtilization
	if isSaturated || latency > o.usualLatency+toleratedLatencyExcess.Seconds() {
		o.slow.intolerableDuration += duration
	} else {
		o.slow.intolerableDuration = max(0, o.slow.intolerableDuration-duration)
	}
	o.slow.offeredCost += o.interval.offeredCost
	o.slow.finishedCost += o.interval.finishedCost
	hasLoad := o.slow.offeredCost/o.slow.duration.Seconds() > minBudget.Seconds()
	isBacklogGrowing := isSaturated || o.slow.offeredCost > surgeFactor*o.slow.finishedCost
	return hasLoad && (o.slow.intolerableDuration >= sustainedDuration ||
		isSurge && isBacklogGrowing && o.slow.duration >= surgeDuration)
}

func (o *overloadControl) updateUsualLatency(latency float64) {
	// The first intervals of an overload must not pass for the usual latency.
	latency = min(latency, 2*o.usualLatency+latencyExcess.Seconds())
	if o.usualLatency == 0 {
		o.usualLatency = latency
	}
	o.usualLatency += usualWeight * (latency - o.usualLatency)
}

// startShedding begins at half of the measured capacity, so that the backlog drains.
func (o *overloadControl) startShedding(now time.Time) {
	o.isShedding = true
	o.lastRefusalTime = now
	o.budget = max(minBudget.Seconds(), o.slow.finishedCost/o.slow.duration.Seconds()/2)
	o.initialBudget = o.budget
	o.slow = slowPeriod{}
}

func (o *overloadControl) adjustBudget(latency float64) {
	idleFraction := min(1, (busyUtilization-o.cpuUtilization)/(busyUtilization-idleUtilization))
	targetLatency := o.usualLatency + max(latencyExcess.Seconds(), idleFraction*toleratedLatencyExcess.Seconds())
	// A tolerable latency is not worth more than half of the throughput.
	lowestBudget := o.initialBudget
	if latency > o.usualLatency+toleratedLatencyExcess.Seconds() {
		lowestBudget = minBudget.Seconds()
	}
	switch {
	case latency <= targetLatency:
		o.budget *= budgetIncrease
	case latency < budgetDecrease*o.lastLatency:
		// The backlog is draining already.
	case o.budget > lowestBudget:
		o.budget = max(lowestBudget, o.budget*budgetDecrease)
	default:
		// Load is not the cause, so this latency becomes the usual one.
		o.updateUsualLatency(latency)
	}
}

// computeShare returns the highest share at which at most this fraction of the offered cost is admitted.
func (s *intervalStatistics) computeShare(admittedFraction float64) float64 {
	remainingCost := admittedFraction * s.offeredCost
	for first := range demandBucketCount {
		// Each tenant above the share is admitted share/demand of its cost.
		var costPerShare float64
		for bucket := first; bucket < demandBucketCount; bucket++ {
			costPerShare += s.offeredCostByDemand[bucket] / getBucketDemand(bucket)
		}
		if remainingCost < costPerShare*getBucketDemand(first) {
			return max(minShare.Seconds(), remainingCost/costPerShare)
		}
		remainingCost -= s.offeredCostByDemand[first]
	}
	return math.Inf(1)
}
