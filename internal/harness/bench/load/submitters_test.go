package load

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"fathom.example/fathom/internal/harness/bench/plan"
)

func TestSubmittersFollowThePeakRateAndKeepEachTenantsOrder(t *testing.T) {
	p := &plan.Plan{Tenants: []plan.Tenant{{}, {}, {HasExtraChanges: true}, {IsInOtherShare: true}}}
	addChanges := func(start time.Duration, count int) {
		for index := range count {
			due := start + time.Second*time.Duration(index)/time.Duration(count)
			p.Changes = append(p.Changes, plan.Change{Due: due, Tenant: int32(index % len(p.Tenants))})
		}
	}
	addChanges(0, 8)
	require.Equal(t, map[int32][]int32{0: {0, 1, 4, 5}, 1: {2, 6}}, divideChanges(p))

	addChanges(5*time.Second, 30_000)
	divided := divideChanges(p)
	require.Len(t, divided, 3)
	for _, indexes := range divided {
		require.Len(t, indexes, len(p.Changes)/4)
		require.IsIncreasing(t, indexes)
	}
}
