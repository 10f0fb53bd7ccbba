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

	"fathom.example/fathom/internal/cli/cliflag"
	"fathom.example/fathom/internal/harness/bench"
	"fathom.example/fathom/internal/harness/bench/faults"
	"fathom.example/fathom/internal/harness/bench/plan"
	"fathom.example/fathom/internal/harness/bench/workload"
)

const maxStartDelay = time.Hour

// runFlags holds the flags of the run command.
type runFlags struct {
	overrides  workload.Overrides
	options    bench.Options
	format     *cliflag.OutputFormat
	skipsCheck bool
	startTime  int64
}

func addSizeFlags(command *cobra.Command, overrides *workload.Overrides) {
	flags := command.Flags()
	flags.Float64Var(&overrides.Scale, "scale", 1, "multiplies fleet counts and total rates")
	flags.DurationVar(&overrides.Duration, "duration", 0, "length of the measured period (default: the workload's)")
}

func addLocalRunFlags(command *cobra.Command, options *bench.Options) {
	flags := command.Flags()
	flags.StringVar(&options.OutputDirectory, "output-dir", "",
		"empty `DIR` for the history, logs and report (default: results/NAME-TIME-SEED)")
	flags.StringVar(&options.FathomPath, "fathom", "",
		"`FILE` of the fathom binary (default: beside this binary, or in PATH)")
	flags.BoolVar(&options.Profile, "profile", false,
		"save a CPU profile of the first process of each role, and timing.md, which shows where the time goes")
}

func newRunCommand() *cobra.Command {
	var f runFlags
	command := &cobra.Command{
		Use:     "run WORKLOAD_FILE",
		Short:   "Run a workload on a new local cluster, or on an existing one",
		Example: "  fathom-bench run workloads/reference.yaml --scale 0.1 --duration 20s",
		Args:    cobra.ExactArgs(1),
		RunE:    f.run,
	}
	f.format = addOutputFlag(command)
	addSizeFlags(command, &f.overrides)
	addLocalRunFlags(command, &f.options)
	flags := command.Flags()
	flags.Float64Var(&f.overrides.ChangeRate, "change-rate", 0,
		"changes per second, not scaled (default: the workload's, scaled)")
	flags.StringVar(&f.overrides.ChangeTenant, "change-tenant", "",
		"direct the whole change rate to the named tenant `NAME`")
	flags.Uint64Var(&f.overrides.Seed, "seed", 0, "seed of the plan (default: the workload's, or a fresh one)")
	flags.IntVar(&f.overrides.Controllers, "controllers", 0,
		"controllers of the local cluster (default: the workload's)")
	flags.StringArrayVar(&f.overrides.Arguments, "argument", nil,
		"`ROLE=ARGUMENT` for the local daemons, such as frontend=--offload-threshold=2000; may repeat")
	flags.StringVar(&f.options.ClusterDirectory, "cluster", "",
		"`DIR` of an existing cluster, from layout or fathom dev up")
	flags.BoolVar(&f.options.KeepState, "keep-state", false,
		"keep the local cluster's data, or the run's tenants in an existing cluster")
	flags.BoolVar(&f.options.LoadOnly, "load-only", false,
		"only create the tenants in an existing cluster, for later runs with --after; only its controllers must run")
	flags.StringVar(&f.options.EarlierDirectory, "after", "",
		"continue on the tenants of the last run, whose output is in `DIR` and which had --keep-state or --load-only")
	flags.BoolVar(&f.options.ExternalFaults, "external-faults", false,
		"omit the workload's faults of processes, and the check: apply faults yourself, then use check --faults")
	flags.TextVar(&f.options.Share, "generator", plan.Share{},
		"make share `K/N` of the load, and omit the check; start all N with the same workload, --cluster and --seed")
	flags.BoolVar(&f.skipsCheck, "no-check", false, "only record the run; judge it later with check")
	flags.Int64Var(&f.startTime, "start-time", 0,
		"Unix time in `SECONDS` at which the measured period starts (default: as soon as the state is loaded)")
	for _, name := range []string{"controllers", "argument", "fathom"} {
		command.MarkFlagsMutuallyExclusive("cluster", name)
	}
	command.MarkFlagsMutuallyExclusive("load-only", "after")
	return command
}

func (f *runFlags) run(command *cobra.Command, arguments []string) error {
	if err := errors.Join(requirePositiveFlags(command), f.completeOptions(arguments[0])); err != nil {
		return err
	}
	f.options.Progress = command.ErrOrStderr()
	err := bench.Run(command.Context(), f.options)
	if errors.Is(err, faults.ErrNeedsNamespace) {
		return repeatInNamespace(command.Context(), f.options.Workload.Seed)
	}
	if err != nil || f.options.ExternalFaults || f.skipsCheck || f.options.LoadOnly || f.options.Share.Count > 1 {
		return err
	}
	return checkRun(command, f.options.OutputDirectory, "", *f.format)
}

// completeOptions loads the workload file at path, and derives the options that are not flags.
func (f *runFlags) completeOptions(path string) (err error) {
	options := &f.options
	if options.Share.Count > 1 && (options.ClusterDirectory == "" || f.overrides.Seed == 0) {
		return errors.New("--generator needs --cluster and --seed")
	}
	if (options.LoadOnly || options.EarlierDirectory != "") && options.ClusterDirectory == "" {
		return errors.New("--load-only and --after need --cluster")
	}
	if f.startTime != 0 {
		options.MeasurementStart = time.Unix(f.startTime, 0)
		if delay := time.Until(options.MeasurementStart); delay < 0 || delay > maxStartDelay {
			return fmt.Errorf("--start-time: %d must be within the next %s", f.startTime, maxStartDelay)
		}
	}
	options.Workload, err = workload.Load(path, f.overrides)
	if err != nil {
		return err
	}
	options.Scale = f.overrides.Scale
	if options.OutputDirectory == "" {
		options.OutputDirectory = formatOutputDirectory(options.Workload.Name, options.Workload.Seed)
	}
	if options.ClusterDirectory == "" {
		options.FathomPath, err = findFathom(options.FathomPath)
	}
	return err
}

// requirePositiveFlags refuses an explicit 0 for the flags in which it would stand for the default.
func requirePositiveFlags(command *cobra.Command) error {
	for _, name := range []string{"scale", "duration", "change-rate", "controllers", "cases"} {
		flag := command.Flags().Lookup(name)
		if flag != nil && flag.Changed && strings.TrimSuffix(flag.Value.String(), "s") == "0" {
			return fmt.Errorf("--%s: %q must be positive", name, flag.Value)
		}
	}
	return nil
}

func formatOutputDirectory(name string, seed uint64) string {
	return filepath.Join("results", fmt.Sprintf("%s-%s-%d", name, time.Now().Format("20060102-150405"), seed))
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
	child.Stdout = os.Stdout
	child.Stderr = os.Stderr
	child.SysProcAttr.Setpgid = true
	if err := child.Start(); err != nil {
		return fmt.Errorf("%w: %w", faults.ErrNeedsNamespace, err)
	}
	defer context.AfterFunc(ctx, func() { _ = child.Process.Signal(syscall.SIGTERM) })()
	return child.Wait()
}
