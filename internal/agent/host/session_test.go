package host_test

import (
	"context"
	"net"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	sessionv1 "fathom.example/fathom/api/fathom/session/v1"
	"fathom.example/fathom/internal/agent/host"
	"fathom.example/fathom/internal/network/auth"
	"fathom.example/fathom/internal/session/sessioncall"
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
			session.applyUpdate(cluster.buildSlice(10, client))
			byHost[session.Peer.Name] = session
		}
		sessionCounts := map[string]int{}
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
	cluster.sendTick(host, sessiontick.Header{Number: 1, Interval: time.Hour}, 2, 99)
	expected := cluster.sendTick(host, sessiontick.Header{Number: 2, Interval: time.Hour}, 1, 11)
	buffer := make([]byte, 1500)
	require.NoError(t, cluster.gateway.SetReadDeadline(time.Now().Add(eventTimeout)))
	length, err := cluster.gateway.Read(buffer)
	require.NoError(t, err)
	require.Equal(t, expected, buffer[:length])

	repeated := session.applyUpdate(&sessionv1.Update{Versions: []uint64{tenantID, 11, 0}})
	require.Equal(t, []uint64{tenantID, 11}, repeated.Versions, "the frontend may have missed the receipt")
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

// sendCall invites host to caller, and lists the frontend with unresponsiveAddress.
func (c *testCluster) sendCall(host *host.Host, caller *testFrontend, unresponsiveAddress string) {
	call := &sessionv1.Call{Address: caller.address, UnresponsiveKeys: []uint64{sessioncall.HashAddress(unresponsiveAddress)}}
	secret := c.buildSlice(1).PacketKeys.Keys[0].Secret
	_, err := c.gateway.WriteToUDPAddrPort(sessioncall.Seal(secret, host.ID(), call), host.UnderlayAddress())
	require.NoError(c.t, err)
}

func TestCalledHostMovesOnlyIfItsFrontendDoesNotAnswer(t *testing.T) {
	cluster := newCluster(t, 2)
	current := cluster.frontends[0]
	caller := cluster.frontends[1]
	// The first dial of the caller waits, so that the answer arrives in time on any machine.
	isCallerReachable := make(chan struct{})
	host, err := cluster.runtime.NewHost(host.Config{
		Credentials:     cluster.issueCredentials(auth.RoleHost, "256"),
		UnderlayAddress: anyLoopbackPort,
		Frontends:       []string{current.address},
		Dial: func(ctx context.Context, address string) (net.Conn, error) {
			if address == caller.address {
				select {
				case <-isCallerReachable:
				case <-ctx.Done():
				}
			}
			return new(net.Dialer).DialContext(ctx, "tcp", address)
		},
	})
	require.NoError(t, err)
	session := cluster.startHost(host, client)

	cluster.sendCall(host, caller, current.address)
	var message sessionv1.HostMessage
	for !message.IsProbe {
		require.NoError(t, session.ReadMessageWithTimeout(&message, eventTimeout))
	}
	require.NoError(t, session.WriteMessage(&sessionv1.FrontendMessage{IsProbeAnswer: true}))
	session.applyUpdate(&sessionv1.Update{Versions: []uint64{tenantID, 11, 0}})
	close(isCallerReachable)
	cluster.sendCall(host, caller, "192.0.2.1:7100")
	require.Never(t, func() bool { return len(cluster.sessions) > 0 }, 200*time.Millisecond, time.Millisecond)

	cluster.sendCall(host, caller, current.address)
	require.Same(t, caller, receiveEvent(t, cluster.sessions).frontend)
}
