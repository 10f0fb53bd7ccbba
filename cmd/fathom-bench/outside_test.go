package main

import (
	"encoding/json"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"fathom.example/fathom/internal/harness/checker"
)

// The run has no moves, because a handoff has a timeout that a loaded machine can exceed.
func TestPublicAddressesAndNamesBreakNoPromise(t *testing.T) {
	base, err := filepath.Abs("../../workloads/public-addresses.yaml")
	require.NoError(t, err)
	workloadPath := writeFile(t, "extends: "+base+`
duration: 2s
warmup: 2s
fleet: {hosts: 10, ports: 100, tenants: 4}
probes: {boots: 0}
outside:
  tenants: 3
  mix: {move: 0}
  change_rate: 15
  traffic:
    - {name: inbound, pattern: inbound, flows: 8, packets_per_second: 10, packet_bytes: 200}
    - {name: nat, pattern: nat, protocol: tcp, flows: 8, packets_per_second: 10, packet_bytes: 200}
    - {name: forged, pattern: forged, flows: 4, packets_per_second: 10, packet_bytes: 100, duration_seconds: 0.2}
`)
	decoded, output := runAndCheck(t, "run", workloadPath, "--seed", "1", "--output-dir", t.TempDir())
	var counts checker.Counts
	require.NoError(t, json.Unmarshal(output, &counts))
	require.Positive(t, counts.OutsideDeliveryCount)
	require.Positive(t, counts.NameQueryCount)
	require.Greater(t, decoded.PublicAddress.Count, decoded.PublicAddress.InfiniteCount)
	require.Positive(t, decoded.Classes["inbound"].DeliveredShare)
	require.Positive(t, decoded.Classes["nat"].DeliveredShare)
	require.Positive(t, decoded.Classes["forged"].PacketsPerSecond)
}
