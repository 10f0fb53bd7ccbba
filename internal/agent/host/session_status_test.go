package host_test

import (
	"context"
	"net"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	sessionv1 "fathom.example/fathom/api/fathom/session/v1"
	"fathom.example/fathom/internal/agent/host"
	"fathom.example/fathom/internal/network/auth"
)

func TestSilentFrontendIsNoSessionUntilItAnswersAgain(t *testing.T) {
	t.Parallel()
	cluster := newCluster(t, 1)
	agent := cluster.newHost(host.Observer{})
	session := cluster.startHost(agent, client)
	expected := host.SessionStatus{Frontend: session.frontend.address}
	hasSession := func() bool { return agent.GetSessionStatus() == expected }
	require.Eventually(t, hasSession, eventTimeout, time.Millisecond)

	session.frontend.isPaused.Store(true)
	session.sendUpdate(&sessionv1.Update{Settings: &sessionv1.Settings{SilenceTimeoutMs: 100}})
	require.Eventually(t, func() bool { return agent.GetSessionStatus().Err != nil }, eventTimeout, time.Millisecond)
	status := agent.GetSessionStatus()
	require.ErrorContains(t, status.Err, session.frontend.address+" does not answer")
	require.Empty(t, status.Frontend)
	require.True(t, status.IsUnresponsive)

	session.sendUpdate(&sessionv1.Update{Settings: cluster.buildSlice(10).Settings})
	require.Eventually(t, hasSession, eventTimeout, time.Millisecond)
}

func TestSessionStatusNamesTheFrontendAndTheDialError(t *testing.T) {
	t.Parallel()
	cluster := newCluster(t, 0)
	agent, err := cluster.runtime.NewHost(host.Config{
		Credentials: cluster.issueCredentials(auth.RoleHost, "256"), UnderlayAddress: anyLoopbackPort, Frontends: []string{"192.0.2.1:1"},
		Dial: func(context.Context, string) (net.Conn, error) { return nil, syscall.ENETUNREACH },
	})
	require.NoError(t, err)
	require.NoError(t, agent.Start())
	require.EventuallyWithT(t, func(t *assert.CollectT) {
		require.EqualError(t, agent.GetSessionStatus().Err, "frontend 192.0.2.1:1: unreachable: network is unreachable")
	}, eventTimeout, time.Millisecond)
}

func TestRedirectsAndRestartsOfFrontendsAreNoOverload(t *testing.T) {
	t.Parallel()
	cluster := newCluster(t, 2)
	agent := cluster.newHost(host.Observer{})
	replaceSession := func(end func()) (next *testSession) {
		end()
		next = receiveEvent(t, cluster.sessions)
		next.applyUpdate(cluster.buildSlice(10))
		require.False(t, agent.IsOverloadSuspected())
		return next
	}
	for _, frontend := range cluster.frontends {
		frontend.startTimeUs.Store(1)
	}
	session := cluster.startHost(agent)
	for range 4 {
		other := cluster.frontends[1-slices.Index(cluster.frontends, session.frontend)]
		session = replaceSession(func() { session.sendUpdate(&sessionv1.Update{RedirectAddress: other.address}) })
	}
	for range 4 {
		session.frontend.startTimeUs.Add(1)
		session = replaceSession(func() { session.Close() })
	}
}
