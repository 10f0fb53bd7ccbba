package core

import (
	"net/netip"
	"slices"
	"time"

	"fathom.example/fathom/internal/network/geneve"
)

const (
	// activeGatewayCount is the number of gateways over which a host spreads its flows. Every host has its own
	// order, so the pool is loaded evenly with few gateways per host, and each host has few to check.
	activeGatewayCount = 2
	// Gateways that are candidates but not known to work are probed at intervals that double between these bounds,
	// at most maxProbedGateways at a time, and only while the host sends packets.
	minGatewayProbeInterval = 20 * time.Millisecond
	maxGatewayProbeInterval = time.Second
	maxProbedGateways       = 4
	// An answer to each packet of sparse traffic would double what the gateways send. While a frontend keeps the pool
	// current, packets that are more than minSparsePacketGap apart request a confirmation only after
	// sparseConfirmPacketCount packets or sparseConfirmInterval.
	minSparsePacketGap       = 150 * time.Millisecond
	sparseConfirmPacketCount = 10
	sparseConfirmInterval    = 15 * time.Second
)

type gatewayState uint8

const (
	gatewayUnknown gatewayState = iota
	gatewayUp
	gatewayFailed
)

type gateway struct {
	address  netip.AddrPort
	state    gatewayState
	liveness liveness
	// sentCount is the number of data packets since the last answer.
	sentCount int
	// answeredRequestAt is the time of the latest request that the gateway has answered.
	answeredRequestAt Time
}

// recordPacket records a data packet of length bytes that is sent at now, and returns the request that is due with it.
func (g *gateway) recordPacket(now Time, length int, isPoolCurrent bool) confirmationRequest {
	isSparse := now-g.liveness.sentAt > minSparsePacketGap
	g.liveness.recordPacket(now, length)
	g.sentCount++
	if isPoolCurrent && isSparse && g.state == gatewayUp && g.liveness.unansweredSince == 0 &&
		g.sentCount < sparseConfirmPacketCount && now-g.liveness.confirmedAt < sparseConfirmInterval {
		return requestNone
	}
	return g.liveness.requestConfirmation(now)
}

// gatewaySelector selects the gateways that a host uses. Packets drive it, so an idle host sends nothing.
type gatewaySelector struct {
	// pool is in preference order; the first preferredCount are current and not draining.
	pool           []gateway
	preferredCount int
	// currentUntil is the time until which a frontend is expected to announce the loss of a gateway.
	currentUntil Time
	// active holds indexes into pool. It is empty only if pool is.
	active []int
	// isDegraded is true while a gateway that the host would use first has failed.
	isDegraded    bool
	probeAt       Time
	probeInterval time.Duration
}

// replacePool installs a new preference order. Gateways that stay keep their state, so a failed one stays unused.
func (s *gatewaySelector) replacePool(addresses []netip.AddrPort, preferredCount int) {
	pool := make([]gateway, len(addresses))
	for index, address := range addresses {
		pool[index].address = address
		if previous := s.findGateway(address); previous != nil {
			pool[index] = *previous
		}
	}
	if preferredCount == 0 || preferredCount > len(pool) {
		preferredCount = len(pool)
	}
	s.pool, s.preferredCount = pool, preferredCount
	s.probeAt, s.probeInterval = 0, minGatewayProbeInterval
	s.selectActive()
}

func (s *gatewaySelector) findGateway(address netip.AddrPort) *gateway {
	for index := range s.pool {
		if s.pool[index].address == address {
			return &s.pool[index]
		}
	}
	return nil
}

// selectActive selects the first gateways that work. The first ones of the pool are trusted until they fail; a
// standby is used only after it has answered a probe, so that a false failure cannot move flows to a dead gateway.
func (s *gatewaySelector) selectActive() {
	primaryCount := min(activeGatewayCount, s.preferredCount)
	s.active, s.isDegraded = s.active[:0], false
	for index := range s.pool {
		candidate := &s.pool[index]
		isNeeded := len(s.active) == 0 || index < s.preferredCount && len(s.active) < primaryCount
		switch {
		case candidate.state == gatewayFailed:
			s.isDegraded = s.isDegraded || index < primaryCount
		case isNeeded && (candidate.state == gatewayUp || index < primaryCount):
			s.active = append(s.active, index)
		default:
			candidate.state, candidate.liveness.unansweredSince = gatewayUnknown, 0
		}
	}
	if len(s.active) == 0 && len(s.pool) > 0 {
		s.active = append(s.active, s.findLastResort())
	}
}

// findLastResort returns the index of the gateway that answered last, or of the first one that has not failed if none
// has ever answered.
func (s *gatewaySelector) findLastResort() int {
	best := max(0, slices.IndexFunc(s.pool, func(candidate gateway) bool { return candidate.state != gatewayFailed }))
	for index := range s.pool {
		if s.pool[index].liveness.confirmedAt > s.pool[best].liveness.confirmedAt {
			best = index
		}
	}
	return best
}

func (s *gatewaySelector) listAddresses() []netip.AddrPort {
	addresses := make([]netip.AddrPort, len(s.pool))
	for index := range s.pool {
		addresses[index] = s.pool[index].address
	}
	return addresses
}

// recordReply ignores an answer unless its token is that of a recent request to source, later than any answered one.
func (s *gatewaySelector) recordReply(now Time, source netip.AddrPort, token uint32) {
	replying := s.findGateway(source)
	requestedAt, isRecent := findRequestTime(now, source, token)
	if replying == nil || !isRecent || requestedAt <= replying.answeredRequestAt {
		return
	}
	replying.answeredRequestAt = requestedAt
	replying.liveness.recordConfirmation(now)
	replying.sentCount = 0
	if replying.state != gatewayUp {
		replying.state = gatewayUp
		s.selectActive()
	}
}

// sendToGateway sends a data packet to the active gateway that flowHash selects. It returns false if the host knows none.
func (m *Machine) sendToGateway(now Time, header *geneve.Header, payload []byte, flowHash uint32, output Output) bool {
	s := &m.gateways
	if len(s.active) == 0 {
		return false
	}
	var selected *gateway
	for {
		selected = &s.pool[s.active[uint64(flowHash)*uint64(len(s.active))>>32]]
		if selected.state == gatewayFailed || !selected.liveness.hasTimedOut(now) {
			break
		}
		m.counters.events[counterGatewayFailures]++
		selected.state = gatewayFailed
		s.probeAt, s.probeInterval = 0, minGatewayProbeInterval
		s.selectActive()
	}
	switch request := selected.recordPacket(now, len(payload), now < s.currentUntil); {
	case request == requestNone:
	case request == requestInBand && header.Flags&geneve.FlagReturned == 0: // A returned packet has its own token.
		header.Flags |= geneve.FlagConfirm
		header.Token = makeRequestToken(now, selected.address)
	default:
		m.probeGateway(now, selected, output)
	}
	m.sendDatagram(selected.address, header, payload, output)
	m.watchGateways()
	if s.isDegraded && now >= s.probeAt {
		m.probeGateways(now, output)
	}
	return true
}

// probeGateways probes the gateways that the host would use if they answered, those asked least recently first.
func (m *Machine) probeGateways(now Time, output Output) {
	s := &m.gateways
	s.probeAt, s.probeInterval = now+s.probeInterval, min(2*s.probeInterval, maxGatewayProbeInterval)
	candidates := s.pool
	if len(s.active) == activeGatewayCount {
		candidates = s.pool[:s.active[len(s.active)-1]]
	}
	for range maxProbedGateways {
		var next *gateway
		for index := range candidates {
			candidate := &candidates[index]
			if candidate.state != gatewayUp && candidate.liveness.requestedAt < now &&
				(next == nil || candidate.liveness.requestedAt < next.liveness.requestedAt) {
				next = candidate
			}
		}
		if next == nil {
			return
		}
		m.probeGateway(now, next, output)
	}
}

func (m *Machine) probeGateway(now Time, target *gateway, output Output) {
	target.liveness.requestedAt = now
	header := geneve.Header{Control: geneve.ControlGatewayProbe, Token: makeRequestToken(now, target.address)}
	m.sendDatagram(target.address, &header, probePadding[:target.liveness.unansweredLength], output)
}
