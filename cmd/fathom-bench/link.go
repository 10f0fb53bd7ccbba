package main

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"fathom.example/fathom/internal/harness/bench"
	"fathom.example/fathom/internal/harness/bench/faults"
	"fathom.example/fathom/internal/harness/slowlink"
)

const minStepDuration = 2 * time.Second

// linkFlags holds the flags of the link command.
type linkFlags struct {
	runFlags
	processName         string
	roundTrips          []time.Duration
	conditions          slowlink.Conditions
	stall, stepDuration time.Duration
	checksHistory       bool
}

func newLinkCommand() *cobra.Command {
	var f linkFlags
	command := &cobra.Command{
		Use:   "link WORKLOAD_FILE",
		Short: "Count the packets of one process's link by kind, while that link's delay changes",
		Example: "  fathom-bench link workloads/slow-link.yaml --scale 0.0075 --process leader\n" +
			"  fathom-bench link workloads/slow-link.yaml --scale 0.0075 --round-trips 0s --packet-rate 6000 --stall 1s --check",
		Args: cobra.ExactArgs(1),
		RunE: f.run,
	}
	f.format = addOutputFlag(command)
	addLocalRunFlags(command, &f.options)
	flags := command.Flags()
	flags.Float64Var(&f.overrides.Scale, "scale", 1, "multiplies fleet counts and total rates")
	flags.Uint64Var(&f.overrides.Seed, "seed", 1, "seed of the plan")
	flags.StringVar(&f.processName, "process", "simhost-1", "`NAME` of the process behind the link, or leader or follower")
	flags.DurationSliceVar(&f.roundTrips, "round-trips",
		[]time.Duration{300 * time.Millisecond, time.Second, 2 * time.Second, 4 * time.Second, 10 * time.Second},
		"round trips of the steps that follow a first one without delay")
	flags.DurationVar(&f.stepDuration, "step-duration", 40*time.Second, "length of each step")
	flags.IntVar(&f.conditions.PacketRate, "packet-rate", 0, "packets per second in each direction (default: no limit)")
	flags.DurationVar(&f.conditions.MaxQueueDelay, "max-queue-delay", 5*time.Second, "drop packets that would be queued for longer")
	flags.DurationVar(&f.stall, "stall", 0, "stop the link for this long at the start of each step but the first")
	flags.BoolVar(&f.checksHistory, "check", false, "also complete the run and judge its history, which shows the lost packets")
	return command
}

func (f *linkFlags) buildSteps() ([]slowlink.Step, error) {
	if f.stepDuration < minStepDuration {
		return nil, fmt.Errorf("--step-duration: %s must be at least %s", f.stepDuration, minStepDuration)
	}
	if shortest := slices.Min(append([]time.Duration{f.stall, f.conditions.MaxQueueDelay}, f.roundTrips...)); shortest < 0 {
		return nil, fmt.Errorf("--round-trips, --stall or --max-queue-delay: %s must not be negative", shortest)
	}
	if f.conditions.PacketRate < 0 {
		return nil, fmt.Errorf("--packet-rate: %d must not be negative", f.conditions.PacketRate)
	}
	steps := []slowlink.Step{{Conditions: f.conditions, Duration: f.stepDuration}}
	for _, roundTrip := range f.roundTrips {
		step := steps[0]
		step.RoundTrip, step.Stall = roundTrip, f.stall
		steps = append(steps, step)
	}
	return steps, nil
}

func (f *linkFlags) run(command *cobra.Command, arguments []string) error {
	steps, err := f.buildSteps()
	if err != nil {
		return err
	}
	f.overrides.Duration = time.Duration(len(steps)) * f.stepDuration
	if err := errors.Join(requirePositiveFlags(command), f.completeOptions(arguments[0])); err != nil {
		return err
	}
	ctx, cancel := context.WithCancel(command.Context())
	defer cancel()
	isMeasured := false
	f.options.Progress = command.ErrOrStderr()
	f.options.Link = &bench.LinkOptions{ProcessName: f.processName, Steps: steps, HandleCurve: func(points []slowlink.Point) error {
		err := printResult(command, *f.format, points, slowlink.WriteTable)
		if isMeasured = err == nil; isMeasured && !f.checksHistory {
			cancel()
		}
		return err
	}}
	err = bench.Run(ctx, f.options)
	switch {
	case errors.Is(err, faults.ErrNeedsNamespace):
		return repeatInNamespace(command.Context(), f.options.Workload.Seed)
	case isMeasured && !f.checksHistory:
		return nil
	case err != nil:
		return err
	default:
		return checkRun(command, f.options.OutputDirectory, "", *f.format)
	}
}
