package simulation

import (
	"fmt"
	"net/netip"
	"slices"
	"time"

	"fathom.example/fathom/internal/gateway/core"
	"fathom.example/fathom/internal/model"
	"fathom.example/fathom/internal/network/packet"
)

// clockOrigin is the wall time of simulated time 0.
var clockOrigin = time.Unix(1e9, 0)

// gateway drives one gateway core, and is its core.Output.
type gateway struct {
	*subscriber
	address   netip.AddrPort
	core      *core.Gateway
	forwarder *core.Forwarder
	pollAt    time.Duration
	// heldPackets are those received since the hold was last empty.
	heldPackets []*sentPacket
}

func newGateway(s *simulation, index int) *gateway {
	// The address decides which hosts prefer the gateway.
	g := &gateway{address: getUnderlayAddress(100 + 30*index + s.random.IntN(30))}
	g.subscriber = newSubscriber(s, fmt.Sprintf("gateway-%d", index), func() {
		if g.core.NotifyStateChange() {
			g.poll()
		}
	})
	s.network.endpoints[g.address] = g
	return g
}

func (g *gateway) start() {
	g.state = g.buildSnapshot(maxSnapshotLag)
	g.observer = model.NopObserver{}
	g.core = core.NewGateway(core.Config{
		State: g.state, ReadStaleness: g.readStaleness, NotifyDeferredWork: func() { g.state.RunDeferredWork(model.NopObserver{}) },
	})
	g.forwarder = g.core.NewForwarder(g)
	var peers []netip.AddrPort
	for _, peer := range g.gateways {
		if peer != g {
			peers = append(peers, peer.address)
		}
	}
	g.core.SetPeers(peers)
	g.core.SetServing(true)
}

// readStaleness returns the age of the oldest tenant version that the gateway lacks.
func (g *gateway) readStaleness() (staleness time.Duration) {
	for tenantID, versions := range g.oracle.tenants {
		missing := uint64(1)
		if tenant := g.state.GetTenant(tenantID); tenant != nil {
			missing = tenant.Version() + 1
		}
		if missing < uint64(len(versions)) && !g.state.IsTenantDeleted(tenantID) {
			staleness = max(staleness, g.now-versions[missing].committedAt)
		}
	}
	return staleness
}

func (g *gateway) crash() {
	for _, held := range g.heldPackets {
		held.isExempt = true
	}
	g.state = nil
	g.heldPackets = nil
}

func (g *gateway) receiveDatagram(source netip.AddrPort, datagram []byte, carried *sentPacket) {
	if carried != nil {
		g.heldPackets = append(g.heldPackets, carried)
	}
	g.forwarder.Receive(clockOrigin.Add(g.now), []packet.Datagram{{Source: source, Data: datagram}})
	g.poll()
}

func (g *gateway) poll() {
	if !g.isRunning() {
		return
	}
	if dueAt := g.forwarder.Poll(clockOrigin.Add(g.now)); !dueAt.IsZero() {
		g.armTimer(&g.pollAt, dueAt.Sub(clockOrigin), g.poll)
	}
	if g.core.GetHeldCount() == 0 {
		for _, held := range g.heldPackets {
			held.lastDecisionTime = max(held.lastDecisionTime, g.now)
		}
		g.heldPackets = g.heldPackets[:0]
	}
}

// Send implements core.Output.
func (g *gateway) Send(destination netip.AddrPort, datagram []byte) {
	g.network.sendDatagram(g.address, destination, slices.Clone(datagram))
}

// Flush implements core.Output.
func (*gateway) Flush() {}
