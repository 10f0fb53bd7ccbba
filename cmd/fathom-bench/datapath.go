package main

import (
	"net/netip"
	"os"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"fathom.example/fathom/internal/harness/bench/gatewaybench"
)

func newDatapathCommand() *cobra.Command {
	var config gatewaybench.Config
	bare := newBareCommand()
	command := &cobra.Command{
		Use:   "datapath FATHOM_BINARY...",
		Short: "Measure start time, memory, latency and packets per second of the gateway in each binary",
		Args:  cobra.MinimumNArgs(1),
		RunE: func(command *cobra.Command, programs []string) error {
			executable, err := os.Executable()
			if err != nil {
				return err
			}
			config.Programs = programs
			config.BareCommand = []string{executable, command.Name(), bare.Name()}
			config.Output = command.OutOrStdout()
			return gatewaybench.Run(command.Context(), config)
		},
	}
	flags := command.Flags()
	flags.StringSliceVar(&config.CaseNames, "cases", gatewaybench.ListCaseNames(), "kinds of traffic")
	flags.IntVar(&config.PortCount, "ports", 2_000_000, "ports in the gateway's state")
	flags.IntVar(&config.CoreCount, "cores", 1,
		"CPUs and workers of each forwarder; the load needs twice as many, plus 4")
	flags.StringSliceVar(
		&config.TableNames, "tables", nil,
		"measurements, from "+strings.Join(gatewaybench.ListTableNames(), ",")+" (default: all)",
	)
	flags.BoolVar(
		&config.UseVeth, "veth", false,
		"measure throughput over a veth pair without segmentation offload instead of loopback; needs "+
			"root, iproute2 and ethtool",
	)
	flags.BoolVar(
		&config.UseSegmentationOffload, "segmentation-offload", false,
		"with --veth, give the gateways' device UDP segmentation offload",
	)
	flags.BoolVar(&config.UseXDP, "xdp", false, "with --veth, start the gateway with --xdp-interface")
	flags.BoolVar(&config.IncludeOVS, "ovs", false, "with --veth, also measure the userspace datapath of Open vSwitch")
	flags.IntSliceVar(
		&config.FloodThreadCounts, "flood-threads", []int{2, 8},
		"threads with which one tenant floods, for each overload measurement",
	)
	flags.IntVar(&config.RunCount, "runs", 5, "alternating runs of each forwarder in each case")
	flags.DurationVar(&config.Duration, "duration", time.Second, "length of one run")
	flags.Uint64Var(&config.Seed, "seed", 1, "seed of the state and the flows")
	command.AddCommand(bare)
	return command
}

func newBareCommand() *cobra.Command {
	var address netip.AddrPort
	var workerCount int
	command := &cobra.Command{
		Use:    "bare",
		Hidden: true,
		Args:   cobra.NoArgs,
		RunE:   func(*cobra.Command, []string) error { return gatewaybench.RunBareForwarder(address, workerCount) },
	}
	command.Flags().TextVar(&address, "underlay-address", netip.AddrPort{}, "UDP address")
	command.Flags().IntVar(&workerCount, "workers", 1, "forwarding goroutines")
	return command
}
