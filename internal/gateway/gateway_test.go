package gateway

import (
	"context"
	"net/netip"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/encoding/protowire"

	feedv1 "fathom.example/fathom/api/fathom/feed/v1"
	queryv1 "fathom.example/fathom/api/fathom/query/v1"
	statev1 "fathom.example/fathom/api/fathom/state/v1"
	"fathom.example/fathom/internal/base/daemon"
	"fathom.example/fathom/internal/gateway/core"
	"fathom.example/fathom/internal/gateway/gatewaytest"
	"fathom.example/fathom/internal/model"
	"fathom.example/fathom/internal/network/auth"
	"fathom.example/fathom/internal/network/auth/authtest"
	"fathom.example/fathom/internal/network/geneve"
	"fathom.example/fathom/internal/network/packet"
	"fathom.example/fathom/internal/network/underlay"
	"fathom.example/fathom/internal/replication/link"
)

const (
	// testTimeout is reached only by a failing test.
	testTimeout   = 30 * time.Second
	tenantID      = 100<<8 | 1
	otherTenantID = 200<<8 | 1
	hostID        = 1 << 8
)

var (
	anyLoopbackPort = netip.MustParseAddrPort("127.0.0.1:0")
	vmAddress       = netip.MustParseAddrPort("10.0.0.10:53")
	testRing        = gatewaytest.NewKeyRing(1)
)

// fixture is a network with one host. Each tenant has one port there, which sends to itself.
type fixture struct {
	t *testing.T
	*gatewaytest.Network
	socket   *underlay.Socket
	poller   *underlay.Poller
	reader   *underlay.Reader
	writer   *underlay.Writer
	received []geneve.Header
}

func newFixture(t *testing.T) *fixture {
	f := &fixture{t: t, Network: gatewaytest.NewNetwork(1), reader: underlay.NewReader(8), writer: underlay.NewWriter()}
	var err error
	f.socket, err = underlay.Listen(anyLoopbackPort, underlay.Options{})
	require.NoError(t, err)
	f.poller, err = underlay.NewPoller()
	require.NoError(t, err)
	require.NoError(t, f.poller.Add(f.socket, 0))
	t.Cleanup(func() {
		_ = f.poller.Close()
		_ = f.socket.Close()
	})
	f.PutHost(model.Host{ID: hostID, UnderlayAddress: f.socket.Address()})
	for _, id := range []uint64{tenantID, otherTenantID} {
		f.Commit(id, gatewaytest.PutRule(&statev1.Rule{Id: id + 2<<8}),
			gatewaytest.PutPort(&statev1.Port{Id: id + 1<<8, HostId: hostID, Generation: 1}, vmAddress.Addr()))
	}
	return f
}

// start calls run until the test ends or the returned function is called, which waits for run to return.
func (f *fixture) start(run func(context.Context) error) (stop func()) {
	ctx, cancel := context.WithCancel(context.Background())
	result := make(chan error, 1)
	go func() { result <- run(ctx) }()
	stop = sync.OnceFunc(func() {
		cancel()
		if err := <-result; err != nil {
			require.ErrorIs(f.t, err, context.Canceled)
		}
	})
	f.t.Cleanup(stop)
	return stop
}

func newHeader(id, version uint64) geneve.Header {
	return geneve.Header{TenantID: id, Version: version, Source: geneve.Binding{PortID: id + 1<<8, Generation: 1}}
}

func (f *fixture) send(gateway netip.AddrPort, header geneve.Header) {
	f.writer.Write(
		f.socket, gateway,
		gatewaytest.SealPacket(testRing, header, packet.AppendUDP(nil, vmAddress, vmAddress, make([]byte, 1000))),
	)
	f.writer.Flush()
}

// receive returns the header of the next datagram.
func (f *fixture) receive() (header geneve.Header) {
	for deadline := time.Now().Add(testTimeout); len(f.received) == 0; {
		tokens, err := f.poller.Wait(deadline)
		require.NoError(f.t, err)
		require.NotEmpty(f.t, tokens, "no datagram arrived")
		datagrams, _, err := f.reader.Read(f.socket)
		require.NoError(f.t, err)
		for _, datagram := range datagrams {
			require.Equal(f.t, packet.DropNone, new(geneve.Codec).Open(testRing, &header, datagram.Data))
			f.received = append(f.received, header)
		}
	}
	header = f.received[0]
	f.received = f.received[1:]
	return header
}

func (f *fixture) startController() (*gatewaytest.Controller, func()) {
	controller, err := gatewaytest.NewController(f.Network)
	require.NoError(f.t, err)
	return controller, f.start(controller.Run)
}

func (f *fixture) newConfig(controller *gatewaytest.Controller, name string) Config {
	return Config{
		Credentials: authtest.IssueCredentials(f.t, controller.Authority, auth.RoleGateway, name), Monitor: daemon.NewMonitor(),
		Controllers: controller.ListAddresses(), UnderlayAddress: anyLoopbackPort, WorkerCount: 2, DrainTimeout: testTimeout,
	}
}

func (f *fixture) waitForState(
	controller *gatewaytest.Controller, name string, state feedv1.MemberState,
) (found link.Member) {
	require.Eventually(f.t, func() bool {
		for _, found = range controller.ListMembers(auth.RoleGateway) {
			if found.Identity.Name == name && found.State == state {
				return true
			}
		}
		return false
	}, testTimeout, time.Millisecond)
	return found
}

func (f *fixture) startGateway(controller *gatewaytest.Controller, config Config) (address netip.AddrPort, stop func()) {
	stop = f.start(func(ctx context.Context) error { return Run(ctx, config) })
	serving := f.waitForState(controller, config.Credentials.Identity().Name, feedv1.MemberState_MEMBER_STATE_SERVING)
	return netip.MustParseAddrPort(serving.Info.Address), stop
}

func TestGatewayFollowsTheFeedAndOutlivesItsController(t *testing.T) {
	f := newFixture(t)
	controller, stopController := f.startController()
	config := f.newConfig(controller, "gateway-1")
	address, _ := f.startGateway(controller, config)

	f.send(address, newHeader(tenantID, 2))
	f.send(address, geneve.Header{Control: geneve.ControlGatewayProbe})
	require.Equal(t, geneve.ControlGatewayReply, f.receive().Control)
	f.Commit(tenantID)
	require.EqualValues(t, 2, f.receive().Version)
	pendingNames, err := controller.WaitForGateways(t.Context(), 1, 0, f.State.Positions.Indexes[1])
	require.NoError(t, err)
	require.Empty(t, pendingNames)

	stopController()
	f.send(address, geneve.Header{Control: geneve.ControlGatewayProbe})
	require.Equal(t, geneve.ControlGatewayReply, f.receive().Control)
	f.send(address, newHeader(tenantID, 1))
	require.Equal(t, geneve.FlagDecided, f.receive().Flags)
	require.NoError(t, config.Monitor.CheckReadiness())
}

func TestDropCountersReachQueriesAndMetrics(t *testing.T) {
	f := newFixture(t)
	controller, _ := f.startController()
	config := f.newConfig(controller, "gateway-1")
	address, _ := f.startGateway(controller, config)
	for _, id := range []uint64{tenantID, otherTenantID} {
		f.send(address, geneve.Header{TenantID: id})
	}
	f.send(address, newHeader(tenantID, 1))
	f.receive()

	query, err := (&queryv1.Request{
		Query: &queryv1.Request_DropCounters{DropCounters: &queryv1.DropCountersRequest{TenantId: tenantID}},
	}).MarshalVT()
	require.NoError(t, err)
	answer, err := controller.Query(t.Context(), config.Credentials.Identity(), query)
	require.NoError(t, err)
	var response queryv1.Response
	require.NoError(t, response.UnmarshalVT(answer))
	require.Equal(
		t, []*queryv1.DropCounter{{TenantId: tenantID, Reason: "source_binding", PacketCount: 1}},
		response.GetDropCounters().Counters,
	)
	_, err = controller.Query(t.Context(), config.Credentials.Identity(), nil)
	require.ErrorContains(t, err, "only drop_counters")

	families, err := config.Monitor.Registry.Gather()
	require.NoError(t, err)
	values := map[string]float64{}
	for _, family := range families {
		for _, metric := range family.Metric {
			for _, label := range metric.Label {
				values[family.GetName()+" "+label.GetValue()] = metric.GetCounter().GetValue()
			}
		}
	}
	require.EqualValues(t, 2, values["fathom_gateway_dropped_packets_total source_binding"])
	require.EqualValues(t, 1, values["fathom_gateway_packets_total forwarded"])
}

// The gateway knows no peer, as in a rolling restart when the previous one is ready but not yet in the membership.
func TestDrainingGatewayForwardsButDoesNotAnswer(t *testing.T) {
	f := newFixture(t)
	controller, _ := f.startController()
	config := f.newConfig(controller, "gateway-1")
	address, stop := f.startGateway(controller, config)

	var stopping sync.WaitGroup
	stopping.Go(stop)
	defer stopping.Wait()
	f.waitForState(controller, "gateway-1", feedv1.MemberState_MEMBER_STATE_DRAINING)
	require.ErrorContains(t, config.Monitor.CheckReadiness(), "draining")
	// Traffic keeps the gateway running for longer than it would wait when idle.
	for end := time.Now().Add(2 * drainIdleTime); time.Now().Before(end); time.Sleep(time.Millisecond) {
		f.send(address, geneve.Header{Control: geneve.ControlGatewayProbe})
		f.send(address, newHeader(tenantID, 1))
		require.Equal(t, geneve.ControlNone, f.receive().Control)
	}
}

func TestRunRefusesInvalidConfig(t *testing.T) {
	f := newFixture(t)
	controller, _ := f.startController()
	occupied := f.newDatapath()
	for expected, edit := range map[string]func(*Config){
		"controllers is empty":              func(c *Config) { c.Controllers = nil },
		`underlay-address "0.0.0.0:1"`:      func(c *Config) { c.UnderlayAddress = netip.MustParseAddrPort("0.0.0.0:1") },
		"address already in use":            func(c *Config) { c.UnderlayAddress = occupied.Address() },
		`xdp-interface: AF_XDP on "absent"`: func(c *Config) { c.XDPInterface = "absent" },
		"workers -1":                        func(c *Config) { c.WorkerCount = -1 },
		"capacity -1":                       func(c *Config) { c.Capacity = -1 },
		"drain-timeout -1ns":                func(c *Config) { c.DrainTimeout = -1 },
	} {
		config := f.newConfig(controller, "gateway-1")
		edit(&config)
		require.ErrorContains(t, Run(t.Context(), config), expected)
	}
}

func (f *fixture) newDatapath() *Datapath {
	datapath, err := NewDatapath(anyLoopbackPort, 1, core.Config{State: f.State, StateReadLock: f.RLocker()})
	require.NoError(f.t, err)
	f.t.Cleanup(func() { require.NoError(f.t, datapath.Close()) })
	return datapath
}

func TestWaitForFlushWaitsForAWorkerWithPackets(t *testing.T) {
	f := newFixture(t)
	datapath := f.newDatapath()
	f.Lock()
	f.send(datapath.Address(), newHeader(tenantID, 1))
	f.start(datapath.Run)
	require.Eventually(t, func() bool { return datapath.workers[0].passCount.Load() > 0 }, testTimeout, time.Millisecond)
	ctx, cancel := context.WithTimeout(t.Context(), 20*time.Millisecond)
	defer cancel()
	err := datapath.WaitForFlush(ctx)
	f.Unlock()
	require.ErrorIs(t, err, context.DeadlineExceeded)
	require.NoError(t, datapath.WaitForFlush(t.Context()))
	require.EqualValues(t, 1, datapath.GetStatistics().Forwarded)
}

func TestFullSocketQueueIsServedByTenant(t *testing.T) {
	f := newFixture(t)
	datapath := f.newDatapath()
	floodCount := 0
	for statistics := (underlay.Statistics{}); statistics.QueuedBytes <= statistics.QueueLimitBytes*5/8; floodCount++ {
		f.send(datapath.Address(), newHeader(tenantID, 1))
		var err error
		statistics, err = datapath.workers[0].udp.socket.ReadStatistics()
		require.NoError(t, err)
	}
	f.send(datapath.Address(), newHeader(otherTenantID, 1))
	f.start(datapath.Run)
	overtakenCount := floodCount
	for f.receive().TenantID != otherTenantID {
		overtakenCount--
	}
	require.Greater(t, overtakenCount, floodCount/4)
}

func TestLoadFollowsTheTightestLimit(t *testing.T) {
	for _, test := range []struct {
		perSecond Statistics
		expected  float64
	}{
		{Statistics{BusyTime: time.Second, Received: 100}, 0.25},
		{Statistics{BusyTime: time.Second, Received: 500}, 0.5},
		{Statistics{Received: 5000}, 1},
		{Statistics{OverloadedWorkerCount: 1}, 1},
	} {
		meter := loadMeter{workerCount: 4, capacity: 1000}
		meter.update(time.Unix(1, 0), Statistics{})
		meter.update(time.Unix(2, 0), test.perSecond)
		require.InDelta(t, test.expected, meter.get(), 0.001)
	}
}

func TestGatewayStopsOnContentOfNewerRelease(t *testing.T) {
	f := newFixture(t)
	controller, _ := f.startController()
	config := f.newConfig(controller, "gateway-1")
	result := make(chan error, 1)
	go func() { result <- Run(t.Context(), config) }()
	f.waitForState(controller, "gateway-1", feedv1.MemberState_MEMBER_STATE_SERVING)

	rule := &statev1.Rule{Id: tenantID + 3<<8}
	rule.ProtoReflect().SetUnknown(append(protowire.AppendTag(nil, 99, protowire.VarintType), 1))
	f.Commit(tenantID, gatewaytest.PutRule(rule))
	select {
	case err := <-result:
		require.ErrorIs(t, err, model.ErrUnknownContent)
		require.ErrorContains(t, err, "fathom.state.v1.Rule: unknown field number 99")
	case <-time.After(testTimeout):
		t.Fatal("the gateway is still running")
	}
}

func TestOnlyManySendersAreModerated(t *testing.T) {
	for senderCount, expected := range map[int]bool{1: false, 20: false, 200: true} {
		var meter moderator
		for index := range 1000 {
			address := netip.AddrFrom4([4]byte{192, 0, 2, byte(index % senderCount)})
			meter.recordSenders(time.Unix(1, 0), []packet.Datagram{{Source: netip.AddrPortFrom(address, 6081)}})
		}
		meter.recordSenders(time.Unix(2, 0), nil)
		require.Equal(t, expected, meter.isActive, "%d senders", senderCount)
		meter.recordSenders(time.Unix(3, 0), nil)
		require.False(t, meter.isActive)
	}
}
