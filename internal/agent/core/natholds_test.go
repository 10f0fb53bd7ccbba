package core_test

import (
	"net/netip"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	sessionv1 "fathom.example/fathom/api/fathom/session/v1"
	"fathom.example/fathom/internal/agent/agenttest"
	"fathom.example/fathom/internal/agent/conntrack"
	"fathom.example/fathom/internal/network/geneve"
	"fathom.example/fathom/internal/network/packet"
	"fathom.example/fathom/test/knownissues"
)

// receiveMovedClient returns a host to which client has just moved, with blockAccess.
func receiveMovedClient(t *testing.T) (_ *testHost, moved agenttest.Port) {
	moved = client
	moved.Generation++
	host := newHost(t, serverHostAddress)
	host.advance(time.Second)
	port := moved.BuildMessage()
	port.ExternalAccess = blockAccess
	host.apply(&sessionv1.Update{Ports: []*sessionv1.Port{port}, Versions: []uint64{tenantID, 12, 0}})
	host.SetAttached(host.now, moved.ID, true, host)
	return host, moved
}

func handOverClient(oldHost, newHost *testHost, target geneve.Binding) {
	oldHost.startSession(agenttest.BuildSlice(12, gateways))
	location := geneve.EncodeLocation(serverHostAddress)
	oldHost.receive(geneve.Header{
		Control: geneve.ControlPortAnswer, TenantID: tenantID, Version: 12, Source: geneve.Binding{PortID: client.ID}, Destination: target,
	}, location[:])
	exchange(oldHost, newHost)
	newHost.advance(0)
}

func TestNATPacketsOfAMovedPortWaitForItsHandoff(t *testing.T) {
	oldHost := newHost(t, clientHostAddress, client)
	oldHost.setExternalAccess(11, blockAccess)
	query := client.BuildUDP(4000, outsidePeer, 53, 0)
	oldHost.send(client, query)
	natPort := oldHost.takeDatagram().header.NATPort

	newHost, moved := receiveMovedClient(t)
	newHost.send(moved, query, client.BuildUDP(4001, outsidePeer, 53, 0))
	reply := buildInboundHeader(12, natPort)
	reply.Destination.Generation = uint64(moved.Generation)
	reply.Flags = reply.Flags&^geneve.FlagDecided | geneve.FlagIfDestinationOpened
	newHost.receive(reply, outsidePeer.BuildUDP(53, publicClient, natPort, 0))
	require.Empty(t, exchange(newHost))
	newHost.send(moved, client.BuildUDP(4000, server, 53, 0))
	require.Len(t, exchange(newHost), 1, "a packet within the subnet does not wait")

	handOverClient(oldHost, newHost, reply.Destination)
	sent := exchange(newHost)
	require.Len(t, sent, 2)
	require.Equal(t, natPort, sent[0].header.NATPort)
	require.NotContains(t, []uint16{0, natPort}, sent[1].header.NATPort)
	require.Equal(t, [][]byte{outsidePeer.BuildUDP(53, client, 4000, 0)}, newHost.takeDeliveredPackets())
}

func TestNewConnectionOfAMovedPortTakesNoNATPortThatIsInTransit(t *testing.T) {
	buildSYN := func(sourcePort uint16) []byte {
		return packet.AppendTCP(nil, netip.AddrPortFrom(client.Address, sourcePort), netip.AddrPortFrom(outsidePeer.Address, 80), packet.TCPSyn, nil)
	}
	oldHost := newHost(t, clientHostAddress, client)
	oldHost.setExternalAccess(11, blockAccess)
	var usedPorts []uint16
	for sourcePort := range uint16(blockAccess.NatPortCount - 4) {
		oldHost.send(client, buildSYN(1+sourcePort))
		usedPorts = append(usedPorts, oldHost.takeDatagram().header.NATPort)
	}
	newHost, moved := receiveMovedClient(t)
	oldHost.advance(newHost.now - oldHost.now)
	newHost.send(moved, buildSYN(4000))
	require.Empty(t, exchange(newHost))
	handOverClient(oldHost, newHost, geneve.Binding{PortID: moved.ID, Generation: uint64(moved.Generation)})
	require.NotContains(t, append(usedPorts, 0), newHost.takeDatagram().header.NATPort)
}

func TestReplyToAMovedPortsPublicAddressWaitsForItsHandoff(t *testing.T) {
	oldHost := newHost(t, clientHostAddress, client)
	oldHost.setExternalAccess(11, addressAccess)
	oldHost.send(client, client.BuildUDP(4000, outsidePeer, 53, 0))
	newHost, moved := receiveMovedClient(t)
	port := moved.BuildMessage()
	port.ExternalAccess = addressAccess
	newHost.apply(&sessionv1.Update{Ports: []*sessionv1.Port{port}, Versions: []uint64{tenantID, 13, 0}})
	reply := buildInboundHeader(13, 4000)
	reply.Destination.Generation = uint64(moved.Generation)
	reply.Flags = reply.Flags&^geneve.FlagDecided | geneve.FlagIfDestinationOpened
	newHost.receive(reply, outsidePeer.BuildUDP(53, publicClient, 4000, 0))
	require.Empty(t, newHost.takeDeliveries())

	handOverClient(oldHost, newHost, reply.Destination)
	require.Equal(t, [][]byte{outsidePeer.BuildUDP(53, client, 4000, 0)}, newHost.takeDeliveredPackets())
}

func TestNATPacketsLeaveWithoutAHandoffAfterATimeout(t *testing.T) {
	host, moved := receiveMovedClient(t)
	host.send(moved, client.BuildUDP(4000, outsidePeer, 53, 0))
	host.advance(499 * time.Millisecond)
	require.Empty(t, exchange(host))
	host.advance(time.Millisecond)
	sent := exchange(host)
	require.Len(t, sent, 1)
	require.NotZero(t, sent[0].header.NATPort)
}

func TestSegmentWithoutAnEntryGetsANATPortAtOnceUnlessThePortHasMoved(t *testing.T) {
	segment := packet.AppendTCP(nil, netip.AddrPortFrom(client.Address, 4000), netip.AddrPortFrom(outsidePeer.Address, 80), packet.TCPAck, nil)
	host := newHost(t, clientHostAddress, client)
	host.setExternalAccess(11, blockAccess)
	host.send(client, segment)
	require.NotZero(t, host.takeDatagram().header.NATPort)

	host, moved := receiveMovedClient(t)
	host.advance(time.Second)
	host.send(moved, segment)
	require.Zero(t, exchange(host)[0].header.NATPort)
}

func TestHandoffRightAfterTheTimeoutChangesNoNATPort(t *testing.T) {
	oldHost := newHost(t, clientHostAddress, client)
	oldHost.setExternalAccess(11, blockAccess)
	query := client.BuildUDP(4000, outsidePeer, 53, 0)
	for index := range uint16(blockAccess.NatPortCount - 1) { // The flow then gets another port than its first choice.
		oldHost.sendQueries(5000+index, 1)
	}
	oldHost.send(client, query)
	formerPort := oldHost.takeDatagram().header.NATPort
	oldHost.advance(time.Second)

	newHost, moved := receiveMovedClient(t)
	newHost.send(moved, query)
	newHost.advance(500 * time.Millisecond)
	natPort := exchange(newHost)[0].header.NATPort
	require.NotEqual(t, formerPort, natPort)
	handOverClient(oldHost, newHost, geneve.Binding{PortID: moved.ID, Generation: uint64(moved.Generation)})
	newHost.send(moved, query)
	require.Equal(t, natPort, newHost.takeDatagram().header.NATPort)
}

func TestPortThatReturnsUsesNoFormerEntryBeforeItsHandoff(t *testing.T) {
	firstHost := newHost(t, clientHostAddress, client)
	firstHost.setExternalAccess(11, blockAccess)
	query := client.BuildUDP(4000, outsidePeer, 53, 0)
	firstHost.send(client, query)
	firstHost.takeDatagrams()
	secondHost, moved := receiveMovedClient(t)
	handOverClient(firstHost, secondHost, moved.Binding())

	moved.Generation++
	port := moved.BuildMessage()
	port.ExternalAccess = blockAccess
	firstHost.advance(time.Second)
	firstHost.apply(&sessionv1.Update{Ports: []*sessionv1.Port{port}, Versions: []uint64{tenantID, 13, 0}})
	firstHost.send(moved, query)
	require.Empty(t, exchange(firstHost))
	firstHost.advance(500 * time.Millisecond)
	require.NotZero(t, exchange(firstHost)[0].header.NATPort, "without a handoff, the former entry serves")
}

func buildOutsideSegment(sourcePort uint16, flags uint8) []byte {
	return packet.AppendTCP(nil, netip.AddrPortFrom(client.Address, sourcePort), netip.AddrPortFrom(outsidePeer.Address, 80), flags, nil)
}

func (h *testHost) sendSegment(port agenttest.Port, sourcePort uint16, flags uint8) (natPort uint16) {
	h.send(port, buildOutsideSegment(sourcePort, flags))
	return exchange(h)[0].header.NATPort
}

// connectThroughNAT returns a host with a connection from port 4000, and its NAT port.
func connectThroughNAT(t *testing.T) (*testHost, uint16) {
	h := newNATHost(t)
	natPort := h.sendSegment(client, 4000, packet.TCPSyn)
	header := buildNATReplyHeader(natPort)
	header.Service.Protocol, header.OpenerService = packet.ProtocolTCP, geneve.Service{Protocol: packet.ProtocolTCP, Port: 80}
	h.receive(header, packet.AppendTCP(nil, netip.AddrPortFrom(outsidePeer.Address, 80), netip.AddrPortFrom(publicClient.Address, natPort),
		packet.TCPSyn|packet.TCPAck, nil))
	require.Len(t, h.takeDeliveries(), 1)
	h.sendSegment(client, 4000, packet.TCPAck)
	return h, natPort
}

func TestSegmentGetsNoOtherNATPortWhileItsEntryMayArrive(t *testing.T) {
	oldHost, natPort := connectThroughNAT(t)
	newHost, moved := receiveMovedClient(t)
	newHost.advance(9 * time.Minute)
	require.Zero(t, newHost.sendSegment(moved, 4000, packet.TCPAck))
	handOverClient(oldHost, newHost, moved.Binding())
	require.Equal(t, natPort, newHost.sendSegment(moved, 4000, packet.TCPAck))
	newHost.advance(10 * time.Second)
	require.NotZero(t, newHost.sendSegment(moved, 4001, packet.TCPAck), "the handoff did not have this connection")

	withoutHandoff, moved := receiveMovedClient(t)
	withoutHandoff.advance(10 * time.Minute)
	require.NotZero(t, withoutHandoff.sendSegment(moved, 4000, packet.TCPAck))
}

// sendNumberedSegment returns the NAT port of a segment of the guest from sourcePort.
func (h *testHost) sendNumberedSegment(port agenttest.Port, sourcePort uint16, flags uint8, sequence, acknowledgement uint32) uint16 {
	h.send(port, numberSegment(buildOutsideSegment(sourcePort, flags), sequence, acknowledgement))
	return exchange(h)[0].header.NATPort
}

// receiveServersACK returns the guest's port to which the host has delivered the segment.
func (h *testHost) receiveServersACK(port agenttest.Port, natPort uint16, sequence, acknowledgement uint32) uint16 {
	header := buildNATReplyHeader(natPort)
	header.Destination, header.Version = port.Binding(), 12
	header.Service.Protocol, header.OpenerService = packet.ProtocolTCP, geneve.Service{Protocol: packet.ProtocolTCP, Port: 80}
	h.receive(header, numberSegment(packet.AppendTCP(nil, netip.AddrPortFrom(outsidePeer.Address, 80),
		netip.AddrPortFrom(publicClient.Address, natPort), packet.TCPAck, nil), sequence, acknowledgement))
	var delivered packet.Info
	require.NoError(h.t, delivered.Parse(h.takeDeliveredPackets()[0]))
	return delivered.DestinationPort
}

// findCollidingPort returns a source port of the guest whose connection gets natPort in an empty table.
func findCollidingPort(t *testing.T, natPort uint16) uint16 {
	for sourcePort := uint16(5000); ; sourcePort++ {
		if newNATHost(t).sendSegment(client, sourcePort, packet.TCPSyn) == natPort {
			return sourcePort
		}
	}
}

// A server answers a SYN for the ports of an open connection with an ACK, and the guest answers that with a RST.
func TestSYNLeavesTheNATPortOfAConnectionWhoseHandoffIsLate(t *testing.T) {
	const sequence = 1 << 30
	for _, isHandoffFirst := range []bool{false, true} {
		oldHost, natPort := connectThroughNAT(t)
		sourcePort := findCollidingPort(t, natPort)
		h, moved := receiveMovedClient(t)
		h.advance(time.Second)
		require.Equal(t, natPort, h.sendNumberedSegment(moved, sourcePort, packet.TCPSyn, sequence, 0))
		if isHandoffFirst {
			handOverClient(oldHost, h, moved.Binding())
			require.EqualValues(t, 4000, h.receiveServersACK(moved, natPort, 1, 1))
		} else {
			require.Equal(t, sourcePort, h.receiveServersACK(moved, natPort, 1, 1))
			require.Zero(t, h.sendNumberedSegment(moved, sourcePort, packet.TCPRst, 1, 0))
		}
		require.NotContains(t, []uint16{0, natPort}, h.sendNumberedSegment(moved, sourcePort, packet.TCPSyn, sequence, 0))
		handOverClient(oldHost, h, moved.Binding())
		require.Equal(t, natPort, h.sendSegment(moved, 4000, packet.TCPAck))
	}
}

// After a move from a dead host, only the guest's RST frees the ports of the former guest's connections at the server.
func TestMovedPortsFourthSYNResetsAStaleConnection(t *testing.T) {
	h, moved := receiveMovedClient(t)
	h.advance(time.Minute)
	var natPorts, resetPorts []uint16
	for range 4 {
		natPort := h.sendNumberedSegment(moved, 4001, packet.TCPSyn, 1<<30, 0)
		require.NotContains(t, append(natPorts, 0), natPort)
		h.receiveServersACK(moved, natPort, 1, 1)
		natPorts, resetPorts = append(natPorts, natPort), append(resetPorts, h.sendNumberedSegment(moved, 4001, packet.TCPRst, 1, 0))
	}
	require.Equal(t, []uint16{0, 0, 0, natPorts[3]}, resetPorts)
}

func (h *testHost) loseEntries() {
	h.advance(time.Minute)
	h.save()
	h.connections = conntrack.MemoryStorage{}
	h.restart()
}

func TestNATConnectionKeepsItsPortWithoutItsEntry(t *testing.T) {
	h, natPort := connectThroughNAT(t)
	udpPort := h.sendQueries(4000, 1)
	h.loseEntries()
	require.Equal(t, natPort, h.sendSegment(client, 4000, packet.TCPAck))
	require.Equal(t, udpPort, h.sendQueries(4000, 1))
}

func TestNATConnectionsWithOneFirstChoiceKeepTheirPortsWithoutTheirEntries(t *testing.T) {
	const sequence = 1 << 30
	h, firstPort := connectThroughNAT(t)
	sourcePort := findCollidingPort(t, firstPort)
	secondPort := h.sendNumberedSegment(client, sourcePort, packet.TCPSyn, sequence, 0)
	h.loseEntries()
	require.Equal(t, firstPort, h.sendNumberedSegment(client, sourcePort, packet.TCPAck, sequence, sequence))
	h.receiveServersACK(client, firstPort, 1, 1)
	require.Equal(t, secondPort, h.sendNumberedSegment(client, sourcePort, packet.TCPAck, sequence, sequence))
	require.Equal(t, firstPort, h.sendSegment(client, 4000, packet.TCPAck))
}

func TestKnownIssueNATConnectionLosesALaterChoiceOfPortWithItsEntry(t *testing.T) {
	h, firstPort := connectThroughNAT(t)
	sourcePort := findCollidingPort(t, firstPort)
	secondPort := h.sendSegment(client, sourcePort, packet.TCPSyn)
	h.sendSegment(client, 4000, packet.TCPRst)
	h.loseEntries()
	laterPort := h.sendSegment(client, sourcePort, packet.TCPAck)
	knownissues.ExpectFailure(t, func(t require.TestingT) { require.Equal(t, secondPort, laterPort) })
}
