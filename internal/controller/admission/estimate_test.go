package admission

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func saveWrite(t *testing.T, controller *Controller, cost time.Duration, now time.Time) {
	ticket, err := controller.Admit(newWrite("acme", bootCost), now)
	require.NoError(t, err)
	ticket.Finish(cost, now)
}

// countConcurrentWrites returns how many of writeCount writes are admitted while none finishes.
func countConcurrentWrites(controller *Controller, writeCount int, now time.Time) (admittedCount int) {
	for range writeCount {
		if _, err := controller.Admit(newWrite("acme", bootCost), now); err == nil {
			admittedCount++
		}
	}
	return admittedCount
}

func computeMeasuredCost(cpuDuration time.Duration) time.Duration {
	return WriteWork{OperationCount: 1, ApplyDuration: cpuDuration, CPUDuration: cpuDuration}.ComputeCost()
}

func TestConcurrentSlowWritesAreAdmittedByTheirMeasuredCost(t *testing.T) {
	const applyDuration = 20 * time.Millisecond
	for _, pause := range []time.Duration{0, 10 * time.Second} {
		var controller Controller
		saveWrite(t, &controller, computeMeasuredCost(applyDuration), startTime)
		admittedCount := countConcurrentWrites(&controller, 500, startTime.Add(pause))
		require.LessOrEqual(t, time.Duration(admittedCount)*applyDuration, maxShare/4)
	}
}

func TestStallWithinOneWriteRefusesNoWriteOfABusyTenant(t *testing.T) {
	for _, stallDuration := range []time.Duration{15 * time.Millisecond, 2 * time.Second} {
		var controller Controller
		now := startTime
		for range 2500 {
			now = now.Add(2 * time.Millisecond)
			saveWrite(t, &controller, bootCost, now)
		}
		saveWrite(t, &controller, computeMeasuredCost(stallDuration), now)
		require.Equal(t, 1000, countConcurrentWrites(&controller, 1000, now), "stall of %s", stallDuration)
	}
}

func TestRepeatedSlowWritesOfABusyTenantAreCharged(t *testing.T) {
	var controller Controller
	for range 2 {
		for range 2 * minBusyWriteCount {
			saveWrite(t, &controller, bootCost, startTime)
		}
		saveWrite(t, &controller, computeMeasuredCost(time.Second), startTime)
	}
	require.Zero(t, countConcurrentWrites(&controller, 1, startTime))
}
