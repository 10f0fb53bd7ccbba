package core

// A source host checks only its own hop to a gateway. A gateway that a destination host does not answer therefore
// passes that host's packets to a peer, once the host has answered a probe through that peer. Silence alone changes
// nothing, because the host may be dead, congested or of an older release. See journal/liveness.md.

import (
	"net/netip"
	"sync"
	"sync/atomic"
	"time"

	"fathom.example/fathom/internal/network/geneve"
)

const (
	detourTableBits = 12
	// detourProbeInterval is also the time in which a probe must be answered.
	detourProbeInterval = 200 * time.Millisecond
	// detourLifetime is how long an answer through a peer is valid if no packet causes another probe.
	detourLifetime = 3 * time.Second
	// minHostSilence is the time after any answer of a host in which it gets no detour.
	minHostSilence = 500 * time.Millisecond
	// maxDetourHopCount ends a loop with a peer that passes the packet back for lack of its version.
	maxDetourHopCount = 4
)

// detour is the state of one host that has left the checks of a subpath unanswered.
type detour struct {
	host netip.AddrPort
	// answeredAt is the time of the host's last answer without a peer.
	answeredAt time.Time
	// peer is that of the last probe. It may be used until validUntil.
	peer                 netip.AddrPort
	probedAt, validUntil time.Time
	isProbeAnswered      bool
	nextPeerIndex        uint64
}

type detourSlot struct {
	mutex sync.Mutex
	detour
}

// detourTable is a cache of fixed size. It is safe for concurrent use.
type detourTable struct {
	peers atomic.Pointer[[]netip.AddrPort]
	slots [1 << detourTableBits]detourSlot
}

func (t *detourTable) lockSlot(host netip.AddrPort) *detourSlot {
	slot := &t.slots[hashSubpath(host, 0)>>(64-detourTableBits)]
	slot.mutex.Lock()
	return slot
}

// selectPeer returns the peer that is known to reach host, and the one to probe now. Either may be invalid.
func (t *detourTable) selectPeer(now time.Time, host netip.AddrPort) (confirmed, probed netip.AddrPort) {
	slot := t.lockSlot(host)
	defer slot.mutex.Unlock()
	if slot.host != host && now.Sub(slot.probedAt) >= detourProbeInterval && !now.Before(slot.validUntil) {
		slot.detour = detour{host: host, nextPeerIndex: hashSubpath(host, 0) >> 32}
	}
	peers := t.peers.Load()
	if slot.host != host || now.Sub(slot.answeredAt) < minHostSilence || peers == nil || len(*peers) == 0 {
		return confirmed, probed
	}
	if now.Sub(slot.probedAt) >= detourProbeInterval {
		if !slot.isProbeAnswered {
			slot.peer = (*peers)[slot.nextPeerIndex%uint64(len(*peers))]
			slot.nextPeerIndex++
			slot.validUntil = time.Time{}
		}
		slot.probedAt = now
		slot.isProbeAnswered = false
		probed = slot.peer
	}
	if now.Before(slot.validUntil) {
		confirmed = slot.peer
	}
	return confirmed, probed
}

// recordProbeAnswer takes the answer to the probe that was sent at probedAtMicroseconds, in Unix time.
func (t *detourTable) recordProbeAnswer(host netip.AddrPort, probedAtMicroseconds int64) {
	slot := t.lockSlot(host)
	defer slot.mutex.Unlock()
	if slot.host == host && slot.probedAt.UnixMicro() == probedAtMicroseconds {
		slot.isProbeAnswered = true
		slot.validUntil = slot.probedAt.Add(detourLifetime)
	}
}

// recordHostReply ends the detour to host, even if the reply is too late to confirm its subpath.
func (t *detourTable) recordHostReply(now time.Time, host netip.AddrPort) {
	slot := t.lockSlot(host)
	defer slot.mutex.Unlock()
	if slot.host == host {
		slot.answeredAt = now
		slot.validUntil = time.Time{}
	}
}

// selectLastHop returns the host of a permitted packet or a peer that reaches it, and prepares the header for that.
func (f *Forwarder) selectLastHop(now time.Time, permitted *job) netip.AddrPort {
	header := &permitted.header
	host := permitted.verdict.nextHop
	isUnanswered := f.gateway.subpaths.selectSubpath(now, header, host)
	if !isUnanswered || header.HopCount > maxDetourHopCount {
		return host
	}
	confirmed, probed := f.gateway.detours.selectPeer(now, host)
	if probed.IsValid() {
		probe := geneve.Header{Control: geneve.ControlDetour, Version: uint64(now.UnixMicro())}
		f.sendControl(&probe, probed, geneve.AppendRelayAddress(nil, host))
	}
	if !confirmed.IsValid() {
		return host
	}
	if header.Flags&geneve.FlagConfirm != 0 {
		f.sendControl(&geneve.Header{
			Control: geneve.ControlDetour, Flags: geneve.FlagConfirm,
			GatewayToken: header.GatewayToken, SubpathIndex: header.SubpathIndex,
		}, host, nil)
	}
	f.Counters.Passed.Add(1)
	header.Flags &^= geneve.FlagConfirm | geneve.VerdictFlags
	header.Version = permitted.request.version
	header.SubpathIndex = 0 // The probe has taken this subpath.
	return confirmed
}
