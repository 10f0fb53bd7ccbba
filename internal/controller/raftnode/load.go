package raftnode

// Leaders gather on one member, which saves packets and fsyncs. Two conditions of a member's process change that: it is
// slow if it stalls much more than its peers, and busy if writes use most of its cores. A slow member hands its shards to
// the one that stalls least. While any member is busy, the balancer spreads the leaders. See
// journal/decisions/leader-placement.md.

import (
	"context"
	"math"
	"slices"
	"time"

	"fathom.example/fathom/internal/base/processors"
)

const (
	// A stall is much longer than another if it exceeds slowStallFactor times that, plus slowStallMargin.
	slowStallFactor = 2
	slowStallMargin = 2 * time.Millisecond
	// slowHoldTime is how long a member receives no leader after it was slow.
	slowHoldTime = 30 * time.Second
	// A member reports the stall at which it gave up a shard for yieldMemoryTime. If leading is what makes a member
	// stall, the shards thus visit each member at most once in that time.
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
	// isStalling is set while this node is slow, and its own load does not explain that.
	isStalling bool
	// slowTime and busyTime are when those conditions last held.
	slowTime, busyTime time.Time
	// yieldedStall is the stall at yieldTime, when this node last gave up a shard for it.
	yieldedStall time.Duration
	yieldTime    time.Time
}

func isMuchLonger(stall, other time.Duration) bool {
	return other > 0 && stall > slowStallFactor*other+slowStallMargin
}

func (l *nodeLoad) isSlow(now time.Time) bool { return now.Sub(l.slowTime) < slowHoldTime }

func (l *nodeLoad) isBusy(now time.Time) bool { return now.Sub(l.busyTime) < busyHoldTime }

func (l *nodeLoad) getReportedStall(now time.Time) time.Duration {
	if now.Sub(l.yieldTime) < yieldMemoryTime {
		return max(l.Stall, l.yieldedStall)
	}
	return l.Stall
}

// update judges this node. peerStall is the median of the peers.
func (l *nodeLoad) update(measured processors.Load, peerStall time.Duration, rates logRates, isSpread bool, now time.Time) {
	l.Load = measured
	l.isStalling = l.Utilization < busyUtilization && isMuchLonger(l.Stall, peerStall)
	if l.isStalling {
		l.slowTime = now
	}
	if l.Utilization >= busyUtilization && rates.led >= busyLogRate ||
		isSpread && l.Utilization >= spreadUtilization && rates.all >= spreadLogRate {
		l.busyTime = now
	}
}

func (e *engine) updateLoad(now time.Time) {
	if e.node.config.LoadMeter == nil {
		return
	}
	var peerStalls []time.Duration
	for _, p := range e.peers {
		if stall := p.getStall(); stall > 0 && e.isResponsive(p, now) {
			peerStalls = append(peerStalls, stall)
		}
	}
	var rates logRates
	for g := range e.listGroups() {
		rate := g.logRate.update(now)
		if rates.all += rate; g.isLeader() {
			rates.led += rate
		}
	}
	wasSlow, wasBusy := e.load.isSlow(now), e.load.isBusy(now)
	e.load.update(e.node.config.LoadMeter.GetLoad(), getLowerMedian(peerStalls), rates, e.node.view.Load().isSpread, now)
	if e.load.isSlow(now) && !wasSlow {
		e.node.logger.Warn("this controller waits for the CPU much longer than the others, and hands over the shards that it leads",
			"stall", e.load.Stall.String(), "median_stall", getLowerMedian(peerStalls).String())
	}
	if e.load.isBusy(now) && !wasBusy {
		e.node.logger.Info("this controller is busy with writes, so the leaders are spread", "utilization", e.load.Utilization)
	}
}

func (p *peer) getStall() time.Duration {
	return time.Duration(p.health.report.GetStallUs()) * time.Microsecond
}

// leaveStallingLeader hands the shard to the voter that stalls least, if that is much less than this node does.
func (g *group) leaveStallingLeader(now time.Time) {
	load := &g.engine.load
	if !load.isStalling || now.Before(g.leadership.nextBalanceTime) {
		return
	}
	view := g.engine.node.view.Load()
	candidateIDs := slices.DeleteFunc(g.rankVoters(), func(id uint64) bool {
		return !g.canLead(id) || !view.members[getMemberID(id)].isFitToLead()
	})
	getStall := func(id uint64) time.Duration { return g.engine.peers[getMemberID(id)].getStall() }
	if successorID := load.chooseSuccessor(candidateIDs, getStall); successorID != 0 {
		load.yieldedStall, load.yieldTime = load.Stall, now
		g.transferLeadership(successorID, now)
	}
}

// chooseSuccessor returns the first of candidateIDs that stalls least, or 0 unless that is much less than l.Stall.
func (l *nodeLoad) chooseSuccessor(candidateIDs []uint64, getStall func(id uint64) time.Duration) (bestID uint64) {
	bestStall := l.Stall
	for _, id := range candidateIDs {
		if stall := getStall(id); stall < bestStall && isMuchLonger(l.Stall, stall) {
			bestID, bestStall = id, stall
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
