package core_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	sessionv1 "fathom.example/fathom/api/fathom/session/v1"
	"fathom.example/fathom/internal/network/packet"
)

func TestPacketOutsideCoverageUsesGatewayAndIsReported(t *testing.T) {
	const ntp = uint32(packet.ProtocolUDP)<<16 | 123
	clientHost, serverHost := newOffloadedPair(t)
	rule := server.BuildRule(client, clientHostAddress, false)
	rule.Coverage = []uint32{0, ntp, 1}
	serverHost.applyRules(rule)
	serverHost.takeReport()
	clientHost.send(client, request)
	require.Empty(t, exchange(clientHost, serverHost))

	clientHost.send(client, client.BuildUDP(40000, server, 123, 0))
	require.Len(t, exchange(clientHost, serverHost), 1)
	flows := serverHost.takeReport().Flows
	require.Len(t, flows, 1)
	require.Equal(t, sessionv1.FlowReport_KIND_UNCOVERED, flows[0].Kind)
	require.Equal(t, ntp, flows[0].Service)
}
