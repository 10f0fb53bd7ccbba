package host_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	sessionv1 "fathom.example/fathom/api/fathom/session/v1"
	"fathom.example/fathom/internal/agent/agenttest"
	"fathom.example/fathom/internal/agent/host"
	"fathom.example/fathom/internal/network/geneve"
	"fathom.example/fathom/internal/session/sessiontick"
)

func TestHostWithSlowGatewayAnswersWaitsLongerForItsFrontend(t *testing.T) {
	cluster, agent, _, standby := startHostWithHints(t)
	_, err := cluster.gateway.Read(make([]byte, geneve.MaxDatagramLength)) // This is the receipt of the tick.
	require.NoError(t, err)
	endpoint, _ := attachRecorder(t, agent, client)
	require.Eventually(t, func() bool {
		endpoint.Send([][]byte{client.BuildUDP(1000, server, 53, 10)})
		answer := cluster.receiveAtGateway()
		time.Sleep(250 * time.Millisecond)
		answer.Control = geneve.ControlGatewayReply
		_, err := cluster.gateway.WriteToUDPAddrPort(agenttest.Seal(1, answer, nil), agent.UnderlayAddress())
		return err == nil && agent.GetProbeTimeout() == time.Second
	}, eventTimeout, time.Millisecond)

	startedAt := time.Now()
	cluster.sendHint(agent, 1, &sessionv1.Hint{ChangedShard: 1, ChangedIndex: 11})
	require.Same(t, standby, receiveEvent(t, cluster.sessions).frontend)
	require.GreaterOrEqual(t, time.Since(startedAt), time.Second)
}

func TestSlowStandbyGivesTheSilentFrontendMoreTime(t *testing.T) {
	const answerTime = 200 * time.Millisecond
	cluster, agent, _, standby := startHostWithHints(t)
	probeCount := standby.probeCount.Load()
	standby.probeMutex.Lock()
	cluster.sendHint(agent, 1, &sessionv1.Hint{ChangedShard: 1, ChangedIndex: 11})
	require.Eventually(t, func() bool { return standby.probeCount.Load() > probeCount }, eventTimeout, time.Millisecond)
	time.Sleep(answerTime)
	answeredAt := time.Now()
	standby.probeMutex.Unlock()
	receiveEvent(t, cluster.sessions)
	require.GreaterOrEqual(t, time.Since(answeredAt), answerTime)
}

// reportReceiptDelay tells a host of startHostWithHints that its round trip is long.
func (c *testCluster) reportReceiptDelay(agent *host.Host, delay time.Duration) {
	var sealer sessiontick.Sealer
	sealer.Start(&sessiontick.Header{Number: 2, Interval: time.Hour})
	sealer.Add(agent.UnderlayAddress(), sessiontick.NewKey(tickKey), sessiontick.Part{Sequence: 1, ReceiptDelay: delay})
	_, err := c.gateway.WriteToUDPAddrPort(sealer.Finish(nil, 0, nil), agent.UnderlayAddress())
	require.NoError(c.t, err)
	require.Eventually(c.t, func() bool { return agent.GetProbeTimeout() >= time.Second }, eventTimeout, time.Millisecond)
}

func TestSlowHostFailsOverInAnOutageWithoutALongProbeOrAHandshake(t *testing.T) {
	cluster, agent, session, standby := startHostWithHints(t)
	cluster.reportReceiptDelay(agent, time.Hour)
	probeCount := standby.probeCount.Load()
	standby.probeMutex.Lock()
	cluster.sendHint(agent, 1, &sessionv1.Hint{UnresponsiveAddress: session.frontend.address, IsOutage: true})
	require.Eventually(t, func() bool { return standby.probeCount.Load() > probeCount }, eventTimeout, time.Millisecond)
	time.Sleep(1200 * time.Millisecond) // This exceeds the timeout of a host with short round trips.
	standby.probeMutex.Unlock()
	require.Same(t, standby, receiveEvent(t, cluster.sessions).frontend)
	require.EqualValues(t, 1, standby.greetings.Load())
}
