package core

import (
	"net/netip"
	"slices"

	"fathom.example/fathom/internal/network/geneve"
)

// maxUnconfirmedPacketCount bounds the packets that are kept for one gateway. It covers 2,000 packets/s until the timeout.
const maxUnconfirmedPacketCount = 256

// maxUnconfirmedAge covers the timeout of a sparse packet's request and of its repetitions, and then the search for a
// gateway that works.
const maxUnconfirmedAge = 3 * sparseAnswerTimeout

// hasExpired allows for the longer timeouts of a host that is slow itself.
func (s *gatewaySelector) hasExpired(now Time, kept *unconfirmedPacket) bool {
	return now-kept.sentAt >= maxUnconfirmedAge+timeoutStep*s.link.roundTrip.getRoundTrip()
}

// unconfirmedPacket is a copy of a packet that was sent to a gateway which has not answered since.
type unconfirmedPacket struct {
	header   geneve.Header
	payload  []byte
	flowHash uint32
	sentAt   Time
}

// keepUnconfirmed copies the first packets after a pause in the traffic, while a silent frontend cannot announce that g has
// failed, or g is only a fallback. The host then finds a working gateway by these packets, and need not lose them for it.
// It returns true if run is the first that is kept.
func (s *gatewaySelector) keepUnconfirmed(
	now Time, g *gateway, header *geneve.Header, run [][]byte, flowHash uint32, output Output,
) (isFirst bool) {
	// An answer from before the pool's last change says nothing about a gateway that the pool does not prefer.
	isKnownToWork := g.state == gatewayUp && g.liveness.confirmedAt >= s.replacedAt
	isFallback := !isKnownToWork && s.lacksPreferredGateway() && len(s.pool) > 1
	if !s.mayHaveMissedFailure(now, g) && !isFallback || header.Control != geneve.ControlNone {
		return false
	}
	if len(g.unconfirmed) > 0 && s.hasExpired(now, &g.unconfirmed[0]) {
		g.unconfirmed = nil
	}
	isFirst = len(g.unconfirmed) == 0
	if isFirst && now-g.liveness.sentAt <= maxBusyPacketGap {
		return false
	}
	for _, payload := range run[:min(len(run), maxUnconfirmedPacketCount-len(g.unconfirmed))] {
		g.unconfirmed = append(g.unconfirmed, unconfirmedPacket{*header, cloneSentPacket(payload, output), flowHash, now})
	}
	return isFirst
}

// getResendTime returns the time at which the answer to the kept packets is overdue, or 0 if there are none.
func (g *gateway) getResendTime() Time {
	if len(g.unconfirmed) == 0 {
		return 0
	}
	return g.unconfirmed[0].sentAt + minAnswerTimeout
}

// resendUnconfirmed sends the kept packets of the gateways that are out of use through one that works. That costs a probe for
// each gateway, because it may only be congested.
func (ps *pathSelector) resendUnconfirmed(now Time, output Output) {
	s := &ps.gateways
	for index := range s.pool {
		if !s.isInUse(index) {
			ps.resendPackets(now, &s.pool[index], output)
		}
	}
	ps.resendPackets(now, &s.removed, output)
}

func (ps *pathSelector) resendPackets(now Time, failed *gateway, output Output) {
	s := &ps.gateways
	if resendAt := failed.getResendTime(); resendAt > now {
		s.resendAt = getEarlier(s.resendAt, resendAt)
		return
	}
	useful := slices.DeleteFunc(failed.unconfirmed, func(kept unconfirmedPacket) bool { return s.hasExpired(now, &kept) })
	if len(useful) > 0 && s.selectGateway(useful[0].flowHash).state == gatewayFailed {
		failed.unconfirmed = useful // selectActive schedules them again when a gateway answers.
		return
	}
	// The search may have used up the budget. Its result is worth a single packet.
	isFree := len(useful) == 1 && s.selectGateway(useful[0].flowHash).liveness.confirmedAt > useful[0].sentAt
	if isFree || len(useful) > 0 && s.link.takeProbe() {
		for _, kept := range useful {
			ps.sendToGateway(now, &kept.header, [][]byte{kept.payload}, kept.flowHash, output)
		}
	}
	failed.unconfirmed = nil
}

// keepPacketsOfRemovedGateways is called before the pool is replaced by one with addresses.
func (s *gatewaySelector) keepPacketsOfRemovedGateways(addresses []netip.AddrPort) {
	for index := range s.pool {
		if g := &s.pool[index]; len(g.unconfirmed) > 0 && !slices.Contains(addresses, g.address) {
			s.removed.unconfirmed = append(s.removed.unconfirmed, g.unconfirmed...)
		}
	}
}
