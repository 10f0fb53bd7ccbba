package main

import (
	"fmt"
	"runtime/debug"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"fathom.example/fathom/internal/harness/bench/loadrig"
	"fathom.example/fathom/internal/harness/devcluster/inventory"
)

// loadGCPercent keeps the generator's garbage collection from delaying the load.
const loadGCPercent = 400

func newLoadCommand() *cobra.Command {
	var config loadrig.Config
	var daemonArguments []string
	command := &cobra.Command{
		Use:   "load",
		Short: "Measure throughput, CPU and memory of the servers at a large state and change rate, without packets",
		Args:  cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) (err error) {
			config.Size.ExtraArguments = map[inventory.Role][]string{}
			for _, assignment := range daemonArguments {
				name, argument, _ := strings.Cut(assignment, "=")
				role := inventory.Role(name)
				if !slices.Contains(inventory.Roles, role) || argument == "" {
					return fmt.Errorf("--argument: %q must be ROLE=ARGUMENT, with a role from %v", assignment, inventory.Roles)
				}
				config.Size.ExtraArguments[role] = append(config.Size.ExtraArguments[role], argument)
			}
			if config.OutputDirectory == "" {
				config.OutputDirectory = formatOutputDirectory("load", 0)
			}
			if config.ClusterDirectory == "" {
				if config.FathomPath, err = findFathom(config.FathomPath); err != nil {
					return err
				}
			}
			config.Output = command.OutOrStdout()
			debug.SetGCPercent(loadGCPercent)
			return loadrig.Run(command.Context(), config)
		},
	}
	flags := command.Flags()
	flags.StringVar(&config.ClusterDirectory, "cluster", "", "`DIR` of an existing cluster, which keeps the tenants and hosts")
	flags.StringVar(&config.FathomPath, "fathom", "", "`PATH` of the fathom binary (default: beside this one)")
	flags.StringVar(&config.OutputDirectory, "output-dir", "", "`DIR` of the profiles and the local cluster (default: under results)")
	flags.IntVar(&config.Size.Controllers, "controllers", 3, "controllers of the local cluster")
	flags.IntVar(&config.Size.Frontends, "frontends", 1, "frontends of the local cluster")
	flags.IntVar(&config.Size.Gateways, "gateways", 1, "gateways of the local cluster")
	flags.IntVar(&config.Size.Hosts, "connected-hosts", 500, "hosts of the local cluster that have a simulated agent")
	flags.IntVar(&config.ControllerCores, "controller-cores", 0, "GOMAXPROCS of each local controller (default: all cores)")
	flags.StringArrayVar(&daemonArguments, "argument", nil, "`ROLE=ARGUMENT` for the local daemons; may repeat")
	flags.IntVar(&config.HostCount, "hosts", 100_000, "enrolled hosts, including the connected ones")
	flags.IntVar(&config.PortCount, "ports", 1_000_000, "ports, in tenants of heavy-tailed size")
	flags.IntVar(&config.TenantCount, "tenants", 0, "tenants that share those ports (default and minimum: one for each 33)")
	flags.IntVar(&config.LargePortCount, "large-ports", 0, "ports of one further tenant")
	flags.Float64Var(&config.LargeShare, "large-share", 0, "share of the changes that goes to that tenant, from 0 to 1")
	flags.IntSliceVar(&config.Rates, "rates", []int{5000}, "changes per second, offered in turn without a gap")
	flags.DurationVar(&config.WarmUp, "warm-up", 2*time.Second, "unmeasured start of each rate")
	flags.DurationVar(&config.Duration, "duration", 10*time.Second, "measured period of each rate")
	flags.IntVar(&config.ClientCount, "clients", 4, "API clients that share the load")
	flags.DurationVar(&config.Timeout, "timeout", 10*time.Second, "timeout of a write, with its retries")
	flags.BoolVar(&config.SavesProfiles, "profile", false, "save a CPU profile of each process at each rate")
	flags.BoolVar(&config.MeasuresMemory, "memory", false, "print memory and save heap profiles after each step")
	flags.BoolVar(&config.MeasuresRestarts, "restart", false, "at the end, time the restart of one server of each role")
	flags.BoolVar(&config.KeepsCluster, "keep-running", false, "leave the local cluster running; stop it with fathom dev down")
	for _, name := range []string{
		"fathom", "controllers", "frontends", "gateways", "connected-hosts", "controller-cores", "argument", "restart", "keep-running",
	} {
		command.MarkFlagsMutuallyExclusive("cluster", name)
	}
	return command
}
