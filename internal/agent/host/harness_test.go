package host_test

import (
	"bytes"
	"context"
	"fmt"
	"log/slog"
	"net"
	"net/netip"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.uber.org/goleak"

	sessionv1 "fathom.example/fathom/api/fathom/session/v1"
	"fathom.example/fathom/internal/agent/agenttest"
	"fathom.example/fathom/internal/agent/core"
	"fathom.example/fathom/internal/agent/host"
	"fathom.example/fathom/internal/network/auth"
	"fathom.example/fathom/internal/network/geneve"
	"fathom.example/fathom/internal/network/wire"
	"fathom.example/fathom/internal/session/sessiontick"
)

const (
	tenantID = 0x101
	// eventTimeout only ends a test that hangs.
	eventTimeout = 30 * time.Second
)

var (
	client = agenttest.Port{TenantID: tenantID, ID: 1, Generation: 1, Address: netip.MustParseAddr("10.0.0.10")}
	server = agenttest.Port{TenantID: tenantID, ID: 2, Generation: 1, Address: netip.MustParseAddr("10.0.0.11")}

	tickKey         = make([]byte, sessiontick.KeyLength)
	anyLoopbackPort = netip.MustParseAddrPort("127.0.0.1:0")
)

func TestMain(m *testing.M) { goleak.VerifyTestMain(m) }

func receiveEvent[T any](t testing.TB, events <-chan T) T {
	t.Helper()
	select {
	case event := <-events:
		return event
	case <-time.After(eventTimeout):
		t.Fatalf("no %T within %s", *new(T), eventTimeout)
		panic("unreachable")
	}
}

// testCluster is a Runtime with frontends and a gateway that the test controls.
type testCluster struct {
	t         testing.TB
	authority *auth.Authority
	runtime   *host.Runtime
	gateway   *net.UDPConn
	frontends []*testFrontend
	// sessions receives each session after its Hello.
	sessions chan *testSession
	// confirmations receives the answers to testFrontend.refusal.
	confirmations chan *sessionv1.FenceConfirmation
	hostCount     int
}

type testFrontend struct {
	address     string
	stalenessMs atomic.Uint32
	startTimeUs atomic.Int64
	greetings   atomic.Int32
	// refusal, if set, takes the place of each first Greeting.
	refusal atomic.Pointer[sessionv1.Refusal]
	// isPaused keeps new connections from being greeted.
	isPaused atomic.Bool
	// probeCount counts the probes of standby connections, whose answers wait for probeMutex.
	probeCount atomic.Int32
	probeMutex sync.Mutex
	sendsHints atomic.Bool
	// primaryAddress is that of the last probe.
	primaryAddress atomic.Pointer[string]
}

type testSession struct {
	*wire.Conn
	t        testing.TB
	frontend *testFrontend
	hello    *sessionv1.Hello
	sequence uint64
}

func newCluster(t testing.TB, frontendCount int) *testCluster {
	config := host.RuntimeConfig{DataDirectory: t.TempDir(), Logger: slog.New(slog.DiscardHandler)}
	c := &testCluster{t: t, sessions: make(chan *testSession, 10000), confirmations: make(chan *sessionv1.FenceConfirmation, 1000)}
	var err error
	c.authority, err = auth.NewAuthority()
	require.NoError(t, err)
	c.gateway, err = net.ListenUDP("udp", net.UDPAddrFromAddrPort(anyLoopbackPort))
	require.NoError(t, err)
	c.runtime, err = host.NewRuntime(config)
	require.NoError(t, err)
	var servers sync.WaitGroup
	t.Cleanup(func() {
		servers.Wait()
		require.NoError(t, c.runtime.Close())
		require.NoError(t, c.gateway.Close())
	})
	protocol := wire.Protocol{Name: sessionv1.ProtocolName, MaxFrameSize: sessionv1.MaxFrameSize}
	endpoint := wire.NewEndpoint(c.issueCredentials(auth.RoleFrontend, "frontend"), protocol, auth.RoleHost)
	for range frontendCount {
		listener, err := wire.Listen(anyLoopbackPort.String())
		require.NoError(t, err)
		frontend := &testFrontend{address: listener.Addr().String()}
		c.frontends = append(c.frontends, frontend)
		servers.Go(func() {
			_ = endpoint.Serve(t.Context(), listener, func(ctx context.Context, conn *wire.Conn) {
				c.greetHost(ctx, frontend, conn)
			})
		})
	}
	return c
}

func (c *testCluster) issueCredentials(role auth.Role, name string) *auth.Credentials {
	credentials, err := c.authority.IssueCredentials(role, name)
	require.NoError(c.t, err)
	return credentials
}

func (c *testCluster) greetHost(ctx context.Context, frontend *testFrontend, conn *wire.Conn) {
	if frontend.isPaused.Load() {
		<-ctx.Done()
		return
	}
	frontend.greetings.Add(1)
	if refusal := frontend.refusal.Load(); refusal != nil {
		var message sessionv1.HostMessage
		if conn.WriteMessage(&sessionv1.FrontendMessage{Refusal: refusal}) == nil && conn.ReadMessage(&message) == nil {
			c.confirmations <- message.FenceConfirmation
		}
		return
	}
	for {
		greeting := &sessionv1.Greeting{
			StalenessMs: frontend.stalenessMs.Load(), TickKey: tickKey, StartTimeUs: frontend.startTimeUs.Load(),
			SendsHints: frontend.sendsHints.Load(),
		}
		var message sessionv1.HostMessage
		if conn.WriteMessage(&sessionv1.FrontendMessage{Greeting: greeting}) != nil || conn.ReadMessage(&message) != nil {
			return
		}
		if !message.IsProbe {
			c.sessions <- &testSession{Conn: conn, t: c.t, frontend: frontend, hello: message.Hello}
			<-ctx.Done()
			return
		}
		frontend.primaryAddress.Store(&message.PrimaryAddress)
		frontend.probeCount.Add(1)
		frontend.probeMutex.Lock()
		frontend.probeMutex.Unlock() //nolint:staticcheck // The test holds it to delay the answer.
	}
}

func (c *testCluster) newHost(observer host.Observer) *host.Host {
	c.hostCount++
	config := host.Config{
		Credentials: c.issueCredentials(auth.RoleHost, fmt.Sprint(c.hostCount<<8)), UnderlayAddress: anyLoopbackPort, Observer: observer,
		Rack: fmt.Sprint(c.hostCount),
	}
	for _, frontend := range c.frontends {
		config.Frontends = append(config.Frontends, frontend.address)
	}
	host, err := c.runtime.NewHost(config)
	require.NoError(c.t, err)
	return host
}

func (c *testCluster) getGatewayAddress() netip.AddrPort {
	return c.gateway.LocalAddr().(*net.UDPAddr).AddrPort()
}

// buildSlice returns a first update whose session does not time out.
func (c *testCluster) buildSlice(version uint64, ports ...agenttest.Port) *sessionv1.Update {
	slice := agenttest.BuildSlice(version, []netip.AddrPort{c.getGatewayAddress()}, ports...)
	slice.Settings.SilenceTimeoutMs = uint32(time.Hour.Milliseconds())
	return slice
}

// startHost starts host and returns its session, once the host has acknowledged a slice with ports at version 10.
func (c *testCluster) startHost(host *host.Host, ports ...agenttest.Port) *testSession {
	require.NoError(c.t, host.Start())
	session := receiveEvent(c.t, c.sessions)
	session.applyUpdate(c.buildSlice(10, ports...))
	return session
}

func (c *testCluster) sendFromGateway(host *host.Host, header geneve.Header, payload []byte) {
	_, err := c.gateway.WriteToUDPAddrPort(agenttest.Seal(1, header, payload), host.UnderlayAddress())
	require.NoError(c.t, err)
}

// receiveAtGateway returns the header of the next data packet that reaches the gateway.
func (c *testCluster) receiveAtGateway() (header geneve.Header) {
	buffer := make([]byte, geneve.MaxDatagramLength)
	require.NoError(c.t, c.gateway.SetReadDeadline(time.Now().Add(eventTimeout)))
	for header.TenantID == 0 {
		length, err := c.gateway.Read(buffer)
		require.NoError(c.t, err)
		require.Zero(c.t, new(geneve.Codec).Open(agenttest.BuildKeyRing(1), &header, buffer[:length]))
	}
	return header
}

func (s *testSession) sendUpdate(update *sessionv1.Update) {
	require.NoError(s.t, s.WriteMessage(&sessionv1.FrontendMessage{Update: update}))
}

// applyUpdate sends update and returns the report that acknowledges it.
func (s *testSession) applyUpdate(update *sessionv1.Update) *sessionv1.Report {
	s.sendNumberedUpdate(update)
	return s.readAcknowledgement()
}

func (s *testSession) sendNumberedUpdate(update *sessionv1.Update) {
	s.sequence++
	update.Sequence = s.sequence
	s.sendUpdate(update)
}

// readAcknowledgement returns the report that acknowledges the last numbered update.
func (s *testSession) readAcknowledgement() *sessionv1.Report {
	require.NoError(s.t, s.SetReadDeadline(time.Now().Add(eventTimeout)))
	for {
		var message sessionv1.HostMessage
		require.NoError(s.t, s.ReadMessage(&message))
		if message.Report.GetAcknowledgedSequence() == s.sequence {
			return message.Report
		}
	}
}

// attachmentFunc adapts a function to host.Attachment.
type attachmentFunc func(packets []core.Delivery)

func (f attachmentFunc) Deliver(packets []core.Delivery) { f(packets) }

// attachRecorder attaches a VM that passes copies of its packets to the returned channel.
func attachRecorder(t testing.TB, host *host.Host, port agenttest.Port) (*host.Endpoint, <-chan core.Delivery) {
	deliveries := make(chan core.Delivery, 10000)
	endpoint, err := host.Attach(port.ID, attachmentFunc(func(packets []core.Delivery) {
		for _, delivery := range packets {
			deliveries <- core.Delivery{Packet: bytes.Clone(delivery.Packet), Path: delivery.Path}
		}
	}))
	require.NoError(t, err)
	return endpoint, deliveries
}

// offloadPair starts the hosts of client and server, and waits until both directions of their direct path are confirmed.
func (c *testCluster) offloadPair() (clientHost, serverHost *host.Host) {
	changes := make(chan core.PathChange, 1000)
	observer := host.Observer{PathChanged: func(change core.PathChange) {
		select {
		case changes <- change:
		default:
		}
	}}
	clientHost, serverHost = c.newHost(observer), c.newHost(observer)
	clientSession, serverSession := c.startHost(clientHost, client), c.startHost(serverHost, server)
	clientSession.applyUpdate(&sessionv1.Update{
		Rules: []*sessionv1.DirectRule{client.BuildRule(server, serverHost.UnderlayAddress(), true)},
	})
	serverSession.applyUpdate(&sessionv1.Update{
		Rules: []*sessionv1.DirectRule{server.BuildRule(client, clientHost.UnderlayAddress(), false)},
	})
	for range 2 {
		require.Equal(c.t, core.PathDirect, receiveEvent(c.t, changes).Path)
	}
	return clientHost, serverHost
}
