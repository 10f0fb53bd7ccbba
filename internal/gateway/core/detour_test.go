package core

import (
	"net/netip"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"fathom.example/fathom/internal/network/geneve"
)

var poolAddresses = []netip.AddrPort{
	netip.MustParseAddrPort("192.0.2.101:6081"),
	netip.MustParseAddrPort("192.0.2.102:6081"),
	netip.MustParseAddrPort("192.0.2.103:6081"),
}

// gatewayPool joins three gateways and the server's host.
type gatewayPool struct {
	gateways map[netip.AddrPort]*fixture
	// The host receives nothing from cutGateways.
	cutGateways []netip.AddrPort
	// isHostSilent makes the host answer nothing, like an agent of the first release.
	isHostSilent bool
	// lastHops has the gateway of each delivered packet.
	lastHops []netip.AddrPort
}

func newGatewayPool(t *testing.T) *gatewayPool {
	p := &gatewayPool{gateways: map[netip.AddrPort]*fixture{}}
	for index, address := range poolAddresses {
		p.gateways[address] = newFixture(t, 0)
		p.gateways[address].gateway.config.Port = address.Port()
		p.gateways[address].gateway.SetPeers(slices.Concat(poolAddresses[:index], poolAddresses[index+1:]))
	}
	return p
}

func (p *gatewayPool) transmitMessage(source netip.AddrPort, sent message) {
	destination := sent.address
	sent.address = source
	if gateway := p.gateways[destination]; gateway != nil {
		for _, output := range gateway.receive(sent) {
			p.transmitMessage(destination, output)
		}
	}
	if destination != serverHost.UnderlayAddress || slices.Contains(p.cutGateways, source) {
		return
	}
	if sent.header.Flags&geneve.FlagDecided != 0 {
		p.lastHops = append(p.lastHops, source)
	}
	switch {
	case p.isHostSilent:
	case sent.header.Flags&geneve.FlagConfirm != 0:
		sent.header = geneve.Header{Control: geneve.ControlHostReply, GatewayToken: sent.header.GatewayToken}
		p.transmitMessage(destination, sent)
	case sent.header.Control == geneve.ControlDetour:
		sent.header.HopCount = 0
		p.transmitMessage(destination, sent)
	}
}

// sendPackets sends count packets to the first gateway, and returns the last hops of the delivered ones.
func (p *gatewayPool) sendPackets(count int, interval time.Duration) []netip.AddrPort {
	p.lastHops = nil
	for range count {
		for _, gateway := range p.gateways {
			gateway.advance(interval)
		}
		request := newRequest(tenantID)
		request.address = poolAddresses[0]
		request.header.Flags = geneve.FlagConfirm
		request.header.ReplyPort = 6081
		p.transmitMessage(clientHost.UnderlayAddress, request)
	}
	return p.lastHops
}

func TestPacketsTakeThePeerThatReachesTheirHost(t *testing.T) {
	for interval, maxLossCount := range map[time.Duration]int{10 * time.Millisecond: 41, time.Second: 4} {
		p := newGatewayPool(t)
		p.cutGateways = poolAddresses[:2]
		require.GreaterOrEqual(t, len(p.sendPackets(500, interval)), 500-maxLossCount, interval)

		p.cutGateways = nil
		lastHops := p.sendPackets(100, interval)
		require.Len(t, lastHops, 100)
		require.Equal(t, poolAddresses[:1], slices.Compact(lastHops[11:]), "the detour ends")
	}
}

func TestSilentHostGetsItsPacketsWithoutADetour(t *testing.T) {
	p := newGatewayPool(t)
	p.isHostSilent = true
	require.Equal(t, slices.Repeat(poolAddresses[:1], 300), p.sendPackets(300, 10*time.Millisecond))
}
