package core_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	sessionv1 "fathom.example/fathom/api/fathom/session/v1"
	"fathom.example/fathom/internal/agent/agenttest"
	"fathom.example/fathom/internal/network/geneve"
)

func TestSparseFlowsLoseNothingWhenAGatewayFailsWithTheFrontend(t *testing.T) {
	host := newHost(t, clientHostAddress, client)
	pool := agenttest.BuildGatewayPool(gateways...)
	pool.CheckIntervalMs = uint32(time.Hour.Milliseconds()) * 24
	host.apply(&sessionv1.Update{Gateways: pool, Settings: &sessionv1.Settings{SilenceTimeoutMs: uint32(time.Hour.Milliseconds())}})
	runFlowsAtInterval(host, time.Second, 10*time.Second)

	host.advance(time.Second)
	host.HandleFrontendSilence(host.now)
	lostCount := 0
	for sourcePort := range uint16(20) {
		host.send(client, client.BuildUDP(sourcePort, server, 53, 0))
		forwardedCount := 0
		for range 100 {
			for _, datagram := range host.takeDatagrams() {
				isData := datagram.header.Control == geneve.ControlNone
				if datagram.destination != gateways[0] {
					host.receiveGatewayReply(datagram)
				}
				if isData && datagram.destination == gateways[0] {
					lostCount++
				} else if isData {
					forwardedCount++
				}
			}
			host.advance(10 * time.Millisecond)
		}
		require.Equal(t, 1, forwardedCount, "source port %d", sourcePort)
	}
	require.Equal(t, 1, lostCount)
}
