package core_test

import (
	"net/netip"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	sessionv1 "fathom.example/fathom/api/fathom/session/v1"
	"fathom.example/fathom/internal/agent/agenttest"
	"fathom.example/fathom/internal/network/backendhealth"
	"fathom.example/fathom/internal/network/geneve"
	"fathom.example/fathom/internal/network/packet"
	"fathom.example/fathom/test/knownissues"
)

var (
	clientSocket   = netip.AddrPortFrom(client.Address, 40000)
	serverSocket   = netip.AddrPortFrom(server.Address, 80)
	balancerSocket = netip.MustParseAddrPort("10.0.0.100:80")
)

// setBackend makes port a backend of a load balancer at balancerSocket, at version 11.
func (h *testHost) setBackend(port agenttest.Port, isPassthrough bool) {
	message := port.BuildMessage()
	message.Balancers = []*sessionv1.Balancer{{
		Id: 9, Address: balancerSocket.Addr().AsSlice(), Protocol: uint32(packet.ProtocolTCP), PortRanges: []uint32{80<<16 | 80}, Passthrough: isPassthrough,
	}}
	h.apply(&sessionv1.Update{Ports: []*sessionv1.Port{message}, Versions: []uint64{tenantID, 11, 0}})
}

func newBackendHost(t testing.TB) *testHost {
	h := newHost(t, serverHostAddress, server)
	h.setBackend(server, false)
	return h
}

func buildSegment(source, destination netip.AddrPort, flags uint8) []byte {
	return packet.AppendTCP(nil, source, destination, flags, make([]byte, 100))
}

func buildBalancedHeader(backend agenttest.Port, version uint64, balancing geneve.Balancing) geneve.Header {
	header := client.BuildDecidedHeader(backend, version)
	header.Service, header.Balancing, header.HopCount = geneve.Service{Protocol: packet.ProtocolTCP, Port: 80}, geneve.Balanced|balancing, 1
	return header
}

func (h *testHost) requireRefusal(expectedAttempt uint8) {
	h.t.Helper()
	refusal := h.takeDatagram()
	require.Equal(h.t, gateways[0], refusal.destination)
	require.Equal(h.t, server.ID, refusal.header.GetRefusingPortID())
	require.Equal(h.t, expectedAttempt, refusal.header.Balancing.GetAttempt())
	require.Zero(h.t, refusal.header.HopCount)
	require.Empty(h.t, h.takeDeliveries())
}

func TestBackendRewritesEachPacketOfARunAndKeepsItsConnectionsThroughACrash(t *testing.T) {
	h := newBackendHost(t)
	h.receive(buildBalancedHeader(server, 11, 0), buildSegment(clientSocket, balancerSocket, packet.TCPSyn))
	require.Equal(t, [][]byte{buildSegment(clientSocket, serverSocket, packet.TCPSyn)}, h.takeDeliveredPackets())
	h.send(server, buildSegment(serverSocket, clientSocket, packet.TCPSyn|packet.TCPAck))
	h.takeDatagrams()
	h.save()
	h.restart()
	h.SetAttached(h.now, server.ID, true, h)

	var datagrams []packet.Datagram
	for range 3 {
		data := agenttest.Seal(1, buildBalancedHeader(server, 11, 0), buildSegment(clientSocket, balancerSocket, packet.TCPAck))
		datagrams = append(datagrams, packet.Datagram{Data: data, Source: gateways[0]})
	}
	h.ReceiveAuthenticated(h.now, datagrams, h)
	require.Equal(t, slices.Repeat([][]byte{buildSegment(clientSocket, serverSocket, packet.TCPAck)}, 3), h.takeDeliveredPackets())
	require.Equal(t, 1, h.Status().Ports[0].ConnectionCount)

	reply, shorter := buildSegment(serverSocket, clientSocket, packet.TCPAck), packet.AppendTCP(nil, serverSocket, clientSocket, packet.TCPAck, nil)
	h.send(server, reply, reply, shorter)
	sent := exchange(h)
	require.Len(t, sent, 3)
	require.Equal(t, buildSegment(balancerSocket, clientSocket, packet.TCPAck), sent[1].getPayload())
	require.Equal(t, packet.AppendTCP(nil, balancerSocket, clientSocket, packet.TCPAck, nil), sent[2].getPayload())
	require.Equal(t, byte(0x81), sent[0].data[10], "a client of the previous release reads only format 1")
	require.Equal(t, buildSegment(serverSocket, clientSocket, packet.TCPAck), reply, "the guest's buffer is not modified")
}

func TestBackendRefusesAnUnknownSegmentUnlessItIsPinnedOrFinal(t *testing.T) {
	segment := buildSegment(clientSocket, balancerSocket, packet.TCPAck)
	for _, balancing := range []geneve.Balancing{geneve.Pinned, geneve.Final} {
		h := newBackendHost(t)
		h.receive(buildBalancedHeader(server, 11, 3), segment)
		h.requireRefusal(4)
		h.receive(buildBalancedHeader(server, 11, balancing), segment)
		require.Len(t, h.takeDeliveries(), 1)
	}
}

func TestClosedConnectionDoesNotTakeTheSegmentsOfItsSuccessor(t *testing.T) {
	h := newBackendHost(t)
	for _, flags := range []uint8{packet.TCPSyn, packet.TCPAck | packet.TCPFin, packet.TCPAck} {
		h.receive(buildBalancedHeader(server, 11, 0), buildSegment(clientSocket, balancerSocket, flags))
		require.Len(t, h.takeDeliveries(), 1)
		h.send(server, buildSegment(serverSocket, clientSocket, flags|packet.TCPAck))
	}
	h.takeDatagrams()
	successor := buildSegment(clientSocket, balancerSocket, packet.TCPAck)
	successor[packet.IPv4HeaderLength+4] = 0x40 // The high byte of the sequence number.
	h.receive(buildBalancedHeader(server, 11, 0), successor)
	h.requireRefusal(1)
}

func TestEntryTakesOnlyTheSegmentsThatAcknowledgeItsBackend(t *testing.T) {
	for _, lastFlags := range []uint8{packet.TCPAck, packet.TCPAck | packet.TCPFin} {
		h := newBackendHost(t)
		for _, flags := range []uint8{packet.TCPSyn, lastFlags} {
			h.receive(buildBalancedHeader(server, 11, 0), buildSegment(clientSocket, balancerSocket, flags))
			h.send(server, buildSegment(serverSocket, clientSocket, flags|packet.TCPAck))
		}
		require.Len(t, h.takeDeliveries(), 2)
		h.takeDatagrams()
		successor := buildSegment(clientSocket, balancerSocket, packet.TCPAck)
		successor[packet.IPv4HeaderLength+8] = 0x40 // The high byte of the acknowledgement number.
		h.receive(buildBalancedHeader(server, 11, 0), successor)
		h.requireRefusal(1)
	}
}

func TestHostWithoutTheLoadBalancerHoldsOnlyWhatNoOtherBackendCanTake(t *testing.T) {
	h := newHost(t, serverHostAddress, server)
	syn := buildSegment(clientSocket, balancerSocket, packet.TCPSyn)
	h.receive(buildBalancedHeader(server, 11, 0), syn)
	h.requireRefusal(1)
	h.receive(buildBalancedHeader(server, 11, geneve.Final), syn)
	require.Empty(t, h.takeDeliveries())
	h.setBackend(server, false)
	require.Len(t, h.takeDeliveries(), 1)
}

func TestHostWithoutThePortHoldsOnlyWhatTheBackendMayOwn(t *testing.T) {
	h, moved := newHost(t, serverHostAddress), server
	moved.Generation++
	syn, segment := buildSegment(clientSocket, balancerSocket, packet.TCPSyn), buildSegment(clientSocket, balancerSocket, packet.TCPAck)
	h.receive(buildBalancedHeader(moved, 11, 0), syn)
	h.requireRefusal(1)
	h.receive(buildBalancedHeader(server, 11, 0), segment)
	h.requireRefusal(1)
	header := buildBalancedHeader(moved, 11, 0)
	h.receive(header, segment)
	h.receive(buildBalancedHeader(moved, 11, geneve.Final), syn)
	require.Equal(t, uint64(2), h.getCounter("held_packets"))
	header.Flags |= geneve.FlagHeld
	h.receive(header, segment)
	h.requireRefusal(1)
}

func TestBackendWithoutAGuestHoldsOnlyItsOwnConnections(t *testing.T) {
	h := newBackendHost(t)
	h.receive(buildBalancedHeader(server, 11, 0), buildSegment(clientSocket, balancerSocket, packet.TCPSyn))
	h.send(server, buildSegment(serverSocket, clientSocket, packet.TCPSyn|packet.TCPAck))
	h.SetAttached(h.now, server.ID, false, h)
	h.takeDeliveries()
	h.takeDatagrams()
	for _, flags := range []uint8{packet.TCPSyn, packet.TCPAck} {
		h.receive(buildBalancedHeader(server, 11, 0), buildSegment(netip.AddrPortFrom(client.Address, 1), balancerSocket, flags))
		h.requireRefusal(1)
	}
	h.receive(buildBalancedHeader(server, 11, 0), buildSegment(clientSocket, balancerSocket, packet.TCPAck))
	h.receive(buildBalancedHeader(server, 11, geneve.Final), buildSegment(netip.AddrPortFrom(client.Address, 2), balancerSocket, packet.TCPSyn))
	h.SetAttached(h.now, server.ID, true, h)
	require.Len(t, h.takeDeliveries(), 2)
}

func TestUnhealthyBackendGivesUpItsFlowsButNotItsTCPConnections(t *testing.T) {
	h := newProbedHost(t, backendhealth.Passed)
	h.advance(0)
	version := startVersion + h.sequence
	udpHeader := buildBalancedHeader(server, version, geneve.Pinned)
	udpHeader.Service.Protocol = packet.ProtocolUDP
	datagram := packet.AppendUDP(nil, clientSocket, balancerSocket, nil)
	h.receive(udpHeader, datagram)
	h.receive(buildBalancedHeader(server, version, 0), buildSegment(clientSocket, balancerSocket, packet.TCPSyn))
	require.Len(t, h.takeDeliveries(), 2)
	h.send(server, buildSegment(serverSocket, clientSocket, packet.TCPSyn|packet.TCPAck))

	h.result = backendhealth.ConnectionRefused
	h.requireHealthAfter(3*time.Second, backendhealth.ConnectionRefused)
	h.receive(udpHeader, datagram)
	h.requireRefusal(1)
	h.receive(buildBalancedHeader(server, version, 0), buildSegment(netip.AddrPortFrom(client.Address, 1), balancerSocket, packet.TCPSyn))
	h.requireRefusal(1)
	h.receive(buildBalancedHeader(server, version, 0), buildSegment(clientSocket, balancerSocket, packet.TCPAck))
	require.Len(t, h.takeDeliveries(), 1)
}

func TestUnhealthyBackendSendsAFlowThatNobodyKnowsBackAsAnOpening(t *testing.T) {
	h := newProbedHost(t, backendhealth.ConnectionRefused)
	h.advance(0)
	header := buildBalancedHeader(server, startVersion+h.sequence, geneve.Final)
	header.Service.Protocol, header.OpenerPortID = packet.ProtocolUDP, geneve.UnknownOpener
	h.receive(header, packet.AppendUDP(nil, clientSocket, balancerSocket, nil))
	require.Empty(t, h.takeDeliveries())
	resent := h.takeDatagram().header
	require.Zero(t, resent.OpenerPortID)
	require.Zero(t, resent.Balancing)
}

func TestSegmentCausesNoResetWhileItsEntryMayBeInTransit(t *testing.T) {
	moved := server
	moved.Generation++
	h := newHost(t, serverHostAddress)
	h.advance(time.Second)
	h.setBackend(moved, false)
	h.SetAttached(h.now, moved.ID, true, h)
	exchangeSegments := func() {
		h.receive(buildBalancedHeader(moved, 11, 0), buildSegment(clientSocket, balancerSocket, packet.TCPAck))
		h.send(moved, buildSegment(serverSocket, clientSocket, packet.TCPAck))
	}
	exchangeSegments()
	require.Zero(t, h.getCounter("dropped_backend_moved"), "both wait for the handoff")
	h.advance(4 * time.Second)
	require.Equal(t, uint64(1), h.getCounter("dropped_backend_moved"))
	refusals := exchange(h)
	require.Len(t, refusals, 1)

	other, final := newBackendHost(t), buildBalancedHeader(server, 11, geneve.Final)
	final.Flags |= refusals[0].header.Flags
	other.receive(final, refusals[0].getPayload())
	require.Equal(t, uint64(1), other.getCounter("dropped_backend_moved"))

	h.advance(time.Second)
	exchangeSegments()
	sent := exchange(h)
	require.Len(t, sent, 2)
	require.Zero(t, sent[0].header.Flags&geneve.FlagHeld)
}

func TestKnownIssueMovedBackendAllowsAResetBeforeALateHandoff(t *testing.T) {
	moved, h := server, newHost(t, serverHostAddress)
	moved.Generation++
	h.advance(time.Second)
	h.setBackend(moved, false)
	h.SetAttached(h.now, moved.ID, true, h)
	h.advance(6400 * time.Millisecond)
	h.takeDatagrams()
	h.receive(buildBalancedHeader(moved, 11, 0), buildSegment(clientSocket, balancerSocket, packet.TCPAck))
	refusal := h.takeDatagram()
	knownissues.ExpectFailure(t, func(t require.TestingT) { require.NotZero(t, refusal.header.Flags&geneve.FlagHeld) })
}

func TestDuplicateSYNAndCrashLeaveAHalfOpenConnectionWithItsBackend(t *testing.T) {
	for _, isCrashing := range []bool{false, true} {
		verifyHalfOpenConnection(t, isCrashing)
	}
}

func verifyHalfOpenConnection(t *testing.T, isCrashing bool) {
	const sequenceByte = 0x90 // The high byte of the backend's sequence number.
	h := newBackendHost(t)
	h.receive(buildBalancedHeader(server, 11, 0), buildSegment(clientSocket, balancerSocket, packet.TCPSyn))
	answer := buildSegment(serverSocket, clientSocket, packet.TCPSyn|packet.TCPAck)
	answer[packet.IPv4HeaderLength+4] = sequenceByte
	h.send(server, answer)
	h.receive(buildBalancedHeader(server, 11, 0), buildSegment(clientSocket, balancerSocket, packet.TCPSyn))
	h.takeDatagrams()
	h.takeDeliveries()
	if isCrashing {
		h.save()
		h.restart()
		h.SetAttached(h.now, server.ID, true, h)
	}
	acknowledgement := buildSegment(clientSocket, balancerSocket, packet.TCPAck)
	acknowledgement[packet.IPv4HeaderLength+8] = sequenceByte
	ofAnotherBackend := slices.Clone(acknowledgement)
	ofAnotherBackend[packet.IPv4HeaderLength+8] = 0x40 // The high byte of the acknowledgement number.
	h.receive(buildBalancedHeader(server, 11, 0), ofAnotherBackend)
	h.requireRefusal(1)
	h.receive(buildBalancedHeader(server, 11, 0), acknowledgement)
	require.Len(t, h.takeDeliveries(), 1)
}

func TestPacketKeepsItsPinWhenTheBackendHasLeftTheHost(t *testing.T) {
	h := newBackendHost(t)
	h.apply(&sessionv1.Update{Departures: []*sessionv1.Departure{{TenantId: tenantID, PortId: server.ID, Generation: 1, Version: 12}}})
	for balancing, expectedID := range map[geneve.Balancing]uint64{geneve.Pinned: server.ID, 2: 0} {
		h.receive(buildBalancedHeader(server, 11, balancing), buildSegment(clientSocket, balancerSocket, packet.TCPAck))
		returned := exchange(h)[0].header
		require.Equal(t, expectedID, returned.GetPinnedPortID())
		require.Zero(t, returned.GetRefusingPortID())
	}
}

func TestPassthroughBackendSendsOnlyFromItsServices(t *testing.T) {
	h := newHost(t, serverHostAddress, server)
	h.setBackend(server, true)
	h.send(server, buildSegment(balancerSocket, clientSocket, packet.TCPAck))
	h.send(server, buildSegment(netip.AddrPortFrom(balancerSocket.Addr(), 81), clientSocket, packet.TCPAck))
	require.Len(t, exchange(h), 1)
	require.Equal(t, uint64(1), h.getCounter("dropped_spoofed_source"))
}

func buildAnswerHeader(backendID, version uint64) geneve.Header {
	header := server.BuildDecidedHeader(client, version)
	header.Source.PortID, header.OpenerPortID = backendID, client.ID
	header.Flags |= geneve.FlagReply | geneve.FlagForwarded
	return header
}

func (h *testHost) receiveAnswerOfBackend(backendID, version uint64) {
	h.receive(buildAnswerHeader(backendID, version), buildSegment(balancerSocket, clientSocket, packet.TCPSyn|packet.TCPAck))
}

func TestClientPinsAConnectionToItsFirstAnswer(t *testing.T) {
	h := newHost(t, clientHostAddress, client)
	for _, backendID := range []uint64{7, 8} {
		h.send(client, buildSegment(clientSocket, balancerSocket, packet.TCPSyn))
		syn := h.takeDatagram().header
		require.Zero(t, syn.GetPinnedPortID())
		h.receiveAnswerOfBackend(backendID, startVersion+backendID)
		h.receiveAnswerOfBackend(99, startVersion+99)
		h.send(client, buildSegment(clientSocket, balancerSocket, packet.TCPAck))
		header := h.takeDatagram().header
		require.Equal(t, backendID, header.GetPinnedPortID())
		require.Equal(t, startVersion+backendID, header.GetPinVersion())
		require.EqualValues(t, startVersion, header.Version, "a router's flow must not wait for a later version")
	}
}

func TestFlowFollowsAnotherAnswerOnlyAfterAGatewayHasReleasedItsPin(t *testing.T) {
	h := newHost(t, clientHostAddress, client)
	request := packet.AppendUDP(nil, clientSocket, balancerSocket, nil)
	h.send(client, request)
	for _, step := range []struct{ releasedID, backendID, expectedID uint64 }{{0, 7, 7}, {0, 8, 7}, {9, 8, 7}, {7, 8, 8}, {7, 7, 8}} {
		h.advance(3 * time.Second)
		h.takeDatagrams()
		if step.releasedID != 0 {
			h.receive(geneve.Header{
				Control: geneve.ControlPinRelease, TenantID: tenantID, Destination: buildAnswerHeader(0, 0).Destination, OpenerPortID: step.releasedID,
			}, request)
		}
		h.receive(buildAnswerHeader(step.backendID, startVersion), packet.AppendUDP(nil, balancerSocket, clientSocket, nil))
		h.send(client, request)
		require.Equal(t, step.expectedID, exchange(h)[0].header.GetPinnedPortID(), "%+v", step)
	}
}

// After a move, the host cannot tell whether the guest has had an earlier answer.
func TestSYNACKOfAnUnseenSYNSetsNoPin(t *testing.T) {
	h := newHost(t, clientHostAddress, client)
	h.receiveAnswerOfBackend(8, startVersion)
	h.send(client, buildSegment(clientSocket, balancerSocket, packet.TCPAck))
	require.Zero(t, exchange(h)[0].header.GetPinnedPortID())
}

func TestHostWithoutThePortRefusesOnlyTheFlowsThatAreNew(t *testing.T) {
	h, moved := newHost(t, serverHostAddress), server
	moved.Generation++
	datagram, header := packet.AppendUDP(nil, clientSocket, balancerSocket, nil), buildBalancedHeader(moved, 11, 0)
	header.Service.Protocol = packet.ProtocolUDP
	h.receive(header, datagram)
	header.OpenerService = geneve.Service{Protocol: packet.ProtocolUDP, Port: clientSocket.Port()}
	h.receive(header, datagram)
	h.requireRefusal(1)
	header.Source = geneve.Binding{PortID: geneve.ExternalPortID}
	h.receive(header, datagram)
	require.Equal(t, uint64(2), h.getCounter("held_packets"), "the answered flow, and the one from the outside")
}

func TestOnlyConnectionsThatArePinnedToItsBackendUseADirectRule(t *testing.T) {
	clientHost, backendHost := newHost(t, clientHostAddress, client), newBackendHost(t)
	front := server
	front.Address = balancerSocket.Addr()
	rule := client.BuildRule(front, serverHostAddress, true)
	rule.Key.BackendPortId = server.ID
	clientHost.applyRules(rule)
	backendHost.applyRules(front.BuildRule(client, clientHostAddress, false))
	exchange(clientHost, backendHost)
	for backendID, expectedCount := range map[uint64]int{server.ID: 1, 8: 0} {
		clientHost.send(client, buildSegment(clientSocket, balancerSocket, packet.TCPSyn))
		require.Len(t, exchange(clientHost, backendHost), 1)
		clientHost.receiveAnswerOfBackend(backendID, 11)
		clientHost.send(client, buildSegment(clientSocket, balancerSocket, packet.TCPAck))
		require.Len(t, exchange(clientHost, backendHost), 1-expectedCount)
		require.Len(t, backendHost.takeDeliveries(), expectedCount)
	}
}

// BenchmarkBackend has runs of 32 full segments.
func BenchmarkBackend(b *testing.B) {
	h := newBackendHost(b)
	h.receive(buildBalancedHeader(server, 11, 0), buildSegment(clientSocket, balancerSocket, packet.TCPSyn))
	for name, sourcePort := range map[string]uint16{"plain": 81, "rewritten": 80} {
		source := netip.AddrPortFrom(server.Address, sourcePort)
		run := slices.Repeat([][]byte{packet.AppendTCP(nil, source, clientSocket, packet.TCPAck, make([]byte, 1300))}, 32)
		output := &discardingOutput{}
		b.Run(name, func(b *testing.B) {
			b.ReportAllocs()
			for b.Loop() {
				h.SendPackets(h.now, server.ID, run, output)
			}
		})
	}
}
