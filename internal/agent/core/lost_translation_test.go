package core_test

import (
	"net/netip"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	tcpipheader "gvisor.dev/gvisor/pkg/tcpip/header"

	sessionv1 "fathom.example/fathom/api/fathom/session/v1"
	"fathom.example/fathom/internal/agent/agenttest"
	"fathom.example/fathom/internal/network/geneve"
	"fathom.example/fathom/internal/network/packet"
	"fathom.example/fathom/test/knownissues"
)

// numberSegment sets the numbers of an IPv4 segment, and leaves its checksum stale.
func numberSegment(data []byte, sequence, acknowledgement uint32) []byte {
	segment := tcpipheader.TCP(data[tcpipheader.IPv4MinimumSize:])
	segment.SetSequenceNumber(sequence)
	segment.SetAckNumber(acknowledgement)
	return data
}

// balancedPair passes segments between the hosts of client and of the backend server, as a gateway whose rules allow everything.
type balancedPair struct {
	t                       *testing.T
	clientHost, backendHost *testHost
	backend                 agenttest.Port
}

func newBalancedPair(t *testing.T) *balancedPair {
	return &balancedPair{t, newHost(t, clientHostAddress, client), newBackendHost(t), server}
}

// sendRequest returns the client's address and port as the backend's guest sees them.
func (b *balancedPair) sendRequest(destination netip.AddrPort, flags uint8, sequence, acknowledgement uint32) netip.AddrPort {
	b.clientHost.send(client, numberSegment(packet.AppendTCP(nil, clientSocket, destination, flags, nil), sequence, acknowledgement))
	sent := exchange(b.clientHost)[0]
	header := sent.header
	header.Flags, header.Destination, header.Version = geneve.FlagDecided, b.backend.Binding(), 13
	if destination == balancerSocket {
		header.Balancing = geneve.Balanced | geneve.Pinned
	}
	b.backendHost.receive(header, sent.getPayload())
	seen := parsePacket(b.t, b.backendHost.takeDeliveredPackets()[0])
	return netip.AddrPortFrom(seen.Source, seen.SourcePort)
}

// sendReply returns the source and the destination of each segment that the client's guest receives.
func (b *balancedPair) sendReply(destination netip.AddrPort, flags uint8, sequence, acknowledgement uint32) (endpoints []netip.AddrPort) {
	b.backendHost.send(b.backend, numberSegment(packet.AppendTCP(nil, serverSocket, destination, flags, nil), sequence, acknowledgement))
	sent := exchange(b.backendHost)[0]
	header := sent.header
	header.Flags, header.Destination, header.Version = header.Flags|geneve.FlagDecided, client.Binding(), 13
	b.clientHost.receive(header, sent.getPayload())
	for _, query := range b.clientHost.takeDatagrams() {
		if answer := query.header; answer.Control == geneve.ControlPortQuery {
			location := geneve.EncodeLocation(b.backendHost.address)
			answer.Control, answer.Destination = geneve.ControlPortAnswer, b.backend.Binding()
			b.clientHost.receive(answer, location[:])
		}
	}
	exchange(b.clientHost, b.backendHost)
	for _, data := range b.clientHost.takeDeliveredPackets() {
		info := parsePacket(b.t, data)
		endpoints = append(endpoints, netip.AddrPortFrom(info.Source, info.SourcePort), netip.AddrPortFrom(info.Destination, info.DestinationPort))
	}
	return endpoints
}

// openConnection returns the result of sendRequest. Both ends start at sequence.
func (b *balancedPair) openConnection(destination netip.AddrPort, sequence uint32) netip.AddrPort {
	seen := b.sendRequest(destination, packet.TCPSyn, sequence-1, 0)
	require.Len(b.t, b.sendReply(seen, packet.TCPSyn|packet.TCPAck, sequence-1, sequence), 2)
	return b.sendRequest(destination, packet.TCPAck, sequence, sequence)
}

// requireRecovery checks that the client gets only the repetition of the backend's segment, and from source.
func (b *balancedPair) requireRecovery(source, seen netip.AddrPort, sequence uint32) {
	require.Empty(b.t, b.sendReply(seen, packet.TCPAck, sequence, sequence))
	require.Equal(b.t, []netip.AddrPort{source, clientSocket}, b.sendReply(seen, packet.TCPAck, sequence, sequence))
	require.Equal(b.t, seen, b.sendRequest(source, packet.TCPAck, sequence, sequence))
}

func TestClientsHostRestoresTheTranslationsThatABackendHasLost(t *testing.T) {
	for _, destinations := range [][2]netip.AddrPort{{balancerSocket, serverSocket}, {serverSocket, balancerSocket}} {
		b := newBalancedPair(t)
		first, second := b.openConnection(destinations[0], 1<<30), b.openConnection(destinations[1], 2<<30)
		require.NotEqual(t, first, second)
		b.backendHost.loseEntries()
		if destinations[0] == balancerSocket {
			b.requireRecovery(balancerSocket, first, 1<<30)
		} else {
			require.Equal(t, []netip.AddrPort{serverSocket, clientSocket}, b.sendReply(first, packet.TCPAck, 1<<30, 1<<30))
		}
		b.requireRecovery(destinations[1], second, 2<<30)
	}
}

func TestSegmentOfAnotherConnectionRestoresNoTranslation(t *testing.T) {
	b := newBalancedPair(t)
	seen := b.openConnection(balancerSocket, 1<<30)
	b.backendHost.loseEntries()
	require.Equal(t, []netip.AddrPort{serverSocket, clientSocket}, b.sendReply(seen, packet.TCPAck, 2<<30, 2<<30))
}

func TestUnnumberedSegmentRestoresNoTranslation(t *testing.T) {
	b := newBalancedPair(t)
	seen := b.openConnection(balancerSocket, 0)
	b.backendHost.loseEntries()
	require.Equal(t, []netip.AddrPort{serverSocket, clientSocket}, b.sendReply(seen, packet.TCPAck, 0, 0))
}

func TestClientsHostRestoresThePortAliasOfAMovedFormerBackend(t *testing.T) {
	b := newBalancedPair(t)
	b.openConnection(balancerSocket, 1<<30)
	seen := b.openConnection(serverSocket, 2<<30)
	b.backend.Generation++
	b.backendHost = newHost(t, serverHostAddress)
	b.backendHost.advance(time.Second)
	b.backendHost.apply(&sessionv1.Update{Ports: []*sessionv1.Port{b.backend.BuildMessage()}, Versions: []uint64{tenantID, 13, 0}})
	b.backendHost.SetAttached(b.backendHost.now, server.ID, true, b.backendHost)
	b.requireRecovery(serverSocket, seen, 2<<30)
}

func TestBackendsHostTellsAGatewayWhetherItHasADeniedFlow(t *testing.T) {
	h, message := newHost(t, serverHostAddress, server), server.BuildMessage()
	message.Balancers = []*sessionv1.Balancer{{Id: 1, Address: balancerSocket.Addr().AsSlice()}}
	h.apply(&sessionv1.Update{Ports: []*sessionv1.Port{message}, Versions: []uint64{tenantID, 11, 0}})
	header := buildBalancedHeader(server, 11, 0)
	header.Service.Protocol = packet.ProtocolUDP
	h.receive(header, packet.AppendUDP(nil, clientSocket, balancerSocket, nil))
	require.Len(t, h.takeDeliveries(), 1)

	// The packet is conditional if the rules let the backend open a flow to the client.
	header.OpenerPortID, header.Flags = geneve.UnknownOpener, geneve.FlagUnlessGuess
	h.receive(header, packet.AppendUDP(nil, clientSocket, balancerSocket, nil))
	require.Equal(t, server.ID, new(h.takeDatagram().header).GetPinnedPortID())

	header.Refuse()
	header.AddHop()
	h.receive(header, packet.AppendUDP(nil, clientSocket, balancerSocket, nil))
	require.Equal(t, server.ID, new(h.takeDatagram().header).GetPinnedPortID())
	h.receive(header, packet.AppendUDP(nil, netip.AddrPortFrom(client.Address, clientSocket.Port()+1), balancerSocket, nil))
	require.Equal(t, server.ID, new(h.takeDatagram().header).GetRefusingPortID())
	require.Empty(t, h.takeDeliveries())
}

// The outside has no host that could send the entry.
func TestKnownIssuePublicBackendWithoutItsEntryRepliesFromItsOwnAddress(t *testing.T) {
	h := newBackendHost(t)
	header, outsideSocket := buildBalancedHeader(server, 11, geneve.Final), netip.AddrPortFrom(outsidePeer.Address, 4000)
	header.Source, header.Flags = outsidePeer.Binding(), header.Flags|geneve.FlagForwarded
	h.receive(header, buildSegment(outsideSocket, balancerSocket, packet.TCPAck))
	require.Len(t, h.takeDeliveries(), 1)
	h.loseEntries()
	h.send(server, buildSegment(serverSocket, outsideSocket, packet.TCPAck))
	sent := exchange(h)[0].getPayload()
	knownissues.ExpectFailure(t, func(t require.TestingT) {
		require.Equal(t, buildSegment(balancerSocket, outsideSocket, packet.TCPAck), sent)
	})
}

// Without its alias, the segment reaches the guest's socket of the other connection, which acknowledges with its own numbers.
func TestKnownIssueClientsSegmentRestoresNoPortAlias(t *testing.T) {
	for _, destinations := range [][2]netip.AddrPort{{balancerSocket, serverSocket}, {serverSocket, balancerSocket}} {
		b := newBalancedPair(t)
		first, aliased := b.openConnection(destinations[0], 1<<30), b.openConnection(destinations[1], 2<<30)
		require.NotEqual(t, first, aliased)
		b.backendHost.loseEntries()
		seen := b.sendRequest(destinations[1], packet.TCPAck, 2<<30, 2<<30)
		for retransmissionCount := 0; retransmissionCount < 3 && seen == first; retransmissionCount++ {
			b.sendReply(first, packet.TCPAck, 1<<30, 1<<30)
			seen = b.sendRequest(destinations[1], packet.TCPAck, 2<<30, 2<<30)
		}
		knownissues.ExpectFailure(t, func(t require.TestingT) { require.Equal(t, aliased.Port(), seen.Port()) })
	}
}
