package core_test

import (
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
