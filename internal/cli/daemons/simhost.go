package daemons

import (
	"context"
	"fmt"
	"net/netip"

	"github.com/spf13/cobra"

	"fathom.example/fathom/client"
	"fathom.example/fathom/internal/cli/cliflag"
	"fathom.example/fathom/internal/harness/simhost"
)

func newSimhostCommand() *cobra.Command {
	var config simhost.Config
	var configPath, underlayAddress string
	command := newDaemonCommand(
		"simhost",
		"Run many simulated hosts in one process",
		"",
		func(ctx context.Context, shared process) (err error) {
			config.UnderlayAddress, err = netip.ParseAddrPort(underlayAddress)
			if err != nil {
				return fmt.Errorf("underlay-address %q: expected IP:PORT", underlayAddress)
			}
			config.Client, err = client.LoadConfig(configPath)
			if err != nil {
				return err
			}
			config.Monitor = shared.Monitor
			simhost.ConfigureProcess(ctx, config.HostCount)
			return simhost.Run(ctx, config)
		},
	)
	flags := command.Flags()
	flags.StringVar(&configPath, "config", "", "client.yaml with an operator token (default $"+client.ConfigVariable+")")
	flags.StringVar(
		&config.DataDirectory, "data-dir", "", "directory for the hosts' credentials, saved state and recording",
	)
	flags.StringSliceVar(&config.Frontends, "frontends", nil, "session addresses of frontends")
	flags.Uint32Var(&config.FirstHost, "first-host", 1, "K of the first host, which is named host-K")
	flags.Uint32Var(&config.HostCount, "host-count", 100,
		fmt.Sprintf("number of hosts, at most %d", simhost.MaxHostCount))
	flags.StringVar(
		&underlayAddress, "underlay-address", "", "IP:PORT of the first host; each further host uses the next UDP port",
	)
	flags.Uint32Var(&config.RackCount, "rack-count", 0,
		"number of racks over which all simulators with this flag spread their hosts (default: racks of neighboring hosts)")
	flags.StringVar(&config.ControlAddress, "control-address", "", "IP:PORT of the control API")
	cliflag.MarkRequired(command, "data-dir", "frontends", "underlay-address", "control-address")
	return command
}
