package core

// A source host checks only its own hop to a gateway. A gateway that a destination host does not answer therefore
// passes that host's packets to a peer, once the host has answered a probe through that peer. Silence alone changes
// nothing, because the host may be dead, congested or of an older release. See journal/decisions/liveness.md.

import (
	"cmp"
	"net/netip"
	"slices"
	"time"

	"fathom.example/fathom/internal/network/geneve"
)

const (
	// detourProbeInterval is also the time in which a probe must be answered.
	detourProbeInterval = 200 * time.Millisecond
	// searchProbeCount peers are probed at once while none is known to reach a host.
	searchProbeCount = 3
	// maxDetourProbes limits the probes for all hosts in one detourProbeInterval, because congestion causes them too.
	maxDetourProbes = 4096
	// minHostSilence is the time after any answer of a host in which it gets no detour.
	minHostSilence = 500 * time.Millisecond
	// A packet that follows the last answer through the peer by over detourConfirmationLifetime takes both ways, because the
	// peer may have failed unannounced, and the host's own path may have recovered.
	detourConfirmationLifetime = 1500 * time.Millisecond
	// maxDetourHopCount ends a loop with a peer that passes the packet back for lack of its version.
	maxDetourHopCount = 4
)

// detour is the state of one host that has left a check unanswered.
type detour struct {
	// answeredAt is the time of the host's last answer without a peer.
	answeredAt time.Time
	// isNeeded is true if a subpath, or payloads of lostLength, have timed out repeatedly, and once after answeredAt.
	isNeeded bool
	// lostLength is that of the shortest check that has timed out since answeredAt, or 0.
	lostLength          uint16
	passesShortPayloads bool
	// peer is the first through which the host answered. It is used, however rare packets are, until a probe through
	// it stays unanswered or it leaves the pool.
	peer            netip.AddrPort
	confirmedAt     time.Time
	probedAt        time.Time
	isProbeAnswered bool
	nextPeerIndex   int
}

func (p *hostPaths) recordTimeout(s *subpath) {
	if p.detour == nil {
		p.detour = new(detour)
	}
	d := p.detour
	d.isNeeded = d.isNeeded || s.timeoutCount == unansweredTimeoutCount || d.passesShortPayloads
	d.lostLength = min(cmp.Or(d.lostLength, s.checkedLength), s.checkedLength)
}

func (t *hostTable) getLostLength(now time.Time, host netip.AddrPort) uint16 {
	paths, mutex := t.lockPaths(now, host)
	defer mutex.Unlock()
	return paths.detour.lostLength
}

// padCheck returns the length of the separate message that is to carry the check with token.
func (t *hostTable) padCheck(now time.Time, host netip.AddrPort, token uint16) uint16 {
	paths, mutex := t.lockPaths(now, host)
	defer mutex.Unlock()
	s := &paths.subpaths[token%geneve.SubpathCount]
	s.checkedLength = paths.detour.lostLength
	return s.checkedLength
}

// selectPeer returns the peer that is to carry the packets for host, and those to probe now. Any may be invalid.
// isExclusive is false if the packets must also go straight to host.
// Probes start before a detour is needed, so that the next packet of a sparse flow can take it.
func (g *Gateway) selectPeer(
	now time.Time, host netip.AddrPort,
) (confirmed netip.AddrPort, isExclusive bool, probed [searchProbeCount]netip.AddrPort) {
	paths, mutex := g.hosts.lockPaths(now, host)
	defer mutex.Unlock()
	d := paths.detour
	peers := g.peers.Load()
	if d == nil || now.Sub(d.answeredAt) < minHostSilence || peers == nil {
		return confirmed, isExclusive, probed
	}
	isProbeDue := now.Sub(d.probedAt) >= detourProbeInterval
	if isProbeDue && (!d.isProbeAnswered || !slices.Contains(*peers, d.peer)) {
		d.peer = netip.AddrPort{}
	}
	if d.isNeeded {
		confirmed, isExclusive = d.peer, now.Sub(d.confirmedAt) <= detourConfirmationLifetime
	}
	searchCount := min(searchProbeCount, len(*peers))
	switch {
	case isProbeDue && d.peer.IsValid() && g.detourProbes.AllowN(now, 1):
		probed[0] = d.peer
	case isProbeDue && !d.peer.IsValid() && g.detourProbes.AllowN(now, searchCount):
		hostOffset := int(host.Addr().As16()[15]) + int(host.Port()) // It spreads the detours over the peers.
		for index := range searchCount {
			probed[index] = (*peers)[(hostOffset+d.nextPeerIndex)%len(*peers)]
			d.nextPeerIndex++
		}
	default:
		return confirmed, isExclusive, probed
	}
	d.probedAt = now
	d.isProbeAnswered = false
	return confirmed, isExclusive, probed
}

// recordProbeAnswer takes the answer through peer to the probe that was sent at probedAtMicroseconds, in Unix time.
func (t *hostTable) recordProbeAnswer(now time.Time, host, peer netip.AddrPort, probedAtMicroseconds int64) {
	paths, mutex := t.lockPaths(now, host)
	defer mutex.Unlock()
	if d := paths.detour; d != nil && !d.isProbeAnswered && d.probedAt.UnixMicro() == probedAtMicroseconds {
		d.isProbeAnswered = true
		d.peer, d.confirmedAt = peer, now
	}
}

// selectLastHop returns the host of a permitted packet or a peer that reaches it, and prepares the header for that.
func (f *Forwarder) selectLastHop(now time.Time, permitted *job) netip.AddrPort {
	header := &permitted.header
	host := permitted.verdict.nextHop
	isSuspected, paddedLength := f.gateway.hosts.selectSubpath(now, header, host, len(permitted.datagram)-geneve.HeaderLength)
	if paddedLength != 0 {
		f.sendCheckSeparately(header, host, paddedLength)
	}
	if !isSuspected || header.HopCount > maxDetourHopCount {
		return host
	}
	confirmed, isExclusive, probed := f.gateway.selectPeer(now, host)
	for _, peer := range probed {
		if peer.IsValid() {
			probe := geneve.Header{Control: geneve.ControlDetour, Version: uint64(now.UnixMicro())}
			body := make([]byte, max(geneve.RelayAddressLength, f.gateway.hosts.getLostLength(now, host)))
			geneve.AppendRelayAddress(body[:0], host)
			f.sendControl(&probe, peer, body)
		}
	}
	if !confirmed.IsValid() {
		return host
	}
	if header.Flags&geneve.FlagConfirm != 0 {
		f.sendCheckSeparately(header, host, f.gateway.hosts.padCheck(now, host, header.GatewayToken))
	}
	if !isExclusive {
		f.sendControl(new(*header), host, permitted.datagram[geneve.HeaderLength:])
	}
	f.Counters.Passed.Add(1)
	// The peer decides again. header.Version stays that of the verdict, because a wait may have skipped the peer.
	header.Flags &^= geneve.VerdictFlags
	header.SubpathIndex = 0 // The probe has taken this subpath.
	return confirmed
}

// sendCheckSeparately moves the check of header to a message with a body of length bytes.
func (f *Forwarder) sendCheckSeparately(header *geneve.Header, host netip.AddrPort, length uint16) {
	f.sendControl(&geneve.Header{
		Control: geneve.ControlDetour, Flags: geneve.FlagConfirm,
		GatewayToken: header.GatewayToken, SubpathIndex: header.SubpathIndex,
	}, host, make([]byte, length))
	header.Flags &^= geneve.FlagConfirm
	header.GatewayToken = 0
}
