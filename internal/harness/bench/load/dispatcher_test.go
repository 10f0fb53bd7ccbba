package load

import (
	"context"
	"runtime"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"fathom.example/fathom/internal/harness/bench/plan"
	"fathom.example/fathom/internal/harness/bench/workload"
)

func TestBlockedChangesOccupyNoGoroutineAndRunInOrder(t *testing.T) {
	overrides := workload.Overrides{Scale: 0.0005, ChangeRate: 5000, Duration: time.Second, Seed: 1}
	loaded, err := workload.Load("../../../../workloads/reference.yaml", overrides)
	require.NoError(t, err)
	p, err := plan.Generate(loaded, loaded.CountTargets())
	require.NoError(t, err)
	synctest.Test(t, func(t *testing.T) {
		outageEnd := make(chan struct{})
		var returnCount atomic.Int64
		returnOrder := make([]int64, len(p.Changes))
		var changes *dispatcher
		changes = newDispatcher(t.Context(), p, func(_ context.Context, index int32) {
			<-outageEnd
			returnOrder[index] = returnCount.Add(1)
			changes.markReturned(index)
		})
		for index := range p.Changes {
			changes.submit(int32(index), func() {})
		}
		synctest.Wait()
		require.Less(t, runtime.NumGoroutine(), len(p.Changes)/4)
		close(outageEnd)
		changes.close()
		require.EqualValues(t, len(p.Changes), returnCount.Load())
		for index, change := range p.Changes {
			for _, prerequisite := range p.GetPrerequisites(&change) {
				require.Less(t, returnOrder[prerequisite], returnOrder[index])
			}
		}
	})
}
