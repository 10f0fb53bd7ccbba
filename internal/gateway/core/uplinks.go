package core

import (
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
	statusBits uint64
	// relayedCurrentAt is the time of the last answer through a host, if that had uplinkCanTakeOver.
	relayedCurrentAt time.Time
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
	// working has the peers that answer and serve. If there is none, fallback has those that are not known to be closed.
	working, fallback []netip.AddrPort
	hasCurrentPeer    bool
	// arePeersSilent is true if there are peers, and none that is open has answered for uplinkSilence.
	arePeersSilent bool
	// routed has the working peers with a default route, for IPv4 and IPv6. lacksRoute is this gateway's.
	routed     [2][]netip.AddrPort
	lacksRoute [2]bool
}

// SetUplinkStatus retains status. If it returns true, the caller should call Poll on some Forwarder.
func (g *Gateway) SetUplinkStatus(now time.Time, status UplinkStatus) (needsPoll bool) {
	t := &g.uplinks
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.status.Address != status.Address || !slices.Equal(t.status.Peers, status.Peers) {
		peers := make([]uplinkPeer, len(status.Peers))
		for index, address := range status.Peers {
			// A new peer is a fallback until its first answer.
			peers[index] = uplinkPeer{address: address, statusBits: uplinkIsOpen}
			if known := t.findPeer(address); known != nil {
				peers[index] = *known
			}
		}
		t.peers, t.status, t.peersChangedAt = peers, status, now
		t.updateSelection(now)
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

func (t *uplinkTable) updateSelection(now time.Time) {
	selection := &uplinkSelection{ownAddress: t.status.Address, lacksRoute: t.status.LacksRoute}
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
			selection.working = append(selection.working, peer.address)
			selection.hasCurrentPeer = selection.hasCurrentPeer || peer.statusBits&uplinkIsCurrent != 0
			for family := range selection.routed {
				if peer.statusBits&(uplinkLacksRoute<<family) == 0 {
					selection.routed[family] = append(selection.routed[family], peer.address)
				}
			}
		case lastAnswerAt.Sub(peer.answeredAt) < uplinkSilence:
			selection.fallback = append(selection.fallback, peer.address)
		}
	}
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
	t.updateSelection(now)
	peers, hosts := t.status.Peers, t.isolation.selectHosts()
	var silentPeers []netip.AddrPort
	for _, peer := range t.peers {
		if len(hosts) > 0 && now.Sub(peer.answeredAt) >= uplinkSilence {
			silentPeers = append(silentPeers, peer.address)
		}
	}
	t.mutex.Unlock()
	f.gateway.fragments.removeExpired(now, &f.drops)
	if f.updateKeys(); f.ring != nil {
		for _, peer := range peers {
			f.sendControl(&geneve.Header{Control: geneve.ControlUplinkProbe}, peer, nil)
		}
		for _, host := range hosts {
			f.sendControl(&geneve.Header{Control: geneve.ControlDetour, Flags: geneve.FlagConfirm}, host, nil)
			for _, peer := range silentPeers {
				f.sendControl(&geneve.Header{Control: geneve.ControlUplinkProbe}, host, geneve.AppendRelayAddress(nil, peer))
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
	if header.Flags&geneve.FlagReply == 0 {
		answer := geneve.Header{Control: geneve.ControlUplinkProbe, Flags: geneve.FlagReply}
		for index, isSet := range [...]bool{
			t.status.IsOpen, f.gateway.isServing.Load(), t.status.IsCurrent, t.status.LacksRoute[0], t.status.LacksRoute[1],
		} {
			if isSet {
				answer.Version |= 1 << index
			}
		}
		f.sendControl(&answer, source, body)
	} else if peer := t.findPeer(relayedFrom); peer != nil {
		// The next poll updates the selection. The peer stays out of use, because it cannot receive this gateway's packets.
		peer.relayedCurrentAt = time.Time{}
		if header.Version&uplinkCanTakeOver == uplinkCanTakeOver {
			peer.relayedCurrentAt = now
		}
	} else if peer := t.findPeer(source); peer != nil {
		t.isolation.recordAnswer(now)
		isChanged := peer.statusBits != header.Version || now.Sub(peer.answeredAt) >= uplinkSilence
		peer.statusBits, peer.answeredAt = header.Version, now
		if isChanged {
			t.updateSelection(now)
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
// peer has one, because it may have other routes.
func (t *uplinkTable) canSend(family int) bool {
	selection := t.selection.Load()
	return t.isOpen.Load() && (selection == nil || !selection.lacksRoute[family] || len(selection.routed[family]) == 0)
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
	highestScore := computeScore(selection.ownAddress)
	for _, peer := range selection.working {
		if score := computeScore(peer); score > highestScore {
			owner, highestScore = peer, score
		}
	}
	return owner
}
