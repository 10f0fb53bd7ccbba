// Package frontend runs the host-facing tier of the control plane: it follows the
// feed, serves host sessions, and answers the controllers' queries. Package core
// makes every decision; this package adds sockets, goroutines and the clock.
//
// Each event loop serves a share of the hosts, and holds the replica's read lock while it computes. The feed and the timers
// take the write lock, which makes the loops yield to them within one iteration. Each connection has a goroutine for its
// handshake and its reads.
package frontend

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"net"
	"net/netip"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	feedv1 "fathom.example/fathom/api/fathom/feed/v1"
	sessionv1 "fathom.example/fathom/api/fathom/session/v1"
	"fathom.example/fathom/internal/base/daemon"
	"fathom.example/fathom/internal/base/hoptrace"
	"fathom.example/fathom/internal/base/notify"
	"fathom.example/fathom/internal/frontend/core"
	"fathom.example/fathom/internal/network/auth"
	"fathom.example/fathom/internal/network/renewal"
	"fathom.example/fathom/internal/network/wire"
	"fathom.example/fathom/internal/replication/feed"
	"fathom.example/fathom/internal/replication/follower"
)

const (
	// drainTimeout bounds the time that a stopping frontend waits for its hosts to move.
	drainTimeout = 3 * time.Second
	// gatewayWaitTimeout bounds the time that a starting frontend is not ready for lack of a gateway.
	gatewayWaitTimeout = 5 * time.Second
)

// Transport selects how versions that leave a host's slice alone travel. Everything else
// always uses the TLS connection. journal/decisions/group-ticks.md compares the two.
type Transport string

const (
	// TransportDatagram sends them as ticks, which are authenticated UDP datagrams.
	// It is the default.
	TransportDatagram Transport = "datagram"
	// TransportTLS sends them on the connection. It needs no UDP between frontends and
	// hosts, but costs more CPU and packets. Use it where that traffic is blocked for most hosts;
	// a single blocked host falls back to its connection by itself.
	TransportTLS Transport = "tls"
)

// Config configures a frontend.
type Config struct {
	Credentials *auth.Credentials
	Monitor     *daemon.Monitor
	// Controllers and Peers are the feed addresses of controllers and of other frontends.
	Controllers, Peers []string
	// SessionAddress serves hosts, on TCP and UDP, and FeedAddress serves peers. Each is
	// an IP:PORT that is both listened on and advertised.
	SessionAddress, FeedAddress string
	Transport                   Transport
	// Zone is the failure domain of this frontend. It may be empty.
	Zone string
	// Core holds the parameters of sessions and offload. Run sets its name, first tick number and functions.
	Core core.Config
}

// server is a running frontend.
type server struct {
	// follower's lock also guards core.
	follower  *follower.Follower
	core      *core.Frontend
	loops     []*eventLoop
	listener  *admissionListener
	metrics   *metrics
	hops      *hoptrace.Recorder
	startedAt time.Time

	sessionAddress string
	feedAddress    string
	zone           string
	transport      Transport
	// loopDelay is that of the last core.Progress.
	loopDelay atomic.Int64
	// barrierRequests holds a token while a session may await a linearizable read.
	barrierRequests   chan struct{}
	registrationAdded notify.Signal
}

// Run serves until ctx ends, then redirects its hosts to other frontends and returns.
func Run(ctx context.Context, config Config) error {
	config.Core.Name = config.Credentials.Identity().Name
	if err := config.Core.Validate(); err != nil {
		return err
	}
	if config.Transport != TransportDatagram && config.Transport != TransportTLS {
		return fmt.Errorf("version-transport %q: expected datagram or tls", config.Transport)
	}
	sessionListener, err := openListener("session-address", config.SessionAddress)
	if err != nil {
		return err
	}
	defer sessionListener.Close()
	feedListener, err := openListener("feed-address", config.FeedAddress)
	if err != nil {
		return err
	}
	defer feedListener.Close()
	sessionAddress := netip.MustParseAddrPort(sessionListener.Addr().String())
	datagrams, err := openDatagramPorts(sessionAddress, config.Core.LoopCount)
	defer func() {
		for _, port := range datagrams {
			port.socket.Close()
		}
	}()
	if err != nil {
		return fmt.Errorf("session-address %q: %w", config.SessionAddress, err)
	}
	s := newServer(config, datagrams, sessionListener, feedListener)

	serveContext, stopServing := context.WithCancel(context.WithoutCancel(ctx))
	defer stopServing()
	group, serveContext := errgroup.WithContext(serveContext)
	protocol := wire.Protocol{Name: sessionv1.ProtocolName, MaxFrameSize: sessionv1.MaxFrameSize}
	endpoint := wire.NewEndpoint(config.Credentials, protocol, auth.RoleHost)
	renewal.AddService(endpoint, config.Credentials, s.follower.RenewCertificate)
	group.Go(func() error { return endpoint.Serve(serveContext, s.listener, s.serveHost) })
	group.Go(func() error { return s.follower.Run(serveContext) })
	group.Go(func() error { s.runTimers(serveContext); return nil })
	group.Go(func() error { s.publishAwaitedClearances(serveContext); return nil })
	group.Go(func() error { s.runBarriers(serveContext); return nil })
	group.Go(func() error { s.runGatewayBarriers(serveContext); return nil })
	for index := range core.RegistrarCount {
		group.Go(func() error { s.runRegistrarLink(serveContext, index); return nil })
	}
	for _, loop := range s.loops {
		group.Go(func() error { return loop.run(serveContext) })
	}
	select {
	case <-ctx.Done():
		s.drainSessions(serveContext)
		s.saveHandover(config.Credentials)
	case <-serveContext.Done():
	}
	stopServing()
	return group.Wait()
}

func openListener(flagName, address string) (net.Listener, error) {
	if parsed, err := netip.ParseAddrPort(address); err != nil || parsed.Addr().IsUnspecified() {
		return nil, fmt.Errorf("%s %q: expected an IP:PORT that other machines can reach", flagName, address)
	}
	listener, err := wire.Listen(address)
	if err != nil {
		return nil, fmt.Errorf("%s %q: %w", flagName, address, err)
	}
	return listener, nil
}

func newServer(config Config, datagrams []*datagramPort, sessionListener, feedListener net.Listener) *server {
	s := &server{
		hops:            config.Monitor.Hops,
		startedAt:       time.Now(),
		sessionAddress:  sessionListener.Addr().String(),
		zone:            config.Zone,
		transport:       config.Transport,
		feedAddress:     feedListener.Addr().String(),
		barrierRequests: make(chan struct{}, 1),
	}
	handover := takeHandover(config.Credentials)
	s.follower = follower.NewFollower(follower.Config{
		Credentials: config.Credentials, LocalAddress: netip.MustParseAddrPort(s.feedAddress).Addr(),
		Controllers: config.Controllers, Peers: config.Peers, IndexHosts: true,
		// A frontend answers no name query, but may be the only source of a gateway that starts without a controller.
		IndexLabels: true,
		Observer:    observer{s}, GetInfo: s.getMemberInfo, HandleQuery: queryHandler{s}.handleQuery,
		FeedListener: feedListener, Monitor: config.Monitor, PredecessorID: handover.GetProcessId(),
		AnswerRegistration: s.answerRegistration, HandleAwaitedHosts: s.hintAwaitedHosts,
		PreparePeerBarrier: func() error { return s.core.PreparePeerBarrier() },
	})
	config.Core.FirstTickNumber = rand.Uint64() >> 1
	config.Core.ReadStopwatch = s.readClock
	config.Core.ChargeTenant = config.Monitor.Usage.Charge
	config.Core.HandleRegistration = s.handleRegistration
	config.Core.RequestClearance = s.follower.RequestUrgentClearance
	config.Core.GetShardStaleness = s.follower.GetShardStaleness
	s.core = core.New(config.Core, s.follower.State)
	s.core.InheritSessions(handover)
	for index, loop := range s.core.ListLoops() {
		s.loops = append(s.loops, newEventLoop(s, loop, datagrams[index]))
	}
	s.listener = &admissionListener{
		Listener: sessionListener, checkReadiness: s.follower.CheckReadiness, getAcceptDelay: s.getAcceptDelay,
		maxConnectionCount: int64(config.Core.MaxSessionCount) + extraConnectionCount,
	}
	s.metrics = registerMetrics(s, config.Monitor.Registry)
	config.Monitor.SetReadinessCheck(s.newReadinessCheck())
	return s
}

// newReadinessCheck returns the check of /readyz. Hosts cannot forward without a gateway, so it
// also waits for one, but not forever: a frontend is needed in a cluster that has none.
func (s *server) newReadinessCheck() func() error {
	getCaughtUpTime := sync.OnceValue(time.Now)
	return func() error {
		if err := s.follower.CheckReadiness(); err != nil {
			return err
		}
		s.follower.RLock()
		defer s.follower.RUnlock()
		if !s.core.HasGateways() && time.Since(getCaughtUpTime()) < gatewayWaitTimeout {
			return errors.New("no gateway is known")
		}
		return nil
	}
}

// readClock returns the core's time.
func (s *server) readClock() time.Duration { return time.Since(s.startedAt) }

// callExclusively runs call while neither the feed nor a loop runs.
func (s *server) callExclusively(call func()) {
	s.follower.Lock()
	defer s.follower.Unlock()
	call()
	s.wakeLoops()
}

// wakeLoops lets the loops take up the work that the holder of the write lock has given them.
func (s *server) wakeLoops() {
	now := s.readClock()
	for _, loop := range s.loops {
		loop.wakeIfDueEarlier(now)
	}
}

func (s *server) getLoop(hostID uint64) *eventLoop { return s.loops[s.core.GetLoopIndex(hostID)] }

func (s *server) runTimers(ctx context.Context) {
	var wasSlow bool
	for notify.Sleep(ctx, core.TimerInterval) == nil {
		isLoaded := s.follower.CheckReadiness() == nil
		s.callExclusively(func() {
			s.core.MeasureFeedDelay(s.follower.GetMinStaleness(), s.isReceivingFeed())
			s.core.MeasureStalls(s.readClock(), isLoaded)
			s.core.RunTimers(s.readClock(), s.getStalenessForHosts())
			s.measureLoopDelay()
			s.follower.PublishSettlement(s.core.PublishSettlement(), s.core.DescribeSettlement)
			s.core.EvictSessions(s.follower.TakeSupersededSessions())
			s.publishClearance()
			if s.core.NeedsBarrierForRegistrars() {
				notify.Wake(s.barrierRequests)
			}
			if s.core.IsSlow() != wasSlow {
				wasSlow = !wasSlow
				s.logSpeedChange(wasSlow)
			}
		})
	}
}

func (s *server) getMemberInfo() *feedv1.MemberInfo {
	info := &feedv1.MemberInfo{Address: s.sessionAddress, FeedAddress: s.feedAddress}
	info.IsReady = s.follower.CheckReadiness() == nil
	s.follower.RLock()
	defer s.follower.RUnlock()
	info.IsDraining = s.core.IsDraining()
	info.SessionCount = uint32(s.core.GetSessionCount())
	info.Zone = s.zone
	info.IsSlow = s.core.IsSlow()
	info.RequiredResetIndex = s.core.GetRequiredResetIndex()
	info.StallPercent = s.core.GetStallPercent()
	return info
}

// runBarriers performs one linearizable read at a time, each for all the restarted agents that wait.
func (s *server) runBarriers(ctx context.Context) {
	retry := time.AfterFunc(0, func() { notify.Wake(s.barrierRequests) })
	defer retry.Stop()
	for {
		select {
		case <-ctx.Done():
			return
		case <-s.barrierRequests:
		}
		var sequence uint64
		s.callExclusively(func() { sequence = s.core.StartBarrier() })
		if sequence == 0 {
			continue
		}
		unreadShards, err := s.follower.ReadBarrier(ctx)
		if err != nil {
			return
		}
		s.callExclusively(func() { s.core.CompleteBarrier(sequence, unreadShards...) })
		if len(unreadShards) > 0 {
			retry.Reset(feed.FreshnessLimit)
		}
	}
}

func (s *server) drainSessions(ctx context.Context) {
	slog.Info("draining")
	ctx, cancel := context.WithTimeout(ctx, drainTimeout)
	defer cancel()
	for isDrained := false; !isDrained && ctx.Err() == nil; {
		s.callExclusively(func() {
			s.core.StartDrain()
			isDrained = s.core.IsDrained()
		})
		_ = notify.Sleep(ctx, core.TimerInterval)
	}
}
