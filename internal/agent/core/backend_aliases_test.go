package core_test

import (
	"net/netip"
	"testing"

	"github.com/stretchr/testify/require"

	sessionv1 "fathom.example/fathom/api/fathom/session/v1"
	"fathom.example/fathom/internal/network/geneve"
	"fathom.example/fathom/internal/network/packet"
)

func TestFlowsFromOneSourcePortToManyBalancersStayDistinct(t *testing.T) {
	// One alias of this port is privileged, which leaves the port itself and 14 aliases.
	const sourcePort, distinctCount = 0x8001, 15
	h, message := newHost(t, serverHostAddress, server), server.BuildMessage()
	var destinations []netip.AddrPort
	for index := range distinctCount + 1 {
		address := netip.AddrFrom4([4]byte{10, 0, 0, byte(100 + index)})
		destinations = append(destinations, netip.AddrPortFrom(address, serverSocket.Port()))
		message.Balancers = append(message.Balancers, &sessionv1.Balancer{Id: uint64(1 + index), Address: address.AsSlice()})
	}
	h.apply(&sessionv1.Update{Ports: []*sessionv1.Port{message}, Versions: []uint64{tenantID, 11, 0}})
	source, header := netip.AddrPortFrom(client.Address, sourcePort), buildBalancedHeader(server, 11, 0)
	header.Service.Protocol = packet.ProtocolUDP
	destinationsBySeenPort := map[uint16]netip.AddrPort{}
	for range 2 {
		for _, destination := range destinations[:distinctCount] {
			h.receive(header, packet.AppendUDP(nil, source, destination, nil))
			var info packet.Info
			delivered := h.takeDeliveredPackets()[0]
			require.NoError(t, info.Parse(delivered))
			seen := netip.AddrPortFrom(client.Address, info.SourcePort)
			require.Equal(t, packet.AppendUDP(nil, seen, serverSocket, nil), delivered)
			require.GreaterOrEqual(t, seen.Port(), uint16(1024))
			destinationsBySeenPort[seen.Port()] = destination

			h.send(server, packet.AppendUDP(nil, serverSocket, seen, nil))
			reply := exchange(h)[0]
			require.Equal(t, packet.AppendUDP(nil, destination, source, nil), reply.getPayload())
			require.Equal(t, geneve.Service{Protocol: packet.ProtocolUDP, Port: sourcePort}, reply.header.Service)
			require.NotZero(t, reply.header.Flags&geneve.FlagReply)
		}
		require.Len(t, destinationsBySeenPort, distinctCount)
		require.Equal(t, destinations[0], destinationsBySeenPort[sourcePort])
		h.save()
		h.restart()
	}
	h.receive(header, packet.AppendUDP(nil, source, destinations[distinctCount], nil))
	require.Empty(t, h.takeDeliveries())
	require.Equal(t, uint64(1), h.getCounter("dropped_connection_collision"))
}

func TestNewFlowOfARestartedClientGetsAnAlias(t *testing.T) {
	h, message := newHost(t, serverHostAddress, server), server.BuildMessage()
	message.Balancers = []*sessionv1.Balancer{{Id: 1, Address: balancerSocket.Addr().AsSlice()}}
	h.apply(&sessionv1.Update{Ports: []*sessionv1.Port{message}, Versions: []uint64{tenantID, 11, 0}})
	h.receive(client.BuildDecidedHeader(server, 11), packet.AppendUDP(nil, clientSocket, serverSocket, nil))
	header := buildBalancedHeader(server, 11, geneve.Final)
	header.Service.Protocol, header.OpenerPortID = packet.ProtocolUDP, geneve.UnknownOpener
	h.receive(header, packet.AppendUDP(nil, clientSocket, balancerSocket, nil))
	require.Len(t, h.takeDeliveries(), 2)
}
