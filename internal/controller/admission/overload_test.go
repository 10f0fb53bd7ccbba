package admission

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

const updateInterval = 50 * time.Millisecond

// simulatedCluster passes admitted writes through two queues, in steps of 1 ms. Capacities are in boots per step.
type simulatedCluster struct {
	controller Controller
	now        time.Time
	random     *rand.Rand
	// minLatency and minReplicaLag are delays that do not depend on the load.
	minLatency, minReplicaLag, networkDelay, saveDelay time.Duration
	controllerCapacity, replicaCapacity                int
	// pending and saved are the queues. A ticket in saved has the time of its result.
	pending, saved []Ticket
	// controllerCredit and replicaCredit are the work that the stages have done on their first writes.
	controllerCredit, replicaCredit time.Duration
	// A stage does nothing in the steps for which its function, unless nil, returns true.
	isControllerStalled, isReplicaStalled func(time.Time) bool
	// isFollower is true while another controller receives the writes.
	isFollower bool
	// quotaFactor is the number of default quotas that each tenant has.
	quotaFactor int
}

// offeredLoad is ratePerSecond writes of cost, each of a random one of tenantCount tenants.
type offeredLoad struct {
	name                       string
	ratePerSecond, tenantCount int
	cost                       time.Duration
}

type phaseResult struct {
	savedCost                 time.Duration
	refusalCounts             map[string]int
	lastRefusal               error
	maxLatency, maxReplicaLag time.Duration
}

var lightLoad = offeredLoad{"light", 500, 1000, bootCost}

func newSimulatedCluster(controllerCapacity, replicaCapacity int) *simulatedCluster {
	return &simulatedCluster{
		now:                startTime,
		random:             rand.New(rand.NewPCG(1, 2)),
		quotaFactor:        1,
		minLatency:         3 * time.Millisecond,
		controllerCapacity: controllerCapacity,
		replicaCapacity:    replicaCapacity,
	}
}

// dequeueWrites removes the writes that have waited for minDelay, as far as credit covers them.
func (c *simulatedCluster) dequeueWrites(queue *[]Ticket, credit *time.Duration, minDelay time.Duration) (done []Ticket) {
	for len(*queue) > 0 && c.now.Sub((*queue)[0].startTime) >= minDelay {
		if (*queue)[0].request.Cost > *credit {
			return done
		}
		*credit -= (*queue)[0].request.Cost
		done = append(done, (*queue)[0])
		*queue = (*queue)[1:]
	}
	*credit = 0
	return done
}

func (c *simulatedCluster) runPhase(duration time.Duration, loads ...offeredLoad) phaseResult {
	result := phaseResult{refusalCounts: map[string]int{}}
	for step := range int(duration.Milliseconds()) {
		c.now = c.now.Add(time.Millisecond)
		for _, load := range loads {
			for range (step+1)*load.ratePerSecond/1000 - step*load.ratePerSecond/1000 {
				request := newWrite(fmt.Sprint(load.name, c.random.IntN(load.tenantCount)), load.cost)
				request.WritesPerSecond *= c.quotaFactor
				if c.isFollower {
					c.controller.Charge([]Request{request}, c.now)
				} else if ticket, err := c.controller.Admit(request, c.now); err == nil {
					c.pending = append(c.pending, ticket)
				} else {
					result.refusalCounts[load.name]++
					result.lastRefusal = err
				}
			}
		}
		if c.isControllerStalled == nil || !c.isControllerStalled(c.now) {
			c.controllerCredit += time.Duration(c.controllerCapacity) * bootCost
		}
		for _, ticket := range c.dequeueWrites(&c.pending, &c.controllerCredit, c.minLatency) {
			result.maxLatency = max(result.maxLatency, c.now.Sub(ticket.startTime))
			result.savedCost += ticket.request.Cost
			ticket.Finish(ticket.request.Cost, c.now)
			ticket.startTime = c.now
			c.saved = append(c.saved, ticket)
		}
		if c.isReplicaStalled == nil || !c.isReplicaStalled(c.now) {
			c.replicaCredit += time.Duration(c.replicaCapacity) * bootCost
		}
		c.dequeueWrites(&c.saved, &c.replicaCredit, c.minReplicaLag)
		if c.now.Sub(startTime)%updateInterval == 0 {
			load := Load{NetworkDelay: c.networkDelay, SaveDelay: c.saveDelay}
			if len(c.saved) > 0 {
				load.ReplicaLag = c.now.Sub(c.saved[0].startTime)
			}
			result.maxReplicaLag = max(result.maxReplicaLag, load.ReplicaLag)
			c.controller.UpdateLimit(load, c.now)
		}
	}
	return result
}

func TestOverloadSavesTheCapacityAtABoundedLag(t *testing.T) {
	const capacity = 4
	for _, load := range []offeredLoad{
		{"one tenant", 2000 * capacity, 1, bootCost},
		{"ten tenants", 2000 * capacity, 10, bootCost},
		{"3,000 tenants", 2000 * capacity, 3000, bootCost},
		{"new tenants", 2000 * capacity, 1 << 40, bootCost},
		{"tenfold load", 10_000 * capacity, 10, bootCost},
		{"large writes of new tenants", 4 * capacity, 1 << 40, 1000 * bootCost},
	} {
		for slowStage, cluster := range map[string]*simulatedCluster{
			"controller": newSimulatedCluster(capacity, 100*capacity),
			"replicas":   newSimulatedCluster(100*capacity, capacity),
		} {
			t.Run(load.name+"/"+slowStage, func(t *testing.T) {
				t.Parallel()
				cluster.runPhase(2*time.Second, lightLoad)
				cluster.runPhase(10*time.Second, load, lightLoad)
				steady := cluster.runPhase(10*time.Second, load, lightLoad)
				require.InEpsilon(t, 10_000*capacity*bootCost, steady.savedCost, 0.1)
				require.Less(t, steady.maxLatency, 3*targetLatency)
				require.Less(t, steady.maxReplicaLag, 2*targetReplicaLag)
				if load.tenantCount <= 10 {
					require.Zero(t, steady.refusalCounts[lightLoad.name])
				}
				cluster.runPhase(3*time.Second, lightLoad)
				recovered := cluster.runPhase(time.Second, offeredLoad{"any", 900 * capacity, 10, bootCost})
				require.Empty(t, recovered.refusalCounts)
			})
		}
	}
}

func TestNothingIsRefusedBelowTheTargets(t *testing.T) {
	cluster := newSimulatedCluster(40, 40)
	cluster.networkDelay = 400 * time.Millisecond
	cluster.minLatency = cluster.networkDelay + targetLatency*9/10
	cluster.minReplicaLag = targetReplicaLag * 9 / 10
	cluster.runPhase(2*time.Second, lightLoad)
	require.Empty(t, cluster.runPhase(5*time.Second, offeredLoad{"heavy", 39_000, 10, bootCost}).refusalCounts)
}

func TestSlowCredentialsDiskIsNoOverload(t *testing.T) {
	cluster := newSimulatedCluster(40, 40)
	cluster.saveDelay = 200 * time.Millisecond
	// A result waits for the running save, and then for its own.
	cluster.minLatency = 2 * cluster.saveDelay
	cluster.runPhase(2*time.Second, lightLoad)
	require.Empty(t, cluster.runPhase(5*time.Second, offeredLoad{"heavy", 1500, 10, bootCost}).refusalCounts)
}

func TestStallDuringAnOverloadRefusesNoLightTenantAndBoundsTheBacklog(t *testing.T) {
	const capacity = 20
	cluster := newSimulatedCluster(capacity, 100*capacity)
	heavyLoad := offeredLoad{"heavy", 2000 * capacity, 10, bootCost}
	cluster.runPhase(10*time.Second, heavyLoad, lightLoad)
	cluster.controllerCapacity = 0
	require.Zero(t, cluster.runPhase(200*time.Millisecond, heavyLoad, lightLoad).refusalCounts[lightLoad.name])
	require.Less(t, len(cluster.pending), 2*capacity*int(targetLatency.Milliseconds()))
}

func TestLastingLagAdmitsOnlyTheFloor(t *testing.T) {
	for _, tenantCount := range []int{10, 12_000} {
		cluster := newSimulatedCluster(40, 40)
		cluster.minReplicaLag = 3 * time.Second
		load := offeredLoad{"any", 5000, tenantCount, bootCost}
		cluster.runPhase(50*time.Second, load)
		require.InEpsilon(t, 10*minLimit, cluster.runPhase(10*time.Second, load).savedCost, 0.1)

		cluster.minReplicaLag = 0
		cluster.runPhase(time.Second, load)
		require.Empty(t, cluster.runPhase(time.Second, load).refusalCounts)
	}
}

func TestLargeWriteIsAdmittedAtTheFloor(t *testing.T) {
	cluster := newSimulatedCluster(4000, 0)
	cluster.runPhase(5*time.Second, offeredLoad{"light", 100, 1000, bootCost})
	require.Positive(t, cluster.runPhase(10*time.Second, offeredLoad{"large", 1, 1, time.Second}).savedCost/time.Second)
}

func TestImmediateFailuresDoNotHideAnOverload(t *testing.T) {
	var controller Controller
	var pending []Ticket
	now := startTime
	for index := range 3000 {
		now = now.Add(time.Millisecond)
		if ticket, err := controller.Admit(newWrite(fmt.Sprint(index), bootCost), now); err == nil && index%4 == 0 {
			pending = append(pending, ticket)
		} else if err == nil {
			ticket.Abort(bootCost, now)
		}
		if len(pending) > 0 && now.Sub(pending[0].startTime) > 2*targetLatency {
			pending[0].Finish(bootCost, now)
			pending = pending[1:]
		}
		if index%50 == 0 {
			controller.UpdateLimit(Load{}, now)
		}
	}
	require.Less(t, controller.GetWriteShare(), maxShare)
}

func TestNewLimitAdmitsALightTenant(t *testing.T) {
	var limiter writeLimiter
	now := time.Unix(0, 0)
	limiter.updateLimit(Load{}, now)
	for range 2 {
		require.True(t, limiter.admitWrite(maxCountedCost, 0, 1, now))
	}
	limiter.finishWrite(callCost, 2*targetLatency, true)
	for limiter.refusal == nil && now.Unix() < 60 {
		now = now.Add(updateInterval)
		limiter.updateLimit(Load{}, now)
	}
	require.False(t, limiter.admitWrite(callCost, maxCountedCost.Seconds(), 1, now))
	require.True(t, limiter.admitWrite(callCost, minLimit.Seconds()/2, 1, now))
}
