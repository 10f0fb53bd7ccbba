package host_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"fathom.example/fathom/internal/agent/agenttest"
	"fathom.example/fathom/internal/agent/host"
	"fathom.example/fathom/internal/network/geneve"
	"fathom.example/fathom/internal/session/sessiontick"
)

func (c *testCluster) answerAsGateway(agent *host.Host, request geneve.Header) {
	request.Control = geneve.ControlGatewayReply
	_, _ = c.gateway.WriteToUDPAddrPort(agenttest.Seal(1, request, nil), agent.UnderlayAddress()) // The test may have ended.
}

func TestHostLeavesItsSilentFrontendOnlyAfterAGatewayHasAnswered(t *testing.T) {
	cluster, agent, _, standby := startHostWithHints(t)
	buffer := make([]byte, geneve.MaxDatagramLength)
	_, err := cluster.gateway.Read(buffer) // This is the receipt of the tick.
	require.NoError(t, err)
	endpoint, _ := attachRecorder(t, agent, client)
	endpoint.Send([][]byte{client.BuildUDP(1000, server, 53, 10)})
	cluster.answerAsGateway(agent, cluster.receiveAtGateway())
	require.Eventually(t, func() bool { return agent.GetOwnRoundTrip() != 0 }, eventTimeout, time.Millisecond)

	probeCount := standby.probeCount.Load()
	cluster.sendTick(agent, sessiontick.Header{Number: 2, Interval: time.Millisecond}, 1, 11)
	require.Never(t, func() bool { return standby.probeCount.Load() > probeCount }, 2*time.Second, 10*time.Millisecond)

	go func() {
		for length, err := cluster.gateway.Read(buffer); err == nil; length, err = cluster.gateway.Read(buffer) {
			var request geneve.Header
			if request.Decode(buffer[:length]) == nil && request.Control == geneve.ControlGatewayProbe {
				cluster.answerAsGateway(agent, request)
			}
		}
	}()
	require.Same(t, standby, receiveEvent(t, cluster.sessions).frontend)
}
