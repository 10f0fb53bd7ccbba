package daemons

import (
	"context"
	"log/slog"
	"net/netip"

	"github.com/spf13/cobra"

	"fathom.example/fathom/internal/base/daemon"
	"fathom.example/fathom/internal/base/processors"
	"fathom.example/fathom/internal/cli/cliflag"
	"fathom.example/fathom/internal/gateway"
	"fathom.example/fathom/internal/network/auth"
)

// gatewayNice gives a gateway's thread nine times the CPU time of an ordinary one on a saturated core. A gateway drops the
// packets that it cannot forward in time, whereas other roles only become late. The unit sets the same for its control group.
const gatewayNice = -10

func newGatewayCommand() *cobra.Command {
	var config gateway.Config
	command := newDaemonCommand("gateway", "Run a gateway, which forwards packets on the default path", auth.RoleGateway,
		func(ctx context.Context, shared process) error {
			if err := daemon.SetDefaultNice(gatewayNice); err != nil {
				slog.Debug("cannot raise the scheduling priority", "error", err)
			}
			go processors.AdaptCount(ctx, 1)
			config.Credentials = shared.Credentials
			config.Monitor = shared.Monitor
			config.Zone = shared.Zone
			return gateway.Run(ctx, config)
		})
	flags := command.Flags()
	flags.StringSliceVar(&config.Controllers, "controllers", nil, "feed addresses of controllers, as IP:PORT,...")
	flags.StringSliceVar(
		&config.Peers, "peers", nil, "feed addresses of frontends and other gateways, used when no controller answers",
	)
	flags.TextVar(
		&config.UnderlayAddress, "underlay-address", netip.AddrPort{},
		"UDP `IP:PORT` that hosts send to; the same TCP port serves the feed",
	)
	flags.IntVar(&config.WorkerCount, "workers", 0, "forwarding goroutines; 0 means one per CPU, up to 8")
	flags.IntVar(
		&config.Capacity, "capacity", 0,
		"packets per second beyond which the heaviest tenants' packets are dropped; 0 means what the CPUs allow",
	)
	flags.StringVar(
		&config.XDPInterface, "xdp-interface", "",
		"network interface on which to use AF_XDP, which is faster for light flows; needs IPv4",
	)
	flags.StringVar(
		&config.UplinkNamespace, "uplink-netns", "",
		"`name` of the network namespace in which to exchange packets with the outside; also needs 'fathom uplink create'",
	)
	flags.DurationVar(
		&config.DrainTimeout, "drain-timeout", gateway.DefaultDrainTimeout,
		"longest time to keep forwarding after SIGTERM while hosts move away",
	)
	cliflag.MarkRequired(command, "controllers", "underlay-address")
	return command
}
