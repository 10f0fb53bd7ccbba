package admission

import (
	"context"
	"fmt"
	"math/rand/v2"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"fathom.example/fathom/internal/controller/catalog"
)

var (
	startTime = time.Unix(1_800_000_000, 0)
	bootCost  = WriteWork{OperationCount: 1, ByteCount: 250}.ComputeCost()
)

func newWrite(tenant string, cost time.Duration) Request {
	return Request{Tenant: tenant, Class: Write, Cost: cost, WritesPerSecond: catalog.DefaultWriteRate}
}

// countAdmitted offers request at a fixed interval for 10 s.
func countAdmitted(controller *Controller, request Request, interval time.Duration) (admittedCount int) {
	for now := startTime; now.Sub(startTime) < 10*time.Second; now = now.Add(interval) {
		if ticket, err := controller.Admit(request, now); err == nil {
			ticket.Finish(request.Cost, now)
			admittedCount++
		}
	}
	return admittedCount
}

func TestShareFollowsCost(t *testing.T) {
	var controller Controller
	largeResultCost := WriteWork{OperationCount: 1000, ByteCount: 2_700_000}.ComputeCost()
	require.InDelta(t, 6, countAdmitted(&controller, newWrite("heavy", largeResultCost), time.Millisecond), 2)
	require.Equal(
		t, 10*catalog.DefaultWriteRate,
		countAdmitted(&controller, newWrite("busy", bootCost), time.Second/catalog.DefaultWriteRate),
	)
	read := Request{Tenant: "heavy", Class: Read, Cost: 10 * time.Millisecond}
	require.InDelta(t, 330, countAdmitted(&controller, read, time.Millisecond), 50)
}

func TestWideRulesAreChargedForTheirIndexing(t *testing.T) {
	for changeSize, expectedRate := range map[int]int{80: 10_000, 450: 220} {
		var controller Controller
		cost := WriteWork{OperationCount: 1, ByteCount: 3 * changeSize, RuleChangeByteCount: changeSize}.ComputeCost()
		require.InEpsilon(t, 10*expectedRate, countAdmitted(&controller, newWrite("acme", cost), 100*time.Microsecond),
			0.15)
	}
}

func TestCallsInProgressCount(t *testing.T) {
	var controller Controller
	ticket, err := controller.Admit(newWrite("acme", 2*maxShare), startTime)
	require.NoError(t, err)
	_, err = controller.Admit(newWrite("acme", bootCost), startTime)
	require.ErrorIs(t, err, ErrShareExceeded)
	ticket.Finish(bootCost, startTime)
	_, err = controller.Admit(newWrite("acme", bootCost), startTime)
	require.NoError(t, err)
}

func TestQuotaIncludesTheWritesOfOtherControllers(t *testing.T) {
	var controller Controller
	request := Request{Tenant: "acme", Class: Write, Cost: bootCost, WritesPerSecond: 5}
	for range 5 * burstSeconds {
		controller.Charge(request, startTime)
	}
	require.InDelta(t, 50, countAdmitted(&controller, request, time.Millisecond), 1)
}

func TestIdleAccountsAreForgotten(t *testing.T) {
	var controller Controller
	for index := range 10_000 {
		now := startTime.Add(time.Duration(index) * 100 * time.Millisecond)
		ticket, err := controller.Admit(newWrite(fmt.Sprint(index), bootCost), now)
		require.NoError(t, err)
		ticket.Finish(bootCost, now)
	}
	require.Less(t, len(controller.accounts), 200)
}

// simulatedServer finishes admitted writes in order, each after at least minLatency.
type simulatedServer struct {
	controller Controller
	now        time.Time
	queue      []Ticket
	random     *rand.Rand
	minLatency time.Duration
	// utilization is the sum over the milliseconds of the current measurementInterval.
	utilization float64
}

type phaseResult struct {
	savedCount, heavyRefusalCount, smallRefusalCount int
	maxLatency                                       time.Duration
}

// runPhase offers, in each millisecond, heavyCount writes of 10 tenants and one write of 1,000 small tenants.
func (s *simulatedServer) runPhase(duration time.Duration, heavyCount, capacity int) (result phaseResult) {
	offer := func(tenant string, refusalCount *int) {
		if ticket, err := s.controller.Admit(newWrite(tenant, bootCost), s.now); err == nil {
			s.queue = append(s.queue, ticket)
		} else {
			*refusalCount++
		}
	}
	for range duration.Milliseconds() {
		s.now = s.now.Add(time.Millisecond)
		for range heavyCount {
			offer(fmt.Sprint("heavy-", s.random.IntN(10)), &result.heavyRefusalCount)
		}
		offer(fmt.Sprint("small-", s.random.IntN(1000)), &result.smallRefusalCount)
		for count := 0; count < capacity && len(s.queue) > 0 &&
			s.now.Sub(s.queue[0].startTime) >= s.minLatency; count++ {
			result.maxLatency = max(result.maxLatency, s.now.Sub(s.queue[0].startTime))
			result.savedCount++
			s.queue[0].Finish(bootCost, s.now)
			s.queue = s.queue[1:]
			s.utilization += 1 / float64(capacity)
		}
		if s.now.Sub(startTime)%measurementInterval == 0 {
			s.controller.RecordCPUUtilization(s.utilization / float64(measurementInterval.Milliseconds()))
			s.utilization = 0
		}
	}
	return result
}

func newSimulatedServer() *simulatedServer {
	return &simulatedServer{now: startTime, random: rand.New(rand.NewPCG(1, 2)), minLatency: 3 * time.Millisecond}
}

func TestOverloadRefusesOnlyHeavyTenantsAndKeepsLatencyLow(t *testing.T) {
	const capacity = 20
	server := newSimulatedServer()
	server.runPhase(10*time.Second, 1, capacity)
	onset := server.runPhase(time.Second, 2*capacity, capacity)
	require.Zero(t, onset.smallRefusalCount)
	steady := server.runPhase(5*time.Second, 2*capacity, capacity)
	require.Zero(t, steady.smallRefusalCount)
	require.Less(t, steady.maxLatency, 30*time.Millisecond)
	require.Greater(t, steady.savedCount, 5000*capacity*8/10)
	server.runPhase(2*time.Second, 1, capacity)
	require.Equal(t, maxShare, server.controller.GetWriteShare())
}

func TestStallUnderSteadyLoadRefusesNothing(t *testing.T) {
	server := newSimulatedServer()
	server.runPhase(20*time.Second, 10, 40)
	require.Zero(t, server.runPhase(500*time.Millisecond, 10, 0).heavyRefusalCount)
	require.Zero(t, server.runPhase(2*time.Second, 10, 40).heavyRefusalCount)
}

func TestReplicaLagSlowsOnlyHeavyTenants(t *testing.T) {
	server := newSimulatedServer()
	server.runPhase(20*time.Second, 10, 40)
	server.controller.SetReplicaLag(400 * time.Millisecond)
	result := server.runPhase(sustainedDuration+time.Second, 10, 40)
	require.Zero(t, result.smallRefusalCount)
	require.Greater(t, result.heavyRefusalCount, 5000)
}

func TestCounterBoundsEachTenant(t *testing.T) {
	var counter Counter
	require.True(t, counter.Acquire(1, 3, 4))
	require.False(t, counter.Acquire(1, 2, 4))
	require.True(t, counter.Acquire(2, 2, 4))
	counter.Release(1, 3)
	counter.Release(2, 2)
	require.Empty(t, counter.counts)
}

func TestListsOfOneTenantTakeTurns(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var controller Controller
		startList := func(tenant string) (Ticket, error) {
			ticket, err := controller.Admit(Request{Tenant: tenant, Class: Read, Cost: time.Millisecond}, startTime)
			require.NoError(t, err)
			ctx, cancel := context.WithTimeout(t.Context(), time.Second)
			defer cancel()
			return ticket, ticket.AcquireListSlot(ctx)
		}
		first, err := startList("heavy")
		require.NoError(t, err)
		for range maxConcurrentLists {
			_, err = startList("heavy")
		}
		require.ErrorIs(t, err, context.DeadlineExceeded)
		_, err = startList("light")
		require.NoError(t, err)
		first.ReleaseListSlot()
		_, err = startList("heavy")
		require.NoError(t, err)
	})
}

func TestSheddingEndsIfTheWholeLoadFitsAtAHigherLatency(t *testing.T) {
	server := newSimulatedServer()
	server.runPhase(10*time.Second, 1, 100)
	server.minLatency = 40 * time.Millisecond
	require.Positive(t, server.runPhase(time.Second, 30, 10).heavyRefusalCount)
	server.runPhase(3*time.Second, 30, 100)
	require.Zero(t, server.runPhase(time.Second, 30, 100).heavyRefusalCount)
}

func TestSheddingEndsIfOnlyLargeWritesRemain(t *testing.T) {
	controller := Controller{}
	controller.overload = overloadControl{isShedding: true, lastRefusalTime: startTime, budget: minBudget.Seconds()}
	admittedCount := countAdmitted(&controller, newWrite("acme", 2*maxSmallWriteCost), 10*time.Millisecond)
	require.Greater(t, admittedCount, 900)
}

func TestModerateLatencyIsAnOverloadOnlyIfTheCoresAreBusy(t *testing.T) {
	for utilization, expected := range map[float64]bool{0.5: false, 1: true} {
		control := overloadControl{usualLatency: 0.003, cpuUtilization: utilization}
		control.interval = intervalStatistics{offeredCost: 1, finishedCost: 1}
		require.Equal(t, expected, control.detectOverload(0.05, 1, sustainedDuration))
	}
}

func TestStallDuringAnOverloadLeavesNoBacklogOfHeavyTenants(t *testing.T) {
	const capacity = 20
	server := newSimulatedServer()
	server.runPhase(10*time.Second, 1, capacity)
	server.runPhase(5*time.Second, 2*capacity, capacity)
	require.Zero(t, server.runPhase(200*time.Millisecond, 2*capacity, 0).smallRefusalCount)
	require.Less(t, len(server.queue), 50*capacity)
}

func TestStalledReplicasDoNotStopAllWrites(t *testing.T) {
	const guaranteedWritesPerSecond = 2500
	server := newSimulatedServer()
	server.controller.SetReplicaLag(time.Hour)
	server.runPhase(30*time.Second, 10, 40)
	result := server.runPhase(10*time.Second, 10, 40)
	require.Zero(t, result.smallRefusalCount)
	require.InEpsilon(t, guaranteedWritesPerSecond, result.savedCount/10, 0.1)

	server.controller.SetReplicaLag(0)
	server.runPhase(20*time.Second, 10, 40)
	require.Zero(t, server.runPhase(time.Second, 10, 40).heavyRefusalCount)
}
