package core_test

import (
	"encoding/binary"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	sessionv1 "fathom.example/fathom/api/fathom/session/v1"
	"fathom.example/fathom/internal/network/netipcodec"
	"fathom.example/fathom/internal/network/packet"
)

func TestBackendOwnsTheAcknowledgementOfASYNACKThatPrecededALateHandoff(t *testing.T) {
	const sequence = 1 << 30
	for _, restarts := range []bool{false, true} {
		formerHost, h, moved := newHost(t, serverHostAddress, server), newHost(t, clientHostAddress), server
		formerHost.setBackend(server, true)
		formerHost.receive(buildBalancedHeader(server, 11, 0), packet.AppendTCP(nil, clientSocket, balancerSocket, packet.TCPSyn, nil))
		require.Len(t, formerHost.takeDeliveries(), 1)
		moved.Generation++
		h.advance(time.Second)
		h.setBackend(moved, true)
		h.SetAttached(h.now, moved.ID, true, h)
		h.advance(time.Second)

		synACK := packet.AppendTCP(nil, balancerSocket, clientSocket, packet.TCPSyn|packet.TCPAck, nil)
		binary.BigEndian.PutUint32(synACK[packet.IPv4HeaderLength+4:], sequence)
		h.send(moved, synACK)
		require.Len(t, exchange(h), 1)
		if restarts {
			h.save()
			h.restart()
		}
		formerHost.apply(&sessionv1.Update{Versions: []uint64{tenantID, 12, 0}, Departures: []*sessionv1.Departure{{
			TenantId: tenantID, PortId: server.ID, Generation: server.Generation, Version: 12,
			NewHostAddress: netipcodec.Encode(clientHostAddress), NewGeneration: moved.Generation,
		}}})
		exchange(formerHost, h)
		h.advance(time.Second)

		for expectedCount, number := range []uint32{2 * sequence, sequence + 1} {
			acknowledgement := packet.AppendTCP(nil, clientSocket, balancerSocket, packet.TCPAck, nil)
			binary.BigEndian.PutUint32(acknowledgement[packet.IPv4HeaderLength+8:], number)
			h.receive(buildBalancedHeader(moved, 11, 0), acknowledgement)
			require.Len(t, h.takeDeliveries(), expectedCount, "restarts %v, acknowledgement number %d", restarts, number)
		}
	}
}
