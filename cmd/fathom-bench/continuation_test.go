package main

import (
	"os"
	"path/filepath"
	"sync"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"fathom.example/fathom/internal/harness/bench/record"
	"fathom.example/fathom/internal/harness/checker"
)

// continuedWorkload leaves the ports of its burst behind, and its tenant has no quota for a second one. No batch is due at 0,
// because the error of a generator's clock would decide whether its samples are in the measured period.
const continuedWorkload = `format_version: 1
name: continued
duration: 1s
warmup: 2s
fleet: {hosts: 100, ports: 3000, tenants: 11}
tenants:
  named: [{name: wide, ports: 2500, routes: 0}, {name: burst, ports: 10, max_ports: 70}]
  sizes: 49
policy: {firewall_rules: 3, routes: 2}
changes: {rate: 100, mix: {boot: 4, delete: 4, firewall: 2, route: 1, move: 1}}
bursts: [{tenant: burst, start: 100ms, duration: 800ms, ports: 50, batch_size: 10}]
traffic: [{name: light, pattern: random_pairs, flows: 20, packets_per_second: 20, packet_bytes: 100}]
probes: {boots: 10, revocations: 10, timeout: 2200ms}`

func TestRunsContinueOnTheTenantsOfOneLoad(t *testing.T) {
	cluster, scripts := writeLayout(t)
	runScripts(t, scripts[0])
	_, stderr, exitCode := runBench(t, "enroll", cluster)
	require.Zero(t, exitCode, stderr)
	base := writeFile(t, continuedWorkload)
	runGenerators := func(seed string, flags ...string) (directory string) {
		directory = t.TempDir()
		var generators sync.WaitGroup
		for _, share := range []string{"1/2", "2/2"} {
			// Each generator has its own directory, until those are merged.
			generators.Go(func() {
				_, stderr, exitCode := runBench(t, append([]string{
					"run", base, "--cluster", cluster, "--seed", seed, "--generator", share, "--output-dir", filepath.Join(directory, share[:1]),
				}, flags...)...)
				assert.Zero(t, exitCode, stderr)
			})
		}
		generators.Wait()
		require.NoError(t, os.CopyFS(filepath.Join(directory, "1"), os.DirFS(filepath.Join(directory, "2"))))
		return filepath.Join(directory, "1")
	}
	loaded := runGenerators("1", "--load-only")
	runScripts(t, scripts[1])

	other := writeFile(t, "extends: "+base+"\npolicy: {routes: 3}")
	_, stderr, _ = runBench(t, "run", other, "--cluster", cluster, "--after", loaded, "--seed", "2", "--generator", "1/2")
	require.Contains(t, stderr, `differs from that of workload "continued"`)

	// With the same seed, both runs would use the same request IDs and flow IDs.
	first := runGenerators("2", "--after", loaded, "--keep-state")
	second := runGenerators("2", "--after", first)
	decoded, _ := runAndCheck(t, "check", second)
	require.InDelta(t, 110, decoded.Write.Count, 50, "only the last run's writes are measured")
	require.Zero(t, decoded.Write.InfiniteCount)
	require.Equal(t, 10, decoded.Boot.Count)
	require.Zero(t, decoded.Exemptions[checker.ExemptUnknownState])
	run, err := record.Load(second)
	require.NoError(t, err)
	require.Empty(t, run.Failures)

	_, stderr, _ = runBench(t, "run", base, "--cluster", cluster, "--after", first)
	require.Contains(t, stderr, "that no other has continued")
}
