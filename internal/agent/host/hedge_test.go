package host_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	sessionv1 "fathom.example/fathom/api/fathom/session/v1"
	"fathom.example/fathom/internal/agent/host"
	"fathom.example/fathom/internal/session/sessiontick"
)

// startHostWithStandbyDelay returns a host that would leave a silent frontend as a last resort only after an hour.
func startHostWithStandbyDelay(cluster *testCluster, delay time.Duration) (*host.Host, *testSession) {
	agent := cluster.newHost(host.Observer{})
	session := cluster.startHost(agent, client)
	settings := cluster.buildSlice(10).Settings
	settings.StandbyDelayMs = uint32(delay.Milliseconds())
	settings.MaxStalenessMs = 400
	session.applyUpdate(&sessionv1.Update{Settings: settings})
	return agent, session
}

func waitForStandby(cluster *testCluster) *testFrontend {
	var standby *testFrontend
	require.Eventually(cluster.t, func() bool {
		for _, standby = range cluster.frontends {
			if standby.probeCount.Load() > 0 {
				return true
			}
		}
		return false
	}, eventTimeout, time.Millisecond)
	return standby
}

func TestHostLeavesSilentFrontendWhoseStandbyIsSilentToo(t *testing.T) {
	cluster := newCluster(t, 3)
	agent, session := startHostWithStandbyDelay(cluster, 10*time.Millisecond)
	standby := waitForStandby(cluster)
	cluster.sendTick(agent, sessiontick.Header{Number: 1, Interval: time.Millisecond}, 1, 11)
	session.readProbe()
	standby.probeMutex.Lock()
	defer standby.probeMutex.Unlock()
	require.NotSame(t, session.frontend, receiveEvent(t, cluster.sessions).frontend)
}

func TestHostLeavesSilentFrontendBeforeItHasAStandby(t *testing.T) {
	cluster := newCluster(t, 2)
	agent, session := startHostWithStandbyDelay(cluster, eventTimeout+time.Second)
	cluster.sendTick(agent, sessiontick.Header{Number: 1, Interval: time.Millisecond}, 1, 11)
	require.NotSame(t, session.frontend, receiveEvent(t, cluster.sessions).frontend)
}

func TestSilenceCausesNoEarlyHandshakeOnLaggingOrFullFrontends(t *testing.T) {
	for stalenessMs, standbyDelay := range map[uint32]time.Duration{400: 8 * time.Second, 0: 0} {
		cluster := newCluster(t, 2)
		// The first settings schedule the dial of a standby, which is not the handshake that this test excludes.
		agent, session := startHostWithStandbyDelay(cluster, 1000*time.Hour)
		settings := cluster.buildSlice(10).Settings
		settings.StandbyDelayMs, settings.MaxStalenessMs = uint32(standbyDelay.Milliseconds()), 400
		session.applyUpdate(&sessionv1.Update{Settings: settings})
		cluster.sendTick(agent, sessiontick.Header{Number: 1, Interval: time.Millisecond, StalenessMs: stalenessMs}, 1, 11)
		hasDialed := func() bool { return cluster.frontends[0].greetings.Load()+cluster.frontends[1].greetings.Load() > 1 }
		require.Never(t, hasDialed, 1200*time.Millisecond, 10*time.Millisecond)
	}
}

// cutOffStalenessMs is above the limit of 400 ms, which is all that a frontend reports of lag from load.
const cutOffStalenessMs = 450

func TestHostLeavesCutOffFrontendWhoseStandbyIsCutOffToo(t *testing.T) {
	cluster := newCluster(t, 3)
	_, session := startHostWithStandbyDelay(cluster, 10*time.Millisecond)
	standby := waitForStandby(cluster)
	standby.stalenessMs.Store(cutOffStalenessMs)
	session.frontend.stalenessMs.Store(cutOffStalenessMs)
	session.sendUpdate(&sessionv1.Update{StalenessMs: cutOffStalenessMs})
	require.Zero(t, receiveEvent(t, cluster.sessions).frontend.stalenessMs.Load())
}

// A frontend that receives nothing reports that it is stale before it falls silent.
func TestHostProbesCutOffFrontendThatFallsSilent(t *testing.T) {
	cluster := newCluster(t, 1)
	agent, session := startHostWithStandbyDelay(cluster, eventTimeout+time.Second)
	session.frontend.stalenessMs.Store(cutOffStalenessMs)
	cluster.sendTick(agent, sessiontick.Header{Number: 1, Interval: time.Millisecond, StalenessMs: cutOffStalenessMs}, 1, 11)
	session.readProbe()
}
