package admission

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestOverloadRefusesOnlyHeavyTenantsFromItsOnset(t *testing.T) {
	const capacity = 20
	cluster := newSimulatedCluster(capacity, 100*capacity)
	heavyLoad := offeredLoad{"heavy", 2000 * capacity, 10, bootCost}
	cluster.runPhase(10*time.Second, lightLoad)
	require.Zero(t, cluster.runPhase(time.Second, heavyLoad, lightLoad).refusalCounts[lightLoad.name])
	steady := cluster.runPhase(5*time.Second, heavyLoad, lightLoad)
	require.Zero(t, steady.refusalCounts[lightLoad.name])
	require.Greater(t, steady.savedCost, 5000*capacity*bootCost*8/10)
	require.Less(t, cluster.runPhase(time.Second, heavyLoad, lightLoad).maxLatency, targetLatency*11/10)
	cluster.runPhase(2*time.Second, lightLoad)
	require.Equal(t, maxShare, cluster.controller.GetWriteShare())
}

func TestStallUnderSteadyLoadRefusesNothing(t *testing.T) {
	cluster := newSimulatedCluster(40, 400)
	heavyLoad := offeredLoad{"heavy", 10_000, 10, bootCost}
	cluster.runPhase(5*time.Second, heavyLoad, lightLoad)
	cluster.controllerCapacity = 0
	require.Empty(t, cluster.runPhase(500*time.Millisecond, heavyLoad, lightLoad).refusalCounts)
	cluster.controllerCapacity = 40
	require.Empty(t, cluster.runPhase(2*time.Second, heavyLoad, lightLoad).refusalCounts)
}

func TestReplicaLagSlowsOnlyHeavyTenants(t *testing.T) {
	for tenantCount, maxDelay := range map[int]time.Duration{1: 0, 2: 0, 10: maxStandingDuration} {
		cluster := newSimulatedCluster(40, 40)
		heavyLoad := offeredLoad{"heavy", 10_000, tenantCount, bootCost}
		cluster.runPhase(5*time.Second, heavyLoad, lightLoad)
		cluster.minReplicaLag = 2 * targetReplicaLag
		result := cluster.runPhase(maxDelay+3*time.Second, heavyLoad, lightLoad)
		require.Zero(t, result.refusalCounts[lightLoad.name])
		require.Greater(t, result.refusalCounts[heavyLoad.name], 5000, "%d heavy tenants", tenantCount)
	}
}

func TestStalledReplicasRefuseNoLightTenantBelowTheFloor(t *testing.T) {
	cluster := newSimulatedCluster(40, 0)
	loads := []offeredLoad{{"heavy", 10_000, 10, bootCost}, {"light", 200, 1000, bootCost}}
	cluster.runPhase(30*time.Second, loads...)
	result := cluster.runPhase(10*time.Second, loads...)
	require.Zero(t, result.refusalCounts["light"])
	require.InEpsilon(t, 10*minLimit, result.savedCost, 0.1)
}
