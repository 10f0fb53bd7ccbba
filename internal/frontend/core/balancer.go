package core

import (
	"slices"
	"time"

	feedv1 "fathom.example/fathom/api/fathom/feed/v1"
	"fathom.example/fathom/internal/session/sessioncall"
)

const (
	balanceInterval = time.Second
	// A frontend is balanced within imbalancePercent, plus imbalanceSlack, of the mean session count.
	imbalancePercent = 10
	imbalanceSlack   = 8
	// rebalanceRate is the number of hosts per second that all frontends together redirect to one underloaded
	// frontend; it limits that one's TLS handshakes.
	rebalanceRate = 500
	// minPeerServingTime is how long a peer must have served without lagging to be sent hosts for balance. A peer that
	// its hosts left because it is slow is thus not refilled.
	minPeerServingTime = 3 * time.Second
	// drainBatchSize is the number of hosts that a draining frontend redirects per tick.
	drainBatchSize = 250
	// redirectRetryDelay is the time after which a host that has not left may be redirected again.
	redirectRetryDelay = time.Second
	// maxWeightsPerScan bounds the hashes that one scan for hosts to redirect computes under the write lock.
	maxWeightsPerScan = 1 << 16

	// A second is slow if the controllers see this frontend lag, if it is starved, or if slowPercent of its timed
	// messages, and at least minSlowMessageCount, were late or timed out.
	slowPercent         = 10
	minSlowMessageCount = 200
	// A frontend is overloaded after overloadSecondCount consecutive slow seconds. It then redirects shedPercent of its
	// hosts per second, if healthyPercent of all frontends can take them.
	overloadSecondCount = 2
	shedPercent         = 30
	healthyPercent      = 75
	// refillDelay is the time after shedding in which peers send no hosts back. A frontend
	// that sheds again after its refill is on a slow machine, and waits repeatedRefillDelay.
	refillDelay         = time.Minute
	repeatedRefillDelay = 30 * time.Minute
	// A frontend is refilled when it is refillPercent below the mean session count.
	refillPercent = 25
)

// balancer moves hosts to other frontends: all of them for a drain, the excess over the mean, and those of a frontend
// that is much slower than its peers, such as one on a failing machine.
type balancer struct {
	frontend   *Frontend
	isDraining bool
	nextAt     time.Duration
	// scanIndex is where the next scan starts in the interleaved sessions of all loops.
	scanIndex int

	// slowCount and timedCount are the totals at the last check.
	slowCount       uint64
	timedCount      uint64
	slowSecondCount int
	refillAt        time.Duration
}

func (b *balancer) tick(now time.Duration) {
	if b.isDraining {
		b.redirectSessions(now, drainBatchSize, b.frontend.membership.peers)
	}
	if now >= b.nextAt {
		b.nextAt = now + balanceInterval
		b.countSlowSecond()
		b.shedOverload(now)
		b.rebalanceSessions(now)
	}
}

func (b *balancer) isOverloaded(now time.Duration) bool {
	return b.slowSecondCount >= overloadSecondCount || now < b.refillAt
}

func (b *balancer) countSlowSecond() {
	var slowCount, timedCount uint64
	for _, loop := range b.frontend.loops {
		slowCount += loop.counters.LateMessageCount + loop.counters.DatagramTimeoutCount
		timedCount += loop.counters.VersionUpdateCount + loop.counters.HeartbeatCount
	}
	isLagging := slices.ContainsFunc(b.frontend.membership.latest.GetFrontends(), func(member *feedv1.Member) bool {
		return member.Name == b.frontend.config.Name && member.State == feedv1.MemberState_MEMBER_STATE_LAGGING
	})
	hasSlowMessages := slowCount-b.slowCount >= max(minSlowMessageCount, (timedCount-b.timedCount)*slowPercent/100)
	b.slowSecondCount++
	if !isLagging && !hasSlowMessages && !b.frontend.governor.isStarved() {
		b.slowSecondCount = 0
	}
	b.slowCount = slowCount
	b.timedCount = timedCount
}

// listTargets returns the peers that can take hosts and have fewer than maxSessionCount.
func (b *balancer) listTargets(now time.Duration, maxSessionCount int) []peer {
	return slices.DeleteFunc(slices.Clone(b.frontend.membership.peers), func(p peer) bool {
		return int(p.GetSessionCount()) >= maxSessionCount || p.GetLoad() != 0 || now-p.servingSince < minPeerServingTime
	})
}

// shedOverload starts a second after the overload is reported, so that frontends that are all overloaded learn of each
// other and keep their hosts.
func (b *balancer) shedOverload(now time.Duration) {
	if b.slowSecondCount <= overloadSecondCount {
		return
	}
	targets := b.listTargets(now, b.frontend.config.MaxSessionCount)
	if len(targets) > 0 && len(targets)*100 >= len(b.frontend.membership.latest.GetFrontends())*healthyPercent {
		if b.refillAt != 0 && now > b.refillAt && now < b.refillAt+repeatedRefillDelay {
			b.refillAt = now + repeatedRefillDelay
		}
		b.refillAt = max(b.refillAt, now+refillDelay)
		b.redirectSessions(now, 1+b.frontend.GetSessionCount()*shedPercent/100, targets)
	}
}

// rebalanceSessions moves part of this frontend's excess to underloaded peers, such as one that has just started. A
// frontend far above the mean, such as the first one that was ready after a restart of all, uses every peer below it.
func (b *balancer) rebalanceSessions(now time.Duration) {
	peers := b.frontend.membership.peers
	totalCount := b.frontend.GetSessionCount()
	for _, p := range peers {
		totalCount += int(p.GetSessionCount())
	}
	meanCount := totalCount / (len(peers) + 1)
	excessCount := b.frontend.GetSessionCount() - meanCount
	// Without a quorum the session counts in the membership may be old.
	if excessCount <= 0 || b.frontend.staleness >= maxStaleness {
		return
	}
	tolerance := meanCount*imbalancePercent/100 + imbalanceSlack
	targets := b.listTargets(now, meanCount-meanCount*refillPercent/100-imbalanceSlack)
	if len(targets) == 0 && excessCount > tolerance {
		targets = b.listTargets(now, meanCount)
	}
	// Each frontend above the mean fills its share of the targets' capacity.
	totalExcessCount := excessCount
	for _, p := range peers {
		totalExcessCount += max(0, int(p.GetSessionCount())-meanCount)
	}
	var capacity int
	for _, target := range targets {
		capacity += min(rebalanceRate, (meanCount-int(target.GetSessionCount())+1)/2)
	}
	b.redirectSessions(now, max(1, capacity*excessCount/totalExcessCount), targets)
}

// redirectSessions asks up to limit hosts to move to the one of targets that they prefer. It first takes hosts that
// prefer that one to all other frontends, because a failover calls every host that is not at its preferred frontend.
func (b *balancer) redirectSessions(now time.Duration, limit int, targets []peer) {
	if len(targets) == 0 {
		return
	}
	var allKeys []uint64
	for _, address := range b.frontend.membership.frontendList.GetAddresses() {
		allKeys = append(allKeys, sessioncall.HashAddress(address))
	}
	limit = b.redirectSessionsIfPreferred(now, limit, targets, allKeys)
	b.redirectSessionsIfPreferred(now, limit, targets, nil)
}

// redirectSessionsIfPreferred takes hosts from all loops in turn, if they prefer a target to the frontends with
// otherKeys. It continues the previous scan, stops at maxWeightsPerScan, and returns what remains of limit.
func (b *balancer) redirectSessionsIfPreferred(now time.Duration, limit int, targets []peer, otherKeys []uint64) int {
	loops := b.frontend.loops
	var indexCount int
	for _, loop := range loops {
		indexCount = max(indexCount, len(loops)*len(loop.sessions.open))
	}
	sessionBudget := max(1, maxWeightsPerScan/(len(targets)+len(otherKeys)))
	for range indexCount {
		if limit == 0 || sessionBudget == 0 {
			break
		}
		b.scanIndex %= indexCount
		loop := loops[b.scanIndex%len(loops)]
		sessionIndex := b.scanIndex / len(loops)
		b.scanIndex++
		if sessionIndex >= len(loop.sessions.open) {
			continue
		}
		session := loop.sessions.open[sessionIndex]
		if session.redirectAddress != "" && now-session.times.redirectedAt < redirectRetryDelay {
			continue
		}
		sessionBudget--
		target := findPreferredTarget(session.hostID, targets)
		if !sessioncall.IsPreferred(session.hostID, target.key, otherKeys) {
			continue
		}
		limit--
		loop.counters.RedirectCount++
		session.redirectAddress = target.GetAddress()
		session.times.redirectedAt = now
		loop.markParts(session, partRedirect)
	}
	return limit
}

// findPreferredTarget computes one weight for each of targets, which must not be empty.
func findPreferredTarget(hostID uint64, targets []peer) (preferred peer) {
	var maxWeight uint64
	for _, target := range targets {
		if weight := sessioncall.ComputeWeight(hostID, target.key); weight >= maxWeight {
			preferred = target
			maxWeight = weight
		}
	}
	return preferred
}
