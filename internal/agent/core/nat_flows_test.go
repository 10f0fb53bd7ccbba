package core_test

import (
	"net/netip"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"fathom.example/fathom/internal/network/geneve"
	"fathom.example/fathom/internal/network/packet"
)

func newNATHost(t *testing.T) *testHost {
	h := newHost(t, clientHostAddress, client)
	h.setExternalAccess(11, blockAccess)
	h.save()
	return h
}

// sendQueries returns the NAT port of a run of count datagrams to port 53 of outsidePeer.
func (h *testHost) sendQueries(sourcePort uint16, count int) uint16 {
	run := make([][]byte, count)
	for index := range run {
		run[index] = client.BuildUDP(sourcePort, outsidePeer, 53, 0)
	}
	h.advance(2 * time.Millisecond)
	h.send(client, run...)
	return exchange(h)[0].header.NATPort
}

func buildNATReplyHeader(natPort uint16) geneve.Header {
	header := buildInboundHeader(11, natPort)
	header.Flags = header.Flags&^geneve.FlagDecided | geneve.FlagIfDestinationOpened
	return header
}

func (h *testHost) receiveAnswer(natPort uint16) [][]byte {
	h.advance(time.Millisecond)
	h.receive(buildNATReplyHeader(natPort), outsidePeer.BuildUDP(53, publicClient, natPort, 0))
	return h.takeDeliveredPackets()
}

func TestFullBlockReusesOnlyThePortsWhoseQueriesAreAllAnswered(t *testing.T) {
	for _, isRestarting := range []bool{false, true} {
		h := newNATHost(t)
		natPort := h.sendQueries(1, 2)
		require.Len(t, h.receiveAnswer(natPort), 1)
		for sourcePort := uint16(2); sourcePort < 300; sourcePort++ {
			if isRestarting && sourcePort == 100 {
				h.restart()
			}
			require.Len(t, h.receiveAnswer(h.sendQueries(sourcePort, 1)), 1)
		}
		require.Equal(t, [][]byte{outsidePeer.BuildUDP(53, client, 1, 0)}, h.receiveAnswer(natPort))
	}
}

func TestNATRestoresAnIdentifierOrPortOfZero(t *testing.T) {
	h := newNATHost(t)
	require.Equal(t, [][]byte{outsidePeer.BuildUDP(53, client, 0, 0)}, h.receiveAnswer(h.sendQueries(0, 1)))

	h.send(client, packet.AppendEchoRequest(nil, client.Address, outsidePeer.Address, 0, 1, nil))
	natPort := h.takeDatagram().header.NATPort
	header := buildNATReplyHeader(0)
	header.Service.Protocol, header.OpenerService = packet.ProtocolICMP, geneve.Service{Protocol: packet.ProtocolICMP, Port: natPort}
	h.receive(header, packet.AppendEchoReply(nil, outsidePeer.Address, publicClient.Address, natPort, 1, nil))
	require.Equal(t, [][]byte{packet.AppendEchoReply(nil, outsidePeer.Address, client.Address, 0, 1, nil)}, h.takeDeliveredPackets())
}

func TestNATCarriesAFlowThatWasOpenedThroughARouter(t *testing.T) {
	h := newNATHost(t)
	header := server.BuildDecidedHeader(client, 11)
	header.Flags |= geneve.FlagForwarded | geneve.FlagRouted
	request := outsidePeer.BuildUDP(53, client, 4000, 0)
	h.receive(header, request)
	h.takeDeliveries()
	h.send(client, client.BuildUDP(4000, outsidePeer, 53, 0))
	sent := h.takeDatagram()
	require.Equal(t, server.ID, sent.header.OpenerPortID, "the route may still lead to the router")
	// The pin to the router has taken the field of the NAT port, so the gateway asks for that.
	sent.header.Destination, sent.header.HopCount = geneve.Binding{}, 1
	h.receive(sent.header, sent.getPayload())
	require.Equal(t, [][]byte{request}, h.receiveAnswer(exchange(h)[0].header.NATPort))
}

func TestNewConnectionInheritsNoNATPort(t *testing.T) {
	h := newNATHost(t)
	syn := packet.AppendTCP(nil, clientSocket, netip.AddrPortFrom(outsidePeer.Address, 80), packet.TCPSyn, nil)
	h.send(client, syn)
	require.NotZero(t, h.takeDatagram().header.NATPort)
	access := blockAccess.CloneVT()
	access.PublicAddresses = [][]byte{publicClient.Address.Next().AsSlice()}
	h.setExternalAccess(12, access)
	h.send(client, syn)
	require.Zero(t, h.takeDatagram().header.NATPort)
}
