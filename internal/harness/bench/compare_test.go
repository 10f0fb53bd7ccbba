package bench_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"fathom.example/fathom/internal/harness/bench"
	"fathom.example/fathom/internal/harness/bench/plan"
	"fathom.example/fathom/internal/harness/bench/workload"
)

func TestGeneratedCasesAreRepeatableAndWithinDefaultQuotas(t *testing.T) {
	loadCase := func(seed uint64) *workload.Workload {
		path, err := bench.WriteCase("../../../workloads/ordinary-tenants.yaml", t.TempDir(), seed)
		require.NoError(t, err)
		loaded, err := workload.Load(path, workload.Overrides{Seed: 1})
		require.NoError(t, err)
		return loaded
	}
	require.Equal(t, loadCase(1), loadCase(1))
	require.NotEqual(t, loadCase(1).Tenants, loadCase(2).Tenants)
	for seed := range uint64(20) {
		loaded := loadCase(seed)
		require.Positive(t, loaded.CountHeavyTenants())
		for _, tenant := range loaded.Tenants.Named {
			require.Zero(t, tenant.Quota)
		}
		require.Equal(t, workload.Fleet{Hosts: 400, Ports: 4000, Tenants: 200}, loaded.RemoveHeavyTenants().Fleet)
		_, err := plan.Generate(loaded, loaded.CountTargets())
		require.NoError(t, err, "seed %d", seed)
	}
}
