package daemons

import (
	"context"
	"net/netip"

	"github.com/spf13/cobra"

	"fathom.example/fathom/internal/agent"
	"fathom.example/fathom/internal/agent/agentclient"
	"fathom.example/fathom/internal/cli/cliflag"
	"fathom.example/fathom/internal/network/auth"
)

// NewAgentCommand returns the command of a real host. It is not among NewCommands, because it has client subcommands.
func NewAgentCommand() *cobra.Command {
	var config agent.Config
	command := newDaemonCommand(
		"agent",
		"Run the agent of a real host, which carries the packets of its guests",
		auth.RoleHost,
		func(ctx context.Context, shared process) error {
			config.Credentials = shared.Credentials
			config.Monitor = shared.Monitor
			if err := config.LoadDefaults(shared.CredentialsDirectory); err != nil {
				return err
			}
			return agent.Run(ctx, config)
		},
	)
	const enrolledDefault = " (default from " + agent.AddressesFileName + " in the credentials directory)"
	flags := command.Flags()
	flags.StringVar(&config.DataDirectory, "data-dir", "", "directory for the host's saved state")
	flags.StringSliceVar(&config.Frontends, "frontends", nil, "session addresses of frontends"+enrolledDefault)
	flags.StringVar(&config.Rack, "rack", "",
		"name shared by hosts that are neighbors in the underlay (default: the block of 64 underlay addresses)")
	flags.TextVar(
		&config.UnderlayAddress, "underlay-address", netip.AddrPort{},
		"UDP `IP:PORT` of the Geneve socket"+enrolledDefault,
	)
	flags.TextVar(&config.DNSUpstream, "dns-upstream", netip.AddrPort{},
		"`IP:PORT` of a recursive resolver for the guests with outside access; it must know no private names (default: none)")
	flags.StringVar(&config.SocketPath, "socket", "", agentclient.SocketUsage)
	cliflag.MarkRequired(command, "data-dir")
	return command
}
