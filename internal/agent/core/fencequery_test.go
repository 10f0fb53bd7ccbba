package core_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"fathom.example/fathom/internal/agent/agenttest"
	"fathom.example/fathom/internal/agent/core"
	"fathom.example/fathom/internal/network/geneve"
	"fathom.example/fathom/internal/network/packet"
)

// collectFenceQueryBody passes the host's probes of 10 s to answerProbe, and returns the body of its last fence query.
func (h *testHost) collectFenceQueryBody(answerProbe func(sentDatagram)) (body []byte) {
	for range 1000 {
		h.advance(10 * time.Millisecond)
		for _, sent := range h.takeDatagrams() {
			if sent.header.Control == geneve.ControlGatewayProbe {
				answerProbe(sent)
			}
			if sent.header.Control == geneve.ControlFenceQuery {
				body = sent.getPayload()
			}
		}
	}
	require.NotNil(h.t, body)
	return body
}

// The sender has no frontend either, so it keeps its rule.
func TestHostThatAGatewayReportsAsFencedDeliversNoDirectPacket(t *testing.T) {
	clientHost, serverHost, answer := newPairWithCutOffServer(t)
	serverHost.ReceiveDatagram(serverHost.now, answer, serverHost)
	clientHost.send(client, request)
	exchange(clientHost, serverHost)
	require.Empty(t, serverHost.takeDeliveries())
}

func TestHostWithAWorkingGatewayNeitherSendsNorAcceptsItsOwnFenceAnswer(t *testing.T) {
	clientHost, serverHost, answer := newPairWithCutOffServer(t)
	require.Empty(t, serverHost.collectFenceQueryBody(serverHost.receiveGatewayReply))
	serverHost.ReceiveDatagram(serverHost.now, answer, serverHost)
	clientHost.send(client, request)
	exchange(clientHost, serverHost)
	require.Len(t, serverHost.takeDeliveries(), 1)
}

// newPairWithCutOffServer returns hosts with a direct path, and the answer in a query of serverHost, which no server answers.
func newPairWithCutOffServer(t *testing.T) (clientHost, serverHost *testHost, answer packet.Datagram) {
	clientHost, serverHost = newHost(t, clientHostAddress, client), newHost(t, serverHostAddress)
	serverHost.Machine = core.NewMachine(core.Config{HostID: 1 << 8})
	slice := agenttest.BuildSlice(startVersion, gateways, server)
	slice.Gateways.CheckIntervalMs = 250
	serverHost.startSession(slice)
	serverHost.SetAttached(serverHost.now, server.ID, true, serverHost)
	serverHost.applyRules(server.BuildRule(client, clientHostAddress, false))
	answer = packet.Datagram{Data: serverHost.collectFenceQueryBody(func(sentDatagram) {}), Source: gateways[0]}
	require.NotEmpty(t, answer.Data)

	clientHost.applyRules(client.BuildRule(server, serverHostAddress, true))
	exchange(clientHost, serverHost)
	clientHost.send(client, request)
	exchange(clientHost, serverHost)
	require.Len(t, serverHost.takeDeliveries(), 1)
	return clientHost, serverHost, answer
}
