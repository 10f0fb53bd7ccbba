package bench

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"

	"go.yaml.in/yaml/v4"

	"fathom.example/fathom/internal/harness/bench/analysis"
	"fathom.example/fathom/internal/harness/bench/interference"
	"fathom.example/fathom/internal/harness/bench/workload"
)

// Compare runs the workload repeatCount times without its heavy tenants and with them, in turn. Each pair
// has the next seed, and each run a local cluster and a subdirectory of the output directory.
func Compare(ctx context.Context, options Options, repeatCount int) (*interference.Comparison, error) {
	with := *options.Workload
	if with.CountHeavyTenants() == 0 {
		return nil, fmt.Errorf("workload %s: no tenant has heavy: true", with.Name)
	}
	var runs interference.Runs
	for number := 1; number <= repeatCount; number++ {
		baseline, err := runAndCheck(ctx, options, with.RemoveHeavyTenants(), fmt.Sprintf("without-%d", number))
		if err != nil {
			return nil, err
		}
		result, err := runAndCheck(ctx, options, &with, fmt.Sprintf("with-%d", number))
		if err != nil {
			return nil, err
		}
		runs.Without = append(runs.Without, baseline)
		runs.With = append(runs.With, result)
		with.Seed++
	}
	return runs.Compare(with.CountHeavyTenants()), nil
}

// runAndCheck runs w in a subdirectory of the output directory, and logs only that it does.
func runAndCheck(
	ctx context.Context, options Options, w *workload.Workload, subdirectory string,
) (*analysis.Result, error) {
	options.Workload = w
	options.OutputDirectory = filepath.Join(options.OutputDirectory, subdirectory)
	fmt.Fprintf(options.Progress, "running %s with seed %d\n", options.OutputDirectory, w.Seed)
	options.Progress = io.Discard
	if err := Run(ctx, options); err != nil {
		return nil, fmt.Errorf("%s: %w", options.OutputDirectory, err)
	}
	return Check(options.OutputDirectory, "")
}

// WriteCase writes a workload file in directory that adds heavy tenants, drawn from seed, to the
// one at basePath. It returns the path of the new file.
func WriteCase(basePath, directory string, seed uint64) (string, error) {
	base, loadErr := workload.Load(basePath, workload.Overrides{})
	absoluteBase, baseErr := filepath.Abs(basePath)
	absoluteDirectory, directoryErr := filepath.Abs(directory)
	if err := errors.Join(loadErr, baseErr, directoryErr); err != nil {
		return "", err
	}
	relativeBase, err := filepath.Rel(absoluteDirectory, absoluteBase)
	if err != nil {
		return "", err
	}
	generated := interference.GenerateCase(base, relativeBase, seed)
	content, err := yaml.Marshal(generated)
	if err := errors.Join(err, os.MkdirAll(directory, 0o755)); err != nil {
		return "", err
	}
	path := filepath.Join(directory, generated.Name+".yaml")
	return path, os.WriteFile(path, content, 0o644)
}
