package core_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	sessionv1 "fathom.example/fathom/api/fathom/session/v1"
	"fathom.example/fathom/internal/network/geneve"
	"fathom.example/fathom/internal/network/packet"
)

// A host that catches up can deliver a held request at one version, and apply the backend's removal before the guest replies.
func TestReplyAfterABackendsRemovalHasThePortsOwnAddress(t *testing.T) {
	h := newHost(t, serverHostAddress)
	h.receive(buildBalancedHeader(server, 11, geneve.Pinned), buildSegment(clientSocket, balancerSocket, packet.TCPAck))
	h.setBackend(server, false)
	h.SetAttached(h.now, server.ID, true, h)
	require.Equal(t, [][]byte{buildSegment(clientSocket, serverSocket, packet.TCPAck)}, h.takeDeliveredPackets())

	reply := buildSegment(serverSocket, clientSocket, packet.TCPAck)
	h.send(server, reply)
	require.Equal(t, buildSegment(balancerSocket, clientSocket, packet.TCPAck), h.takeDatagram().getPayload())

	h.apply(&sessionv1.Update{Ports: []*sessionv1.Port{server.BuildMessage()}, Versions: []uint64{tenantID, 12, 0}})
	h.send(server, reply)
	sent := h.takeDatagram()
	require.Equal(t, reply, sent.getPayload())
	require.Equal(t, uint64(12), sent.header.Version)
	require.Zero(t, sent.header.Flags&geneve.FlagDirect, "a gateway must decide the packet")
}
