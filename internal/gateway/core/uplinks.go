package core

import (
	"math/rand/v2"
	"net/netip"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cespare/xxhash/v2"

	"fathom.example/fathom/internal/base/fibonaccihash"
	"fathom.example/fathom/internal/model/policy"
	"fathom.example/fathom/internal/network/geneve"
	"fathom.example/fathom/internal/network/packet"
)

const (
	uplinkProbeInterval = 100 * time.Millisecond
	// uplinkSilence without an answer takes a peer out of use, which needs no controller.
	uplinkSilence = 350 * time.Millisecond
	// relayedAnswerLifetime exceeds the time in which each of UplinkStatus.Hosts is asked once to relay a probe.
	relayedAnswerLifetime = time.Second
	// An answer counts only if fewer than maxProbeAgeCount probes have followed its own.
	maxProbeAgeCount = 30
	// probeTokenShift is the position of the token in the Version of a geneve.ControlUplinkProbe, and of its answer.
	probeTokenShift = 8
)

// Bits of the Version of an answer to a geneve.ControlUplinkProbe.
const (
	uplinkIsOpen = 1 << iota
	uplinkIsServing
	uplinkIsCurrent
	// uplinkLacksRoute is for IPv4, and the next bit for IPv6.
	uplinkLacksRoute

	// uplinkCanTakeOver are the bits of a peer for which a stale uplink stops announcing the pools.
	uplinkCanTakeOver = uplinkIsOpen | uplinkIsServing | uplinkIsCurrent
)

// UplinkStatus is what a gateway knows about the uplinks without asking them.
type UplinkStatus struct {
	// IsOpen lets this gateway exchange packets with the outside.
	IsOpen bool
	// IsCurrent is true if the state has recently been in touch with the controllers.
	IsCurrent bool
	// LacksRoute is true for IPv4 or IPv6 if the uplink has no default route of that family.
	LacksRoute [2]bool
	// Hosts is a sample of the hosts while the gateway is to find out whether it is isolated, and nil otherwise. They also
	// relay its probes of the peers that do not answer directly.
	Hosts []netip.AddrPort
	// Address is this gateway's, and Peers has those of the other enrolled uplinks.
	Address netip.AddrPort
	Peers   []netip.AddrPort
	// ServerAddresses are no peers of tenants.
	ServerAddresses *policy.ServerAddresses
}

type uplinkPeer struct {
	address    netip.AddrPort
	answeredAt time.Time
	// heardAt is answeredAt, but includes the answers that are too old to count.
	heardAt    time.Time
	statusBits uint64
	// relayedCurrentAt is the time of the last answer through a host, if that had uplinkCanTakeOver.
	relayedCurrentAt time.Time
	// sentToken is that of the last probe. It starts at a random value, so an answer to another peer or process does not match.
	sentToken uint64
	// The tokens of the last answers that have come directly and through a host.
	directToken, relayedToken uint64
}

func newUplinkPeer(address netip.AddrPort) uplinkPeer {
	token := rand.Uint64() >> (probeTokenShift + 1)
	// A new peer is a fallback until its first answer.
	return uplinkPeer{address: address, statusBits: uplinkIsOpen, sentToken: token, directToken: token, relayedToken: token}
}

// acceptToken raises lastToken to that of answer, and reports whether the answer is neither a replay nor too old. A peer of
// release 5 repeats no token.
func (p *uplinkPeer) acceptToken(answer *geneve.Header, lastToken *uint64) bool {
	token := answer.Version >> probeTokenShift
	if token <= *lastToken || token > p.sentToken {
		return token == 0
	}
	*lastToken = token
	return p.sentToken-token < maxProbeAgeCount
}

// getProbe returns the header of the probes of the current round.
func (p *uplinkPeer) getProbe() *geneve.Header {
	return &geneve.Header{Control: geneve.ControlUplinkProbe, Version: p.sentToken << probeTokenShift}
}

// uplinkTable follows the uplinks of the other gateways by probes. It is idle in a cluster without uplinks.
type uplinkTable struct {
	isOpen          atomic.Bool
	serverAddresses atomic.Pointer[policy.ServerAddresses]
	// nextProbeAt is in Unix nanoseconds, or 0 while the table is idle.
	nextProbeAt atomic.Int64
	selection   atomic.Pointer[uplinkSelection]

	mutex  sync.Mutex
	status UplinkStatus
	peers  []uplinkPeer
	// peersChangedAt is when peers was last replaced.
	peersChangedAt time.Time

	isolation isolationDetector
}

// uplinkSelection is immutable.
type uplinkSelection struct {
	ownAddress netip.AddrPort
	// working has the peers that answer and serve, without the stale ones if one is current. If there is none, fallback has
	// those that are not known to be closed.
	working, fallback []netip.AddrPort
	hasCurrentPeer    bool
	// arePeersSilent is true if there are peers, and none that is open has answered for uplinkSilence.
	arePeersSilent bool
	// routed is working for the peers with a default route, for IPv4 and IPv6. lacksRoute is this gateway's.
	routed     [2][]netip.AddrPort
	lacksRoute [2]bool
	// defersToRouted is true if this gateway is stale, and the peers in routed are current.
	defersToRouted [2]bool
	// fragmentOwners has the uplinks that serve, with this one, and without the stale ones if one is current.
	fragmentOwners []netip.AddrPort
}

// listPeers returns the other enrolled uplinks, whether or not they answer. The result is immutable.
func (t *uplinkTable) listPeers() []netip.AddrPort {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.status.Peers
}

// SetUplinkStatus retains status. If it returns true, the caller should call Poll on some Forwarder.
func (g *Gateway) SetUplinkStatus(now time.Time, status UplinkStatus) (needsPoll bool) {
	t := &g.uplinks
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.status.Address != status.Address || !slices.Equal(t.status.Peers, status.Peers) {
		peers := make([]uplinkPeer, len(status.Peers))
		for index, address := range status.Peers {
			peers[index] = newUplinkPeer(address)
			if known := t.findPeer(address); known != nil {
				peers[index] = *known
			}
		}
		t.peers, t.status, t.peersChangedAt = peers, status, now
		t.updateSelection(now, g.getUplinkBits())
	}
	t.status = status
	t.isolation.setHosts(now, status.Hosts)
	t.serverAddresses.Store(status.ServerAddresses)
	t.isOpen.Store(status.IsOpen)
	if !status.IsOpen && len(status.Peers) == 0 {
		t.nextProbeAt.Store(0)
		return false
	}
	return t.nextProbeAt.CompareAndSwap(0, now.UnixNano())
}

// HasCurrentUplinkPeer reports whether another uplink serves, and is in touch with the controllers. This gateway
// may reach it only through a host.
func (g *Gateway) HasCurrentUplinkPeer() bool {
	selection := g.uplinks.selection.Load()
	return selection != nil && selection.hasCurrentPeer
}

func (t *uplinkTable) findPeer(address netip.AddrPort) *uplinkPeer {
	if index := slices.IndexFunc(t.peers, func(peer uplinkPeer) bool { return peer.address == address }); index >= 0 {
		return &t.peers[index]
	}
	return nil
}

// getUplinkBits returns the status bits of this gateway's answers. It requires the mutex of the table.
func (g *Gateway) getUplinkBits() (statusBits uint64) {
	status := &g.uplinks.status
	for index, isSet := range [...]bool{status.IsOpen, g.isServing.Load(), status.IsCurrent, status.LacksRoute[0], status.LacksRoute[1]} {
		if isSet {
			statusBits |= 1 << index
		}
	}
	return statusBits
}

// selectCurrent returns the addresses of the candidates that have none of excludedBits. If some of those are current, it omits
// the others, which would drop the packets that only a later change permits.
func selectCurrent(candidates []uplinkPeer, excludedBits uint64) (addresses []netip.AddrPort, isCurrent bool) {
	isCurrent = slices.ContainsFunc(candidates, func(peer uplinkPeer) bool {
		return peer.statusBits&(excludedBits|uplinkIsCurrent) == uplinkIsCurrent
	})
	for _, peer := range candidates {
		if peer.statusBits&excludedBits == 0 && (!isCurrent || peer.statusBits&uplinkIsCurrent != 0) {
			addresses = append(addresses, peer.address)
		}
	}
	return addresses, isCurrent
}

func (t *uplinkTable) updateSelection(now time.Time, ownBits uint64) {
	selection := &uplinkSelection{ownAddress: t.status.Address, lacksRoute: t.status.LacksRoute}
	var serving []uplinkPeer
	var lastAnswerAt time.Time
	for _, peer := range t.peers {
		if peer.statusBits&uplinkIsOpen != 0 && peer.answeredAt.After(lastAnswerAt) {
			lastAnswerAt = peer.answeredAt
		}
	}
	selection.arePeersSilent = len(t.peers) > 0 && min(now.Sub(lastAnswerAt), now.Sub(t.peersChangedAt)) >= uplinkSilence
	for _, peer := range t.peers {
		if now.Sub(peer.answeredAt) >= uplinkSilence && now.Sub(peer.relayedCurrentAt) < relayedAnswerLifetime {
			selection.hasCurrentPeer = true
		}
		switch {
		case peer.statusBits&uplinkIsOpen == 0:
		case peer.statusBits&uplinkIsServing != 0 && now.Sub(peer.answeredAt) < uplinkSilence:
			serving = append(serving, peer)
		case lastAnswerAt.Sub(peer.answeredAt) < uplinkSilence:
			selection.fallback = append(selection.fallback, peer.address)
		}
	}
	var isCurrent bool
	selection.working, isCurrent = selectCurrent(serving, 0)
	selection.hasCurrentPeer = selection.hasCurrentPeer || isCurrent
	for family := range selection.routed {
		selection.routed[family], isCurrent = selectCurrent(serving, uplinkLacksRoute<<family)
		selection.defersToRouted[family] = isCurrent && ownBits&uplinkIsCurrent == 0
	}
	if ownBits&uplinkIsServing != 0 {
		serving = append(serving, uplinkPeer{address: t.status.Address, statusBits: ownBits})
	}
	selection.fragmentOwners, _ = selectCurrent(serving, 0)
	t.selection.Store(selection)
}

// pollUplinks sends the probes and expires the fragments that are due. It returns when it is next due, or the zero time.
func (f *Forwarder) pollUplinks(now time.Time) time.Time {
	t := &f.gateway.uplinks
	dueAt := t.nextProbeAt.Load()
	if dueAt == 0 {
		return time.Time{}
	}
	// A due time beyond the interval follows a step of the clock.
	isDue := dueAt <= now.UnixNano() || dueAt > now.Add(2*uplinkProbeInterval).UnixNano()
	if !isDue || !t.nextProbeAt.CompareAndSwap(dueAt, now.Add(uplinkProbeInterval).UnixNano()) {
		return now.Add(min(max(time.Duration(dueAt-now.UnixNano()), time.Millisecond), uplinkProbeInterval))
	}
	t.mutex.Lock()
	t.updateSelection(now, f.gateway.getUplinkBits())
	for index := range t.peers {
		t.peers[index].sentToken++
	}
	// Hosts add nothing to what a peer's own answers show, and their probes would load a link that is merely slow.
	isSilent := func(peer uplinkPeer) bool { return now.Sub(peer.heardAt) >= uplinkSilence }
	peers, hosts := slices.Clone(t.peers), []netip.AddrPort(nil)
	if slices.ContainsFunc(peers, isSilent) {
		hosts = t.isolation.selectHosts()
	}
	t.mutex.Unlock()
	f.gateway.fragments.removeExpired(now, &f.drops)
	if f.updateKeys(); f.ring != nil {
		for _, peer := range peers {
			f.sendControl(peer.getProbe(), peer.address, nil)
		}
		for _, host := range hosts {
			f.sendControl(&geneve.Header{Control: geneve.ControlDetour, Flags: geneve.FlagConfirm}, host, nil)
			for _, peer := range peers {
				if isSilent(peer) {
					f.sendControl(peer.getProbe(), host, geneve.AppendRelayAddress(nil, peer.address))
				}
			}
		}
		f.flush(now)
	}
	return now.Add(uplinkProbeInterval)
}

// handleUplinkProbe answers a probe, even during a drain, or records an answer. body is empty unless source is a host that
// relays the message.
func (f *Forwarder) handleUplinkProbe(now time.Time, header *geneve.Header, source netip.AddrPort, body []byte) {
	relayedFrom, _ := geneve.CutRelayAddress(body)
	t := &f.gateway.uplinks
	t.mutex.Lock()
	defer t.mutex.Unlock()
	statusBits := header.Version & (1<<probeTokenShift - 1)
	if header.Flags&geneve.FlagReply == 0 {
		version := header.Version - statusBits + f.gateway.getUplinkBits()
		f.sendControl(&geneve.Header{Control: geneve.ControlUplinkProbe, Flags: geneve.FlagReply, Version: version}, source, body)
	} else if peer := t.findPeer(relayedFrom); peer != nil {
		// The next poll updates the selection. The peer stays out of use, because it cannot receive this gateway's packets.
		if peer.acceptToken(header, &peer.relayedToken) {
			peer.relayedCurrentAt = time.Time{}
			if statusBits&uplinkCanTakeOver == uplinkCanTakeOver {
				peer.relayedCurrentAt = now
			}
		}
	} else if peer := t.findPeer(source); peer != nil {
		previousToken := peer.directToken
		isAccepted := peer.acceptToken(header, &peer.directToken)
		if isAccepted || peer.directToken != previousToken {
			t.isolation.recordAnswer(now)
			peer.heardAt = now
		}
		if !isAccepted {
			return
		}
		isChanged := peer.statusBits != statusBits || now.Sub(peer.answeredAt) >= uplinkSilence
		peer.statusBits, peer.answeredAt = statusBits, now
		if isChanged {
			t.updateSelection(now, f.gateway.getUplinkBits())
		}
	}
}

// getFamily returns the index of the family of address in UplinkStatus.LacksRoute.
func getFamily(address netip.Addr) int {
	if address.Is4() {
		return 0
	}
	return 1
}

// canSend reports whether this gateway's uplink is to take a packet of family. Without a default route it does so only if no
// peer has one, because it may have other routes. A stale uplink leaves a host's packet to a current one, because the packet's
// version covers neither the pools nor the tenant of its destination. It keeps a packet with hops, so that none circles.
func (t *uplinkTable) canSend(header *geneve.Header, family int) bool {
	if selection := t.selection.Load(); selection != nil && len(selection.routed[family]) > 0 &&
		(selection.lacksRoute[family] || selection.defersToRouted[family] && header.HopCount == 0) {
		return false
	}
	return t.isOpen.Load()
}

func (t *uplinkTable) arePeersSilent() bool {
	selection := t.selection.Load()
	return selection != nil && selection.arePeersSilent
}

// selectPeer returns the uplink for a packet that this gateway cannot send out, or an invalid address. The subpath index
// is a hash of the flow, so a flow stays in order. An uplink that is the sender lacks the packet's version, so the next one
// gets it.
func (t *uplinkTable) selectPeer(header *geneve.Header, sender netip.AddrPort, family int) netip.AddrPort {
	selection := t.selection.Load()
	if selection == nil {
		return netip.AddrPort{}
	}
	peers := selection.routed[family]
	if len(peers) == 0 {
		peers = selection.working
	}
	if len(peers) == 0 {
		peers = selection.fallback
	}
	if len(peers) == 0 {
		return netip.AddrPort{}
	}
	if index := slices.Index(peers, sender); index >= 0 {
		return peers[(index+1)%len(peers)]
	}
	return peers[int(fibonaccihash.GetBucket(header.Source.PortID+uint64(header.SubpathIndex)<<32, 16))%len(peers)]
}

// selectFragmentOwner returns the peer that tracks the datagram of a fragment, or an invalid address for this gateway. A
// router may spread the fragments of one datagram, so all uplinks agree on one of them by rendezvous hashing.
func (t *uplinkTable) selectFragmentOwner(info *packet.Info) (owner netip.AddrPort) {
	selection := t.selection.Load()
	if selection == nil {
		return owner
	}
	computeScore := func(gateway netip.AddrPort) uint64 {
		var content [32 + geneve.LocationLength]byte
		*(*[16]byte)(content[:]), *(*[16]byte)(content[16:]) = info.Source.As16(), info.Destination.As16()
		*(*[geneve.LocationLength]byte)(content[32:]) = geneve.EncodeLocation(gateway)
		return xxhash.Sum64(content[:])
	}
	var highestScore uint64
	for _, candidate := range selection.fragmentOwners {
		if score := computeScore(candidate); score > highestScore {
			owner, highestScore = candidate, score
		}
	}
	if owner == selection.ownAddress {
		return netip.AddrPort{}
	}
	return owner
}
