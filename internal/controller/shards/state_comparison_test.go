package shards_test

import (
	"context"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"fathom.example/fathom/internal/controller/apitest"
	"fathom.example/fathom/internal/controller/machine"
	"fathom.example/fathom/internal/controller/raftnode"
	"fathom.example/fathom/internal/controller/shards"
	"fathom.example/fathom/internal/model"
)

func TestControllerOfALargeClusterReportsItsStateAtItsStart(t *testing.T) {
	controllers := apitest.StartControllers(t, raftnode.DefaultReplicaCount+1)
	started := controllers[0]
	apitest.CommitFirstEntry(t, started)
	// Only a report that differs is visible on another replica.
	var position raftnode.Position
	started.System.Read(func(state machine.SystemState) { position = state.Position })
	started.System.StartEpoch(position)
	require.Eventually(t, func() bool {
		// A start is repeated, because an election can lose its report.
		ctx, cancel := context.WithTimeout(t.Context(), 50*time.Millisecond)
		defer cancel()
		_ = shards.CompareStatesAtInterval(ctx, started, time.Hour) // It returns the error of ctx.
		return len(controllers[1].ListDifferingControllers(model.SystemShard)) == 1
	}, apitest.Timeout, time.Millisecond)
}

func TestOnlyTheDivergedControllerStops(t *testing.T) {
	controllers := apitest.StartControllers(t, 3)
	diverged := controllers[0]
	apitest.CommitFirstEntry(t, diverged)
	// A call that is not in the log stands for a defect that changes one replica.
	var position raftnode.Position
	diverged.System.Read(func(state machine.SystemState) { position = state.Position })
	diverged.System.StartEpoch(position)

	const reportInterval = 20 * time.Millisecond
	ctx, cancel := context.WithTimeout(t.Context(), apitest.Timeout)
	var comparisons sync.WaitGroup
	defer comparisons.Wait()
	defer cancel()
	for _, set := range controllers[1:] {
		comparisons.Go(func() { assert.ErrorIs(t, shards.CompareStatesAtInterval(ctx, set, reportInterval), context.Canceled) })
	}
	err := shards.CompareStatesAtInterval(ctx, diverged, reportInterval)
	require.ErrorContains(t, err, "the state of shard 0 differs from that of [controller-1 controller-2]")
	require.Eventually(t, func() bool {
		shards.ProposeStateReport(diverged, model.SystemShard)
		return len(controllers[1].ListDifferingControllers(model.SystemShard)) == 1
	}, apitest.Timeout, reportInterval)
	time.Sleep(3 * reportInterval) // The majority compares again, and must continue.
}
