package core_test

import (
	"net/netip"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	sessionv1 "fathom.example/fathom/api/fathom/session/v1"
	"fathom.example/fathom/internal/agent/agenttest"
	"fathom.example/fathom/internal/agent/core"
	"fathom.example/fathom/internal/network/geneve"
	"fathom.example/fathom/internal/network/netipcodec"
	"fathom.example/fathom/internal/network/packet"
)

var request = client.BuildUDP(40000, server, 53, 100)

func TestSourceHostStampsIdentityAndVersion(t *testing.T) {
	host := newHost(t, clientHostAddress, client, otherClient)
	host.applyVersion(20, 5)
	host.send(client, request)
	datagram := host.takeDatagram()
	require.Contains(t, gateways[:2], datagram.destination)
	require.Equal(t, request, datagram.getPayload())
	require.Equal(t, geneve.Header{
		TenantID: tenantID, Version: 15, Source: client.Binding(), Flags: geneve.FlagConfirm,
		Service: geneve.Service{Protocol: packet.ProtocolUDP, Port: 53}, Token: datagram.header.Token,
		OpenerService: geneve.Service{Protocol: packet.ProtocolUDP, Port: 40000}, OpenerPortID: geneve.UnknownOpener,
	}, datagram.header)

	host.send(otherClient, request)
	require.EqualValues(t, otherTenantID, host.takeDatagram().header.TenantID)

	bound := server.BuildMessage()
	bound.BoundVersion = 21
	host.apply(&sessionv1.Update{Versions: []uint64{tenantID, 21, 6}, Ports: []*sessionv1.Port{bound}})
	host.send(server, server.BuildUDP(1, client, 2, 0))
	require.EqualValues(t, 21, host.takeDatagram().header.Version, "the version that bound the port is above the applied version")
}

func TestSourceHostDropsInvalidPackets(t *testing.T) {
	multicast := agenttest.Port{Address: netip.MustParseAddr("224.0.0.1")}
	for counter, data := range map[string][]byte{
		"dropped_spoofed_source": server.BuildUDP(1, client, 2, 0),
		"dropped_malformed":      request[:25],
		"dropped_unsupported":    client.BuildUDP(1, multicast, 2, 0),
	} {
		host := newHost(t, clientHostAddress, client)
		host.send(client, data)
		require.Empty(t, host.takeDatagrams(), counter)
		require.EqualValues(t, 1, host.Status().Ports[0].Counters.IndexByName()[counter], counter)
		host.advance(3 * time.Second)
		require.Equal(t, counter, "dropped_"+host.takeReport().DropCounters[0].Reason)
	}
}

func TestDestinationHostChecksGatewayPackets(t *testing.T) {
	tests := map[string]struct {
		edit            func(header *geneve.Header)
		isDelivered     bool
		returnedVersion uint64
	}{
		"at the applied version":    {edit: func(*geneve.Header) {}, isDelivered: true},
		"above the slice version":   {edit: func(h *geneve.Header) { h.Version = 30 }, isDelivered: true},
		"below the applied version": {edit: func(h *geneve.Header) { h.Version = 14 }, returnedVersion: 15},
		"old and returned by nobody": {
			edit: func(h *geneve.Header) { h.Version, h.Flags = 14, h.Flags|geneve.FlagReturned }, returnedVersion: 15,
		},
		"old at the hop limit": {edit: func(h *geneve.Header) { h.Version, h.HopCount = 14, geneve.MaxHopCount }},
		"not decided":          {edit: func(h *geneve.Header) { h.Flags = geneve.FlagReturned }},
		"port of another tenant": {
			edit: func(h *geneve.Header) { h.Destination = otherServer.Binding() }, returnedVersion: 20,
		},
		"generation that has ended":  {edit: func(h *geneve.Header) { h.Destination.Generation = 7 }, returnedVersion: 20},
		"generation not yet learned": {edit: func(h *geneve.Header) { h.Destination.Generation, h.Version = 2, 21 }},
	}
	for name, test := range tests {
		t.Run(name, func(t *testing.T) {
			host := newHost(t, serverHostAddress, server, otherServer)
			host.applyVersion(20, 5)
			header := client.BuildDecidedHeader(server, 15)
			test.edit(&header)
			host.receive(header, request)
			if test.isDelivered {
				require.Equal(t, []portDelivery{{server.ID, core.Delivery{Packet: request, Path: core.PathGateway}}},
					host.takeDeliveries())
			}
			if test.returnedVersion != 0 {
				header.Version, header.Flags, header.HopCount = test.returnedVersion, geneve.FlagReturned, 1
				if header.Destination != server.Binding() {
					header.Destination = geneve.Binding{}
				}
				returned := host.takeDatagram().header
				header.Token = returned.Token
				require.Equal(t, header, returned)
			}
			require.Empty(t, host.takeDeliveries())
			require.Empty(t, host.takeDatagrams())
		})
	}
}

func TestTombstoneOutlivesTenant(t *testing.T) {
	host := newHost(t, serverHostAddress, server)
	host.apply(&sessionv1.Update{
		Departures:       []*sessionv1.Departure{{TenantId: tenantID, PortId: server.ID, Generation: 1, Version: 12}},
		RemovedTenantIds: []uint64{tenantID},
	})
	host.receive(client.BuildDecidedHeader(server, 11), request)
	datagrams := host.takeDatagrams()
	require.Len(t, datagrams, 2, "a probe and the returned packet")
	require.EqualValues(t, 12, datagrams[1].header.Version)
	host.receiveGatewayReply(datagrams[0])

	host.advance(2 * time.Minute)
	require.Zero(t, host.NextDeadline(), "an idle host has no timer")
	host.receive(client.BuildDecidedHeader(server, 11), request)
	require.Empty(t, host.takeDatagrams(), "without the tombstone the packet is held")
	host.advance(2 * time.Second)
	toGateways := exchange(host)
	require.Len(t, toGateways, 1)
	returnCount := 0
	for ; len(toGateways) > 0; toGateways = exchange(host) {
		returnCount++
		returned := toGateways[0].header
		returned.Flags |= geneve.FlagDecided
		require.True(t, returned.AddHop())
		host.receive(returned, request)
		host.advance(5 * time.Second)
	}
	require.InDelta(t, geneve.MaxHopCount/2, returnCount, 1)
	require.EqualValues(t, 1, host.getCounter("dropped_hold_timeout"))
	require.Empty(t, host.takeDeliveries())
}

func TestHeldPacketsAreDeliveredInOrderAfterAttach(t *testing.T) {
	host := newHost(t, serverHostAddress)
	second := client.BuildUDP(40000, server, 53, 1)
	host.receive(client.BuildDecidedHeader(server, 12), request)
	host.apply(&sessionv1.Update{Versions: []uint64{tenantID, 12, 1}, Ports: []*sessionv1.Port{server.BuildMessage()}})
	host.receive(client.BuildDecidedHeader(server, 12), second)
	require.Empty(t, host.takeDeliveries())
	host.SetAttached(host.now, server.ID, true, host)
	deliveries := host.takeDeliveries()
	require.Len(t, deliveries, 2)
	require.Equal(t, [][]byte{request, second}, [][]byte{deliveries[0].Packet, deliveries[1].Packet})
}

func TestHoldsAndReturnsAreBoundedPerTenant(t *testing.T) {
	const floodCount = 40000
	host := newHost(t, serverHostAddress)
	for range floodCount {
		host.receive(otherClient.BuildDecidedHeader(otherServer, 12), request)
	}
	require.EqualValues(t, floodCount-8192, host.getCounter("dropped_hold_overflow"))
	host.receive(client.BuildDecidedHeader(server, 12), request)
	host.SetAttached(host.now, server.ID, true, host)
	host.apply(&sessionv1.Update{Versions: []uint64{tenantID, 12, 0}, Ports: []*sessionv1.Port{server.BuildMessage()}})
	require.Len(t, host.takeDeliveries(), 1)

	host = newHost(t, serverHostAddress, server, otherServer)
	for range floodCount {
		host.receive(otherClient.BuildDecidedHeader(otherServer, startVersion-1), request)
	}
	require.EqualValues(t, 32768, host.getCounter("returned_packets"))
	host.takeDatagrams()
	host.receive(client.BuildDecidedHeader(server, startVersion-1), request)
	require.EqualValues(t, tenantID, host.takeDatagram().header.TenantID)
}

func TestRepliesNameTheOpenerWithinOneTenant(t *testing.T) {
	host := newHost(t, serverHostAddress, server, otherServer)
	host.receive(client.BuildDecidedHeader(server, startVersion), request)
	reply := server.BuildUDP(53, client, 40000, 10)
	for version := range uint64(100) {
		host.applyVersion(startVersion+version, 0)
		host.send(server, reply)
		header := host.takeDatagram().header
		require.NotZero(t, header.Flags&geneve.FlagReply)
		require.Equal(t, client.ID, header.OpenerPortID)
		require.Equal(t, geneve.Service{Protocol: packet.ProtocolUDP, Port: 53}, header.OpenerService)
	}
	host.send(otherServer, reply)
	require.Zero(t, host.takeDatagram().header.Flags&geneve.FlagReply)
}

func TestFullConnectionTableAffectsOnlyItsPort(t *testing.T) {
	host := newHost(t, serverHostAddress, server, otherServer)
	host.receive(client.BuildDecidedHeader(server, startVersion), request)
	for sourcePort := range uint16(5000) {
		host.receive(otherClient.BuildDecidedHeader(otherServer, startVersion), client.BuildUDP(sourcePort, server, 53, 0))
	}
	ports := host.Status().Ports
	require.Equal(t, []int{1, 1000}, []int{ports[0].ConnectionCount, ports[1].ConnectionCount})
	require.EqualValues(t, 4000, ports[1].Counters.IndexByName()["connection_evictions"])
}

func TestMovedPortKeepsItsConnections(t *testing.T) {
	oldHost, newHost := newHost(t, serverHostAddress, server), newHost(t, clientHostAddress)
	for sourcePort := range uint16(100) {
		oldHost.receive(client.BuildDecidedHeader(server, startVersion), client.BuildUDP(sourcePort, server, 53, 0))
	}
	oldHost.apply(&sessionv1.Update{RemovedTenantIds: []uint64{tenantID}, Departures: []*sessionv1.Departure{{
		TenantId: tenantID, PortId: server.ID, Generation: 1, Version: 11, NewHostAddress: netipcodec.Encode(newHost.address), NewGeneration: 2,
	}}})
	exchange(oldHost, newHost) // The handoff arrives before the binding.
	moved := server
	moved.Generation = 2
	newHost.apply(&sessionv1.Update{Versions: []uint64{tenantID, 11, 0}, Ports: []*sessionv1.Port{moved.BuildMessage()}})
	exchange(oldHost, newHost)
	require.Equal(t, 100, newHost.Status().Ports[0].ConnectionCount)
	newHost.send(moved, server.BuildUDP(53, client, 99, 0))
	require.Equal(t, client.ID, newHost.takeDatagram().header.OpenerPortID)
}

func TestOnlyPortThatMayExistIsLookedUpAfterItsDeparture(t *testing.T) {
	for _, isDeleted := range []bool{false, true} {
		host := newHost(t, serverHostAddress, server)
		host.receive(client.BuildDecidedHeader(server, startVersion), request)
		host.apply(&sessionv1.Update{Departures: []*sessionv1.Departure{{
			TenantId: tenantID, PortId: server.ID, Generation: 1, Version: 11, IsDeleted: isDeleted,
		}}})
		host.advance(time.Second)
		hasQueried := slices.ContainsFunc(host.takeDatagrams(), func(sent sentDatagram) bool {
			return sent.header.Control == geneve.ControlPortQuery
		})
		require.Equal(t, !isDeleted, hasQueried)
	}
}

func TestKeyRotation(t *testing.T) {
	host := newHost(t, serverHostAddress, server)
	countAccepted := func(keyID uint32) int {
		host.ReceiveDatagram(host.now,
			packet.Datagram{
				Data:   agenttest.Seal(keyID, client.BuildDecidedHeader(server, startVersion), request),
				Source: gateways[0],
			},
			host)
		return len(host.takeDeliveries())
	}
	for _, stage := range []struct {
		keyIDs   []uint32
		expected []int
	}{{[]uint32{1}, []int{1, 0}}, {[]uint32{1, 2}, []int{1, 1}}, {[]uint32{2, 1}, []int{1, 1}}, {[]uint32{2}, []int{0, 1}}} {
		host.apply(&sessionv1.Update{PacketKeys: agenttest.BuildKeys(stage.keyIDs...)})
		host.save()
		require.Equal(t, stage.expected, []int{countAccepted(1), countAccepted(2)})
		host.send(server, server.BuildUDP(1, client, 2, 0))
		require.Equal(t, packet.DropNone,
			new(geneve.Codec).Open(agenttest.BuildKeyRing(stage.keyIDs[0]), new(geneve.Header), host.takeDatagram().data))
	}
	host.restart()
	require.Equal(t, []int{0, 1}, []int{countAccepted(1), countAccepted(2)})
}

func TestReplyToPreviousOwnerOfAddressOpensAConnection(t *testing.T) {
	host := newHost(t, serverHostAddress, server)
	header := client.BuildDecidedHeader(server, startVersion)
	header.Flags, header.OpenerPortID = header.Flags|geneve.FlagReply, server.ID+1<<8
	host.receive(header, request)
	host.send(server, server.BuildUDP(53, client, 40000, 10))
	require.Equal(t, client.ID, host.takeDatagram().header.OpenerPortID)
}
