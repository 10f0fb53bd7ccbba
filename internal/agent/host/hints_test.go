package host_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	sessionv1 "fathom.example/fathom/api/fathom/session/v1"
	"fathom.example/fathom/internal/agent/agenttest"
	"fathom.example/fathom/internal/agent/host"
	"fathom.example/fathom/internal/session/sessiontick"
)

// hintedPort has an ID of shard 1, where the test's slice is at index 10.
var hintedPort = agenttest.Port{TenantID: tenantID, ID: 0x301, Generation: 1, Address: server.Address}

// startHostWithHints returns a host that would tolerate the silence of its frontend for an hour.
func startHostWithHints(t *testing.T) (*testCluster, *host.Host, *testSession, *testFrontend) {
	cluster := newCluster(t, 2)
	for _, frontend := range cluster.frontends {
		frontend.sendsHints.Store(true)
	}
	agent, session := startHostWithStandbyDelay(cluster, 10*time.Millisecond)
	standby := waitForStandby(cluster)
	require.Eventually(t, agent.HasHints, eventTimeout, time.Millisecond)
	require.Equal(t, session.frontend.address, *standby.primaryAddress.Load())
	cluster.sendTick(agent, sessiontick.Header{Number: 1, Interval: time.Hour}, 1, 10)
	return cluster, agent, session, standby
}

func (c *testCluster) sendHint(agent *host.Host, number uint64, hint *sessionv1.Hint) {
	content, err := hint.MarshalVT()
	require.NoError(c.t, err)
	datagram, _ := sessiontick.NewKey(tickKey).SealHint(number, content)
	_, err = c.gateway.WriteToUDPAddrPort(datagram, agent.UnderlayAddress())
	require.NoError(c.t, err)
}

func TestHintedPortWorksWithoutTheHostsFrontend(t *testing.T) {
	cluster, agent, _, _ := startHostWithHints(t)
	_, deliveries := attachRecorder(t, agent, hintedPort)
	cluster.sendHint(agent, 1, &sessionv1.Hint{Ports: []*sessionv1.HintedPort{{Port: hintedPort.BuildMessage(), Index: 11}}})
	cluster.sendFromGateway(agent, client.BuildDecidedHeader(hintedPort, 11), client.BuildUDP(1000, hintedPort, 53, 10))
	receiveEvent(t, deliveries)
}

func TestHostLeavesASilentFrontendOnEvidence(t *testing.T) {
	for name, sendEvidence := range map[string]func(*testCluster, *host.Host, *testSession){
		"missed change": func(cluster *testCluster, agent *host.Host, _ *testSession) {
			cluster.sendHint(agent, 1, &sessionv1.Hint{ChangedShard: 1, ChangedIndex: 11})
		},
		"outage": func(cluster *testCluster, agent *host.Host, session *testSession) {
			cluster.sendHint(agent, 1, &sessionv1.Hint{UnresponsiveAddress: session.frontend.address, IsOutage: true})
		},
		"packet for an unknown port": func(cluster *testCluster, agent *host.Host, _ *testSession) {
			cluster.sendFromGateway(agent, client.BuildDecidedHeader(hintedPort, 11), client.BuildUDP(1000, hintedPort, 53, 10))
		},
		"direct rule": func(cluster *testCluster, agent *host.Host, session *testSession) {
			session.applyUpdate(&sessionv1.Update{Rules: []*sessionv1.DirectRule{client.BuildRule(server, cluster.getGatewayAddress(), false)}})
			cluster.sendHint(agent, 1, &sessionv1.Hint{UnresponsiveAddress: session.frontend.address})
		},
	} {
		t.Run(name, func(t *testing.T) {
			cluster, agent, session, standby := startHostWithHints(t)
			sendEvidence(cluster, agent, session)
			session.readProbe()
			require.Same(t, standby, receiveEvent(t, cluster.sessions).frontend)
		})
	}
}

// The host needs no probe timeout here, so it may close the connection before its probe is written.
func TestHostLeavesASilentFrontendThatBlocksAWait(t *testing.T) {
	cluster, agent, session, standby := startHostWithHints(t)
	cluster.sendHint(agent, 1, &sessionv1.Hint{AwaitedAddress: session.frontend.address})
	require.Same(t, standby, receiveEvent(t, cluster.sessions).frontend)
}

func TestIdleHostWaitsOutAStallUntilItMissesAChange(t *testing.T) {
	cluster, agent, session, standby := startHostWithHints(t)
	cluster.sendHint(agent, 1, &sessionv1.Hint{UnresponsiveAddress: session.frontend.address, ChangedShard: 1, ChangedIndex: 10})
	session.readProbe()
	require.Never(t, func() bool { return len(cluster.sessions) > 0 }, 500*time.Millisecond, time.Millisecond)
	cluster.sendHint(agent, 2, &sessionv1.Hint{ChangedShard: 1, ChangedIndex: 11})
	require.Same(t, standby, receiveEvent(t, cluster.sessions).frontend)
}

// The heartbeat's timeout, after which a host leaves at any cost, is an hour too.
func TestHostLeavesForAStaleStandbyInAnOutageAlthoughItHasJustProbed(t *testing.T) {
	cluster, agent, session, standby := startHostWithHints(t)
	standby.stalenessMs.Store(60000)
	outage := &sessionv1.Hint{UnresponsiveAddress: session.frontend.address, IsOutage: true}
	cluster.sendHint(agent, 1, outage)
	session.readProbe()
	cluster.sendTick(agent, sessiontick.Header{Number: 2, Interval: time.Hour}, 1, 10) // It was in transit, and cancels the probe.
	cluster.sendHint(agent, 2, outage)
	require.Same(t, standby, receiveEvent(t, cluster.sessions).frontend)
}
