package daemons

import (
	"context"

	"github.com/spf13/cobra"

	"fathom.example/fathom/internal/base/daemon"
	"fathom.example/fathom/internal/base/processors"
	"fathom.example/fathom/internal/cli/cliflag"
	"fathom.example/fathom/internal/frontend"
	"fathom.example/fathom/internal/frontend/core"
	"fathom.example/fathom/internal/network/auth"
)

// frontendGCPercent is low because most of a frontend's heap is the replica, which has few pointers to scan.
const frontendGCPercent = 60

// frontendHeapBytes covers a full frontend, whose ticks touch every session several times a second.
const frontendHeapBytes = 1 << 30

func newFrontendCommand() *cobra.Command {
	config := frontend.Config{Core: core.DefaultConfig()}
	command := newDaemonCommand(
		"frontend",
		"Run a frontend, which serves host sessions",
		auth.RoleFrontend,
		func(ctx context.Context, shared process) error {
			daemon.RequestHugePages(frontendHeapBytes)
			go daemon.AdaptGCPercent(ctx, frontendGCPercent)
			go processors.AdaptCount(ctx, 1)
			config.Credentials = shared.Credentials
			config.Monitor = shared.Monitor
			config.Core.LoopCount = core.ComputeLoopCount(processors.MaxCount)
			config.Zone = shared.Zone
			return frontend.Run(ctx, config)
		},
	)
	flags := command.Flags()
	offload := &config.Core.Offload
	flags.StringSliceVar(&config.Controllers, "controllers", nil, "feed addresses of controllers")
	flags.StringSliceVar(
		&config.Peers, "peers", nil, "feed addresses of gateways and other frontends, used while no controller answers",
	)
	flags.StringVar(&config.SessionAddress, "session-address", "", "IP:PORT on which hosts connect")
	flags.StringVar(&config.FeedAddress, "feed-address", "", "IP:PORT on which peers read the feed")
	flags.DurationVar(&config.Core.VersionInterval, "version-interval", config.Core.VersionInterval,
		"period at which each group of hosts is sent its versions")
	flags.StringVar(
		(*string)(&config.Transport), "version-transport", string(frontend.TransportDatagram),
		"how those versions travel: datagram (authenticated UDP) or tls",
	)
	flags.IntVar(
		&config.Core.MaxSessionCount, "max-sessions", config.Core.MaxSessionCount,
		"number of connected hosts beyond which others are refused",
	)
	flags.StringVar((*string)(&offload.Policy), "offload-policy", string(offload.Policy), "adaptive, hysteresis or off")
	flags.Uint64Var(
		&offload.ThresholdBytesPerSecond, "offload-threshold", offload.ThresholdBytesPerSecond,
		"bytes per second at which a flow is offloaded while the gateways are not busy",
	)
	flags.DurationVar(
		&offload.MinHold, "offload-min-hold", offload.MinHold,
		"time that a flow must stay light before it returns to the gateways",
	)
	flags.DurationVar(
		&offload.MaxHold, "offload-max-hold", offload.MaxHold,
		"limit to which that time grows for a flow that keeps coming back",
	)
	flags.IntVar(&offload.MaxRulesPerPort, "offload-max-rules-per-port", offload.MaxRulesPerPort,
		"direct rules per port")
	flags.IntVar(&offload.MaxRulesPerHost, "offload-max-rules-per-host", offload.MaxRulesPerHost,
		"direct rules per host")
	cliflag.MarkRequired(command, "controllers", "session-address", "feed-address")
	return command
}
