package core

import (
	"net/netip"
	"slices"
)

// peerPool has the other gateways. It is immutable.
type peerPool struct {
	// current has those that the controllers call serving. Any of the others may be only slow, and the only one that reaches a host.
	current, others []netip.AddrPort
}

// SetPeers sets the other gateways, which can take packets that need a newer version or a detour. currentPeers are those of
// peers that are tried first for a path to a host. It retains both.
func (g *Gateway) SetPeers(peers []netip.AddrPort, currentPeers ...netip.AddrPort) {
	g.hold.setPeers(peers)
	others := slices.DeleteFunc(slices.Clone(peers), func(peer netip.AddrPort) bool { return slices.Contains(currentPeers, peer) })
	g.peerPool.Store(&peerPool{current: currentPeers, others: others})
}

func (p *peerPool) countPeers() int { return len(p.current) + len(p.others) }

func (p *peerPool) hasPeer(peer netip.AddrPort) bool {
	return slices.Contains(p.current, peer) || slices.Contains(p.others, peer)
}

// getPeer cycles through all peers as attemptIndex rises from 0, the current ones first. offset spreads the callers over
// the peers. The pool must not be empty.
func (p *peerPool) getPeer(offset uint64, attemptIndex int) netip.AddrPort {
	peers := p.current
	if attemptIndex %= p.countPeers(); attemptIndex >= len(peers) {
		peers = p.others
	}
	return peers[(offset+uint64(attemptIndex))%uint64(len(peers))]
}
