package workload_test

import (
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"fathom.example/fathom/internal/harness/bench/workload"
)

const referencePath = "../../../../workloads/reference.yaml"

const minimalWorkload = `format_version: 1
name: minimal
fleet: {hosts: 4, ports: 20, tenants: 2}
tenants: {sizes: 10}
`

func writeWorkload(t *testing.T, content string) string {
	t.Helper()
	path := filepath.Join(t.TempDir(), "workload.yaml")
	require.NoError(t, os.WriteFile(path, []byte(content), 0o644))
	return path
}

func TestInvalidFilesNameFieldAndValue(t *testing.T) {
	for addition, expected := range map[string]string{
		"color: red":                 "color: unknown field",
		"duration: 10":               "duration",
		"duration: -3s":              `duration: "-3s" must be between`,
		"changes: {rate: .nan}":      `changes.rate: "NaN"`,
		"changes: {rate: 5}":         "changes.mix",
		"changes: {arrival: bursty}": `changes.arrival: "bursty" must be one of`,
		"policy: {routes: {kind: uniform, min: 1, max: 2, width: 3}}":       "policy.routes.width: unknown field",
		"policy: {routes: {kind: uniform, min: 1, max: 2, median: 3}}":      `policy.routes.median: "3" applies only to kind lognormal`,
		"policy: {routes: {kind: uniform, min: 5, max: 2}}":                 `policy.routes.max: "2"`,
		"addresses: {ranges: [{prefix: 10.0.0.5/24, weight: 1}]}":           "canonical form is 10.0.0.0/24",
		"addresses: {ranges: [{prefix: 100.64.0.0/16, weight: 1}]}":         "generated routes",
		"bursts: [{tenant: absent, duration: 1s, ports: 1, batch_size: 1}]": `bursts[0].tenant: "absent"`,
		"traffic: [{name: a, pattern: incast, flows: 1}]":                   `traffic[0].group_size: "0"`,
		"faults: {timed: [{kind: wipe, role: gateway, index: 1}]}":          "does not apply to role gateway",
		"faults: {timed: [{kind: kill, role: host, index: 1, all: true}]}":  "exactly one of index, count, all, leader and zone",
		"faults: {random: [{roles: [host], duration_seconds: 1}]}":          `faults.random[0].probability: "0"`,
		"windows: [{name: a, start: 2s, end: 1s}]":                          `windows[0].end: "1s"`,
		"latency_promises: {window: absent}":                                `latency_promises.window: "absent"`,
		"extends: workload.yaml":                                            "exceeds the limit of 4 levels",
		"---\nname: second":                                                 "expected one YAML document",
	} {
		_, err := workload.Load(writeWorkload(t, minimalWorkload+addition), workload.Overrides{})
		require.ErrorContains(t, err, expected, addition)
	}
}

func TestOrdinarySpellingsAreEquivalent(t *testing.T) {
	overrides := workload.Overrides{Seed: 1}
	expected, err := workload.Load(writeWorkload(t, minimalWorkload+"changes: {arrival: uniform}\n"), overrides)
	require.NoError(t, err)
	content := "\uFEFF" + strings.ReplaceAll(minimalWorkload+"changes: {arrival: ' Uniform '}\n", "\n", "\r\n")
	actual, err := workload.Load(writeWorkload(t, content), overrides)
	require.NoError(t, err)
	require.Equal(t, expected, actual)
}

func TestScaleChangesCountsAndTotalRatesOnly(t *testing.T) {
	full, err := workload.Load(referencePath, workload.Overrides{})
	require.NoError(t, err)
	scaled, err := workload.Load(referencePath, workload.Overrides{Scale: 0.1})
	require.NoError(t, err)
	require.Equal(t, workload.Fleet{Hosts: 20_000, Ports: 200_000, Tenants: 6000}, scaled.Fleet)
	require.Equal(t, 3000, scaled.Tenants.Named[0].Hosts)
	require.InDelta(t, 500, scaled.Changes.Rate, 1e-6)
	require.Equal(t, full.Traffic[1].Flows/10, scaled.Traffic[1].Flows)
	require.Equal(t, full.Traffic[1].PacketsPerSecond, scaled.Traffic[1].PacketsPerSecond)
	require.Equal(t, full.Policy, scaled.Policy)
	require.Equal(t, full.Probes, scaled.Probes)
	require.NotEqual(t, full.Seed, scaled.Seed, "each run has a fresh seed")
}

func TestOverrides(t *testing.T) {
	loaded, err := workload.Load(referencePath, workload.Overrides{
		Scale: 0.1, Duration: 7 * time.Second, ChangeRate: 9000, ChangeTenant: "burst", Seed: 3, Controllers: 5,
		Arguments: []string{"frontend=--offload-policy=fixed"},
	})
	require.NoError(t, err)
	require.Equal(t, []any{7 * time.Second, 9000.0, uint64(3), 5}, []any{
		loaded.Duration, loaded.Changes.Rate, loaded.Seed, loaded.Cluster.Controllers,
	})
	require.Equal(t, []float64{0, 1}, []float64{
		loaded.Tenants.Named[0].ChangeShare, loaded.Tenants.Named[1].ChangeShare,
	})
	require.Equal(t, []string{"--offload-policy=fixed"}, loaded.Cluster.Arguments[workload.RoleFrontend])

	for expected, overrides := range map[string]workload.Overrides{
		`--scale: "-1"`:               {Scale: -1},
		`--change-tenant: "absent"`:   {ChangeTenant: "absent"},
		`cluster.arguments: "router"`: {Arguments: []string{"router=-v"}},
		"must be ROLE=ARGUMENT":       {Arguments: []string{"-v"}},
	} {
		_, err := workload.Load(referencePath, overrides)
		require.ErrorContains(t, err, expected)
	}
}

func TestExtendsMergesMappingsAndReplacesListsAndDistributions(t *testing.T) {
	base := writeWorkload(t, minimalWorkload+`
policy: {routes: {kind: lognormal, median: 2, sigma: 1, min: 1, max: 9}, tag_count: 3}
windows: [{name: a, end: 1s}, {name: b, end: 2s}]`)
	path := filepath.Join(filepath.Dir(base), "derived.yaml")
	require.NoError(t, os.WriteFile(path, []byte(`extends: workload.yaml
policy: {routes: {kind: uniform, max: 4}}
windows: [{name: c, end: 3s}]`), 0o644))
	loaded, err := workload.Load(path, workload.Overrides{})
	require.NoError(t, err)
	require.Equal(t, 3, loaded.Policy.TagCount)
	require.Equal(t, workload.Distribution{Kind: "uniform", Max: 4}, loaded.Policy.Routes)
	require.Equal(t, []workload.Window{{Name: "c", End: 3 * time.Second}}, loaded.Windows)
}

func TestDistributionMedians(t *testing.T) {
	for expected, distribution := range map[float64]workload.Distribution{
		5:    {Kind: "uniform", Max: 10},
		6.93: {Kind: "exponential", Mean: 10, Max: 50},
		8:    {Kind: "lognormal", Median: 8, Sigma: 1, Min: 2, Max: 200},
		4:    {Kind: "pareto", Alpha: 1, Min: 2, Max: 100},
	} {
		random := rand.New(rand.NewPCG(1, 1))
		samples := make([]float64, 20_000)
		for index := range samples {
			samples[index] = distribution.Sample(random)
		}
		slices.Sort(samples)
		require.InEpsilon(t, expected, samples[len(samples)/2], 0.05, distribution.Kind)
		require.GreaterOrEqual(t, samples[0], distribution.Min)
		require.LessOrEqual(t, samples[len(samples)-1], distribution.Max)
	}
}
