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
	// searchProbeCount peers are probed at once in search of a better one than the selected peer.
	searchProbeCount = 3
	// A host that has answered through no peer, after minSearchProbeCount probes that have tried all, is dead or behind a queue.
	// The search then continues at idleSearchInterval.
	minSearchProbeCount = 2 * searchProbeCount
	idleSearchInterval  = time.Second
	// maxDetourProbes limits the probes for all hosts in one detourProbeInterval, because congestion causes them too.
	maxDetourProbes = 4096
	// minHostSilence is the time after any answer of a host in which it gets no detour.
	minHostSilence = 500 * time.Millisecond
	// A packet that follows the last answer through the peer by over detourConfirmationLifetime takes both ways, because the
	// peer may have failed unannounced, and the host's own path may have recovered.
	detourConfirmationLifetime = 1500 * time.Millisecond
	// returnPenaltyTime is how long a peer comes after the others once it has passed on a packet for the host.
	returnPenaltyTime = 10 * time.Second
	// Beyond maxDetourHopCount, peers have passed the packet back for lack of its version. It then takes both ways: the peer
	// holds it from minLoopHopCount on.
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
	// peers has those through which the host has answered, in the order of their first answers. Each stays, however rare packets
	// are, until it leaves the pool or its probes have been unanswered for detourConfirmationLifetime.
	peers []detourPeer
	// probedAt is the time of the last probes.
	probedAt time.Time
	// searchIndex is the attemptIndex of peerPool.getPeer.
	searchIndex int
}

// detourPeer is a peer through which a host has answered.
type detourPeer struct {
	address     netip.AddrPort
	confirmedAt time.Time
	// unansweredSince is the time of the first probe after confirmedAt, or zero.
	unansweredSince time.Time
	// returnedAt is when the peer last passed on a packet for the host, because it lacks the version or the path.
	returnedAt time.Time
}

func (p *detourPeer) isSilentFor(now time.Time, duration time.Duration) bool {
	return !p.unansweredSince.IsZero() && now.Sub(p.unansweredSince) >= duration
}

// getPenalty returns 0 for a current peer that works. Other peers follow in this order: those that are not current, those
// that have returned a packet, the earliest first, and silent ones.
func (p *detourPeer) getPenalty(now time.Time, pool *peerPool) time.Duration {
	switch {
	case p.isSilentFor(now, detourProbeInterval):
		return 2 * returnPenaltyTime
	case now.Sub(p.returnedAt) < returnPenaltyTime:
		return 1 + returnPenaltyTime - now.Sub(p.returnedAt)
	case !slices.Contains(pool.current, p.address):
		return 1
	}
	return 0
}

// findPeer returns nil if the host has not answered through address.
func (d *detour) findPeer(address netip.AddrPort) *detourPeer {
	if index := slices.IndexFunc(d.peers, func(peer detourPeer) bool { return peer.address == address }); index >= 0 {
		return &d.peers[index]
	}
	return nil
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

// selectPeer returns the peer that is to carry a packet from sender to host, or the zero address, and the peers to probe now.
// isExclusive is false if the packet must also go straight to host.
// Probes start before a detour is needed, so that the next packet of a sparse flow can take it.
func (g *Gateway) selectPeer(
	now time.Time, sender, host netip.AddrPort,
) (confirmed netip.AddrPort, isExclusive bool, probed []netip.AddrPort) {
	paths, mutex := g.hosts.lockPaths(now, host)
	defer mutex.Unlock()
	d := paths.detour
	pool := g.peerPool.Load()
	if d == nil || now.Sub(d.answeredAt) < paths.getTimeout(minHostSilence) || pool == nil {
		return confirmed, false, nil
	}
	if peer := d.findPeer(sender); peer != nil {
		peer.returnedAt = now
	}
	interval := detourProbeInterval
	if len(d.peers) == 0 && d.searchIndex >= max(pool.countPeers(), minSearchProbeCount) {
		interval = idleSearchInterval
	}
	isProbeDue := now.Sub(d.probedAt) >= paths.getTimeout(interval)
	if isProbeDue {
		d.peers = slices.DeleteFunc(d.peers, func(peer detourPeer) bool {
			return peer.isSilentFor(now, detourConfirmationLifetime) || !pool.hasPeer(peer.address)
		})
	}
	var best detourPeer
	if len(d.peers) > 0 {
		best = slices.MinFunc(d.peers, func(a, b detourPeer) int { return cmp.Compare(a.getPenalty(now, pool), b.getPenalty(now, pool)) })
	}
	if d.isNeeded {
		confirmed = best.address
		isExclusive = now.Sub(best.confirmedAt) <= detourConfirmationLifetime && !best.isSilentFor(now, detourProbeInterval)
	}
	if isProbeDue {
		probed = g.startProbes(now, host, d, pool, best)
	}
	return confirmed, isExclusive, probed
}

// startProbes returns best, if it is not zero. It adds further peers unless best has no penalty and has answered the last probes.
func (g *Gateway) startProbes(now time.Time, host netip.AddrPort, d *detour, pool *peerPool, best detourPeer) (probed []netip.AddrPort) {
	searchCount := min(searchProbeCount, pool.countPeers())
	var addresses [1 + searchProbeCount]netip.AddrPort
	selected := addresses[:0]
	if best.address.IsValid() {
		selected = append(selected, best.address)
		if best.getPenalty(now, pool) == 0 && !best.confirmedAt.Before(d.probedAt) {
			searchCount, d.searchIndex = 0, 0
		}
	}
	hostOffset := uint64(host.Addr().As16()[15]) + uint64(host.Port())
	for index := range searchCount {
		if address := pool.getPeer(hostOffset, d.searchIndex+index); address != best.address {
			selected = append(selected, address)
		}
	}
	if !g.detourProbes.AllowN(now, len(selected)) {
		return nil
	}
	d.probedAt = now
	d.searchIndex += searchCount
	for _, address := range selected {
		if peer := d.findPeer(address); peer != nil && peer.unansweredSince.IsZero() {
			peer.unansweredSince = now
		}
	}
	return slices.Clone(selected)
}

// recordProbeAnswer takes the answer through address to the probe that was sent at probedAtMicroseconds, in Unix time.
// The tag does not cover the UDP source, so an answer from an address that is not a peer's is ignored.
func (g *Gateway) recordProbeAnswer(now time.Time, host, address netip.AddrPort, probedAtMicroseconds int64) {
	paths, mutex := g.hosts.lockPaths(now, host)
	defer mutex.Unlock()
	d := paths.detour
	if d == nil || d.probedAt.IsZero() || d.probedAt.UnixMicro() != probedAtMicroseconds || !g.peerPool.Load().hasPeer(address) {
		return
	}
	if peer := d.findPeer(address); peer != nil {
		peer.confirmedAt, peer.unansweredSince = now, time.Time{}
	} else {
		d.peers = append(d.peers, detourPeer{address: address, confirmedAt: now})
	}
}

// selectLastHop returns the host of a permitted packet or a peer that reaches it, and prepares the header for that.
func (f *Forwarder) selectLastHop(now time.Time, permitted *job) netip.AddrPort {
	header := &permitted.header
	host := permitted.verdict.nextHop
	isSuspected, paddedLength := f.gateway.hosts.selectSubpath(now, header, host, len(permitted.datagram)-geneve.HeaderLength)
	if permitted.verdict.isRouted && permitted.verdict.balancing != 0 && header.Flags&geneve.FlagReturned == 0 {
		header.Token = geneve.MakeBalancerToken(permitted.verdict.balancerID)
	}
	if paddedLength != 0 {
		f.sendCheckSeparately(header, host, paddedLength)
	}
	if !isSuspected {
		return host
	}
	confirmed, isExclusive, probed := f.gateway.selectPeer(now, permitted.sender, host)
	for _, peer := range probed {
		probe := geneve.Header{Control: geneve.ControlDetour, Version: uint64(now.UnixMicro())}
		body := make([]byte, max(geneve.RelayAddressLength, f.gateway.hosts.getLostLength(now, host)))
		geneve.AppendRelayAddress(body[:0], host)
		f.sendControl(&probe, peer, body)
	}
	if !confirmed.IsValid() {
		return host
	}
	if header.Flags&geneve.FlagConfirm != 0 {
		f.sendCheckSeparately(header, host, f.gateway.hosts.padCheck(now, host, header.GatewayToken))
	}
	if !isExclusive || header.HopCount > maxDetourHopCount {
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
