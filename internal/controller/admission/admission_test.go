package admission

import (
	"context"
	"fmt"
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

func TestSlowOperationGetsAFifthOfTheShard(t *testing.T) {
	const duration = 20 * time.Millisecond
	preempted := WriteWork{OperationCount: 1, ApplyDuration: duration}
	require.Less(t, preempted.ComputeCost(), time.Millisecond)
	slow := WriteWork{OperationCount: 1, ApplyDuration: duration, CPUDuration: duration}
	admittedCount := countAdmitted(new(Controller), newWrite("acme", slow.ComputeCost()), time.Millisecond)
	require.InEpsilon(t, 10*time.Second/5, time.Duration(admittedCount)*duration, 0.2)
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
		controller.Charge([]Request{request}, startTime)
	}
	require.InDelta(t, 50, countAdmitted(&controller, request, time.Millisecond), 1)
}

func TestAttemptsDuringAnOutageDoNotUseTheQuota(t *testing.T) {
	var controller Controller
	request := Request{Tenant: "acme", Class: Write, Cost: bootCost, WritesPerSecond: 5}
	for range 100 {
		ticket, err := controller.Admit(request, startTime)
		require.NoError(t, err)
		ticket.Abort(callCost, startTime)
	}
	require.InDelta(t, 5*(10+burstSeconds), countAdmitted(&controller, request, time.Millisecond), 1)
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
