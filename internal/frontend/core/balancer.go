package core

import (
	"cmp"
	"slices"
	"time"

	"fathom.example/fathom/internal/session/sessionorder"
)

const (
	balanceInterval = time.Second
	// A frontend is balanced within imbalancePercent, plus imbalanceSlack, of the mean session count.
	imbalancePercent = 10
	imbalanceSlack   = 8
	// rebalanceRate is the number of hosts per second that all frontends together redirect to one underloaded
	// frontend; it limits that one's TLS handshakes.
	rebalanceRate = 200
	// minPeerServingTime is how long a peer must have served without lagging to be sent hosts for balance. A peer that
	// its hosts left because it is slow is thus not refilled.
	minPeerServingTime = 3 * time.Second
	// drainBatchSize is the number of hosts that a draining frontend redirects per TimerInterval.
	drainBatchSize = 250
	// redirectRetryDelay is the time after which a host that has not left may be redirected again.
	redirectRetryDelay = time.Second
	// A frontend is refilled when it is refillPercent below the mean session count.
	refillPercent = 25
	// evacuationRate is the number of hosts per second that a slow frontend redirects. Their new ports arrive as hints
	// meanwhile, so a frontend that soon recovers keeps most of them.
	evacuationRate = 100
	// Hosts without a direct rule stay unless the stall percent is severeStallPercent and severeFactor times the median. The
	// rate grows with the square of the excess, up to rebalanceRate for each target.
	severeStallPercent = 15
	severeFactor       = 6
	// A pool is sized to lose 1/spareDivisor of its frontends.
	spareDivisor = 3
)

// balancer moves hosts to other frontends: all of them for a drain, and gradually those of a very slow frontend and the excess
// over the mean.
type balancer struct {
	frontend   *Frontend
	isDraining bool
	nextAt     time.Duration
}

func (b *balancer) runTimers(now time.Duration) {
	if b.isDraining {
		b.redirectSessions(now, drainBatchSize, b.frontend.membership.peers, isAnySession)
	}
	switch {
	case now < b.nextAt:
	case b.frontend.IsSlow():
		b.nextAt = now + b.evacuateSessions(now)
	default:
		b.nextAt = now + balanceInterval
		b.rebalanceSessions(now)
	}
}

func isAnySession(*Session) bool { return true }

func (s *Session) isPrompt() bool { return !s.member.lateness.isLate() }

func (s *Session) hasDirectRules() bool { return len(s.listFlows()) > 0 }

// evacuateSessions moves hosts to the peers that are not slow, unless too few remain. Hosts with direct rules go first,
// because their revocations wait for this frontend. It returns the time until the next call.
func (b *balancer) evacuateSessions(now time.Duration) time.Duration {
	targets := b.listTargets(now, b.frontend.config.MaxSessionCount/2)
	frontendCount := len(b.frontend.membership.frontendList.GetAddresses())
	if frontendCount-len(targets) > max(1, frontendCount/spareDivisor) || len(targets) == 0 {
		return balanceInterval
	}
	count := b.redirectSessions(now, evacuationRate, targets, (*Session).hasDirectRules)
	severePercent := max(severeStallPercent, severeFactor*b.frontend.membership.findMedianStallPercent())
	severity := float64(b.frontend.GetStallPercent()) / float64(severePercent)
	if severity < 1 {
		return balanceInterval
	}
	b.redirectSessions(now, evacuationRate-count, targets, isAnySession)
	return time.Duration(float64(balanceInterval) / min(severity*severity, float64(len(targets)*rebalanceRate/evacuationRate)))
}

// listTargets returns the peers that can take hosts and have fewer than maxSessionCount.
func (b *balancer) listTargets(now time.Duration, maxSessionCount int) []peer {
	return slices.DeleteFunc(slices.Clone(b.frontend.membership.peers), func(p peer) bool {
		return int(p.GetSessionCount()) >= maxSessionCount || now-p.servingSince < minPeerServingTime || p.GetIsSlow()
	})
}

// rebalanceSessions moves part of this frontend's excess to underloaded peers, such as one that has just started. A
// frontend far above the mean, such as the first one that was ready after a restart of all, uses every peer below it.
func (b *balancer) rebalanceSessions(now time.Duration) {
	peers := slices.DeleteFunc(slices.Clone(b.frontend.membership.peers), func(p peer) bool { return p.GetIsSlow() })
	totalCount := b.frontend.GetSessionCount()
	for _, p := range peers {
		totalCount += int(p.GetSessionCount())
	}
	meanCount := totalCount / (len(peers) + 1)
	excessCount := b.frontend.GetSessionCount() - meanCount
	// Without a quorum the session counts in the membership may be old.
	if excessCount <= 0 || b.frontend.staleness >= MaxStaleness || b.isFailoverRecent(now) {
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
	b.redirectSessions(now, max(1, capacity*excessCount/totalExcessCount), targets, (*Session).isPrompt)
}

func (b *balancer) isFailoverRecent(now time.Duration) bool {
	if b.frontend.silences.isOutage {
		return b.frontend.membership.hasFailureWithin(now, outageBalanceDelay)
	}
	return b.frontend.membership.hasFailureWithin(now, failoverDuration)
}

// redirectSessions asks up to limit selected hosts to move to the one of targets that their rack prefers, and returns their
// number. It empties one group after another, so that neighbors stay together.
func (b *balancer) redirectSessions(now time.Duration, limit int, targets []peer, isSelected func(*Session) bool) (count int) {
	if len(targets) == 0 {
		return 0
	}
	var groups []*group
	for _, loop := range b.frontend.loops {
		groups = append(groups, loop.groups.all...)
	}
	// The order spreads the redirects over the loops, and keeps together the groups of one rack.
	slices.SortStableFunc(groups, func(a, b *group) int { return cmp.Compare(a.rackKey, b.rackKey) })
	for _, current := range groups {
		for _, member := range current.members {
			session := (*Session)(member)
			if count == limit {
				return count
			}
			if session.redirectAddress != "" && now-session.times.redirectedAt < redirectRetryDelay || !isSelected(session) {
				continue
			}
			count++
			loop := b.frontend.GetLoop(session.hostID)
			loop.counters.RedirectCount++
			session.redirectAddress = findPreferredTarget(session.member.rackKey, targets).GetAddress()
			session.times.redirectedAt = now
			loop.markParts(session, partRedirect)
		}
	}
	return count
}

// findPreferredTarget computes one weight for each of targets, which must not be empty.
func findPreferredTarget(rackKey uint64, targets []peer) (preferred peer) {
	var maxWeight uint64
	for _, target := range targets {
		if weight := sessionorder.ComputeWeight(rackKey, target.key); weight >= maxWeight {
			preferred = target
			maxWeight = weight
		}
	}
	return preferred
}
