package core

import (
	"net/netip"
	"slices"

	"fathom.example/fathom/internal/network/geneve"
)

// queryFenceIfDue is called for a packet from a gateway.
func (ps *pathSelector) queryFenceIfDue(now Time, output Output) {
	if now >= ps.gateways.currentUntil && now-ps.fenceQueriedAt >= geneve.FenceQueryInterval {
		ps.queryFence(now, output)
	}
}

// selectDecidingGateway is selectGateway, unless a gateway has reported the host's fence.
func (ps *pathSelector) selectDecidingGateway(flowHash uint32) *gateway {
	if ps.isReportedFenced {
		if reporter := ps.gateways.findGateway(ps.fenceReporter); reporter != nil {
			return reporter
		}
	}
	return ps.gateways.selectGateway(flowHash)
}

// queryFence asks the active gateways and one other whether the host is fenced, if no current frontend would say so. It is
// called once per flow report interval while the host has direct rules.
func (ps *pathSelector) queryFence(now Time, output Output) {
	s := &ps.gateways
	if now < s.currentUntil || ps.isReportedFenced || ps.config.HostID == 0 || ps.keyRing == nil {
		return
	}
	ps.fenceQueriedAt = now
	for _, index := range ps.selectFenceQueryTargets() {
		target := &s.pool[index]
		query := geneve.Header{Control: geneve.ControlFenceQuery, Version: ps.config.HostID}
		// The subpath varies, so that a failed one only delays the answer.
		query.SubpathIndex = uint8(mixToken(makeRequestToken(now, target.address)) % uint32(target.liveness.subpathCount))
		var body []byte
		if s.mayHaveRetiredKeys() {
			answer := query
			answer.Control, answer.Flags, answer.ReplyPort = geneve.ControlFenceAnswer, geneve.FlagReturned, target.address.Port()
			body = make([]byte, geneve.HeaderLength)
			ps.fenceCodec.Seal(ps.keyRing, &answer, body)
		}
		ps.sendDatagram(target.address, &query, body, output)
	}
}

// selectFenceQueryTargets returns the pool indexes of the active gateways, which may all have lost their feeds, and of the
// next inactive one in turn.
func (ps *pathSelector) selectFenceQueryTargets() []int {
	s := &ps.gateways
	for range s.pool {
		ps.lastFenceTargetIndex = (ps.lastFenceTargetIndex + 1) % len(s.pool)
		if !slices.Contains(s.active, ps.lastFenceTargetIndex) {
			return append(slices.Clone(s.active), ps.lastFenceTargetIndex)
		}
	}
	return s.active
}

// mayHaveRetiredKeys reports whether authenticated probes have failed, and no gateway answers them.
func (s *gatewaySelector) mayHaveRetiredKeys() bool {
	return s.isDegraded && !slices.ContainsFunc(s.pool, func(candidate gateway) bool { return candidate.state == gatewayUp })
}

// receiveFenceAnswer leaves every packet to the gateways until a current frontend is heard. It removes no port, because
// any holder of the packet key can send the answer, and anyone who has read a query can send its body.
func (ps *pathSelector) receiveFenceAnswer(now Time, source netip.AddrPort, header *geneve.Header) {
	isTrusted := header.Flags&geneve.FlagReturned == 0 || ps.gateways.mayHaveRetiredKeys()
	if isTrusted && now >= ps.gateways.currentUntil && header.Version == ps.config.HostID {
		ps.isReportedFenced, ps.fenceReporter = true, source
	}
}
