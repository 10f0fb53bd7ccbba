package workload_test

import (
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"fathom.example/fathom/internal/harness/bench/workload"
)

func TestScaleAppliesToFaultsBatchesAndGroups(t *testing.T) {
	scaled, err := workload.Load(writeWorkload(t, `format_version: 1
name: scaled
fleet: {hosts: 200000, ports: 400000, tenants: 1000}
tenants: {named: [{name: batch, ports: 8000}], sizes: 20}
bursts: [{tenant: batch, duration: 1m, ports: 20000, batch_size: 1000}]
traffic:
  - &class {name: incast, pattern: incast, tenant: batch, group_size: 1000, flows: 1000,
     packets_per_second: 1, packet_bytes: 64}
  - {<<: *class, name: many, group_size: 1500, flows: 90000}
  - {<<: *class, name: small, group_size: 10}
  - {<<: *class, name: shuffle, pattern: all_to_all, group_size: 100, flows: 9900}
faults:
  timed:
    - &fault {duration: 1s, kind: kill, role: host, count: 5000}
    - {<<: *fault, role: frontend, count: 20}
    - {<<: *fault, role: controller, count: 2}
    - {duration: 1s, kind: kill, role: host, index: 150000}
  random: [{roles: [host], kinds: [kill], count: 300, duration_seconds: 1}]
`), workload.Overrides{Scale: 0.1})
	require.NoError(t, err)
	require.Equal(t, 100, scaled.Bursts[0].BatchSize)
	var groupSizes, selectors []int
	for index := range 4 {
		groupSizes = append(groupSizes, scaled.Traffic[index].GroupSize)
		selectors = append(selectors, scaled.Faults.Timed[index].Count+scaled.Faults.Timed[index].Index)
	}
	require.Equal(t, []int{100, 199, 10, 32}, groupSizes)
	require.Equal(t, []int{500, 2, 2, 15_000}, selectors)
	require.Equal(t, workload.NewConstant(30), scaled.Faults.Random[0].Count)
}

func TestScaleAboveOneRaisesSubnetsAndPortQuotas(t *testing.T) {
	scaled, err := workload.Load(referencePath, workload.Overrides{Scale: 2.5})
	require.NoError(t, err)
	largest := scaled.Tenants.Named[0]
	require.Equal(t, 100_000, largest.Ports)
	require.Equal(t, 250_000, largest.MaxPorts)
	require.Equal(t, "10.0.0.0/14", largest.Subnet.String())
}

func TestBaselineKeepsTheLoadOfOrdinaryTenants(t *testing.T) {
	loaded, err := workload.Load(filepath.Join(filepath.Dir(referencePath), "rule-churn.yaml"), workload.Overrides{})
	require.NoError(t, err)
	baseline := loaded.RemoveHeavyTenants()
	require.NoError(t, baseline.Validate())
	require.Equal(t, workload.Fleet{Hosts: 400, Ports: 1000, Tenants: 50}, baseline.Fleet)
	require.EqualValues(t, 50, baseline.Changes.Rate)
	require.Empty(t, baseline.Traffic)
	require.Equal(t, 1, loaded.CountHeavyTenants())
}
