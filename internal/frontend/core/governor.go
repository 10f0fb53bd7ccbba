package core

import "time"

const (
	// A tick is congested if it started mildTickDelay late, or if timeoutPercent of its datagrams timed out. It is starved
	// if it started severeTickDelay late, or the whole feed is severeFeedLag behind.
	mildTickDelay   = 15 * time.Millisecond
	timeoutPercent  = 3
	severeTickDelay = 80 * time.Millisecond
	severeFeedLag   = 500 * time.Millisecond

	// Such a tick multiplies the slowdown by slowdownGrowth, and any other by slowdownDecay. Congestion raises it to
	// mildSlowdown, at which versions keep their promise. Starvation raises it to maxSlowdown.
	slowdownGrowth = 1.1
	slowdownDecay  = 0.99
	mildSlowdown   = 2.4
	maxSlowdown    = 6

	// A loop that sends fewer than minGovernedMessageRate messages per second is not the cause of a shortage.
	minGovernedMessageRate = 1000

	// congestedSlowdown is reached after four congested ticks.
	congestedSlowdown = 1.4

	// Heartbeats use slowHeartbeatInterval until the slowdown has stayed below congestedSlowdown for
	// slowHeartbeatDuration. Each switch costs a message on every connection.
	slowHeartbeatInterval = 4 * time.Second
	slowHeartbeatDuration = time.Minute
)

// Pressure is the caller's measurement of whether the machine keeps up.
type Pressure struct {
	// TickDelay is the time for which a due tick waited for a processor and for the replica's lock.
	TickDelay time.Duration
	// FeedLag is the staleness of the freshest shard if overload causes it, and otherwise 0.
	FeedLag time.Duration
}

// governor fits the messages to the capacity that the machine really has. The number of cores overstates that if they
// are shared, or if packets are expensive outside this process. A frontend that falls behind its feed is useless to all
// its hosts, whereas one that sends less often only sends larger updates.
type governor struct {
	// slowdown multiplies the version interval and the timeouts for hosts. It is at least 1.
	slowdown            float64
	heartbeatInterval   time.Duration
	slowHeartbeatsUntil time.Duration
	// The totals at the previous observation.
	observedAt   time.Duration
	messageCount uint64
	timeoutCount uint64
}

// ObservePressure is called before each Tick.
func (f *Frontend) ObservePressure(now time.Duration, pressure Pressure) {
	var messageCount, timeoutCount uint64
	for _, loop := range f.loops {
		counters := &loop.counters
		messageCount += counters.VersionUpdateCount + counters.HeartbeatCount + counters.SliceUpdateCount
		timeoutCount += counters.DatagramTimeoutCount
	}
	g := &f.governor
	elapsed := now - g.observedAt
	sentCount := messageCount - g.messageCount
	minRate := minGovernedMessageRate * len(f.loops)
	hasManyHeartbeats := f.GetSessionCount() > minRate*int(heartbeatInterval/time.Second)
	limit := 1.0
	switch {
	case !hasManyHeartbeats && float64(sentCount) < elapsed.Seconds()*float64(minRate):
	case pressure.TickDelay >= severeTickDelay || pressure.FeedLag >= severeFeedLag:
		limit = maxSlowdown
	case pressure.TickDelay >= mildTickDelay || (timeoutCount-g.timeoutCount)*100 > (sentCount+100)*timeoutPercent:
		limit = mildSlowdown
	}
	g.observedAt = now
	g.messageCount = messageCount
	g.timeoutCount = timeoutCount
	g.moveToward(limit, elapsed)
	if hasManyHeartbeats && f.IsCongested() {
		g.slowHeartbeatsUntil = now + slowHeartbeatDuration
	}
	g.heartbeatInterval = heartbeatInterval
	if now < g.slowHeartbeatsUntil {
		g.heartbeatInterval = slowHeartbeatInterval
	}
}

// IsCongested reports whether several recent ticks were congested or starved.
func (f *Frontend) IsCongested() bool { return f.governor.slowdown >= congestedSlowdown }

func (g *governor) moveToward(limit float64, elapsed time.Duration) {
	if g.slowdown > limit {
		g.slowdown = max(limit, g.slowdown*slowdownDecay)
		return
	}
	// A late tick stands for those that it displaced, but a single pause must not count as lasting starvation.
	for range min(max(1, elapsed/TickInterval), 3) {
		g.slowdown = min(limit, g.slowdown*slowdownGrowth)
	}
}

func (g *governor) scaleDuration(duration time.Duration) time.Duration {
	return time.Duration(float64(duration) * g.slowdown)
}

// isStarved reports whether slice changes are paced too, and small tenants' versions coalesced like the others.
func (g *governor) isStarved() bool { return g.slowdown > mildSlowdown }

// newPacer returns the limits of a loop. The rate stays at twice what its heartbeats need.
func (g *governor) newPacer(loopCount, loopSessionCount int) pacer {
	limits := newPacer(loopCount)
	if g.isStarved() {
		excess := g.slowdown / mildSlowdown
		minRate := max(2*minGovernedMessageRate, 2*float64(loopSessionCount)/g.heartbeatInterval.Seconds())
		factor := max(1, min(excess*excess*excess, 1/(minRate*limits.messageCost.Seconds())))
		limits.messageCost = time.Duration(float64(limits.messageCost) * factor)
	}
	return limits
}
