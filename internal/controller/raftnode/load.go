package raftnode

// Leaders gather on one member, which saves packets and fsyncs. Two conditions of a member's process change that: it is
// slow if its stall or its transit time is much longer than its peers', and busy if writes use most of its cores. A slow
// member hands its shards to the quickest one. While any member is busy, the balancer spreads the leaders. See
// journal/decisions/leader-placement.md.

import (
	"context"
	"math"
	"slices"
	"time"

	"fathom.example/fathom/internal/base/processors"
)

const (
	// See delaySignal.factor. That of a transit time is lower, because the distance is a constant part of it.
	slowStallFactor   = 2
	slowTransitFactor = 1.5
	slowMargin        = 2 * time.Millisecond
	// slowStolenShare is the stolen time from which a member's mean transit time is attributed to its machine.
	slowStolenShare = 0.1
	// slowHoldTime is how long a member receives no leader after it was slow, unless a much slower one needs a successor.
	slowHoldTime = 30 * time.Second
	// A member reports the delay at which it gave up a shard for yieldMemoryTime. If leading is what causes that
	// delay, the shards thus visit each member at most once in that time. For a first burst of stalls it is slowHoldTime.
	yieldMemoryTime = 5 * time.Minute

	// A member becomes busy above both of these, which are a share of its cores and bytes per second of the logs
	// that it leads. A follower that catches up is not busy.
	busyUtilization = 0.65
	busyLogRate     = 1 << 20
	// While the leaders are spread, lower values suffice, and all of its logs count, because spreading has lowered the load.
	// It takes at most a third off the busiest member.
	spreadUtilization = 0.42
	spreadLogRate     = busyLogRate / 4
	// busyHoldTime is how long a member stays busy after that.
	busyHoldTime = 10 * time.Second
	// logRateDecay is the time constant of a shard's log rate.
	logRateDecay = time.Second
)

// LoadMeter describes the process. *processors.LoadMeter implements it.
type LoadMeter interface {
	// Run measures until ctx ends.
	Run(ctx context.Context)
	// GetLoad must not block.
	GetLoad() processors.Load
}

// logRates are sums over shards, in bytes per second.
type logRates struct{ led, all float64 }

// nodeLoad is the condition of this node's process. Only the event loop uses it.
type nodeLoad struct {
	// Load.Stall is 0 if it is not measured.
	processors.Load
	stall, transit delaySignal
	transitMeter   transitMeter
	// slowTime and busyTime are when those conditions last held.
	slowTime, busyTime time.Time
}

// delaySignal is one of this node's delays that it compares with those of its peers. A delay of 0 is not measured.
type delaySignal struct {
	delay time.Duration
	// burstDelay is that of the last half second if it had several long stalls, or 0. isBurst is set if delay is that value.
	burstDelay time.Duration
	isBurst    bool
	// A delay is much longer than another if it exceeds factor times that, plus slowMargin.
	factor float64
	// isExcessive is set while delay is much longer than the peers' median, and load does not explain that.
	isExcessive bool
	// yieldedDelay is the delay at yieldTime, when this node last gave up a shard for it.
	yieldedDelay time.Duration
	yieldTime    time.Time
	// isFirstBurst is set if that delay was a burst, and the node had not yielded within yieldMemoryTime before.
	isFirstBurst bool
}

func (s *delaySignal) isMuchLonger(delay, other time.Duration) bool {
	return other > 0 && delay > time.Duration(s.factor*float64(other))+slowMargin
}

func (l *nodeLoad) isSlow(now time.Time) bool { return now.Sub(l.slowTime) < slowHoldTime }

func (l *nodeLoad) isBusy(now time.Time) bool { return now.Sub(l.busyTime) < busyHoldTime }

func (s *delaySignal) getReportedDelay(now time.Time) time.Duration {
	memoryTime := yieldMemoryTime
	if s.isFirstBurst {
		memoryTime = slowHoldTime
	}
	if now.Sub(s.yieldTime) < memoryTime {
		return max(s.delay, s.burstDelay, s.yieldedDelay)
	}
	return max(s.delay, s.burstDelay)
}

// recordYield is called for each shard that the node gives up. Those within balanceInterval are one handover.
func (s *delaySignal) recordYield(now time.Time) {
	elapsed := now.Sub(s.yieldTime)
	s.isFirstBurst = s.isBurst && (elapsed >= yieldMemoryTime || s.isFirstBurst && elapsed < balanceInterval)
	s.yieldedDelay, s.yieldTime = s.delay, now
}

// peerDelays are what one peer reports, or the medians of the responsive ones.
type peerDelays struct{ stall, transit time.Duration }

// update judges this node.
func (l *nodeLoad) update(measured processors.Load, peers peerDelays, rates logRates, isSpread bool, now time.Time) {
	l.Load = measured
	isLoaded := l.Utilization >= busyUtilization
	l.stall.delay, l.stall.factor = l.Stall, slowStallFactor
	// A follower waits for the lasting stall, because a burst would exclude it as a successor.
	l.stall.burstDelay = l.RecentStall
	l.stall.isBurst = l.IsStallingNow && rates.led > 0 && !isSpread && !l.stall.isMuchLonger(l.Stall, peers.stall)
	if l.stall.isBurst {
		l.stall.delay = max(l.Stall, l.RecentStall)
	}
	l.stall.isExcessive = !isLoaded && l.stall.isMuchLonger(l.stall.delay, peers.stall)
	l.transit.delay, l.transit.factor = l.transitMeter.mean, slowTransitFactor
	// A busy process wakes its readers late, which raises the mean but not the minimum. So the mean is evidence only
	// together with stolen time. Under a load that spreads the leaders, reports follow many appends on a connection.
	provenTransit := l.transitMeter.minimum
	if l.StolenShare >= slowStolenShare {
		provenTransit = l.transitMeter.mean
	}
	l.transit.isExcessive = !isLoaded && !isSpread && l.transit.isMuchLonger(provenTransit, peers.transit)
	if l.stall.isExcessive || l.transit.isExcessive {
		l.slowTime = now
	}
	if isLoaded && rates.led >= busyLogRate ||
		isSpread && l.Utilization >= spreadUtilization && rates.all >= spreadLogRate {
		l.busyTime = now
	}
}

// endHoldIfQuicker makes this node a successor of a slow leader, if it has recovered and one of its delays is much shorter,
// and neither much longer. A bulk load can leave every follower in its hold.
func (l *nodeLoad) endHoldIfQuicker(leader peerDelays, now time.Time) {
	stall, transit := l.stall.getReportedDelay(now), l.transit.getReportedDelay(now)
	isQuicker := l.stall.isMuchLonger(leader.stall, stall) || l.transit.isMuchLonger(leader.transit, transit)
	isSlower := l.stall.isMuchLonger(stall, leader.stall) || l.transit.isMuchLonger(transit, leader.transit)
	if isQuicker && !isSlower && !l.stall.isExcessive && !l.transit.isExcessive {
		l.slowTime = time.Time{}
	}
}

func (e *engine) updateLoad(now time.Time) {
	if e.node.config.LoadMeter == nil {
		return
	}
	e.load.transitMeter.addSample(e.computePeerMedian(now, func(p *peer) time.Duration { return p.health.latestTransit }), now)
	peers := peerDelays{e.computePeerMedian(now, (*peer).getStall), e.computePeerMedian(now, (*peer).getTransit)}
	var rates logRates
	for g := range e.listGroups() {
		rate := g.logRate.update(now)
		if rates.all += rate; g.isLeader() {
			rates.led += rate
		}
	}
	wasSlow, wasBusy := e.load.isSlow(now), e.load.isBusy(now)
	e.load.update(e.node.config.LoadMeter.GetLoad(), peers, rates, e.node.view.Load().isSpread, now)
	for _, p := range e.peers {
		if report := p.health.report; e.isResponsive(p, now) && report.GetIsSlow() && len(report.GetLedShards()) > 0 {
			e.load.endHoldIfQuicker(peerDelays{p.getStall(), p.getTransit()}, now)
		}
	}
	e.node.metrics.transit.Set(e.load.transit.delay.Seconds())
	if e.load.isSlow(now) && !wasSlow {
		e.node.logger.Warn("this controller waits for the CPU or the network much longer than the others, and hands over the shards that it leads",
			"stall", e.load.stall.delay.String(), "median_stall", peers.stall.String(),
			"transit", e.load.transit.delay.String(), "median_transit", peers.transit.String(), "stolen_share", e.load.StolenShare)
	}
	if e.load.isBusy(now) && !wasBusy {
		e.node.logger.Info("this controller is busy with writes, so the leaders are spread", "utilization", e.load.Utilization)
	}
}

// computePeerMedian returns the lower median of the settled peers' measured delays, or 0 if there are none. A peer that has
// just returned reports those from before its outage. They would make this node slow, and pass its shards to another as slow.
func (e *engine) computePeerMedian(now time.Time, getDelay func(*peer) time.Duration) time.Duration {
	var delays []time.Duration
	for _, p := range e.peers {
		if delay := getDelay(p); delay > 0 && e.isResponsive(p, now) && p.health.isSettled(now) {
			delays = append(delays, delay)
		}
	}
	return getLowerMedian(delays)
}

func (p *peer) getTransit() time.Duration {
	return time.Duration(p.health.report.GetTransitUs()) * time.Microsecond
}

func (p *peer) getStall() time.Duration {
	return time.Duration(p.health.report.GetStallUs()) * time.Microsecond
}

// leaveStallingLeader hands the shard to the voter whose delay is shortest, if that is much shorter than this node's.
func (g *group) leaveStallingLeader(now time.Time) {
	signal, getPeerDelay := &g.engine.load.stall, (*peer).getStall
	if !signal.isExcessive {
		signal, getPeerDelay = &g.engine.load.transit, (*peer).getTransit
	}
	if !signal.isExcessive || now.Before(g.leadership.nextBalanceTime) {
		return
	}
	view := g.engine.node.view.Load()
	candidateIDs := slices.DeleteFunc(g.rankVoters(), func(id uint64) bool {
		return !g.canLead(id) || !view.members[getMemberID(id)].canReceiveLoad()
	})
	getDelay := func(id uint64) time.Duration { return getPeerDelay(g.engine.peers[getMemberID(id)]) }
	if successorID := signal.chooseSuccessor(candidateIDs, getDelay); successorID != 0 {
		signal.recordYield(now)
		g.transferLeadership(successorID, now)
	}
}

// chooseSuccessor returns the first of candidateIDs whose delay is shortest, or 0 unless that is much shorter than s.delay.
func (s *delaySignal) chooseSuccessor(candidateIDs []uint64, getDelay func(id uint64) time.Duration) (bestID uint64) {
	bestDelay := s.delay
	for _, id := range candidateIDs {
		if delay := getDelay(id); delay < bestDelay && s.isMuchLonger(s.delay, delay) {
			bestID, bestDelay = id, delay
		}
	}
	return bestID
}

// rateMeter averages a rate with the time constant logRateDecay.
type rateMeter struct {
	// addedCount is the amount since updateTime.
	addedCount int
	perSecond  float64
	updateTime time.Time
}

// update returns the new perSecond.
func (m *rateMeter) update(now time.Time) float64 {
	if elapsed := now.Sub(m.updateTime); elapsed > 0 {
		m.perSecond += (1 - math.Exp(-float64(elapsed)/float64(logRateDecay))) * (float64(m.addedCount)/elapsed.Seconds() - m.perSecond)
		m.addedCount, m.updateTime = 0, now
	}
	return m.perSecond
}
