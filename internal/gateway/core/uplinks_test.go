package core

import (
	"net/netip"
	"testing"

	"github.com/stretchr/testify/require"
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
