package load

import (
	"cmp"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	fathomv1 "fathom.example/fathom/api/fathom/v1"
	"fathom.example/fathom/internal/harness/bench/plan"
	"fathom.example/fathom/internal/harness/bench/workload"
)

const quotaWorkload = `format_version: 1
name: quota
duration: 10s
fleet: {hosts: 10, ports: 90, tenants: 1}
tenants:
  named: [{name: full, ports: 90, max_ports: 100, firewall_rules: 200, max_rules: 200,
    routes: 100, max_routes: 100, change_share: 1}]
addresses: {reuse: last}
changes: {rate: 300, mix: {boot: 2, delete: 2, firewall: 2, route: 2, move: 1, tag: 1}, active_flow_share: 0.1}
traffic: [{name: routed, pattern: routed, flows: 50, packets_per_second: 1, packet_bytes: 64}]
probes: {revocations: 50}
`

// resourceSet holds the names of a tenant's resources, by the first letter of the name.
type resourceSet map[byte]map[string]bool

func (s resourceSet) apply(t *testing.T, operation *fathomv1.Operation) {
	created := cmp.Or(operation.GetCreatePort().GetName(), operation.GetCreateRule().GetName(),
		operation.GetCreateRoute().GetName())
	deleted := cmp.Or(operation.GetDeletePort().GetName(), operation.GetDeleteRule().GetName(),
		operation.GetDeleteRoute().GetName())
	name := cmp.Or(created, deleted, operation.GetMovePort().GetName(), operation.GetUpdatePort().GetName())
	require.Equal(t, created == "", s[name[0]][name], "%v", operation)
	s[name[0]][name] = true
	delete(s[name[0]], deleted)
}

func TestChangesStayValidAndWithinQuotasAfterRefusals(t *testing.T) {
	path := filepath.Join(t.TempDir(), "quota.yaml")
	require.NoError(t, os.WriteFile(path, []byte(quotaWorkload), 0o644))
	loaded, err := workload.Load(path, workload.Overrides{Seed: 1})
	require.NoError(t, err)
	p, err := plan.Generate(loaded, loaded.CountTargets())
	require.NoError(t, err)
	for _, route := range p.Routes {
		if route.Predecessor != plan.None && route.Prefix.Bits() == 24 && p.Routes[route.Predecessor].Prefix.Bits() == 24 {
			require.Equal(t, p.Routes[route.Predecessor].Prefix, route.Prefix)
		}
	}
	tenant := p.Tenants[0]
	initial := []plan.Change{
		{Kind: plan.CreatePort, Resources: tenant.Ports},
		{Kind: plan.CreateRule, Resources: tenant.Rules},
		{Kind: plan.CreateRoute, Resources: tenant.Routes},
	}
	for _, refusedShare := range []float64{0, 0.5} {
		driver := NewDriver(p, nil, nil, time.Second)
		existing := resourceSet{'p': {}, 'f': {"allow-internal": true}, 'r': {}}
		random := rand.New(rand.NewPCG(1, 1))
		for index, change := range slices.Concat(initial, p.Changes) {
			operations := driver.buildOperations(&change)
			if index >= len(initial) && random.Float64() < refusedShare {
				continue
			}
			for _, operation := range operations {
				existing.apply(t, operation)
				require.LessOrEqual(t, len(existing['p']), tenant.Quota.MaxPorts)
				require.LessOrEqual(t, len(existing['f']), tenant.Quota.MaxRules)
				require.LessOrEqual(t, len(existing['r']), tenant.Quota.MaxRoutes)
			}
			driver.noteSaved(&change, make([]*fathomv1.OperationResult, len(operations)))
		}
		require.Greater(t, len(existing['f']), 150)
	}
}
