package core

import (
	"net/netip"
	"slices"
	"time"

	sessionv1 "fathom.example/fathom/api/fathom/session/v1"
	"fathom.example/fathom/internal/session/sessioncodec"
)

// activeGatewayCount is the number of gateways over which a host spreads its flows. Every host has its own order, so
// the pool is loaded evenly with few gateways per host, and each host has few to check.
const activeGatewayCount = 2

// otherGatewayMask inverts the bit of a flow hash that selects between two active gateways.
const otherGatewayMask = 1 << 31

// earlyCheckSpeedup is the factor by which the checks of a frontend's hosts can become more frequent, for one round.
const earlyCheckSpeedup = 16

type gatewayState uint8

const (
	gatewayUnknown gatewayState = iota
	gatewayUp
	// gatewayFailed lasts until the gateway answers a probe.
	gatewayFailed
)

type gateway struct {
	address netip.AddrPort
	state   gatewayState
	report  failureReport
	// suspectedAt is the last time at which indirect evidence failed the gateway, or 0.
	suspectedAt Time
	liveness    liveness
	unconfirmed []unconfirmedPacket
}

// gatewaySelector selects the gateways that a host uses.
type gatewaySelector struct {
	// pool is in preference order; the first preferredCount are current and not draining.
	pool           []gateway
	preferredCount int
	replacedAt     Time
	removalStamp   uint16
	// currentUntil is the time until which a frontend is expected to announce the loss of a gateway.
	currentUntil Time
	// messageDueAt is the time by which that frontend's next heartbeat should have arrived, or 0.
	messageDueAt Time
	// tickDueAt is the same for its next tick.
	tickDueAt Time
	// isFrontendSilent is true from a silence until a current frontend is heard again, at silenceEndedAt.
	isFrontendSilent bool
	silenceEndedAt   Time
	// frontendZoneIndexes has the gateways that may fail with the frontend. They are suspected once isZoneSuspicionDue is true and
	// the link is not silent.
	frontendZoneIndexes []uint32
	isZoneSuspicionDue  bool
	// active holds indexes into pool. It is empty only if pool is.
	active []int
	// isObserved is false from a selection until TakeGatewayChange has compared it with observed.
	isObserved bool
	observed   ActiveGateways
	// isDegraded is true while a gateway that the host would use first has failed.
	isDegraded bool
	link       ownLink
	// The active gateways are checked at checkAt, and then every checkInterval, also without traffic. 0 means never.
	checkAt       Time
	checkInterval time.Duration
	// advancedAt is the time at which advanceCheck last had an effect, or 0.
	advancedAt Time
	// reportAt is no later than the next report of a failure, or 0.
	reportAt Time
	// resendAt is 0 unless a gateway has just gone out of use with unconfirmed packets.
	resendAt Time
	// removed has the unconfirmed packets of the gateways that have left pool.
	removed gateway
}

// replacePool installs a new preference order. addresses are those of message. Gateways that stay keep their state, so
// a failed one stays unused. unused is the liveness of a new one.
func (s *gatewaySelector) replacePool(now Time, addresses []netip.AddrPort, message *sessionv1.GatewayPool, unused liveness) {
	unused.comparesAllSubpaths = false
	unused.roundTrip.floor = s.link.roundTrip.getRoundTrip()
	pool := make([]gateway, len(addresses))
	for index, address := range addresses {
		pool[index] = gateway{address: address, liveness: unused}
		if previous := s.findGateway(address); previous != nil {
			pool[index] = *previous
		}
	}
	s.keepPacketsOfRemovedGateways(addresses)
	s.pool = pool
	s.replacedAt = now
	s.frontendZoneIndexes = message.FrontendZoneIndexes
	s.removalStamp = uint16(message.RemovalStamp)
	s.preferredCount = int(message.PreferredCount)
	if s.preferredCount == 0 || s.preferredCount > len(pool) {
		s.preferredCount = len(pool)
	}
	s.scheduleChecks(now, time.Duration(message.CheckIntervalMs)*time.Millisecond)
	s.suspectGateways(now, message.SuspectedIndexes)
}

// suspectGateways acts on indirect evidence. That cannot evict a gateway that works for this host: its next answer
// restores it.
func (s *gatewaySelector) suspectGateways(now Time, indexes []uint32) {
	for index := range s.pool {
		g := &s.pool[index]
		isConfirmed := g.state == gatewayUp && now-g.liveness.confirmedAt <= confirmInterval
		if !isConfirmed && slices.Contains(indexes, uint32(index)) {
			g.setState(now, gatewayFailed)
			g.suspectedAt = now
		}
	}
	s.selectActive(now)
	// An idle host would start to search with a packet that is lost, or not learn that its standby has failed.
	if s.lacksPreferredGateway() || s.isDegraded && slices.Max(s.active) >= sessioncodec.LeadingGatewayCount {
		s.advanceCheck(now)
	}
}

func (s *gatewaySelector) lacksPreferredGateway() bool {
	return len(s.active) > 0 && (s.active[0] >= s.preferredCount || s.pool[s.active[0]].state == gatewayFailed)
}

// scheduleChecks gives the checks a pseudorandom phase, because all hosts get a new interval at about the same time.
func (s *gatewaySelector) scheduleChecks(now Time, interval time.Duration) {
	if interval == s.checkInterval {
		return
	}
	s.checkInterval = interval
	s.checkAt = 0
	if interval != 0 {
		s.checkAt = now + time.Duration(mixToken(uint32(now+interval)))*time.Millisecond%interval
	}
}

// advanceCheck makes the next check early, once per checkInterval. That interval grows with the hosts per gateway, and so
// does the time over which the early checks of many hosts are spread.
func (s *gatewaySelector) advanceCheck(now Time) {
	if s.advancedAt == 0 || now-s.advancedAt >= s.checkInterval {
		s.advancedAt = now
		s.checkAt = getEarlier(s.checkAt, now+drawDuration(now, s.checkInterval/earlyCheckSpeedup))
	}
}

func (g *gateway) setState(now Time, state gatewayState) {
	if state != gatewayUp && state != g.state {
		g.liveness.reset(now)
	}
	g.state = state
}

func (s *gatewaySelector) findGateway(address netip.AddrPort) *gateway {
	for index := range s.pool {
		if s.pool[index].address == address {
			return &s.pool[index]
		}
	}
	return nil
}

func (s *gatewaySelector) listAddresses() []netip.AddrPort {
	addresses := make([]netip.AddrPort, len(s.pool))
	for index := range s.pool {
		addresses[index] = s.pool[index].address
	}
	return addresses
}

// selectActive selects the first gateways that work. The first ones of the pool are trusted until they fail; a
// standby is used only after it has answered a probe, so that a false failure cannot move flows to a dead gateway.
func (s *gatewaySelector) selectActive(now Time) {
	primaryCount := min(activeGatewayCount, s.preferredCount)
	s.active = s.active[:0]
	s.isObserved = false
	s.isDegraded = false
	for index := range s.pool {
		candidate := &s.pool[index]
		isNeeded := len(s.active) == 0 || index < s.preferredCount && len(s.active) < primaryCount
		switch {
		case candidate.state == gatewayFailed:
			s.isDegraded = s.isDegraded || index < primaryCount
		case isNeeded && (candidate.state == gatewayUp || index < primaryCount):
			s.active = append(s.active, index)
		default:
			candidate.setState(now, gatewayUnknown)
		}
	}
	if len(s.active) == 0 && len(s.pool) > 0 {
		s.active = append(s.active, s.selectFallbackGateway())
	}
	for index := range s.pool {
		if resendAt := s.pool[index].getResendTime(); resendAt != 0 && !s.isInUse(index) {
			s.resendAt = getEarlier(s.resendAt, max(now, resendAt))
		}
	}
	if resendAt := s.removed.getResendTime(); resendAt != 0 {
		s.resendAt = getEarlier(s.resendAt, max(now, resendAt))
	}
}

func (s *gatewaySelector) isInUse(index int) bool {
	return s.pool[index].state != gatewayFailed && slices.Contains(s.active, index)
}

// selectGateway returns the active gateway of a flow by the high bits of flowHash. The low bits select the subpath.
func (s *gatewaySelector) selectGateway(flowHash uint32) *gateway {
	return &s.pool[s.selectIndex(flowHash)]
}

func (s *gatewaySelector) selectIndex(flowHash uint32) int {
	return s.active[uint64(flowHash)*uint64(len(s.active))>>32]
}

// bypassOverdueGateway returns flowHash, or a hash that selects the other active gateway if only this one is overdue. The
// timeout of a gateway takes 2.5 times as long, and its probes continue meanwhile.
func (s *gatewaySelector) bypassOverdueGateway(flowHash uint32) uint32 {
	if len(s.active) < activeGatewayCount || !s.isDoubtful(s.selectIndex(flowHash), flowHash) {
		return flowHash
	}
	if other := s.selectIndex(flowHash ^ otherGatewayMask); s.pool[other].state != gatewayFailed && !s.isDoubtful(other, flowHash) {
		return flowHash ^ otherGatewayMask
	}
	return flowHash
}

// isDoubtful reports whether the gateway at index is overdue for a flow, or will be suspected if the link works.
func (s *gatewaySelector) isDoubtful(index int, flowHash uint32) bool {
	return s.pool[index].liveness.isOverdue(flowHash) || s.isZoneSuspicionDue && slices.Contains(s.frontendZoneIndexes, uint32(index))
}

// selectFallbackGateway returns the index of the gateway that answered last, or of the first one that has not failed
// if none has ever answered. The pool's preference overrides an earlier answer. Suspected gateways come last, because
// this host's own timeouts are weaker evidence, and the most recently suspected one is the very last.
func (s *gatewaySelector) selectFallbackGateway() int {
	best := max(0, slices.IndexFunc(s.pool, func(candidate gateway) bool { return candidate.state != gatewayFailed }))
	for index := range s.pool {
		candidate := &s.pool[index]
		confirmedAt := candidate.liveness.confirmedAt
		isBetter := confirmedAt > s.pool[best].liveness.confirmedAt
		if suspectedAt := s.getSuspicionTime(index); suspectedAt != s.getSuspicionTime(best) {
			isBetter = suspectedAt < s.getSuspicionTime(best)
		}
		if isBetter && (index < s.preferredCount || confirmedAt > s.replacedAt) {
			best = index
		}
	}
	return best
}

// getSuspicionTime returns the time of the latest indirect evidence against a gateway since its last answer, or 0. A pool
// that does not prefer the gateway is such evidence.
func (s *gatewaySelector) getSuspicionTime(index int) Time {
	suspectedAt := s.pool[index].suspectedAt
	if index >= s.preferredCount {
		suspectedAt = max(suspectedAt, s.replacedAt)
	}
	if suspectedAt <= s.pool[index].liveness.confirmedAt {
		return 0
	}
	return suspectedAt
}

// getDeadline returns the time of the next probe, timeout, check or report, or 0.
func (s *gatewaySelector) getDeadline() Time {
	deadline := getEarlier(getEarlier(s.checkAt, s.reportAt), s.resendAt)
	for _, index := range s.active {
		deadline = getEarlier(deadline, s.pool[index].liveness.deadline)
	}
	return deadline
}

// getSparseInterval returns the longest time for which sparse traffic carries no request for confirmation. Without a
// frontend it is 0, because nobody else would tell the host of a failure.
func (s *gatewaySelector) getSparseInterval(now Time, g *gateway) time.Duration {
	if now >= s.currentUntil {
		return 0
	}
	if s.mayHaveMissedFailure(now, g) {
		return maxBusyPacketGap // Unlike 0, this keeps sparseAnswerTimeout, without which a queue would cause probes.
	}
	return 2 * s.checkInterval
}

// isLatencyOutlier reports whether candidate answers too late for the shortest timeout, while an active gateway
// is much faster.
func (s *gatewaySelector) isLatencyOutlier(candidate *gateway) bool {
	roundTrip := candidate.liveness.roundTrip.latest
	return roundTrip > 2*minAnswerTimeout && slices.ContainsFunc(s.active, func(index int) bool {
		return s.pool[index].state == gatewayUp && s.pool[index].liveness.roundTrip.latest < roundTrip/2
	})
}

// ActiveGateways holds the addresses of the gateways in use, followed by zero values.
type ActiveGateways [activeGatewayCount]netip.AddrPort

// TakeGatewayChange returns true if the gateways in use differ from those at the previous call.
func (m *Machine) TakeGatewayChange() (current ActiveGateways, hasChanged bool) {
	s := &m.selector.gateways
	if s.isObserved {
		return current, false
	}
	for position, index := range s.active {
		current[position] = s.pool[index].address
	}
	hasChanged = current != s.observed
	s.observed, s.isObserved = current, true
	return current, hasChanged
}
