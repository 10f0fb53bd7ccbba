package bench_test

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"fathom.example/fathom/internal/harness/bench"
	"fathom.example/fathom/internal/harness/devcluster/inventory"
)

func TestLayoutGivesAllSimulatorsTheSameRacks(t *testing.T) {
	for hostCount, expectedRackCount := range map[int]string{2: "1", 200: "32", 12801: "201"} {
		path := filepath.Join(t.TempDir(), "machines.yaml")
		require.NoError(t, os.WriteFile(path, fmt.Appendf(nil, `
hosts: %d
machines:
  - {address: 127.0.0.2, roles: [controller, frontend, simhost]}
  - {address: 127.0.0.3, roles: [gateway, simhost]}
`, hostCount), 0o644))
		cluster, err := bench.WriteLayout(path, t.TempDir())
		require.NoError(t, err)
		for _, simhost := range cluster.ListByRole(inventory.Simhost) {
			index := slices.Index(simhost.Arguments, "--rack-count")
			require.Positive(t, index)
			require.Equal(t, expectedRackCount, simhost.Arguments[index+1])
		}
	}
}
