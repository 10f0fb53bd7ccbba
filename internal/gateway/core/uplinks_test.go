package core

import (
	"net/netip"
	"testing"

	"github.com/stretchr/testify/require"

	"fathom.example/fathom/internal/network/geneve"
)

func TestGatewayThatReachesNoUplinkReturnsAPacketOnce(t *testing.T) {
	f := newOutsideFixture(t, 0)
	f.gateway.SetUplinkStatus(f.now, UplinkStatus{Address: ownGateway, Peers: peerGateways})
	for range uplinkSilence/uplinkProbeInterval + 1 {
		f.answerProbes(nil)
	}
	outbound := newOutbound(clientOffset, externalAddress, firstNATPort)
	returned := f.requireOne(f.receive(outbound))
	require.Equal(t, outbound.address, returned.address)
	require.EqualValues(t, firstNATPort, returned.header.NATPort)
	outbound.header.HopCount = returned.header.HopCount + 1
	require.Contains(t, peerGateways, f.requireOne(f.receive(outbound)).address)
}

func TestUplinkWithoutADefaultRouteSendsOnlyIfNoPeerHasOne(t *testing.T) {
	const serving = uplinkIsOpen | uplinkIsServing
	f := newOutsideFixture(t, 0)
	f.gateway.SetUplinkStatus(f.now, UplinkStatus{IsOpen: true, LacksRoute: [2]bool{true, false}, Address: ownGateway, Peers: peerGateways})
	f.answerProbes(map[netip.AddrPort]uint64{peerGateways[0]: serving | uplinkLacksRoute, peerGateways[1]: serving | uplinkLacksRoute<<1})
	require.Equal(t, peerGateways[1], f.requireOne(f.receive(newOutbound(serverOffset, externalAddress, 0))).address)
	f.answerProbes(map[netip.AddrPort]uint64{peerGateways[1]: serving | uplinkLacksRoute})
	require.Empty(t, f.receive(newOutbound(serverOffset, externalAddress, 0)))
	require.Len(t, f.uplink.packets, 1)
}

func TestUplinkLearnsOfACurrentPeerThroughAHost(t *testing.T) {
	host, peer := clientHost.UnderlayAddress, peerGateways[0]
	f, peerFixture := newOutsideFixture(t, 0), newOutsideFixture(t, 0)
	f.gateway.SetUplinkStatus(f.now, UplinkStatus{IsOpen: true, Address: ownGateway, Peers: peerGateways[:1], Hosts: []netip.AddrPort{host}})
	relayProbes := func(peerStatus UplinkStatus) {
		peerFixture.gateway.SetUplinkStatus(peerFixture.now, peerStatus)
		for _, probe := range f.advance(uplinkProbeInterval) {
			if probe.address == host && probe.header.Control == geneve.ControlUplinkProbe {
				require.Equal(t, geneve.AppendRelayAddress(nil, peer), probe.payload)
				probe.payload = geneve.AppendRelayAddress(nil, ownGateway)
				answer := peerFixture.requireOne(peerFixture.receive(probe))
				require.Equal(t, probe.payload, answer.payload)
				answer.payload = geneve.AppendRelayAddress(nil, peer)
				f.receive(answer)
			}
		}
		f.advance(uplinkProbeInterval)
	}
	current := UplinkStatus{IsOpen: true, IsCurrent: true}
	for _, unsuitable := range []UplinkStatus{{IsOpen: true}, {IsCurrent: true}} {
		relayProbes(current)
		require.True(t, f.gateway.HasCurrentUplinkPeer())
		require.Empty(t, f.gateway.uplinks.selection.Load().working)
		relayProbes(unsuitable)
		require.False(t, f.gateway.HasCurrentUplinkPeer())
	}
	relayProbes(current)
	f.advance(relayedAnswerLifetime)
	require.False(t, f.gateway.HasCurrentUplinkPeer())
}
