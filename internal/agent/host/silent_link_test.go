package host_test

import (
	"errors"
	"net"
	"syscall"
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

// measureRoundTrip gives a host of startHostWithHints its first answer of a gateway.
func measureRoundTrip(t *testing.T, cluster *testCluster, agent *host.Host) {
	_, err := cluster.gateway.Read(make([]byte, geneve.MaxDatagramLength)) // This is the receipt of the tick.
	require.NoError(t, err)
	endpoint, _ := attachRecorder(t, agent, client)
	endpoint.Send([][]byte{client.BuildUDP(1000, server, 53, 10)})
	cluster.answerAsGateway(agent, cluster.receiveAtGateway())
	require.Eventually(t, func() bool { return agent.GetOwnRoundTrip() != 0 }, eventTimeout, time.Millisecond)
}

func TestHostLeavesItsSilentFrontendOnlyAfterAGatewayHasAnswered(t *testing.T) {
	cluster, agent, _, standby := startHostWithHints(t)
	measureRoundTrip(t, cluster, agent)

	probeCount := standby.probeCount.Load()
	cluster.sendTick(agent, sessiontick.Header{Number: 2, Interval: time.Millisecond}, 1, 11)
	require.Never(t, func() bool { return standby.probeCount.Load() > probeCount }, 2*time.Second, 10*time.Millisecond)

	go func() {
		buffer := make([]byte, geneve.MaxDatagramLength)
		for length, err := cluster.gateway.Read(buffer); err == nil; length, err = cluster.gateway.Read(buffer) {
			var request geneve.Header
			if request.Decode(buffer[:length]) == nil && request.Control == geneve.ControlGatewayProbe {
				cluster.answerAsGateway(agent, request)
			}
		}
	}()
	require.Same(t, standby, receiveEvent(t, cluster.sessions).frontend)
}

func TestHostWithoutGatewaysProbesItsLinkThroughAnotherFrontend(t *testing.T) {
	cluster, agent, _, standby := startHostWithHints(t)
	socket, err := net.ListenPacket("udp", standby.address)
	for errors.Is(err, syscall.EADDRINUSE) { // The kernel has reserved only the TCP port.
		cluster, agent, _, standby = startHostWithHints(t)
		socket, err = net.ListenPacket("udp", standby.address)
	}
	require.NoError(t, err)
	defer socket.Close()
	measureRoundTrip(t, cluster, agent)
	require.NoError(t, socket.SetReadDeadline(time.Now().Add(eventTimeout)))

	cluster.sendTick(agent, sessiontick.Header{Number: 2, Interval: time.Millisecond}, 1, 11)
	buffer := make([]byte, geneve.MaxDatagramLength)
	length, source, err := socket.ReadFrom(buffer)
	require.NoError(t, err)
	require.Equal(t, agent.UnderlayAddress().String(), source.String())
	answer := sessiontick.BuildLinkAnswer(buffer[:length])
	require.NotNil(t, answer)
	_, err = socket.WriteTo(answer, source)
	require.NoError(t, err)
	require.Same(t, standby, receiveEvent(t, cluster.sessions).frontend)
}
