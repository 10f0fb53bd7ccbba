package main

import (
	"cmp"
	"errors"
	"fmt"
	"math/rand/v2"
	"path/filepath"
	"strings"

	"github.com/spf13/cobra"

	"fathom.example/fathom/internal/cli/cliflag"
	"fathom.example/fathom/internal/harness/bench"
	"fathom.example/fathom/internal/harness/bench/report"
	"fathom.example/fathom/internal/harness/bench/workload"
)

const maxRepeatCount = 100

// comparer holds the flags that compare and search share.
type comparer struct {
	command     *cobra.Command
	options     bench.Options
	overrides   workload.Overrides
	repeatCount int
	format      *cliflag.OutputFormat
}

func newComparer(command *cobra.Command, defaultRepeatCount int) *comparer {
	c := &comparer{command: command, format: addOutputFlag(command)}
	flags := command.Flags()
	flags.IntVar(&c.repeatCount, "repeats", defaultRepeatCount, "pairs of runs without and with the heavy tenants")
	flags.Uint64Var(&c.overrides.Seed, "seed", 0, "first seed (default: a fresh one)")
	addLocalRunFlags(command, &c.options)
	return c
}

// prepare validates the flags, and fills in their defaults.
func (c *comparer) prepare() (err error) {
	if c.repeatCount < 1 || c.repeatCount > maxRepeatCount {
		return fmt.Errorf("--repeats: %d must be between 1 and %d", c.repeatCount, maxRepeatCount)
	}
	c.overrides.Seed = cmp.Or(c.overrides.Seed, 1+rand.Uint64N(1e9))
	c.options.OutputDirectory = cmp.Or(c.options.OutputDirectory,
		formatOutputDirectory(c.command.Name(), c.overrides.Seed))
	c.options.Scale = cmp.Or(c.overrides.Scale, 1)
	c.options.Progress = c.command.ErrOrStderr()
	c.options.FathomPath, err = findFathom(c.options.FathomPath)
	return errors.Join(err, requirePositiveFlags(c.command))
}

// compare runs the workload file at path in directory, and prints the comparison.
// It returns errFailedRun unless that passed.
func (c *comparer) compare(path, directory string) (err error) {
	options := c.options
	options.OutputDirectory = directory
	options.Workload, err = workload.Load(path, c.overrides)
	if err != nil {
		return err
	}
	comparison, err := bench.Compare(c.command.Context(), options, c.repeatCount)
	if err != nil {
		return err
	}
	if err := printResult(c.command, *c.format, comparison, report.WriteComparison); err != nil || comparison.Passed {
		return err
	}
	return errFailedRun
}

func newCompareCommand() *cobra.Command {
	command := &cobra.Command{
		Use:     "compare WORKLOAD_FILE",
		Short:   "Measure what a workload's heavy tenants cost the others, in alternating runs without and with them",
		Example: "  fathom-bench compare workloads/large-tenant.yaml",
		Args:    cobra.ExactArgs(1),
	}
	c := newComparer(command, 3)
	addSizeFlags(command, &c.overrides)
	command.RunE = func(_ *cobra.Command, arguments []string) error {
		if err := c.prepare(); err != nil {
			return err
		}
		return c.compare(arguments[0], c.options.OutputDirectory)
	}
	return command
}

func newSearchCommand() *cobra.Command {
	command := &cobra.Command{
		Use:     "search WORKLOAD_FILE",
		Short:   "Add random heavy tenants within the default quotas to a workload, and compare each such case",
		Example: "  fathom-bench search workloads/ordinary-tenants.yaml --cases 20",
		Args:    cobra.ExactArgs(1),
	}
	c := newComparer(command, 1)
	caseCount := command.Flags().Uint("cases", 10, "number of cases; each has the next seed")
	command.RunE = func(_ *cobra.Command, arguments []string) error {
		if err := c.prepare(); err != nil {
			return err
		}
		var failures []error
		for range *caseCount {
			path, err := bench.WriteCase(arguments[0], c.options.OutputDirectory, c.overrides.Seed)
			if err := cmp.Or(err, command.Context().Err()); err != nil {
				return err
			}
			if err := c.compare(path, strings.TrimSuffix(path, filepath.Ext(path))); err != nil {
				failures = append(failures, fmt.Errorf("%s: %w", path, err))
			}
			c.overrides.Seed++
		}
		return errors.Join(failures...)
	}
	return command
}
