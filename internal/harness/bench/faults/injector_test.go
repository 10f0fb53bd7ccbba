package faults

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	fathomv1 "fathom.example/fathom/api/fathom/v1"
	"fathom.example/fathom/internal/harness/bench/plan"
	"fathom.example/fathom/internal/harness/bench/target"
	"fathom.example/fathom/internal/harness/bench/workload"
	"fathom.example/fathom/internal/harness/devcluster/inventory"
)

func TestRandomFaultsSpareAMajorityOfControllerDisks(t *testing.T) {
	controllers := &inventory.Inventory{Processes: slices.Repeat([]inventory.Process{{Role: inventory.Controller}}, 5)}
	injector := &Injector{
		Target:    &target.Target{Inventory: controllers},
		affected:  map[string]bool{},
		lostDisks: map[string]bool{},
	}
	acquireControllers := func(kind workload.Keyword, numbers ...uint32) []string {
		return injector.acquireTargets(&plan.Fault{
			Kind:     kind,
			Role:     workload.RoleController,
			Targets:  numbers,
			IsRandom: true,
		})
	}
	wiped := acquireControllers(workload.FaultWipe, 1)
	require.Equal(t, []string{"controller-2"}, acquireControllers(workload.FaultRollback, 1, 2, 3))
	require.Equal(t, []string{"controller-3", "controller-4"}, acquireControllers(workload.FaultKill, 3, 4))
	require.Empty(t, acquireControllers(workload.FaultWipe, 5))
	injector.releaseTargets(wiped)
	require.Equal(t, []string{"controller-5"}, acquireControllers(workload.FaultWipe, 5))
}

func TestFindLeaderIgnoresShardsWithoutOne(t *testing.T) {
	status := &fathomv1.GetStatusResponse{}
	for _, leader := range []string{"", "", "", "controller-1", "controller-2", "controller-2"} {
		status.Shards = append(status.Shards, &fathomv1.ShardStatus{Leader: leader})
	}
	require.EqualValues(t, 2, findLeader(status, []uint32{1, 2, 3}))
}
