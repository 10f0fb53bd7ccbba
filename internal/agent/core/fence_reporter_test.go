package core_test

import (
	"net/netip"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	sessionv1 "fathom.example/fathom/api/fathom/session/v1"
	"fathom.example/fathom/internal/agent/agenttest"
	"fathom.example/fathom/internal/agent/core"
	"fathom.example/fathom/internal/network/geneve"
	"fathom.example/fathom/internal/network/packet"
)

func TestFencedHostUsesOnlyTheGatewayThatKnowsItsFence(t *testing.T) {
	host := newHost(t, serverHostAddress)
	host.Machine = core.NewMachine(core.Config{HostID: 1 << 8})
	host.startSession(agenttest.BuildSlice(startVersion, gateways, client, server))
	host.SetAttached(host.now, server.ID, true, host)
	host.advance(time.Minute)
	host.send(client, request)
	decided := host.takeDatagram().header
	decided.Flags, decided.Destination = geneve.FlagDecided, geneve.Binding{PortID: server.ID, Generation: uint64(server.Generation)}
	host.receive(decided, request)
	require.Len(t, host.takeDeliveries(), 1)
	queries := host.takeDatagrams()
	require.Len(t, queries, 3, "a host without direct rules asks too")

	answer := queries[1].header
	answer.Control = geneve.ControlFenceAnswer
	host.ReceiveDatagram(host.now, packet.Datagram{Data: agenttest.Seal(1, answer, nil), Source: queries[1].destination}, host)
	host.receive(decided, request)
	require.Empty(t, host.takeDeliveries())
	for sourcePort := range uint16(16) {
		host.send(client, client.BuildUDP(1000+sourcePort, server, 53, 0))
	}
	packetCounts := map[netip.AddrPort]int{}
	for _, sent := range host.takeDatagrams() {
		if sent.header.Control == geneve.ControlNone {
			packetCounts[sent.destination]++
		}
	}
	require.Equal(t, map[netip.AddrPort]int{queries[1].destination: 1 + 16}, packetCounts)
}

// receiveFenceAnswer passes the second gateway's answer that hostID is fenced.
func (h cutOffHost) receiveFenceAnswer(hostID uint64) {
	answer := geneve.Header{Control: geneve.ControlFenceAnswer, Version: hostID}
	h.ReceiveDatagram(h.now, packet.Datagram{Data: agenttest.Seal(1, answer, nil), Source: gateways[1]}, h)
}

func TestOnlyAnAuthenticAnswerFencesAHostUntilItHasAFrontend(t *testing.T) {
	const hostID = 1 << 8
	host := newCutOffHost(t)
	host.receiveFenceAnswer(2 * hostID)
	require.True(t, host.receivePacket(false), "the answer names another host")

	forged := agenttest.Seal(1, geneve.Header{Control: geneve.ControlFenceAnswer, Version: hostID}, nil)
	forged[len(forged)-1]++
	host.ReceiveDatagram(host.now, packet.Datagram{Data: forged, Source: gateways[1]}, host)
	require.True(t, host.receivePacket(false), "the answer has an invalid tag")

	host.receiveFenceAnswer(hostID)
	require.False(t, host.receivePacket(false))

	host.apply(&sessionv1.Update{Settings: &sessionv1.Settings{SilenceTimeoutMs: 1000}})
	require.True(t, host.receivePacket(false), "a current frontend has not refused the host")
	host.receiveFenceAnswer(hostID)
	require.True(t, host.receivePacket(false), "a current frontend outranks a gateway")
}
