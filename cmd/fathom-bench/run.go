package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"syscall"
	"time"

	"github.com/spf13/cobra"

	"fathom.example/fathom/internal/harness/bench"
	"fathom.example/fathom/internal/harness/bench/faults"
	"fathom.example/fathom/internal/harness/bench/workload"
)

const maxStartDelay = time.Hour

func newRunCommand() *cobra.Command {
	command := &cobra.Command{
		Use:     "run WORKLOAD_FILE",
		Short:   "Run a workload on a new local cluster, or on an existing one",
		Example: "  fathom-bench run workloads/reference.yaml --scale 0.1 --duration 20s",
		Args:    cobra.ExactArgs(1),
	}
	var (
		overrides workload.Overrides
		options   bench.Options
		format    = addOutputFlag(command)
		flags     = command.Flags()
	)
	flags.Float64Var(&overrides.Scale, "scale", 1, "multiplies fleet counts and total rates")
	flags.DurationVar(&overrides.Duration, "duration", 0, "length of the measured period (default: the workload's)")
	flags.Float64Var(&overrides.ChangeRate, "change-rate", 0, "changes per second, not scaled (default: the workload's, scaled)")
	flags.StringVar(&overrides.ChangeTenant, "change-tenant", "", "direct the whole change rate to the named tenant `NAME`")
	flags.Uint64Var(&overrides.Seed, "seed", 0, "seed of the plan (default: the workload's, or a fresh one)")
	flags.IntVar(&overrides.Controllers, "controllers", 0, "controllers of the local cluster (default: the workload's)")
	daemonArguments := flags.StringArray("argument", nil, "`ROLE=ARGUMENT` for the local daemons, such as frontend=--offload-policy=fixed; may repeat")
	flags.StringVar(&options.OutputDirectory, "output-dir", "", "empty `DIR` for the history, logs and report (default: results/WORKLOAD-TIME-SEED)")
	flags.StringVar(&options.ClusterDirectory, "cluster", "", "`DIR` of an existing cluster, from layout or fathom dev up")
	flags.StringVar(&options.FathomPath, "fathom", "", "`FILE` of the fathom binary (default: beside this binary, or in PATH)")
	flags.BoolVar(&options.KeepState, "keep-state", false, "keep the local cluster's data, or the run's tenants in an existing cluster")
	flags.BoolVar(&options.Profile, "profile", false, "save a CPU profile of the first process of each role")
	flags.BoolVar(&options.ExternalFaults, "external-faults", false, "omit the workload's faults of processes, and the check: apply faults yourself, then use check --faults")
	skipsCheck := flags.Bool("no-check", false, "only record the run; judge it later with check")
	startTime := flags.Int64("start-time", 0, "Unix time in `SECONDS` at which the measured period starts (default: as soon as the state is loaded)")
	for _, name := range []string{"controllers", "argument", "fathom"} {
		command.MarkFlagsMutuallyExclusive("cluster", name)
	}
	command.RunE = func(command *cobra.Command, arguments []string) (err error) {
		for _, name := range []string{"scale", "duration", "change-rate", "controllers"} {
			if value := flags.Lookup(name).Value.String(); flags.Changed(name) && strings.TrimSuffix(value, "s") == "0" {
				return fmt.Errorf("--%s: %q must be positive", name, value)
			}
		}
		overrides.Arguments = *daemonArguments
		if options.Workload, err = workload.Load(arguments[0], overrides); err != nil {
			return err
		}
		if options.ClusterDirectory == "" {
			if options.FathomPath, err = findFathom(options.FathomPath); err != nil {
				return err
			}
		}
		if options.OutputDirectory == "" {
			options.OutputDirectory = filepath.Join("results", fmt.Sprintf("%s-%s-%d", options.Workload.Name, time.Now().Format("20060102-150405"), options.Workload.Seed))
		}
		options.Scale, options.Progress = overrides.Scale, command.ErrOrStderr()
		if *startTime != 0 {
			if options.MeasurementStart = time.Unix(*startTime, 0); time.Until(options.MeasurementStart) < 0 || time.Until(options.MeasurementStart) > maxStartDelay {
				return fmt.Errorf("--start-time: %d must be within the next %s", *startTime, maxStartDelay)
			}
		}
		if err := bench.Run(command.Context(), options); errors.Is(err, faults.ErrNeedsNamespace) {
			return repeatInNamespace(command.Context(), options.Workload.Seed)
		} else if err != nil || options.ExternalFaults || *skipsCheck {
			return err
		}
		return checkRun(command, options.OutputDirectory, "", *format)
	}
	return command
}

// findFathom returns the absolute path of the binary at path, or else beside this one, or else in PATH.
func findFathom(path string) (string, error) {
	if path == "" {
		path = "fathom"
		if executable, err := os.Executable(); err == nil {
			if sibling, err := exec.LookPath(filepath.Join(filepath.Dir(executable), path)); err == nil {
				return sibling, nil
			}
		}
	}
	found, err := exec.LookPath(path)
	if err != nil {
		return "", fmt.Errorf("--fathom: %w", err)
	}
	return filepath.Abs(found)
}

// repeatInNamespace runs this command again, with the same seed, in a private network namespace.
func repeatInNamespace(ctx context.Context, seed uint64) error {
	child, err := faults.NewNamespaceCommand(append(os.Args[1:], "--seed", strconv.FormatUint(seed, 10))...)
	if err != nil {
		return err
	}
	// In its own process group the child gets one signal, from this process, and not also the terminal's.
	child.Stdout, child.Stderr, child.SysProcAttr.Setpgid = os.Stdout, os.Stderr, true
	if err := child.Start(); err != nil {
		return fmt.Errorf("%w: %w", faults.ErrNeedsNamespace, err)
	}
	defer context.AfterFunc(ctx, func() { _ = child.Process.Signal(syscall.SIGTERM) })()
	return child.Wait()
}
