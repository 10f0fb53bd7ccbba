package gateway

import (
	"errors"
	"fmt"
	"net/netip"
	"time"

	"fathom.example/fathom/internal/base/daemon"
	"fathom.example/fathom/internal/base/processors"
	"fathom.example/fathom/internal/network/auth"
)

const (
	// DefaultDrainTimeout is the default of Config.DrainTimeout.
	DefaultDrainTimeout = 5 * time.Second
	// MaxWorkerCount is the limit of Config.WorkerCount.
	MaxWorkerCount = 256
	// maxDefaultWorkerCount keeps batches large on a machine with many cores and little traffic.
	maxDefaultWorkerCount = 8
)

// Config configures Run.
type Config struct {
	Credentials *auth.Credentials
	Monitor     *daemon.Monitor
	// Controllers are feed addresses of controllers. Peers are feed addresses of frontends and gateways, which
	// are used when no controller answers.
	Controllers, Peers []string
	// UnderlayAddress is listened on and advertised to hosts. The TCP port with its number serves the feed to peers.
	UnderlayAddress netip.AddrPort
	// Zone is the failure domain of this gateway. It may be empty.
	Zone string
	// WorkerCount is the number of forwarding goroutines; 0 means one per CPU, up to 8.
	WorkerCount int
	// Capacity, if positive, limits the packets per second that the gateway forwards. The excess is
	// dropped fairly between tenants, and the reported load is relative to it.
	Capacity int
	// XDPInterface, if set, is the network interface on which packets bypass the kernel's IP layer through
	// AF_XDP. That about doubles the packets of light flows per core (journal/decisions/af-xdp.md). It is off by default
	// because it needs privileges and IPv4, bypasses the machine's packet filter, and cannot use segmentation offload
	// for heavy flows. Set it on a dedicated gateway machine whose CPU is limited by light flows.
	XDPInterface string
	// UplinkNamespace, if set, names the network namespace in which the gateway exchanges packets with the outside.
	UplinkNamespace string
	// DrainTimeout is the longest that a stopping gateway keeps forwarding while hosts leave it.
	DrainTimeout time.Duration
}

// validate checks the fields and sets the default worker count.
func (c *Config) validate() error {
	switch address := c.UnderlayAddress.Addr(); {
	case len(c.Controllers) == 0:
		return errors.New("controllers is empty: expected at least one feed address")
	case !address.IsValid() || address.IsUnspecified() || address.IsMulticast() || address.Is4In6() || address.Zone() != "":
		return fmt.Errorf(
			"underlay-address %q: expected IP:PORT with a unicast address that hosts can reach", c.UnderlayAddress,
		)
	case c.WorkerCount < 0 || c.WorkerCount > MaxWorkerCount:
		return fmt.Errorf("workers %d: expected 0 to %d", c.WorkerCount, MaxWorkerCount)
	case c.Capacity < 0:
		return fmt.Errorf("capacity %d: expected 0 or a positive number of packets per second", c.Capacity)
	case c.DrainTimeout < 0:
		return fmt.Errorf("drain-timeout %s: expected 0 or a positive duration", c.DrainTimeout)
	}
	if c.WorkerCount == 0 {
		c.WorkerCount = min(processors.MaxCount, maxDefaultWorkerCount)
	}
	return nil
}
