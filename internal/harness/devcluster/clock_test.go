package devcluster_test

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	simv1 "fathom.example/fathom/api/fathom/sim/v1"
	"fathom.example/fathom/client"
	"fathom.example/fathom/internal/harness/history"
	"fathom.example/fathom/internal/harness/simhost/simclient"
	"fathom.example/fathom/internal/network/auth"
)

// shiftClockOrigin makes history.Now differ from the wall clock by decades, as after a step of the latter.
func shiftClockOrigin(t *testing.T) {
	bootID, err := os.ReadFile("/proc/sys/kernel/random/boot_id")
	require.NoError(t, err)
	path := filepath.Join(t.TempDir(), history.ClockFileName)
	require.NoError(t, os.WriteFile(path, fmt.Appendf(nil, "1 %.36s 0\n", bootID), 0o644))
	require.NoError(t, history.ContinueClock(path))
}

func TestSimulatorUsesTheCallersClock(t *testing.T) {
	shiftClockOrigin(t)
	cluster, ctx := createCluster(t)
	require.NoError(t, cluster.Up(ctx))
	api, err := client.Open(cluster.GetClientConfigPath())
	require.NoError(t, err)
	defer api.Close()
	trust, err := auth.ParseTrust([]byte(api.Config().CACertificate))
	require.NoError(t, err)
	process, err := cluster.GetProcess("simhost-1")
	require.NoError(t, err)

	invokeTime := history.Now()
	response, err := simclient.New(process.Address.String(), trust, api.Config().Token).GetTime(ctx, &simv1.GetTimeRequest{})
	require.NoError(t, err)
	require.GreaterOrEqual(t, response.Time, invokeTime)
	require.LessOrEqual(t, response.Time, history.Now())
}
