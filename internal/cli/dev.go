package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"time"

	"github.com/spf13/cobra"

	"fathom.example/fathom/client"
	"fathom.example/fathom/internal/cli/output"
	"fathom.example/fathom/internal/harness/devcluster"
	"fathom.example/fathom/internal/harness/devcluster/demo"
	"fathom.example/fathom/internal/harness/devcluster/inventory"
	"fathom.example/fathom/internal/network/geneve"
)

const (
	devUpTimeout = 3 * time.Minute
	// devStartTimeout is short because a started process may need others, still stopped, to become ready.
	devStartTimeout = 5 * time.Second
)

func newDevCommand() *cobra.Command {
	command := &cobra.Command{Use: "dev", Short: "Run a cluster with simulated hosts on this machine"}
	signalCommand := func(verb, summary string, action func(*devcluster.Cluster, ...string) error) *cobra.Command {
		return newDevClusterCommand(
			verb+" NAME...",
			summary,
			func(_ *cobra.Command, cluster *devcluster.Cluster, names []string) error {
				return action(cluster, names...)
			},
		)
	}
	command.AddCommand(newDevUpCommand(), newDevStatusCommand(), newDevPingCommand(),
		newDevClusterCommand("start NAME...", "Start stopped processes", startDevProcesses),
		signalCommand("kill", "End processes with SIGKILL", (*devcluster.Cluster).Kill),
		signalCommand("stop", "End processes gracefully", (*devcluster.Cluster).Stop),
		signalCommand("pause", "Suspend processes", (*devcluster.Cluster).Pause),
		signalCommand("resume", "Continue suspended processes", (*devcluster.Cluster).Resume),
		newDevClusterCommand("down", "Stop every process and keep the data",
			func(_ *cobra.Command, cluster *devcluster.Cluster, _ []string) error { return cluster.Down() }),
		&cobra.Command{
			Use:   "demo",
			Short: "Show the main job on a temporary cluster",
			Args:  cobra.NoArgs,
			RunE: func(command *cobra.Command, _ []string) error {
				return demo.Run(command.Context(), command.OutOrStdout())
			},
		})
	return command
}

// newDevClusterCommand returns a command that acts on the existing cluster in --dir.
func newDevClusterCommand(
	use, summary string, run func(*cobra.Command, *devcluster.Cluster, []string) error,
) *cobra.Command {
	var directory string
	command := &cobra.Command{
		Use:   use,
		Short: summary,
		Args:  checkArguments,
		RunE: func(command *cobra.Command, names []string) error {
			if !command.Flags().Changed("dir") {
				configPath := os.Getenv(client.ConfigVariable)
				if configPath == "" {
					return newUsageError("no cluster is selected: give --dir or set %s", client.ConfigVariable)
				}
				directory = filepath.Dir(configPath)
			}
			cluster, err := devcluster.Open(directory)
			if err != nil {
				return err
			}
			cluster.IsDetached = true
			return run(command, cluster, names)
		},
	}
	command.Flags().
		StringVar(&directory, "dir", "", "`directory` of the cluster (default that of $"+client.ConfigVariable+")")
	return command
}

func startDevProcesses(command *cobra.Command, cluster *devcluster.Cluster, names []string) error {
	if err := cluster.Start(names...); err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(command.Context(), devStartTimeout)
	defer cancel()
	err := cluster.WaitUntilReady(ctx, names...)
	if errors.Is(err, context.DeadlineExceeded) {
		command.PrintErrln("started;", err)
		return nil
	}
	return err
}

func newDevUpCommand() *cobra.Command {
	const uplinkGateway = "gateway-1"
	var directory, uplinkNamespace string
	var size devcluster.Size
	var isDetached bool
	command := &cobra.Command{
		Use:   "up",
		Short: "Create a local cluster, or continue an existing one",
		Args:  cobra.NoArgs,
	}
	flags := command.Flags()
	flags.StringVar(&directory, "dir", "", "`directory` for the cluster's credentials, data and logs")
	requireFlags(command, "dir")
	flags.IntVar(&size.Controllers, "controllers", 3, "number of controllers")
	flags.IntVar(&size.Frontends, "frontends", 2, "number of frontends")
	flags.IntVar(&size.Gateways, "gateways", 2, "number of gateways")
	flags.IntVar(&size.Hosts, "hosts", 100, "number of simulated hosts")
	addUnderlayMTUFlag(flags, &size.UnderlayMTU)
	flags.StringVar(&uplinkNamespace, "uplink-netns", "", "`name` of an existing network namespace in which "+uplinkGateway+" is an uplink")
	flags.BoolVar(&isDetached, "detach", false, "return when the cluster is ready, and leave it running")
	command.RunE = func(command *cobra.Command, _ []string) error {
		cluster, err := openOrCreateDevCluster(command, directory, size)
		if err != nil {
			return err
		}
		cluster.IsDetached = isDetached
		ctx, cancel := context.WithTimeout(command.Context(), devUpTimeout)
		defer cancel()
		if uplinkNamespace != "" {
			err = cluster.SetUplinkNamespace(uplinkGateway, uplinkNamespace)
		}
		if err == nil {
			err = cluster.Up(ctx)
		}
		if err == nil && uplinkNamespace != "" {
			err = cluster.EnrollUplink(ctx, uplinkGateway)
		}
		if err != nil {
			return errors.Join(err, cluster.Down())
		}
		fmt.Fprintf(
			command.OutOrStdout(), "# The cluster is ready.\nexport FATHOM_CONFIG=%q\n", cluster.GetClientConfigPath(),
		)
		if isDetached {
			return nil
		}
		<-command.Context().Done()
		return cluster.Down()
	}
	return command
}

// openOrCreateDevCluster refuses a size flag that contradicts an existing cluster.
func openOrCreateDevCluster(
	command *cobra.Command, directory string, size devcluster.Size,
) (*devcluster.Cluster, error) {
	cluster, err := devcluster.Open(directory)
	if errors.Is(err, fs.ErrNotExist) {
		return devcluster.Create(directory, size)
	}
	if err != nil {
		return nil, err
	}
	for name, existingCount := range map[string]int{
		"controllers":  len(cluster.ListByRole(inventory.Controller)),
		"frontends":    len(cluster.ListByRole(inventory.Frontend)),
		"gateways":     len(cluster.ListByRole(inventory.Gateway)),
		"hosts":        cluster.CountHosts(),
		"underlay-mtu": cmp.Or(cluster.UnderlayMTU, geneve.DefaultUnderlayMTU),
	} {
		if count, _ := command.Flags().GetInt(name); command.Flags().Changed(name) && count != existingCount {
			return nil, fmt.Errorf(
				"--%s %d: the cluster in %q has %d; use a new directory for another size", name, count, directory,
				existingCount,
			)
		}
	}
	return cluster, nil
}

func describeDevProcess(ctx context.Context, cluster *devcluster.Cluster, process inventory.Process) output.Object {
	state, pid := cluster.GetState(process.Name)
	status := output.Object{
		"name":             process.Name,
		"role":             process.Role,
		"pid":              pid,
		"state":            state,
		"ready":            false,
		"not_ready_reason": "",
		"address":          process.Address.String(),
		"metrics_address":  process.MetricsAddress.String(),
		"data_directory":   "",
		"log_file":         cluster.GetLogPath(process.Name),
	}
	if process.DataDirectory != "" {
		status["data_directory"] = filepath.Join(cluster.Directory, process.DataDirectory)
	}
	if state == devcluster.Running {
		err := process.CheckReadiness(ctx)
		status["ready"] = err == nil
		if err != nil {
			status["not_ready_reason"] = err.Error()
		}
	}
	return status
}

func newDevStatusCommand() *cobra.Command {
	s := &session{}
	command := newDevClusterCommand(
		"status",
		"List the processes",
		func(command *cobra.Command, cluster *devcluster.Cluster, _ []string) error {
			var statuses []any
			for _, process := range cluster.Processes {
				statuses = append(statuses, describeDevProcess(command.Context(), cluster, process))
			}
			s.stdout = command.OutOrStdout()
			return s.printObject(output.Object{"processes": statuses}, output.Table{
				List:    "processes",
				Columns: "name pid state ready metrics_address data_directory not_ready_reason",
			})
		},
	)
	s.addOutputFlag(command)
	return command
}
