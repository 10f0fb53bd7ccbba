package target_test

import (
	"errors"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"fathom.example/fathom/internal/harness/bench/target"
	"fathom.example/fathom/internal/harness/bench/workload"
	"fathom.example/fathom/internal/harness/devcluster"
)

func TestTargetDescribesAClusterThatIsNotRunning(t *testing.T) {
	size := devcluster.Size{Controllers: 1, Frontends: 2, Gateways: 3, Hosts: 10, HostsPerSimhost: 5}
	cluster, err := devcluster.Create(filepath.Join(t.TempDir(), "cluster"), size)
	require.NoError(t, err)
	opened, err := target.Open(cluster.Directory, time.Second)
	require.NoError(t, err)
	defer opened.Close()
	expectedCounts := map[workload.Keyword]int{"controller": 1, "frontend": 2, "gateway": 3, "simhost": 2, "host": 10}
	require.Equal(t, expectedCounts, opened.CountTargets())

	err = opened.ForEachSimulator(func(_ int, simulator *target.Simulator) error {
		if simulator.HasHost(6) {
			return errors.New("has host-6")
		}
		return nil
	})
	require.EqualError(t, err, "simhost-2: has host-6")
	connectedHostCount, vmCount := opened.CountAttachments(t.Context())
	require.Zero(t, connectedHostCount+vmCount)
}
