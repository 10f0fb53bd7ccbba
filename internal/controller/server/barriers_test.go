package server

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	commandv1 "fathom.example/fathom/api/fathom/command/v1"
	"fathom.example/fathom/internal/controller/token"
	"fathom.example/fathom/internal/model/feature"
)

func TestBarriersStarveNoQueuedWriteBeforeFinalization(t *testing.T) {
	shards := startControllerAtVersion(t, feature.Version3)
	pipeline := newTestPipeline(shards)
	ctx := newCallContext(t.Context(), token.InitialID)
	retryCall(t, func() error {
		results := make(chan *commandv1.Result, 1)
		pipeline.startWrite(ctx, getCaller(ctx), newTenantCreation("acme"), func(result *commandv1.Result) { results <- result })
		for ; len(results) == 0; time.Sleep(time.Millisecond) {
			if pipeline.proposers[1].getQueueLength() == 0 {
				continue
			}
			// A barrier overtakes each attempt in the queue.
			raiseFeatureVersion(t, shards, feature.Version3)
			_, _ = shards.queryAllShards(ctx, shards.newBarrierQuery(&commandv1.HostBarrier{RegistryIndex: shards.getSystemIndex()}))
			for _, send := range pipeline.proposers[1].prepareProposals(nil) {
				send()
			}
		}
		if failure := (<-results).GetError(); failure != nil {
			return convertWriteError(failure)
		}
		return nil
	})
}

func TestBarrierWaitsForWritesInFlightBeforeFinalization(t *testing.T) {
	const commitDuration = 50 * time.Millisecond
	shards := startControllerAtVersion(t, feature.Version3)
	commitTime := time.Now()
	shards.delayBarrier(t.Context(), commitTime.Add(-commitDuration))
	require.GreaterOrEqual(t, time.Since(commitTime), 2*commitDuration)
}
