// Package host runs host agents: one for a real host, or thousands in a simulator process.
//
// A Runtime owns what its hosts share: the socket pollers, the timers and the store. Each Host has its own UDP socket,
// TLS session, tables and saved state. A VM connects to a host through an Attachment and sends through an Endpoint.
// The forwarding logic is in package core; this package adds the I/O.
package host

import (
	"context"
	"log/slog"
	"net"
	"net/netip"
	"time"

	"fathom.example/fathom/internal/agent/core"
	"fathom.example/fathom/internal/agent/worker"
	"fathom.example/fathom/internal/network/auth"
)

// RuntimeConfig configures a Runtime.
type RuntimeConfig struct {
	// DataDirectory holds the saved state of all hosts of the Runtime. It is created if it is absent.
	DataDirectory string
	// MemoryDirectory, if set, is a tmpfs that holds the tracked connections while the Runtime is open, so that no
	// packet waits for the disk. A simulator leaves it empty, because it is often killed and never restarted.
	MemoryDirectory string
	// MemoryOwner, if not empty, identifies the host whose abandoned files in MemoryDirectory are removed.
	MemoryOwner string
	// PollerCount is the number of goroutines that read underlay sockets. The default is GOMAXPROCS, at most 4.
	PollerCount int
	// PollInterval, if positive, is the minimum time between two polls of the sockets, and so the longest delay that
	// it adds to a datagram. With thousands of hosts it saves the wake-up that nearly every datagram would otherwise
	// cause; a single host should leave it 0. See journal/decisions/agent-runtime.md.
	PollInterval time.Duration
	// Logger defaults to slog.Default().
	Logger *slog.Logger
}

// Config configures a Host.
type Config struct {
	// Credentials hold the host's certificate, whose name is the host ID. The ID keys the saved state.
	Credentials *auth.Credentials
	// UnderlayAddress is the address of the host's UDP socket.
	UnderlayAddress netip.AddrPort
	// Frontends lists session addresses. The host also learns and saves the cluster's current list.
	Frontends []string
	// Rack names the hosts that are neighbors in the underlay. They prefer the same frontends, and pass ticks to each
	// other. The default is the block of 64 addresses around UnderlayAddress.
	Rack string
	// SkipsStandby saves the file of a standby connection, and makes each failover wait for a handshake. It is for a
	// process with more hosts than it has three files for; see journal/decisions/frontend-failover.md.
	SkipsStandby bool
	// Dial opens the TCP connection of a session. The default dials from the IP address of UnderlayAddress.
	Dial func(ctx context.Context, address string) (net.Conn, error)
	// AllowSessionDatagram, if not nil, is asked for each datagram of the session, which the UnderlayFilter does not
	// see. It returns false to discard the datagram. It must not block or call the Host.
	AllowSessionDatagram func(isInbound bool) bool
	// Limits holds the limits of the host's tables. The zero value selects the defaults.
	Limits core.Config
	// Scheduler, if not nil, gives each port its own receive queue and goroutines. Without it one goroutine of the
	// Runtime receives all of the host's packets, which costs a simulated host nothing.
	Scheduler *worker.Scheduler
	// Observer receives the host's events.
	Observer Observer
}

// Observer holds a host's event callbacks; each may be nil. They must not block. They may call Attach, Detach, Send
// and Status, but not Start, Stop or Crash.
type Observer struct {
	// PortAdded is called when a port is bound to the host, and again when its generation or settings change. It is
	// called before the version that contains the change is reported. Calls of PortAdded and PortRemoved are serialized.
	PortAdded func(port core.Port)
	// PortRemoved is called when a port is deleted or moves away. Stop and Crash remove no port; a later Start
	// announces only the difference between the saved ports and those announced before.
	PortRemoved func(port core.Port)
	// VersionsReported is called when versions are durable, immediately before the report is written to the session.
	// Calls are serialized. A new session repeats the current versions. The slice is valid only during the call.
	VersionsReported func(versions []core.TenantVersion)
	// PathChanged is called when an outbound flow starts or stops using a direct path.
	PathChanged func(change core.PathChange)
	// SessionChanged is called with the frontend's address when a session has received its first slice, and with ""
	// when that session ends.
	SessionChanged func(frontend string)
	// SessionLeft precedes the call of SessionChanged with "". reason is a label of fathom_agent_moves_total.
	SessionLeft func(reason string)
	// GatewaysChanged is called with the gateways in use when they change. It must not call the Host.
	GatewaysChanged func(gateways core.ActiveGateways)
}

// Attachment is the VM's side of a port: a simulated VM or a TAP device.
type Attachment interface {
	// Deliver passes IP packets to the VM. They are valid only during the call, and may be modified in place.
	// Deliver must not block, may be called concurrently, and may call Send on any Endpoint.
	Deliver(packets []core.Delivery)
}

// UnderlayFilter intercepts a host's datagrams for fault injection. A method returns false to discard the datagram.
// To delay or duplicate one, copy it and pass the copy to InjectOutbound or InjectInbound from another goroutine.
// The methods may be called concurrently, and must not block.
type UnderlayFilter interface {
	AllowOutbound(destination netip.AddrPort, datagram []byte) bool
	AllowInbound(source netip.AddrPort, datagram []byte) bool
}
