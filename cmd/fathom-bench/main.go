// Command fathom-bench drives a cluster with a workload, injects faults, and judges the record.
package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/netip"
	"os"
	"os/exec"
	"os/signal"
	"path/filepath"
	"syscall"
	"time"

	"github.com/spf13/cobra"

	"fathom.example/fathom/internal/cli/cliflag"
	"fathom.example/fathom/internal/harness/bench"
	"fathom.example/fathom/internal/harness/bench/report"
	"fathom.example/fathom/internal/harness/checker"
	"fathom.example/fathom/internal/harness/history"
	"fathom.example/fathom/internal/harness/udpprobe"
)

// Exit codes.
const (
	exitFailedRun = 1
	exitError     = 2
)

var errFailedRun = errors.New("the run broke a promise or is invalid")

func main() {
	ctx, stop := signal.NotifyContext(context.Background(), syscall.SIGINT, syscall.SIGTERM)
	// After the first signal, a second one ends the process immediately.
	context.AfterFunc(ctx, stop)
	err := newRootCommand().ExecuteContext(ctx)
	if err == nil {
		return
	}
	// The process in the network namespace has printed its own error.
	if child, ok := errors.AsType[*exec.ExitError](err); ok && child.Exited() {
		os.Exit(child.ExitCode())
	}
	fmt.Fprintln(os.Stderr, "fathom-bench:", err)
	if errors.Is(err, errFailedRun) {
		os.Exit(exitFailedRun)
	}
	os.Exit(exitError)
}

func newRootCommand() *cobra.Command {
	root := &cobra.Command{
		Use:   "fathom-bench",
		Short: "Measure a Fathom cluster under a workload, and check its promises",
		Long: "Measure a Fathom cluster under a workload, and check its promises.\n\n" +
			"The exit code is 1 for a broken promise or an invalid run, and 2 for any other error.",
		SilenceUsage:  true,
		SilenceErrors: true,
	}
	root.AddCommand(newRunCommand(), newCheckCommand(), newCompareCommand(), newSearchCommand(),
		newLayoutCommand(), newEnrollCommand(), newProbeCommand(), newDatapathCommand(), newLoadCommand(), newLinkCommand())
	return root
}

func addOutputFlag(command *cobra.Command) *cliflag.OutputFormat {
	format := cliflag.OutputFormat("table")
	command.Flags().VarP(&format, "output", "o", "table or json")
	return &format
}

// printResult writes result to the command's output, as JSON or with writeText.
func printResult[Result any](
	command *cobra.Command, format cliflag.OutputFormat, result Result, writeText func(io.Writer, Result) error,
) error {
	if format == "json" {
		return report.WriteJSON(command.OutOrStdout(), result)
	}
	return writeText(command.OutOrStdout(), result)
}

// checkRun judges the run in directory and prints the result. It returns errFailedRun unless the run passed.
func checkRun(command *cobra.Command, directory, faultsPath string, format cliflag.OutputFormat) error {
	start := time.Now()
	result, err := bench.Check(directory, faultsPath)
	if err != nil {
		return err
	}
	command.PrintErrf("checked the history in %.1f s and wrote %s\n", time.Since(start).Seconds(),
		filepath.Join(directory, report.HTMLFileName))
	if err := printResult(command, format, result, report.WriteText); err != nil || result.Passed {
		return err
	}
	return errFailedRun
}

// checkHistory judges the history files that another driver recorded in directory, and prints the verdict.
func checkHistory(command *cobra.Command, directory string, format cliflag.OutputFormat) error {
	verdict, err := checker.Check(directory, checker.Options{MemoryBytes: bench.GetCheckerMemoryBytes()})
	if err != nil {
		return err
	}
	if err := printResult(command, format, verdict, report.WriteVerdict); err != nil || verdict.ViolationCount == 0 {
		return err
	}
	return errFailedRun
}

func newCheckCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "check DIR",
		Short: "Judge a recorded run again, and rewrite its report",
		Long: "Judge a recorded run again, and rewrite its report.\n\n" +
			"DIR may instead hold only the history files of another driver; then the verdict has no figures.",
		Args: cobra.ExactArgs(1),
	}
	format := addOutputFlag(command)
	faultsPath := command.Flags().String("faults", "",
		"`FILE` that declares the faults that were applied from outside; it replaces earlier declarations")
	command.RunE = func(command *cobra.Command, arguments []string) error {
		if files, _ := history.ListFiles(arguments[0]); len(files) > 0 && *faultsPath == "" {
			return checkHistory(command, arguments[0], *format)
		}
		return checkRun(command, arguments[0], *faultsPath, *format)
	}
	return command
}

func newLayoutCommand() *cobra.Command {
	return &cobra.Command{
		Use:   "layout MACHINES_FILE DIR",
		Short: "Write the credentials, inventory and start scripts of a cluster on many machines",
		Long: "Write the credentials, inventory and start scripts of a cluster on many machines.\n\n" +
			"Copy DIR, fathom and fathom-bench to each machine, run DIR/start/ADDRESS.sh there, " +
			"and pass DIR to run --cluster.",
		Example: "  # machines.yaml\n  hosts: 4000\n  machines:\n" +
			"    - {address: 192.0.2.1, zone: a, roles: [controller, frontend, gateway]}\n" +
			"    - {address: 192.0.2.2, zone: b, roles: [simhost, simhost]}\n  arguments: {gateway: [--workers, \"2\"]}",
		Args: cobra.ExactArgs(2),
		RunE: func(command *cobra.Command, arguments []string) error {
			cluster, err := bench.WriteLayout(arguments[0], arguments[1])
			if err != nil {
				return err
			}
			for _, process := range cluster.Processes {
				fmt.Fprintln(command.OutOrStdout(), process.Name, process.IP)
			}
			return nil
		},
	}
}

func newEnrollCommand() *cobra.Command {
	return &cobra.Command{
		Use:   "enroll DIR",
		Short: "Enroll the hosts of a layout before their simulators start, for run --load-only",
		Long: "Enroll the hosts of a layout before their simulators start, for run --load-only.\n\n" +
			"Only the controllers must run. Afterwards, copy each DIR/data/simhost-K to the data directory of its machine.",
		Args: cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			return bench.EnrollHosts(command.Context(), arguments[0])
		},
	}
}

func newProbeCommand() *cobra.Command {
	return &cobra.Command{
		Use:   "probe OWN_IP PEER_IP...",
		Short: "Measure round trip and loss to other machines with plain UDP; the scripts of layout start it",
		Args:  cobra.MinimumNArgs(2),
		RunE: func(command *cobra.Command, arguments []string) (err error) {
			machines := make([]netip.Addr, len(arguments))
			for index, argument := range arguments {
				if machines[index], err = netip.ParseAddr(argument); err != nil {
					return err
				}
			}
			return udpprobe.Run(command.Context(), netip.AddrPortFrom(machines[0], udpprobe.Port), machines)
		},
	}
}
