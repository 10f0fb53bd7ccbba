package bench

import (
	"context"
	"fmt"
	"time"

	fathomv1 "fathom.example/fathom/api/fathom/v1"
	"fathom.example/fathom/internal/harness/bench/load"
	"fathom.example/fathom/internal/harness/devcluster/inventory"
)

// leaderGatheringTimeout exceeds the time for which controllers keep their leaders spread after the initial load.
const leaderGatheringTimeout = 25 * time.Second

// waitForLeaders lets the transfers of leaders that the initial load has caused end before the warm-up. It does not delay a
// requested start time.
func (r *runner) waitForLeaders(ctx context.Context) {
	timeout := leaderGatheringTimeout
	if !r.MeasurementStart.IsZero() {
		timeout = min(timeout, time.Until(r.MeasurementStart)-load.FlowLead-r.Workload.Warmup-callTimeout/3)
	}
	err := r.waitUntil(ctx, timeout, "the leaders have not gathered", func(ctx context.Context) error {
		return callWithTimeout(ctx, func(ctx context.Context) error {
			status, err := r.target.Client.GetStatus(ctx, &fathomv1.GetStatusRequest{})
			if err != nil {
				return err
			}
			return checkLeadersGathered(status.Shards, len(r.target.ListByRole(inventory.Controller)))
		})
	})
	if err != nil {
		r.logf("%v", err)
	}
}

// checkLeadersGathered returns nil if one controller leads all shards, or if no controller votes in all of them.
func checkLeadersGathered(shards []*fathomv1.ShardStatus, controllerCount int) error {
	shardCounts := map[string]int{}
	for _, shard := range shards {
		if len(shard.Replicas) < controllerCount {
			return nil
		}
		shardCounts[shard.Leader]++
	}
	if len(shardCounts) > 1 || shardCounts[""] > 0 {
		return fmt.Errorf("shards by leader: %v", shardCounts)
	}
	return nil
}
