package core_test

import (
	"net/netip"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	sessionv1 "fathom.example/fathom/api/fathom/session/v1"
	"fathom.example/fathom/internal/network/geneve"
	"fathom.example/fathom/internal/network/packet"
)

func (h *testHost) removeBackend() {
	h.apply(&sessionv1.Update{Ports: []*sessionv1.Port{server.BuildMessage()}, Versions: []uint64{tenantID, 12, 0}})
}

// A host that catches up can deliver a held request at one version, and apply the backend's removal before the guest replies.
func TestReplyAfterABackendsRemovalResetsTheGuestsSocket(t *testing.T) {
	h := newHost(t, serverHostAddress)
	h.receive(buildBalancedHeader(server, 11, geneve.Pinned), buildSegment(clientSocket, balancerSocket, packet.TCPAck))
	h.setBackend(server, false)
	h.SetAttached(h.now, server.ID, true, h)
	require.Equal(t, [][]byte{buildSegment(clientSocket, serverSocket, packet.TCPAck)}, h.takeDeliveredPackets())

	reply := buildSegment(serverSocket, clientSocket, packet.TCPAck)
	h.send(server, reply)
	require.Equal(t, buildSegment(balancerSocket, clientSocket, packet.TCPAck), h.takeDatagram().getPayload())

	h.removeBackend()
	h.send(server, reply)
	require.Empty(t, exchange(h))
	require.Equal(t, [][]byte{packet.AppendTCP(nil, clientSocket, serverSocket, packet.TCPRst, nil)}, h.takeDeliveredPackets())
	require.EqualValues(t, 1, h.getCounter("dropped_no_backend"))
	h.advance(3 * time.Minute)
	require.Empty(t, h.connections.List())
}

// The port leaves its load balancer at version 12, and rejoins it at version 13. The host applies only the first of those.
func TestReplyFollowsTheVersionOfItsRequestWhileABackendIsAddedAgain(t *testing.T) {
	for replySource, isPassthrough := range map[netip.AddrPort]bool{serverSocket: false, balancerSocket: true} {
		h := newHost(t, serverHostAddress, server)
		h.setBackend(server, isPassthrough)
		for _, version := range []uint64{11, 13} {
			h.receive(buildBalancedHeader(server, version, geneve.Pinned), buildSegment(clientSocket, balancerSocket, packet.TCPAck))
		}
		require.Len(t, h.takeDeliveries(), 2)
		reply := buildSegment(replySource, clientSocket, packet.TCPAck)
		requireReply := func() {
			h.send(server, reply)
			sent := exchange(h)
			require.Len(t, sent, 1)
			require.Equal(t, buildSegment(balancerSocket, clientSocket, packet.TCPAck), sent[0].getPayload())
			require.EqualValues(t, 13, sent[0].header.GetPinVersion(), "a gateway at version 12 would drop it")
			require.Less(t, sent[0].header.Version, uint64(13), "a gateway at version 11 need not wait")
		}
		requireReply()
		h.removeBackend()
		requireReply()
		require.Empty(t, h.takeDeliveries())

		h.apply(&sessionv1.Update{Ports: []*sessionv1.Port{server.BuildMessage()}, Versions: []uint64{tenantID, 14, 0}})
		h.send(server, reply)
		require.Empty(t, exchange(h), "after a removal that follows the request")
	}
}

func TestFormerBackendsDatagramIsItsOwnOnceItCanBeNoReply(t *testing.T) {
	h, message := newHost(t, serverHostAddress, server), server.BuildMessage()
	message.Balancers = []*sessionv1.Balancer{{Id: 1, Address: balancerSocket.Addr().AsSlice()}}
	h.apply(&sessionv1.Update{Ports: []*sessionv1.Port{message}, Versions: []uint64{tenantID, 11, 0}})
	header := buildBalancedHeader(server, 11, 0)
	header.Service.Protocol = packet.ProtocolUDP
	h.receive(header, packet.AppendUDP(nil, clientSocket, balancerSocket, nil))
	h.removeBackend()
	datagram := packet.AppendUDP(nil, serverSocket, clientSocket, nil)
	for range 2 {
		h.send(server, datagram)
		require.Empty(t, exchange(h))
		h.advance(500 * time.Millisecond)
	}
	h.send(server, datagram)
	sent := exchange(h)
	require.Len(t, sent, 1)
	require.Equal(t, datagram, sent[0].getPayload())
	require.Zero(t, sent[0].header.Flags&geneve.FlagReply)
}

func TestRestartWithoutTheSavedLoadBalancerResetsNoSocket(t *testing.T) {
	h := newHost(t, serverHostAddress, server)
	h.save()
	h.setBackend(server, false)
	h.receive(buildBalancedHeader(server, 11, geneve.Pinned), buildSegment(clientSocket, balancerSocket, packet.TCPAck))
	h.takeDeliveries()
	h.restart()
	h.send(server, buildSegment(serverSocket, clientSocket, packet.TCPAck))
	require.Equal(t, buildSegment(balancerSocket, clientSocket, packet.TCPAck), h.takeDatagram().getPayload())
	require.Empty(t, h.takeDeliveries())
}

func TestEntryOfRelease5IsRewrittenByThePortsLoadBalancers(t *testing.T) {
	h := newBackendHost(t)
	h.save()
	h.receive(buildBalancedHeader(server, 11, geneve.Pinned), buildSegment(clientSocket, balancerSocket, packet.TCPAck))
	for _, saved := range h.connections.List() {
		saved.Record[1] &^= 0x80
		h.connections.Write(saved)
	}
	h.restart()
	h.send(server, buildSegment(serverSocket, clientSocket, packet.TCPAck))
	require.Equal(t, buildSegment(balancerSocket, clientSocket, packet.TCPAck), h.takeDatagram().getPayload())
}
