package core

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// The flood's worker always polls just before the other, as it does when its packets keep it awake.
func TestFloodOnOneWorkerLeavesCapacityToAnother(t *testing.T) {
	const capacity, stepCount = 3000, 1000
	flooded := newFixture(t, capacity)
	flooded.createTenant(otherTenantID)
	other := *flooded
	other.forwarder = flooded.gateway.NewForwarder(&other)
	var floodCount, lightCount int
	for step := range stepCount {
		flooded.now = flooded.now.Add(time.Millisecond)
		other.now = flooded.now
		floodCount += len(flooded.receive(slices.Repeat([]message{newRequest(tenantID)}, 15)...)) + len(flooded.advance(0))
		lightCount += len(other.receive(newRequest(otherTenantID))) + len(other.advance(0))
		require.GreaterOrEqual(t, lightCount, step-20, "step %d", step)
	}
	require.InDelta(t, capacity+capacity*limiterBurst.Seconds(), floodCount+lightCount, 20)
}
