package faults

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	simv1 "fathom.example/fathom/api/fathom/sim/v1"
	"fathom.example/fathom/internal/harness/bench/plan"
	"fathom.example/fathom/internal/harness/bench/workload"
	"fathom.example/fathom/internal/harness/devcluster"
	"fathom.example/fathom/internal/harness/history"
)

func TestFaultDoesNotHideAnEarlierExitOfItsTarget(t *testing.T) {
	cluster, err := devcluster.Create(t.TempDir(), devcluster.Size{Controllers: 1, Frontends: 1, Gateways: 1})
	require.NoError(t, err)
	cluster.Command = []string{"true"}
	writer, err := history.Create(t.TempDir(), &simv1.Header{Source: "driver"})
	require.NoError(t, err)
	defer writer.Close()

	injector := &Injector{Cluster: cluster, History: writer, Logf: t.Logf}
	kill := plan.Fault{Kind: workload.FaultKill, Role: workload.RoleGateway, Targets: []uint32{1}}
	_, err = injector.Run(t.Context(), time.Now(), []plan.Fault{kill})
	require.ErrorContains(t, err, "gateway-1 exited by itself")
}
