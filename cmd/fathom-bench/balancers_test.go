package main

import (
	"encoding/json"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"fathom.example/fathom/internal/harness/checker"
)

// The run has no moves, because a handoff has a timeout that a loaded machine can exceed.
func TestLoadBalancersBreakNoPromise(t *testing.T) {
	base, err := filepath.Abs("../../workloads/load-balancers-public.yaml")
	require.NoError(t, err)
	workloadPath := writeFile(t, "extends: "+base+`
duration: 2s
warmup: 2s
fleet: {hosts: 10, ports: 100, tenants: 4}
probes: {boots: 0}
faults: {timed: []}
load_balancers:
  tenants: 2
  mix: {move: 0}
  change_rate: 8
  traffic:
    - {name: balanced, pattern: balanced, protocol: tcp, flows: 8, packets_per_second: 10, packet_bytes: 200}
    - {name: routed, pattern: routed, flows: 8, packets_per_second: 10, packet_bytes: 200}
    - {name: public, pattern: public, protocol: tcp, flows: 8, packets_per_second: 10, packet_bytes: 200}
`)
	decoded, output := runAndCheck(t, "run", workloadPath, "--seed", "1", "--output-dir", t.TempDir())
	var counts checker.Counts
	require.NoError(t, json.Unmarshal(output, &counts))
	require.Positive(t, counts.BalancedConnectionCount)
	for _, class := range []string{"balanced", "routed", "public"} {
		require.Positive(t, decoded.Classes[class].DeliveredShare, class)
	}
}
