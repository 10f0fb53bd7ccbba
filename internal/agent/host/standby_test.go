package host_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	sessionv1 "fathom.example/fathom/api/fathom/session/v1"
	"fathom.example/fathom/internal/session/sessionorder"
	"fathom.example/fathom/internal/session/sessiontick"
)

// findThirdFrontend returns the frontend of a cluster of three that is neither first nor second.
func findThirdFrontend(cluster *testCluster, first, second *testFrontend) *testFrontend {
	return cluster.frontends[slices.IndexFunc(cluster.frontends, func(other *testFrontend) bool { return other != first && other != second })]
}

func TestHostReplacesAStandbyThatHasBecomeSlow(t *testing.T) {
	cluster := newCluster(t, 3)
	agent, session := startHostWithStandbyDelay(cluster, 10*time.Millisecond)
	standby := waitForStandby(cluster)
	session.applyUpdate(&sessionv1.Update{Frontends: &sessionv1.FrontendList{SlowAddresses: []string{standby.address}}})
	third := findThirdFrontend(cluster, session.frontend, standby)
	require.Eventually(t, func() bool {
		agent.CheckStandby()
		return third.probeCount.Load() > 0
	}, eventTimeout, time.Millisecond)
}

func TestHostReplacesAStandbyThatItsTicksNameAsFailed(t *testing.T) {
	cluster := newCluster(t, 3)
	agent, session := startHostWithStandbyDelay(cluster, 10*time.Millisecond)
	standby := waitForStandby(cluster)
	addresses := []string{cluster.frontends[0].address, cluster.frontends[1].address, cluster.frontends[2].address}
	session.applyUpdate(&sessionv1.Update{Frontends: &sessionv1.FrontendList{Addresses: addresses}})
	header := sessiontick.Header{Interval: time.Hour, SuspectedGateways: []uint64{sessionorder.HashAddress(standby.address)}}
	third := findThirdFrontend(cluster, session.frontend, standby)
	require.Eventually(t, func() bool {
		header.Number++
		cluster.sendTick(agent, header, 1, 10)
		return third.probeCount.Load() > 0
	}, eventTimeout, 10*time.Millisecond)
	require.EqualValues(t, 1, standby.greetings.Load())
}

func TestHostKeepsItsOnlyStandbyAndExpectsNoHintsWhileThatHasFailed(t *testing.T) {
	cluster, agent, session, standby := startHostWithHints(t)
	session.applyUpdate(&sessionv1.Update{Frontends: &sessionv1.FrontendList{Addresses: []string{session.frontend.address, standby.address}}})
	failed := []uint64{sessionorder.HashAddress(standby.address)}
	cluster.sendTick(agent, sessiontick.Header{Number: 2, Interval: time.Hour, SuspectedGateways: failed}, 1, 10)
	require.Eventually(t, func() bool { return !agent.HasHints() }, eventTimeout, time.Millisecond)
	cluster.sendTick(agent, sessiontick.Header{Number: 3, Interval: time.Hour}, 1, 10)
	require.Eventually(t, agent.HasHints, eventTimeout, time.Millisecond)
	require.EqualValues(t, 1, standby.greetings.Load())
}

func TestRedirectedHostTellsItsStandbyAtOnce(t *testing.T) {
	cluster := newCluster(t, 3)
	agent, session := startHostWithStandbyDelay(cluster, 10*time.Millisecond)
	standby := waitForStandby(cluster)
	require.Eventually(t, agent.HasStandby, eventTimeout, time.Millisecond)
	third := findThirdFrontend(cluster, session.frontend, standby)
	session.sendUpdate(&sessionv1.Update{RedirectAddress: third.address})
	slice := cluster.buildSlice(10)
	slice.Settings.StandbyDelayMs = uint32(time.Hour.Milliseconds())
	receiveEvent(t, cluster.sessions).applyUpdate(slice)
	require.Eventually(t, func() bool { return *standby.primaryAddress.Load() == third.address }, eventTimeout/2, time.Millisecond)
	require.EqualValues(t, 1, standby.greetings.Load())
}

func TestHostThatIsRedirectedToItsStandbyDialsAnotherSoon(t *testing.T) {
	const standbyDelay = 4 * time.Second
	cluster := newCluster(t, 2)
	agent, session := startHostWithStandbyDelay(cluster, 10*time.Millisecond)
	standby := waitForStandby(cluster)
	require.Eventually(t, agent.HasStandby, eventTimeout, time.Millisecond)
	session.sendUpdate(&sessionv1.Update{RedirectAddress: standby.address})
	slice := cluster.buildSlice(10)
	slice.Settings.StandbyDelayMs = uint32(standbyDelay.Milliseconds())
	next := receiveEvent(t, cluster.sessions)
	startedAt := time.Now()
	next.applyUpdate(slice)
	require.Eventually(t, func() bool { return session.frontend.probeCount.Load() > 0 }, eventTimeout, time.Millisecond)
	require.Less(t, time.Since(startedAt), 2*standbyDelay, "this is the shortest delay after a failover")
}

func TestHostTriesAnotherStandbyAfterARefusal(t *testing.T) {
	cluster := newCluster(t, 3)
	agent, session := startHostWithStandbyDelay(cluster, time.Hour)
	var others []*testFrontend
	for _, frontend := range cluster.frontends {
		if frontend != session.frontend {
			frontend.refusal.Store(&sessionv1.Refusal{Reason: sessionv1.Refusal_REASON_UNAVAILABLE})
			others = append(others, frontend)
		}
	}
	settings := cluster.buildSlice(10).Settings
	settings.StandbyDelayMs = 10
	session.applyUpdate(&sessionv1.Update{Settings: settings})
	agent.CheckStandby()
	require.Eventually(t, func() bool { return others[0].greetings.Load() > 0 && others[1].greetings.Load() > 0 }, eventTimeout, time.Millisecond)
}
