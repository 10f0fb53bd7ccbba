package frontend

import (
	"bytes"
	"context"
	"io"
	"net"
	"net/netip"
	"strconv"
	"sync"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus/testutil"
	"github.com/stretchr/testify/require"

	queryv1 "fathom.example/fathom/api/fathom/query/v1"
	sessionv1 "fathom.example/fathom/api/fathom/session/v1"
	fathomv1 "fathom.example/fathom/api/fathom/v1"
	"fathom.example/fathom/internal/base/daemon"
	"fathom.example/fathom/internal/controller/catalog"
	"fathom.example/fathom/internal/frontend/core"
	"fathom.example/fathom/internal/model"
	"fathom.example/fathom/internal/model/feature"
	"fathom.example/fathom/internal/network/auth"
	"fathom.example/fathom/internal/network/auth/authtest"
	"fathom.example/fathom/internal/network/wire"
	"fathom.example/fathom/internal/replication/feed"
	"fathom.example/fathom/internal/replication/link"
	"fathom.example/fathom/internal/replication/link/linktest"
	"fathom.example/fathom/internal/session/sessiontick"
)

const (
	testTimeout     = 30 * time.Second
	anyLoopbackPort = "127.0.0.1:0"
	// anySessionPort is on an address without other UDP sockets, because a frontend binds the UDP port that equals its TCP port.
	anySessionPort = "127.0.3.1:0"
)

// testController serves the feed of one tenant shard and one host. Every change is stable at once.
type testController struct {
	t         *testing.T
	authority *auth.Authority
	address   string
	source    *feed.Source
	hub       *link.Hub
	gateway   *link.Client
	running   sync.WaitGroup

	hostID     uint64
	hostSocket *net.UDPConn

	mutex    sync.Mutex
	registry *catalog.Registry
	shard    *catalog.Shard
	indexes  [2]uint64
}

func startController(t *testing.T) *testController {
	c := &testController{
		t:         t,
		authority: authtest.NewAuthority(t),
		registry:  catalog.NewRegistry(),
		shard:     catalog.NewShard(1),
	}
	t.Cleanup(c.running.Wait)
	socket, err := net.ListenPacket("udp", anyLoopbackPort)
	require.NoError(t, err)
	t.Cleanup(func() { socket.Close() })
	enrollment, err := c.registry.EnrollHosts([]*fathomv1.Host{{Name: "host", UnderlayAddress: socket.LocalAddr().String()}})
	require.NoError(t, err)
	c.hostID = enrollment.PutHosts[0].Id
	c.hostSocket = socket.(*net.UDPConn)

	controller := linktest.StartController(t, c.authority, len(c.indexes), feed.SourceConfig{CaptureShard: c.captureShard})
	c.source = controller.Source
	c.hub = controller.Hub
	c.address = controller.Address
	c.gateway = link.NewClient(controller.NewGatewayConfig(t, "gateway-1", linktest.NopSink{}))
	linktest.StartTask(t, c.gateway.Run)
	c.write(&fathomv1.Operation{
		Kind: &fathomv1.Operation_CreateTenant{CreateTenant: &fathomv1.CreateTenant{Subnets: []string{"10.0.0.0/24"}}},
	})
	return c
}

func (c *testController) captureShard(shard int) (feed.ShardSnapshot, error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	chunks := c.registry.Capture().Chunks()
	if shard != model.SystemShard {
		chunks = c.shard.Replica().Capture().Chunks()
	}
	return feed.ShardSnapshot{Index: c.indexes[shard], Encode: feed.NewChunkEncoder(chunks)}, nil
}

func (c *testController) write(operation *fathomv1.Operation) catalog.Result {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	result, err := c.shard.Write(catalog.Request{
		Tenant:     "acme",
		Operations: []*fathomv1.Operation{operation},
		HostIDs:    map[string]uint64{"host": c.hostID},
	})
	require.NoError(c.t, err)
	data, err := result.Change.MarshalVT()
	require.NoError(c.t, err)
	c.indexes[1]++
	c.source.Publish(1, c.indexes[1], []*feed.Record{{Index: c.indexes[1], Data: data}})
	c.gateway.Acknowledge(c.source.GetHead())
	return result
}

func (c *testController) createPort(name, host string) catalog.Result {
	return c.write(&fathomv1.Operation{
		Kind: &fathomv1.Operation_CreatePort{CreatePort: &fathomv1.CreatePort{Name: name, Host: host}},
	})
}

// testFrontend is a running frontend.
type testFrontend struct {
	link.Member
	monitor *daemon.Monitor
	stop    context.CancelFunc
}

func (c *testController) newFrontendConfig(name string) Config {
	// The test's host is not on the first loop, to which the kernel would pass any receipt without a selector.
	coreConfig := core.DefaultConfig()
	coreConfig.LoopCount = 3
	coreConfig.LoopBlockSize = int(model.CounterOfID(c.hostID))
	return Config{
		Credentials: authtest.IssueCredentials(c.t, c.authority, auth.RoleFrontend, name), Monitor: daemon.NewMonitor(),
		Controllers: []string{c.address}, SessionAddress: anySessionPort, FeedAddress: anyLoopbackPort,
		Transport: TransportDatagram, Core: coreConfig,
	}
}

func (c *testController) startFrontend(name string) (frontend testFrontend) {
	config := c.newFrontendConfig(name)
	ctx, stop := context.WithCancel(c.t.Context())
	c.running.Go(func() {
		if err := Run(ctx, config); err != nil {
			c.t.Error(err)
		}
	})
	require.Eventually(c.t, func() bool {
		for _, candidate := range c.hub.ListMembers(auth.RoleFrontend) {
			if candidate.Identity.Name == name && candidate.IsResponsive() {
				frontend = testFrontend{candidate, config.Monitor, stop}
			}
		}
		return frontend.stop != nil
	}, testTimeout, time.Millisecond)
	return frontend
}

func (c *testController) query(frontend testFrontend, request *queryv1.Request) (*queryv1.Response, error) {
	encoded, err := request.MarshalVT()
	require.NoError(c.t, err)
	if encoded, err = c.hub.Query(c.t.Context(), frontend.Identity, encoded); err != nil {
		return nil, err
	}
	response := &queryv1.Response{}
	return response, response.UnmarshalVT(encoded)
}

func (c *testController) waitForVersion(
	frontend testFrontend, result catalog.Result, timeout time.Duration,
) *queryv1.WaitResponse {
	request := &queryv1.WaitRequest{
		TenantId:  result.TenantID,
		Version:   result.Version,
		TimeoutMs: uint32(timeout.Milliseconds()),
	}
	response, err := c.query(frontend, &queryv1.Request{Query: &queryv1.Request_Wait{Wait: request}})
	require.NoError(c.t, err)
	return response.GetWait()
}

// testSession is the host's end of a session.
type testSession struct {
	*wire.Conn
	t       *testing.T
	tickKey *sessiontick.Key
}

func (c *testController) connectHost(frontend testFrontend, hello *sessionv1.Hello) testSession {
	hello.FeatureVersion = uint32(feature.Latest)
	return c.sendHello(frontend, hello)
}

func (c *testController) sendHello(frontend testFrontend, hello *sessionv1.Hello) testSession {
	credentials := authtest.IssueCredentials(c.t, c.authority, auth.RoleHost, strconv.FormatUint(c.hostID, 10))
	protocol := wire.Protocol{Name: sessionv1.ProtocolName, MaxFrameSize: sessionv1.MaxFrameSize}
	conn, err := wire.NewEndpoint(credentials, protocol, auth.RoleFrontend).Dial(c.t.Context(), frontend.Info.Address)
	require.NoError(c.t, err)
	c.t.Cleanup(func() { conn.Close() })
	require.NoError(c.t, conn.SetReadDeadline(time.Now().Add(testTimeout)))
	session := testSession{Conn: conn, t: c.t}
	greeting := session.readUntil(func(*sessionv1.FrontendMessage) bool { return true }).Greeting
	session.tickKey = sessiontick.NewKey(greeting.GetTickKey())
	require.NoError(c.t, conn.WriteMessage(&sessionv1.HostMessage{Hello: hello}))
	return session
}

func (s testSession) readUntil(matches func(*sessionv1.FrontendMessage) bool) *sessionv1.FrontendMessage {
	for {
		message := &sessionv1.FrontendMessage{}
		require.NoError(s.t, s.ReadMessage(message))
		if matches(message) {
			return message
		}
	}
}

func hasPorts(message *sessionv1.FrontendMessage) bool { return len(message.Update.GetPorts()) > 0 }

// buildReport acknowledges update and reports its slice versions.
func buildReport(update *sessionv1.Update) *sessionv1.Report {
	return &sessionv1.Report{AcknowledgedSequence: update.Sequence, Versions: update.Versions[:min(2, len(update.Versions))]}
}

func TestRestartedHostGetsPortAndIsConfirmedByItsReport(t *testing.T) {
	c := startController(t)
	frontend := c.startFrontend("frontend-1")
	session := c.connectHost(frontend, &sessionv1.Hello{Restarted: true})
	result := c.createPort("web", "host")
	update := session.readUntil(hasPorts).Update
	require.Equal(t, result.Results[0].GetPort().Id, update.Ports[0].PortId)
	require.Equal(t, []uint64{c.hostID}, c.waitForVersion(frontend, result, 10*time.Millisecond).PendingHostIds)

	require.NoError(t, session.WriteMessage(&sessionv1.HostMessage{Report: buildReport(update)}))
	require.Equal(t, []uint64{c.hostID}, c.waitForVersion(frontend, result, testTimeout).ConfirmedHostIds)
	response, err := c.query(frontend, &queryv1.Request{
		Query: &queryv1.Request_Host{Host: &queryv1.HostRequest{HostId: c.hostID}},
	})
	require.NoError(t, err)
	require.EqualValues(t, 1, response.GetHost().PortCount)
	expectedMetric := "# HELP fathom_frontend_ports Ports on connected hosts.\n# TYPE fathom_frontend_ports gauge\nfathom_frontend_ports 1\n"
	require.NoError(
		t,
		testutil.GatherAndCompare(frontend.monitor.Registry, bytes.NewBufferString(expectedMetric), "fathom_frontend_ports"),
	)
}

func TestTickAndReceiptTravelAsDatagrams(t *testing.T) {
	c := startController(t)
	c.createPort("web", "host")
	frontend := c.startFrontend("frontend-1")
	session := c.connectHost(frontend, &sessionv1.Hello{AcceptsTicks: true})
	go func() {
		// Acknowledges everything on the connection but reports no version there.
		for message := (&sessionv1.FrontendMessage{}); session.ReadMessage(message) == nil; message.Reset() {
			_ = session.WriteMessage(&sessionv1.HostMessage{
				Report: &sessionv1.Report{AcknowledgedSequence: message.Update.GetSequence()},
			})
		}
	}()
	buffer := make([]byte, 1500)
	for attempt := 0; ; attempt++ {
		require.Less(t, attempt, 200, "no datagram arrived")
		result := c.createPort("unbound-"+strconv.Itoa(attempt), "")
		require.NoError(t, c.hostSocket.SetReadDeadline(time.Now().Add(100*time.Millisecond)))
		length, source, err := c.hostSocket.ReadFromUDPAddrPort(buffer)
		if err != nil {
			continue
		}
		var tick sessiontick.Tick
		require.True(t, session.tickKey.Open(buffer[:length], &tick))
		_, err = c.hostSocket.WriteToUDPAddrPort(sessiontick.AppendReceipts(nil, tick.Number, tick.Receipt), source)
		require.NoError(t, err)
		if len(tick.Versions) == 0 {
			continue
		}
		result.Version = tick.Versions[1]
		require.Equal(t, []uint64{c.hostID}, c.waitForVersion(frontend, result, testTimeout).ConfirmedHostIds)
		return
	}
}

func TestLinkProbeIsAnsweredWithoutASession(t *testing.T) {
	c := startController(t)
	address := netip.MustParseAddrPort(c.startFrontend("frontend-1").Info.Address)
	require.NoError(t, c.hostSocket.SetReadDeadline(time.Now().Add(testTimeout)))
	probe := sessiontick.BuildLinkProbe(7)
	// An answer gets no answer, or two frontends could exchange it without end.
	for _, datagram := range [][]byte{sessiontick.BuildLinkAnswer(sessiontick.BuildLinkProbe(6)), probe} {
		_, err := c.hostSocket.WriteToUDPAddrPort(datagram, address)
		require.NoError(t, err)
	}
	buffer := make([]byte, 1500)
	length, err := c.hostSocket.Read(buffer)
	require.NoError(t, err)
	require.Len(t, probe, length)
	nonce, _ := sessiontick.ParseLinkAnswer(buffer[:length])
	require.Equal(t, uint64(7), nonce)
}

// Such an agent ignores fields of its updates, so it must never count as enforcing them.
func TestAgentOfAnUnsupportedReleaseIsRefused(t *testing.T) {
	c := startController(t)
	c.createPort("web", "host")
	frontend := c.startFrontend("frontend-1")
	for _, hello := range []*sessionv1.Hello{
		{},
		{FeatureVersion: uint32(feature.Version4), Release: "fourth"},
	} {
		message := c.sendHello(frontend, hello).readUntil(func(message *sessionv1.FrontendMessage) bool {
			return message.Refusal != nil || hasPorts(message)
		})
		require.Contains(t, message.GetRefusal().GetDetail(), "expected at least feature version 5; upgrade it")
	}
}

func TestNewerSessionEndsOlderOne(t *testing.T) {
	c := startController(t)
	c.createPort("web", "host")
	frontend := c.startFrontend("frontend-1")
	older := c.connectHost(frontend, &sessionv1.Hello{})
	older.readUntil(hasPorts)
	c.connectHost(frontend, &sessionv1.Hello{}).readUntil(hasPorts)
	refusal := older.readUntil(func(message *sessionv1.FrontendMessage) bool { return message.Refusal != nil }).Refusal
	require.Equal(t, sessionv1.Refusal_REASON_SUPERSEDED, refusal.Reason)
	require.ErrorIs(t, older.ReadMessage(&sessionv1.FrontendMessage{}), io.EOF)
}

func TestStoppingFrontendRedirectsHosts(t *testing.T) {
	c := startController(t)
	stopping := c.startFrontend("frontend-1")
	remaining := c.startFrontend("frontend-2")
	session := c.connectHost(stopping, &sessionv1.Hello{})
	session.readUntil(func(message *sessionv1.FrontendMessage) bool {
		return len(message.Update.GetFrontends().GetAddresses()) == 2
	})
	stopping.stop()
	redirect := session.readUntil(func(message *sessionv1.FrontendMessage) bool {
		return message.Update.GetRedirectAddress() != ""
	})
	require.Equal(t, remaining.Info.Address, redirect.Update.RedirectAddress)
}

func TestInvalidInputIsNamed(t *testing.T) {
	c := startController(t)
	for expected, modify := range map[string]func(*Config){
		`session-address "0.0.0.0:1"`: func(config *Config) { config.SessionAddress = "0.0.0.0:1" },
		`feed-address "localhost"`:    func(config *Config) { config.FeedAddress = "localhost" },
		`version-transport "quic"`:    func(config *Config) { config.Transport = "quic" },
		"version-interval 1m0s":       func(config *Config) { config.Core.VersionInterval = time.Minute },
	} {
		config := c.newFrontendConfig("frontend-1")
		modify(&config)
		require.ErrorContains(t, Run(t.Context(), config), expected)
	}
	_, err := c.query(c.startFrontend("frontend-1"), &queryv1.Request{
		Query: &queryv1.Request_Wait{Wait: &queryv1.WaitRequest{TimeoutMs: 60_001}},
	})
	require.ErrorContains(t, err, "timeout_ms 60001")
}
