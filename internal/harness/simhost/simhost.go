// Package simhost runs many production host agents in one process, with a
// simulated VM for each port. It generates numbered traffic, injects faults into
// single hosts, and records sends, deliveries and version reports in a history.
// docs/simulator.md describes its control API.
package simhost

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math"
	"net"
	"net/http"
	"net/netip"
	"path/filepath"
	"strconv"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"fathom.example/fathom/client"
	"fathom.example/fathom/internal/agent/core"
	"fathom.example/fathom/internal/agent/host"
	"fathom.example/fathom/internal/base/daemon"
	"fathom.example/fathom/internal/harness/history"
	"fathom.example/fathom/internal/network/auth"
	"fathom.example/fathom/internal/network/wire"
	"fathom.example/fathom/internal/session/sessiontick"
)

const (
	// MaxHostCount keeps two descriptors per host within a limit of 20,000 open files.
	MaxHostCount = 9000
	// maxStandbyHostCount does the same for a third descriptor, that of the standby connection.
	maxStandbyHostCount = 6000
	// A host that spreads its flows needs a descriptor for each source port. In a process with more than
	// maxSpreadingHostCount hosts, each has only one.
	maxSpreadingHostCount = 256

	hostConcurrency   = 32
	minRackCount      = 16
	readHeaderTimeout = 10 * time.Second
	// connectTimeout is how long a restarted process waits for one more session before it is ready without it.
	connectTimeout = 3 * time.Second
)

// Config configures one simulator process.
type Config struct {
	// Client has the operator token, which enrolls the hosts and authorizes calls of the control API.
	Client client.Config
	// DataDirectory holds credentials/, snapshots/, state/ (the hosts' disks), recording/ and clock.
	DataDirectory string
	// Frontends lists session addresses.
	Frontends []string
	// The hosts are named host-FirstHost to host-(FirstHost+HostCount-1).
	FirstHost, HostCount uint32
	// UnderlayAddress is that of the first host; each further host uses the next UDP port.
	UnderlayAddress netip.AddrPort
	// RackCount, if not 0, puts host number N into rack N modulo RackCount, so that racks span simulators.
	RackCount uint32
	// ControlAddress is the IP:PORT of the control API.
	ControlAddress string
	Monitor        *daemon.Monitor
}

func (c *Config) validate() error {
	if !c.UnderlayAddress.IsValid() || c.UnderlayAddress.Addr().IsUnspecified() {
		return fmt.Errorf("underlay-address %s: expected a specific IP:PORT", c.UnderlayAddress)
	}
	return errors.Join(
		checkRange("first-host", c.FirstHost, 1, math.MaxInt32),
		checkRange("host-count", c.HostCount, 1, MaxHostCount),
		checkRange("port of underlay-address", int(c.UnderlayAddress.Port()), 1, math.MaxUint16+1-int(c.HostCount)))
}

// getRack returns a host's rack. A small simulator has small racks, so that its hosts still spread over the frontends.
func (c *Config) getRack(hostNumber uint32) string {
	if c.RackCount != 0 {
		return fmt.Sprint(hostNumber % c.RackCount)
	}
	rackSize := min(1+c.HostCount/minRackCount, sessiontick.MaxMemberCount)
	return fmt.Sprint(c.FirstHost, "/", (hostNumber-c.FirstHost)/rackSize)
}

// simulator holds the hosts of the process, and what they share.
type simulator struct {
	firstHost         uint32
	hosts             []*simulatedHost
	flows             *flowTable
	queries           pendingQueries
	recorder          recorder
	snapshotDirectory string
	// lastConnectTime is when the hosts were started or, if later, when one opened a session.
	lastConnectTime atomic.Int64
	// tenantMTU is 0 until a host has had a port.
	tenantMTU atomic.Uint32
}

// Run runs the simulator until ctx ends.
func Run(ctx context.Context, config Config) (err error) {
	if err := config.validate(); err != nil {
		return err
	}
	trust, err := auth.ParseTrust([]byte(config.Client.CACertificate))
	if err != nil {
		return err
	}
	listener, err := net.Listen("tcp", config.ControlAddress)
	if err != nil {
		return fmt.Errorf("control-address %q: %w", config.ControlAddress, err)
	}
	defer listener.Close()
	enrolled, enrolledCount, err := enrollHosts(ctx, &config, filepath.Join(config.DataDirectory, "credentials"))
	if err != nil {
		return err
	}
	if err := history.ContinueClock(filepath.Join(config.DataDirectory, history.ClockFileName)); err != nil {
		return err
	}
	runtime, err := host.NewRuntime(host.RuntimeConfig{
		DataDirectory: filepath.Join(config.DataDirectory, "state"),
		PollerCount:   getWorkerCount(),
		PollInterval:  time.Millisecond,
	})
	if err != nil {
		return err
	}
	s := &simulator{
		firstHost:         config.FirstHost,
		flows:             newFlowTable(),
		snapshotDirectory: filepath.Join(config.DataDirectory, "snapshots"),
	}
	defer func() { err = errors.Join(err, runtime.Close(), s.recorder.closeFile()) }()
	renewed := renewedCertificates(filepath.Join(config.DataDirectory, "credentials"))
	for _, entry := range enrolled {
		entry.Certificate, err = renewed.loadCertificate(entry)
		if err != nil {
			return err
		}
		if err := s.addHost(runtime, trust, entry, &config); err != nil {
			return fmt.Errorf("host-%d: %w", entry.Number, err)
		}
	}
	s.recorder.directory = filepath.Join(config.DataDirectory, "recording")
	s.recorder.firstHost = s.firstHost
	s.recorder.hosts = s.hosts
	if err := s.recorder.resumeRecording(); err != nil {
		return err
	}
	if err := applyToHosts(s.hosts, func(h *simulatedHost) error { return h.agent.Start() }); err != nil {
		return err
	}
	s.lastConnectTime.Store(history.Now())
	slog.Info("hosts started", "first_host", s.firstHost, "host_count", len(s.hosts), "enrolled_count", enrolledCount)
	s.registerMetrics(config.Monitor.Registry)
	config.Monitor.Registry.MustRegister(runtime.ListSessionMetrics()...)
	config.Monitor.SetReadinessCheck(s.newReadinessCheck(enrolledCount == 0))
	go renewed.maintainCertificates(ctx, s.hosts)
	return s.serve(ctx, listener, config.Client.Token)
}

func (s *simulator) addHost(runtime *host.Runtime, trust *auth.Trust, entry enrolledHost, config *Config) (err error) {
	h := &simulatedHost{simulator: s, number: entry.Number}
	h.credentials, err = auth.NewCredentials(trust, entry.Certificate, entry.Key)
	if err != nil {
		return err
	}
	h.id, err = strconv.ParseUint(h.credentials.Identity().Name, 10, 64)
	if err != nil {
		return err
	}
	limits := core.Config{StartHealthProbe: h.answerHealthProbe}
	if config.HostCount <= maxSpreadingHostCount {
		limits.ReplyPort = entry.UnderlayAddress.Port()
	}
	h.agent, err = runtime.NewHost(host.Config{
		Credentials:          h.credentials,
		UnderlayAddress:      entry.UnderlayAddress,
		Frontends:            config.Frontends,
		Rack:                 config.getRack(entry.Number),
		SkipsStandby:         config.HostCount > maxStandbyHostCount,
		Limits:               limits,
		Observer:             h.newObserver(),
		AllowSessionDatagram: h.faults.control.allowDatagram,
		Dial: func(ctx context.Context, address string) (net.Conn, error) {
			return h.faults.control.dial(ctx, wire.NewDialer(entry.UnderlayAddress.Addr()), address)
		},
	})
	s.hosts = append(s.hosts, h)
	return err
}

// serve runs the traffic generator and the control API until ctx ends. The API presents the first host's certificate.
func (s *simulator) serve(ctx context.Context, listener net.Listener, operatorToken string) error {
	group, ctx := errgroup.WithContext(ctx)
	server := &http.Server{
		Handler:           newControlHandler(s, operatorToken),
		TLSConfig:         s.hosts[0].credentials.NewAPIServerConfig(),
		ReadHeaderTimeout: readHeaderTimeout,
	}
	group.Go(func() error {
		s.flows.runSchedulers(ctx)
		return server.Close()
	})
	group.Go(func() error {
		if err := server.ServeTLS(listener, "", ""); !errors.Is(err, http.ErrServerClosed) {
			return err
		}
		return nil
	})
	return group.Wait()
}

// newReadinessCheck returns a check that passes from the time that every host has
// a session. Restarted hosts forward without one, so they wait only while sessions are being opened.
func (s *simulator) newReadinessCheck(isRestart bool) func() error {
	var ready atomic.Bool
	return func() error {
		connectedCount := s.countConnectedHosts()
		if connectedCount == len(s.hosts) ||
			(isRestart && history.Now()-s.lastConnectTime.Load() > int64(connectTimeout)) {
			ready.Store(true)
		}
		if !ready.Load() {
			return fmt.Errorf("%d of %d hosts have a session", connectedCount, len(s.hosts))
		}
		return nil
	}
}

func (s *simulator) countConnectedHosts() (count int) {
	for _, h := range s.hosts {
		if h.isConnected() {
			count++
		}
	}
	return count
}

// applyToHosts calls apply for several hosts at a time, so that they share group commits, and returns the first error.
func applyToHosts(hosts []*simulatedHost, apply func(*simulatedHost) error) error {
	var group errgroup.Group
	group.SetLimit(hostConcurrency)
	for _, h := range hosts {
		group.Go(func() error {
			if err := apply(h); err != nil {
				return fmt.Errorf("host-%d: %w", h.number, err)
			}
			return nil
		})
	}
	return group.Wait()
}
