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

// The sender has no frontend either, so it keeps its rule.
func TestHostThatAGatewayReportsAsFencedDeliversNoDirectPacket(t *testing.T) {
	clientHost, serverHost := newHost(t, clientHostAddress, client), newHost(t, serverHostAddress)
	serverHost.Machine = core.NewMachine(core.Config{HostID: 1 << 8})
	serverHost.startSession(agenttest.BuildSlice(startVersion, gateways, server))
	serverHost.SetAttached(serverHost.now, server.ID, true, serverHost)
	serverHost.applyRules(server.BuildRule(client, clientHostAddress, false))
	serverHost.advance(5 * time.Second)
	sent := serverHost.takeDatagrams()
	queryIndex := slices.IndexFunc(sent, func(datagram sentDatagram) bool { return datagram.header.Control == geneve.ControlFenceQuery })
	require.NotEqual(t, -1, queryIndex)

	clientHost.applyRules(client.BuildRule(server, serverHostAddress, true))
	exchange(clientHost, serverHost)
	clientHost.send(client, request)
	exchange(clientHost, serverHost)
	require.Len(t, serverHost.takeDeliveries(), 1)

	serverHost.ReceiveDatagram(serverHost.now, packet.Datagram{Data: sent[queryIndex].getPayload(), Source: gateways[0]}, serverHost)
	clientHost.send(client, request)
	exchange(clientHost, serverHost)
	require.Empty(t, serverHost.takeDeliveries())
}
