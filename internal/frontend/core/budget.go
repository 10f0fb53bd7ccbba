package core

import "time"

// tokenBucket limits a rate. Costs and burst sizes are the times in which the bucket earns them.
type tokenBucket struct {
	// fullAt is the time at which the bucket is full again.
	fullAt time.Duration
}

func (b *tokenBucket) charge(now, cost time.Duration) { b.fullAt = max(b.fullAt, now) + cost }

// getReadyTime returns the time from which a bucket of size burst is not empty.
func (b *tokenBucket) getReadyTime(burst time.Duration) time.Duration { return b.fullAt - burst }

// The budgets of the loop. journal/decisions/frontend-loops.md has the measurements behind them.
const (
	// MaxStepDuration is the time after which a step starts no further unit of work.
	MaxStepDuration = 300 * time.Microsecond
	// A step that takes longer than maxChargedStepDuration was preempted, which its tenant did not cause.
	maxChargedStepDuration = 3 * time.Millisecond

	// A tenant gets at most 1/tenantShareDivisor of a loop's time, which leaves processors to the feed, the
	// connections' readers and the garbage collector.
	tenantShareDivisor = 3
	// Work of classIdleRules may use only part of the burst, so that the tenant's other work never waits for it.
	tenantBurst     = 150 * time.Millisecond
	tenantIdleBurst = 30 * time.Millisecond

	// A resolution cannot be divided, and the feed waits for it. Beyond maxBriefSweepRangeCount
	// port ranges, its time therefore counts longSweepShareDivisor times for each loop. The ranges stand for the time,
	// so that no tenant pays this for a preemption.
	maxBriefSweepRangeCount = 32_000
	sweptRangeCost          = 20 * time.Nanosecond
	longSweepShareDivisor   = 20
	// maxLongSweepCost keeps the tenant's own boots within their promise.
	maxLongSweepCost = 600 * time.Millisecond

	// A tenant that invalidates the same expensive rules in every repetitionInterval would keep the feed waiting all
	// the time. Such work gets 1/repeatedShareDivisor of one loop in all.
	maxFreeRepetitionCount = 3
	repetitionInterval     = 3 * time.Second
	maxCheapResolution     = 100 * time.Microsecond
	repeatedShareDivisor   = 10

	// Messages are written after their step has been timed, so their costs are estimates. They include the report.
	frameCost    = 25 * time.Microsecond
	datagramCost = 10 * time.Microsecond
	// byteCost limits a tenant to 33 MB/s.
	byteCost = 10 * time.Nanosecond

	// The versions of small tenants cause at most one message per immediateVersionPeriod.
	immediateVersionPeriod = 200 * time.Microsecond
	immediateVersionBurst  = 200 * time.Millisecond
)

// computeLongSweepCost returns what a step that swept rangeCount port ranges costs beyond its duration.
func computeLongSweepCost(rangeCount, loopCount int) time.Duration {
	duration := time.Duration(max(0, rangeCount-maxBriefSweepRangeCount)) * sweptRangeCost
	return min(duration*longSweepShareDivisor*time.Duration(loopCount), maxLongSweepCost)
}

// The pacer spreads the messages that become due together, such as the slices after a snapshot. It allows each loop
// one per pacerPeriod, and all together a burst that fits in a network device's queue.
const (
	pacerPeriod = time.Second / 32_000
	pacerBurst  = 599 * pacerPeriod
)
