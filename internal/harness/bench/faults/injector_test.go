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

func TestFaultSelectsTheLeaderOrItsZone(t *testing.T) {
	cluster := &inventory.Inventory{Processes: []inventory.Process{
		{Role: inventory.Controller, Name: "controller-1", Zone: "a"},
		{Role: inventory.Controller, Name: "controller-2", Zone: "b"},
		{Role: inventory.Controller, Name: "controller-3", Zone: "b"},
	}}
	selector := leaderSelector{target: &target.Target{Inventory: cluster}, status: &fathomv1.GetStatusResponse{}}
	for _, leader := range []string{"", "", "", "controller-1", "controller-2", "controller-2"} {
		selector.status.Shards = append(selector.status.Shards, &fathomv1.ShardStatus{Leader: leader})
	}
	for selectsZone, expectedTargets := range map[bool][]uint32{false: {2}, true: {2, 3}} {
		fault := plan.Fault{
			Role: workload.RoleController, Targets: []uint32{1, 2, 3}, SelectsLeader: !selectsZone, SelectsLeaderZone: selectsZone,
		}
		require.NoError(t, selector.restrictTargets(t.Context(), &fault))
		require.Equal(t, expectedTargets, fault.Targets)
	}
}
