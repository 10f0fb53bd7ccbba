package core_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"fathom.example/fathom/internal/agent/agenttest"
	"fathom.example/fathom/internal/agent/core"
	"fathom.example/fathom/internal/network/geneve"
	"fathom.example/fathom/internal/network/packet"
)

func TestDirectPacketsAreHeldForAGuestThatIsAboutToAttach(t *testing.T) {
	clientHost, serverHost := newOffloadedPair(t)
	serverHost.SetAttached(serverHost.now, server.ID, false, serverHost)
	clientHost.send(client, client.BuildUDP(1000, server, 53, 10))
	require.Empty(t, exchange(clientHost, serverHost))
	serverHost.advance(300 * time.Millisecond)
	serverHost.SetAttached(serverHost.now, server.ID, true, serverHost)
	deliveries := serverHost.takeDeliveries()
	require.Len(t, deliveries, 1)
	require.Equal(t, core.PathDirect, deliveries[0].Path)
}

func TestPathThatDropsFullSizeDatagramsIsNotUsed(t *testing.T) {
	hosts := []*testHost{newHost(t, clientHostAddress, client), newHost(t, serverHostAddress, server)}
	hosts[0].applyRules(client.BuildRule(server, serverHostAddress, true))
	hosts[1].applyRules(server.BuildRule(client, clientHostAddress, false))
	for step := range 6 {
		source, destination := hosts[step%2], hosts[1-step%2]
		for _, datagram := range source.takeDatagrams() {
			if len(datagram.getPayload()) < geneve.TenantMTU {
				destination.ReceiveDatagram(destination.now, packet.Datagram{Data: datagram.data, Source: source.address}, destination)
			}
		}
		require.Empty(t, destination.pathChanges)
	}
}

func TestHandoffTakesAGatewayWithoutADirectPath(t *testing.T) {
	const connectionCount = 900
	moved := client
	moved.Generation++
	oldHost, newHost := newHost(t, clientHostAddress, client), newHost(t, serverHostAddress, moved)
	for index := range uint16(connectionCount) {
		oldHost.send(client, client.BuildUDP(1000+index, server, 53, 10))
	}
	oldHost.startSession(agenttest.BuildSlice(startVersion+1, gateways))
	var lastRelayedAt core.Time
	passDatagrams := func(source, destination *testHost) {
		for _, datagram := range source.takeDatagrams() {
			switch header := datagram.header; header.Control {
			case geneve.ControlPortQuery:
				header.Control = geneve.ControlPortAnswer
				header.Version = startVersion + 1
				header.Destination = geneve.Binding{PortID: moved.ID, Generation: 2}
				location := geneve.EncodeLocation(destination.address)
				source.receive(header, location[:])
			case geneve.ControlRelay:
				if source == oldHost && datagram.destination != gateways[1] {
					continue // Only one gateway reaches the new host.
				}
				require.LessOrEqual(t, len(datagram.getPayload()), geneve.TenantMTU)
				receiver, content := geneve.CutRelayAddress(datagram.getPayload())
				require.Equal(t, destination.address, receiver)
				destination.receive(header, slices.Concat(geneve.AppendRelayAddress(nil, source.address), content))
				lastRelayedAt = source.now
			}
		}
		source.advance(time.Millisecond)
	}
	for range 3000 {
		passDatagrams(oldHost, newHost)
		passDatagrams(newHost, oldHost)
	}
	require.EqualValues(t, connectionCount, newHost.Status().Ports[0].ConnectionCount)
	require.Less(t, lastRelayedAt, oldHost.now-2*time.Second, "the acknowledgements end the handoff")
}
