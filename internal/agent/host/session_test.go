package host_test

import (
	"net"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	sessionv1 "fathom.example/fathom/api/fathom/session/v1"
	"fathom.example/fathom/internal/agent/host"
	"fathom.example/fathom/internal/network/auth"
	"fathom.example/fathom/internal/network/geneve"
	"fathom.example/fathom/internal/session/sessiontick"
)

func TestHostMovesToAnotherFrontend(t *testing.T) {
	for name, disturb := range map[string]func(session *testSession){
		"closed": func(session *testSession) { session.Close() },
		"silent": func(session *testSession) {
			session.sendUpdate(&sessionv1.Update{Settings: &sessionv1.Settings{SilenceTimeoutMs: 100}})
		},
		"stale":          func(session *testSession) { session.sendUpdate(&sessionv1.Update{StalenessMs: 60000}) },
		"invalid update": func(session *testSession) { session.sendUpdate(&sessionv1.Update{Sequence: 99}) },
		"refused": func(session *testSession) {
			require.NoError(t, session.WriteMessage(&sessionv1.FrontendMessage{Refusal: &sessionv1.Refusal{}}))
		},
	} {
		t.Run(name, func(t *testing.T) {
			cluster := newCluster(t, 2)
			first := cluster.startHost(cluster.newHost(host.Observer{}), client)
			disturb(first)
			second := receiveEvent(t, cluster.sessions)
			require.NotEqual(t, first.frontend.address, second.frontend.address)
			require.False(t, second.hello.Restarted)
			require.Equal(t, []uint64{1, 10}, second.hello.Indexes)
			require.Equal(t, []uint64{tenantID, 10}, second.hello.Report.Versions)
		})
	}
}

func TestHostKeepsStaleFrontendUntilAnotherIsFresh(t *testing.T) {
	cluster := newCluster(t, 2)
	first := cluster.startHost(cluster.newHost(host.Observer{}), client)
	other := cluster.frontends[0]
	if other == first.frontend {
		other = cluster.frontends[1]
	}
	first.frontend.stalenessMs.Store(60000)
	other.stalenessMs.Store(60000)
	first.sendUpdate(&sessionv1.Update{StalenessMs: 60000})
	require.Eventually(t, func() bool { return other.greetings.Load() > 0 }, eventTimeout, time.Millisecond)
	first.applyUpdate(&sessionv1.Update{StalenessMs: 60000, Versions: []uint64{tenantID, 11, 0}})
	require.Empty(t, cluster.sessions)
	other.stalenessMs.Store(0)
	require.Same(t, other, receiveEvent(t, cluster.sessions).frontend)
}

func TestHostFollowsRedirectOnlyToWorkingFrontend(t *testing.T) {
	cluster := newCluster(t, 3)
	session := cluster.startHost(cluster.newHost(host.Observer{}), client)
	for _, target := range cluster.frontends {
		session.sendUpdate(&sessionv1.Update{RedirectAddress: target.address})
		session = receiveEvent(t, cluster.sessions)
		require.Same(t, target, session.frontend)
		session.applyUpdate(cluster.buildSlice(10, client))
	}
	broken, err := net.Listen("tcp", anyLoopbackPort.String())
	require.NoError(t, err)
	defer broken.Close()
	session.sendUpdate(&sessionv1.Update{RedirectAddress: broken.Addr().String()})
	conn, err := broken.Accept()
	require.NoError(t, err)
	require.NoError(t, conn.Close())
	require.Equal(t, []uint64{tenantID, 11}, session.applyUpdate(&sessionv1.Update{Versions: []uint64{tenantID, 11, 0}}).Versions)
}

func TestHostSkipsPausedFrontendAndUsesLearnedOne(t *testing.T) {
	cluster := newCluster(t, 1)
	paused, err := net.Listen("tcp", anyLoopbackPort.String()) // The kernel accepts connections that nobody serves.
	require.NoError(t, err)
	defer paused.Close()
	config := host.Config{
		Credentials: cluster.issueCredentials(auth.RoleHost, "256"), UnderlayAddress: anyLoopbackPort,
		Frontends: []string{cluster.frontends[0].address},
	}
	host, err := cluster.runtime.NewHost(config)
	require.NoError(t, err)
	session := cluster.startHost(host, client)
	session.applyUpdate(&sessionv1.Update{Frontends: &sessionv1.FrontendList{Addresses: []string{paused.Addr().String()}}})
	session.Close()
	attempt, err := paused.Accept()
	require.NoError(t, err)
	defer attempt.Close()
	require.Same(t, cluster.frontends[0], receiveEvent(t, cluster.sessions).frontend)

	_, err = cluster.runtime.NewHost(config)
	require.ErrorContains(t, err, "host 256 already exists")
}

func TestAllHostsReconnectAndSpreadOverFrontends(t *testing.T) {
	const hostCount = 200
	cluster := newCluster(t, 4)
	for range hostCount {
		require.NoError(t, cluster.newHost(host.Observer{}).Start())
	}
	for range 2 {
		byHost := map[string]*testSession{}
		for len(byHost) < hostCount {
			session := receiveEvent(t, cluster.sessions)
			// A host leaves a frontend that is silent while it waits for the disks of other hosts.
			session.sendNumberedUpdate(cluster.buildSlice(10, client))
			byHost[session.Peer.Name] = session
		}
		sessionCounts := map[string]int{}
		for _, session := range byHost {
			session.readAcknowledgement()
		}
		for _, session := range byHost {
			sessionCounts[session.frontend.address]++
			session.Close()
		}
		for _, frontend := range cluster.frontends {
			require.Greater(t, sessionCounts[frontend.address], hostCount/16)
		}
	}
}

// sendTick sends a version of tenantID from the gateway's socket, and returns the receipt that the host must answer with.
func (c *testCluster) sendTick(host *host.Host, header sessiontick.Header, sequence, version uint64) []byte {
	var sealer sessiontick.Sealer
	sealer.Start(&header)
	part := sessiontick.Part{Sequence: sequence, Versions: []uint64{tenantID, version}}
	token, _ := sealer.Add(host.UnderlayAddress(), sessiontick.NewKey(tickKey), part)
	_, err := c.gateway.WriteToUDPAddrPort(sealer.Finish(nil, 0, nil), host.UnderlayAddress())
	require.NoError(c.t, err)
	return sessiontick.AppendReceipts(nil, header.Number, sessiontick.Receipt{Token: token})
}

func TestTickAndReceiptTravelAsDatagrams(t *testing.T) {
	cluster := newCluster(t, 1)
	host := cluster.newHost(host.Observer{})
	session := cluster.startHost(host, client)
	require.True(t, session.hello.AcceptsTicks)
	cluster.sendTick(host, sessiontick.Header{Number: 1, Interval: time.Hour}, 3, 99)
	expected := cluster.sendTick(host, sessiontick.Header{Number: 2, Interval: time.Hour}, 1, 11)
	buffer := make([]byte, 1500)
	require.NoError(t, cluster.gateway.SetReadDeadline(time.Now().Add(eventTimeout)))
	length, err := cluster.gateway.Read(buffer)
	require.NoError(t, err)
	require.Equal(t, expected, buffer[:length])

	repeated := session.applyUpdate(&sessionv1.Update{Versions: []uint64{tenantID, 11, 0}})
	require.Equal(t, []uint64{tenantID, 11}, repeated.Versions, "the frontend may have missed the receipt")

	raised := session.applyUpdate(&sessionv1.Update{Versions: []uint64{tenantID, 11, 0}})
	require.Equal(t, []uint64{tenantID, 99}, raised.Versions, "the first tick waited for update 3")
}

func TestShortSessionsIncreaseRetryDelay(t *testing.T) {
	cluster := newCluster(t, 1)
	session := cluster.startHost(cluster.newHost(host.Observer{}), client)
	startedAt := time.Now()
	for range 4 {
		session.Close()
		session = receiveEvent(t, cluster.sessions)
		session.applyUpdate(cluster.buildSlice(10, client))
	}
	// Jitter shortens a delay to a quarter at most.
	require.Greater(t, time.Since(startedAt), (250+500+1000+2000)*time.Millisecond/4)
}

// startHostWithStandby returns a host's session, and the other frontend once that has the host's standby connection.
func startHostWithStandby(t *testing.T) (*testCluster, *host.Host, *testSession, *testFrontend) {
	cluster := newCluster(t, 2)
	agent := cluster.newHost(host.Observer{})
	require.NoError(t, agent.Start())
	session := receiveEvent(t, cluster.sessions)
	slice := cluster.buildSlice(10, client)
	slice.Settings.StandbyDelayMs = 10
	session.applyUpdate(slice)
	other := cluster.frontends[0]
	if other == session.frontend {
		other = cluster.frontends[1]
	}
	require.Eventually(t, func() bool { return other.probeCount.Load() > 0 }, eventTimeout, time.Millisecond)
	// The host keeps the connection only once it has read the answer.
	time.Sleep(100 * time.Millisecond)
	return cluster, agent, session, other
}

func (s *testSession) readProbe() {
	for message := new(sessionv1.HostMessage); !message.IsProbe; {
		require.NoError(s.t, s.ReadMessageWithTimeout(message, eventTimeout))
	}
}

func TestFailoverToTheStandbyConnectionNeedsNoHandshake(t *testing.T) {
	for name, disturb := range map[string]func(*testCluster, *host.Host, *testSession){
		"closed": func(_ *testCluster, _ *host.Host, session *testSession) { session.Close() },
		"stale": func(_ *testCluster, _ *host.Host, session *testSession) {
			session.sendUpdate(&sessionv1.Update{StalenessMs: 60000})
		},
		"ticks end": func(cluster *testCluster, agent *host.Host, _ *testSession) {
			cluster.sendTick(agent, sessiontick.Header{Number: 1, Interval: time.Millisecond}, 1, 11)
		},
		"only heartbeats arrive": func(cluster *testCluster, agent *host.Host, session *testSession) {
			cluster.sendTick(agent, sessiontick.Header{Number: 1, Interval: time.Millisecond}, 1, 11)
			session.readProbe()
			session.sendUpdate(&sessionv1.Update{})
		},
	} {
		t.Run(name, func(t *testing.T) {
			cluster, agent, session, other := startHostWithStandby(t)
			disturb(cluster, agent, session)
			require.Same(t, other, receiveEvent(t, cluster.sessions).frontend)
			require.EqualValues(t, 1, other.greetings.Load())
		})
	}
}

// The loss of a zone can take a host's frontend and the leader, so that the standby frontend is stale until the election.
func TestHostLeavesASilentFrontendOnceItsStandbyIsFreshAgain(t *testing.T) {
	cluster, agent, _, other := startHostWithStandby(t)
	other.stalenessMs.Store(60000)
	cluster.sendTick(agent, sessiontick.Header{Number: 1, Interval: time.Millisecond}, 1, 11)
	require.Eventually(t, func() bool { return other.probeCount.Load() > 2 }, eventTimeout, time.Millisecond)
	require.Empty(t, cluster.sessions)
	other.stalenessMs.Store(0)
	require.Same(t, other, receiveEvent(t, cluster.sessions).frontend)
	require.EqualValues(t, 1, other.greetings.Load())
}

func TestHostWithoutTicksStaysIfItsFrontendAnswersFirst(t *testing.T) {
	cluster, agent, session, other := startHostWithStandby(t)
	other.probeMutex.Lock()
	cluster.sendTick(agent, sessiontick.Header{Number: 1, Interval: time.Millisecond}, 1, 11)
	session.readProbe()
	require.Eventually(t, func() bool { return other.probeCount.Load() > 1 }, eventTimeout, time.Millisecond)
	require.NoError(t, session.WriteMessage(&sessionv1.FrontendMessage{IsProbeAnswer: true}))
	session.applyUpdate(&sessionv1.Update{Versions: []uint64{tenantID, 12, 0}})
	other.probeMutex.Unlock()
	require.Never(t, func() bool { return len(cluster.sessions) > 0 }, 300*time.Millisecond, time.Millisecond)
}

func TestHostWithoutStandbyChecksItsGatewaysWhenItsFrontendIsSilent(t *testing.T) {
	cluster := newCluster(t, 1)
	agent := cluster.newHost(host.Observer{})
	cluster.startHost(agent, client)
	cluster.sendTick(agent, sessiontick.Header{Number: 1, Interval: time.Millisecond}, 1, 11)
	buffer := make([]byte, geneve.MaxDatagramLength)
	require.NoError(t, cluster.gateway.SetReadDeadline(time.Now().Add(eventTimeout)))
	for header := new(geneve.Header); header.Control != geneve.ControlGatewayProbe; {
		length, err := cluster.gateway.Read(buffer)
		require.NoError(t, err)
		_ = header.Decode(buffer[:length]) // The tick's receipt is not Geneve.
	}
}
