package core_test

import (
	"net/netip"
	"testing"

	"github.com/stretchr/testify/require"

	sessionv1 "fathom.example/fathom/api/fathom/session/v1"
	"fathom.example/fathom/internal/agent/agenttest"
	"fathom.example/fathom/internal/network/geneve"
	"fathom.example/fathom/internal/network/packet"
)

var (
	outsidePeer = agenttest.Port{TenantID: tenantID, ID: geneve.ExternalPortID, Address: netip.MustParseAddr("198.51.100.1")}
	// publicClient is client as the outside sees it.
	publicClient = agenttest.Port{Address: netip.MustParseAddr("203.0.113.1")}

	addressAccess = &sessionv1.ExternalAccess{PublicAddresses: [][]byte{publicClient.Address.AsSlice()}}
	blockAccess   = &sessionv1.ExternalAccess{NatAddress: publicClient.Address.AsSlice(), NatFirstPort: 2048, NatPortCount: 64}
)

func (h *testHost) setExternalAccess(version uint64, access *sessionv1.ExternalAccess) {
	port := client.BuildMessage()
	port.ExternalAccess = access
	h.apply(&sessionv1.Update{Ports: []*sessionv1.Port{port}, Versions: []uint64{tenantID, version, 0}})
}

// buildInboundHeader is for a UDP packet from port 53 of outsidePeer to publicPort of publicClient.
func buildInboundHeader(version uint64, publicPort uint16) geneve.Header {
	header := outsidePeer.BuildDecidedHeader(client, version)
	header.NeedsTranslation = true
	header.Flags |= geneve.FlagForwarded
	header.Service = geneve.Service{Protocol: packet.ProtocolUDP, Port: publicPort}
	header.OpenerService = geneve.Service{Protocol: packet.ProtocolUDP, Port: 53}
	return header
}

func (h *testHost) takeDeliveredPackets() (packets [][]byte) {
	for _, delivery := range h.takeDeliveries() {
		packets = append(packets, delivery.Packet)
	}
	return packets
}

func TestPacketForANewPublicAddressWaitsForTheSlice(t *testing.T) {
	host := newHost(t, clientHostAddress, client)
	host.receive(buildInboundHeader(11, 80), outsidePeer.BuildUDP(53, publicClient, 80, 10))
	require.Empty(t, host.takeDeliveries())
	host.setExternalAccess(11, addressAccess)
	require.Equal(t, [][]byte{outsidePeer.BuildUDP(53, client, 80, 10)}, host.takeDeliveredPackets())
}

func TestReturnedPacketKeepsItsPublicAddress(t *testing.T) {
	for _, access := range []*sessionv1.ExternalAccess{addressAccess, nil} {
		host := newHost(t, clientHostAddress, client)
		host.setExternalAccess(12, access)
		inbound := outsidePeer.BuildUDP(53, publicClient, 80, 10)
		host.receive(buildInboundHeader(11, 80), inbound)
		require.Empty(t, host.takeDeliveries())
		returned := host.takeDatagram()
		require.Equal(t, inbound, returned.getPayload())
		require.EqualValues(t, 12, returned.header.Version)
	}
}

func TestNATPortSelectsItsConnectionAfterARestart(t *testing.T) {
	host := newHost(t, clientHostAddress, client)
	host.setExternalAccess(11, blockAccess)
	host.save()
	host.send(client, client.BuildUDP(4000, server, 53, 0))
	require.Zero(t, host.takeDatagram().header.NATPort, "a destination in the subnet uses no port")
	query := client.BuildUDP(4000, outsidePeer, 53, 0)
	host.send(client, query)
	sent := host.takeDatagram()
	require.Equal(t, query, sent.getPayload())
	natPort := sent.header.NATPort

	host.restart()
	var datagrams []packet.Datagram
	var expected [][]byte
	header := buildInboundHeader(11, natPort)
	header.Flags = header.Flags&^geneve.FlagDecided | geneve.FlagIfDestinationOpened
	for _, length := range []int{100, 100, 100, 7} {
		datagrams = append(datagrams, packet.Datagram{
			Data: agenttest.Seal(1, header, outsidePeer.BuildUDP(53, publicClient, natPort, length)), Source: gateways[0],
		})
		expected = append(expected, outsidePeer.BuildUDP(53, client, 4000, length))
	}
	host.ReceiveAuthenticated(host.now, datagrams, host)
	require.Equal(t, expected, host.takeDeliveredPackets())

	header.Service.Port ^= 1
	host.receive(header, outsidePeer.BuildUDP(53, publicClient, natPort^1, 0))
	require.Empty(t, host.takeDeliveries())
	require.EqualValues(t, 1, host.getCounter("dropped_no_translation"))
}

func TestPacketThatComesBackUndecidedGetsItsNATPortAgain(t *testing.T) {
	host := newHost(t, clientHostAddress, client)
	host.setExternalAccess(11, blockAccess)
	host.send(client, client.BuildUDP(4000, outsidePeer, 53, 0))
	sent := host.takeDatagram()
	require.NotZero(t, sent.header.NATPort)
	header := sent.header
	header.NATPort, header.HopCount = 0, 3
	host.receive(header, sent.getPayload())
	resent := exchange(host)
	require.Len(t, resent, 1)
	require.Equal(t, sent.header.NATPort, resent[0].header.NATPort)
}
