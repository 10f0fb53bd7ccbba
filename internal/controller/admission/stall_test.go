package admission

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// referenceLoads has 5,000 writes/s, a tenth of them by one tenant, and a batch of 1,000 ports each second.
var referenceLoads = []offeredLoad{
	{"largest", 500, 1, bootCost},
	{"other", 4500, 5000, bootCost},
	{"batches", 1, 1, 1000 * bootCost},
}

// stallPattern returns the next period in which a stage runs, and the stall that follows it.
type stallPattern func() (runDuration, stallDuration time.Duration)

func newPeriodicPattern(stallDuration, period time.Duration) stallPattern {
	return func() (time.Duration, time.Duration) { return period - stallDuration, stallDuration }
}

// newRandomPattern loses about stalledFraction of the time, in stalls of up to 2 s. Most are short.
func newRandomPattern(random *rand.Rand, stalledFraction float64) stallPattern {
	return func() (time.Duration, time.Duration) {
		stall := min(0.2*random.ExpFloat64()*random.ExpFloat64(), 2)
		run := 0.2 * random.ExpFloat64() * (1 - stalledFraction) / stalledFraction
		return time.Duration(run * float64(time.Second)), time.Duration(stall * float64(time.Second))
	}
}

// newStallCheck returns a function that reports whether any of patterns is in a stall, for increasing times.
func newStallCheck(now time.Time, patterns ...stallPattern) func(time.Time) bool {
	stalls := make([]struct{ startTime, endTime time.Time }, len(patterns))
	for index := range stalls {
		stalls[index].endTime = now
	}
	return func(now time.Time) (isStalled bool) {
		for index := range stalls {
			stall := &stalls[index]
			for !now.Before(stall.endTime) {
				runDuration, stallDuration := patterns[index]()
				stall.startTime = stall.endTime.Add(runDuration)
				stall.endTime = stall.startTime.Add(stallDuration)
			}
			isStalled = isStalled || !now.Before(stall.startTime)
		}
		return isStalled
	}
}

func TestPeriodicStallsRefuseNothing(t *testing.T) {
	const ms = time.Millisecond
	for _, stalls := range [][2]time.Duration{{220 * ms, 500 * ms}, {300 * ms, 500 * ms}, {750 * ms, time.Second}, {2 * time.Second, 3 * time.Second}} {
		for _, isController := range []bool{true, false} {
			cluster := newSimulatedCluster(30, 30)
			setStalls := func(pattern stallPattern) {
				if isController {
					cluster.isControllerStalled = newStallCheck(cluster.now, pattern)
				} else {
					cluster.isReplicaStalled = newStallCheck(cluster.now, pattern)
				}
			}
			cluster.runPhase(5*time.Second, referenceLoads...)
			setStalls(newPeriodicPattern(420*ms, 500*ms))
			require.Empty(t, cluster.runPhase(2*time.Second, referenceLoads...).refusalCounts)
			setStalls(newPeriodicPattern(stalls[0], stalls[1]))
			require.Empty(t, cluster.runPhase(20*time.Second, referenceLoads...).refusalCounts,
				"stall and period %v, in the controller: %t", stalls, isController)
		}
	}
}

// Each commit needs three controllers, and a new leader receives the backlog of its election at once.
func TestRandomStallsAfterAnElectionRefuseNothing(t *testing.T) {
	for seed := range uint64(20) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			random := rand.New(rand.NewPCG(seed, 0))
			newPattern := func() stallPattern { return newRandomPattern(random, 0.2+0.2*random.Float64()) }
			cluster := newSimulatedCluster(60, 40)
			cluster.minLatency, cluster.minReplicaLag = 30*time.Millisecond, 50*time.Millisecond
			cluster.isFollower = true
			cluster.runPhase(10*time.Second, referenceLoads...)
			electionDuration := time.Duration(500+random.IntN(1500)) * time.Millisecond
			cluster.runPhase(electionDuration)
			cluster.isFollower = false
			cluster.isControllerStalled = newStallCheck(cluster.now, newPattern(), newPattern(), newPattern())
			cluster.isReplicaStalled = newStallCheck(cluster.now, newPattern())
			backlog := offeredLoad{"backlog", int(5000 * electionDuration.Milliseconds()), 10, bootCost}
			require.Empty(t, cluster.runPhase(time.Millisecond, backlog).refusalCounts)
			require.Empty(t, cluster.runPhase(30*time.Second, referenceLoads...).refusalCounts)
		})
	}
}

func TestHostsOfALostZoneRefuseNothing(t *testing.T) {
	cluster := newSimulatedCluster(60, 40)
	cluster.runPhase(10*time.Second, referenceLoads...)
	cluster.replicaCapacity = 2
	result := cluster.runPhase(6*time.Second, referenceLoads...)
	require.Empty(t, result.refusalCounts)
	require.Greater(t, result.maxReplicaLag, 3500*time.Millisecond)
	cluster.replicaCapacity = 15
	require.Empty(t, cluster.runPhase(10*time.Second, referenceLoads...).refusalCounts)
}

func TestLimitEndsWithTheOverloadAlthoughStallsContinue(t *testing.T) {
	for _, stallDuration := range []time.Duration{0, 220 * time.Millisecond, 300 * time.Millisecond} {
		cluster := newSimulatedCluster(30, 300)
		if stallDuration == 0 {
			cluster.minLatency = targetLatency * 4 / 5
		} else {
			cluster.isControllerStalled = newStallCheck(cluster.now, newPeriodicPattern(stallDuration, 500*time.Millisecond))
		}
		require.NotEmpty(t, cluster.runPhase(8*time.Second, offeredLoad{"surge", 60_000, 100, bootCost}).refusalCounts)
		cluster.runPhase(2*recoveryCheckInterval, referenceLoads...)
		require.Empty(t, cluster.runPhase(10*time.Second, referenceLoads...).refusalCounts, "stalls of %s", stallDuration)
	}
}

func TestOverloadIsRefusedSoonAndNamesItsStageAndCause(t *testing.T) {
	const capacity = 10
	for _, test := range []struct {
		usualRate, rate, capacity int
		maxDelay                  time.Duration
		cause                     string
	}{
		{1000, 100_000, capacity, time.Second, "risen_load"},
		{1000, 20_000, capacity, 2 * time.Second, "risen_load"},
		{1000, 12_000, capacity, 5 * time.Second, "risen_load"},
		{5000, 5000, 1, maxStandingDuration + time.Second, "standing_queue"},
	} {
		for _, stageName := range []string{"controller", "replicas"} {
			cluster := newSimulatedCluster(100*capacity, 100*capacity)
			cluster.runPhase(10*time.Second, offeredLoad{"any", test.usualRate, 100, bootCost})
			if stageName == "controller" {
				cluster.controllerCapacity = test.capacity
			} else {
				cluster.replicaCapacity = test.capacity
			}
			result := cluster.runPhase(test.maxDelay, offeredLoad{"any", test.rate, 100, bootCost})
			require.ErrorContains(t, result.lastRefusal, stageName+"_"+test.cause, "%+v", test)
		}
	}
}

// The replicas have no fair queue, so the backlog of one tenant delays all others.
func TestHeavyTenantIsLimitedSoonAlthoughItsLoadHasNotRisen(t *testing.T) {
	heavyLoad := offeredLoad{"heavy", 10_000, 1, bootCost}
	requireBoundedLag := func(result phaseResult) {
		require.Less(t, result.maxReplicaLag, 2*targetReplicaLag)
		require.Zero(t, result.refusalCounts[lightLoad.name])
	}
	cluster := newSimulatedCluster(400, 40)
	cluster.quotaFactor = 5
	cluster.runPhase(15*time.Second, heavyLoad, lightLoad)
	cluster.replicaCapacity = 6
	result := cluster.runPhase(15*time.Second, heavyLoad, lightLoad)
	requireBoundedLag(result)
	require.ErrorContains(t, result.lastRefusal, "replicas_heavy_tenant")
	require.InEpsilon(t, 15*6000*bootCost, result.savedCost, 0.1)
	for range 3 {
		cluster.runPhase(10*time.Second, lightLoad)
		requireBoundedLag(cluster.runPhase(5*time.Second, heavyLoad, lightLoad))
	}
}
