// Package agent is the daemon of a real host: it connects the devices of guests to one host.Host, and serves the
// local API through which a hypervisor attaches them.
package agent

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net/netip"
	"path/filepath"
	"runtime"

	"github.com/cespare/xxhash/v2"

	"fathom.example/fathom/internal/agent/core"
	"fathom.example/fathom/internal/agent/host"
	"fathom.example/fathom/internal/agent/worker"
	"fathom.example/fathom/internal/base/daemon"
	"fathom.example/fathom/internal/network/auth"
	"fathom.example/fathom/internal/network/renewal"
	"fathom.example/fathom/internal/network/underlay"
)

// Config configures Run.
type Config struct {
	Addresses
	Credentials   *auth.Credentials
	DataDirectory string
	// Rack is host.Config.Rack.
	Rack string
	// DNSUpstream resolves the outside names of guests with outside access. Without it, those queries are refused.
	DNSUpstream netip.AddrPort
	// SocketPath is the Unix socket of the local API.
	SocketPath string
	Monitor    *daemon.Monitor
}

// hostAgent is the state of Run. It implements the local API.
type hostAgent struct {
	runtime *host.Runtime
	table   portTable
	trust   *auth.Trust
}

// Run forwards the packets of the host's guests until ctx ends, and then saves their connections.
func Run(ctx context.Context, config Config) (err error) {
	if err := validateDNSUpstream(config.DNSUpstream); err != nil {
		return err
	}
	listener, err := listenOnUnixSocket(config.SocketPath)
	if err != nil {
		return err
	}
	defer listener.Close()
	socketPath, err := filepath.Abs(config.SocketPath)
	if err != nil {
		return err
	}
	identity := config.Credentials.Identity()
	a := &hostAgent{trust: config.Credentials.Trust(), table: portTable{
		scheduler:   worker.NewScheduler(runtime.GOMAXPROCS(0)),
		owner:       xxhash.Sum64String(identity.ClusterID + "/" + identity.Name),
		socketHash:  uint32(xxhash.Sum64String(socketPath)) | 1,
		ports:       map[uint64]*core.Port{},
		attachments: map[uint64]*attachment{},
	}}
	a.runtime, err = host.NewRuntime(host.RuntimeConfig{
		DataDirectory: config.DataDirectory, MemoryDirectory: "/dev/shm", PollerCount: 1,
		MemoryOwner: identity.ClusterID + "/" + identity.Name,
	})
	if err != nil {
		return err
	}
	// The host stops first, so that it does not report the ports as detached.
	defer a.table.closeAttachments()
	defer func() { err = errors.Join(err, a.runtime.Close()) }()
	a.table.host, err = a.runtime.NewHost(host.Config{
		Credentials: config.Credentials, UnderlayAddress: config.UnderlayAddress, Frontends: config.Frontends,
		Rack: config.Rack,
		Limits: core.Config{
			ReplyPort: config.UnderlayAddress.Port(),
			FitsPathMTU: func(destination netip.AddrPort, length int) bool {
				return underlay.FitsPathMTU(config.UnderlayAddress.Addr(), destination, length)
			},
			StartHealthProbe: a.startHealthProbe,
			ForwardDNSQuery:  a.newDNSForwarder(config.DNSUpstream),
			SendMTUProbe: func(destination netip.AddrPort, datagram []byte) {
				// The check reports a probe that was not sent as lost.
				_ = underlay.SendMTUProbe(config.UnderlayAddress.Addr(), destination, datagram)
			},
		},
		Scheduler: a.table.scheduler,
		Observer: host.Observer{
			PortAdded:   func(port core.Port) { a.table.setPort(port.ID, &port) },
			PortRemoved: func(port core.Port) { a.table.setPort(port.ID, nil) },
			SessionChanged: func(frontend string) {
				if frontend != "" {
					a.table.confirmPorts()
				}
				slog.Info("session changed", "frontend", frontend)
			},
		},
	})
	if err == nil {
		err = a.table.startHost()
	}
	if err != nil {
		return err
	}
	config.Monitor.Registry.MustRegister(append(a.runtime.ListSessionMetrics(), collector{a})...)
	config.Monitor.SetReadinessCheck(a.checkReadiness)
	slog.Info("forwarding",
		"host_id", identity.Name, "underlay_address", config.UnderlayAddress, "socket", listener.Addr().String())

	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	go a.table.maintainAttachments(ctx)
	go a.table.maintainIsolation(ctx)
	go a.table.watchRoutes(ctx)
	go logSessionOutages(ctx, slog.Default(), a.table.host.GetSessionStatus)
	go renewal.Run(ctx, a.table.host.NewRenewer())
	return serveAPI(ctx, listener, a)
}

// checkReadiness fails while the host cannot apply or report changes. It forwards packets regardless.
func (a *hostAgent) checkReadiness() error {
	if err := a.table.host.GetSessionStatus().Err; err != nil {
		return fmt.Errorf("no session with a frontend: %w", err)
	}
	return errors.Join(a.runtime.CheckPollers(), a.runtime.CheckStore())
}
