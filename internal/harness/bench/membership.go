package bench

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	fathomv1 "fathom.example/fathom/api/fathom/v1"
	"fathom.example/fathom/internal/base/notify"
	"fathom.example/fathom/internal/harness/bench/record"
	"fathom.example/fathom/internal/harness/bench/workload"
	"fathom.example/fathom/internal/harness/devcluster/inventory"
	"fathom.example/fathom/internal/harness/history"
)

// balancedPeriod is how long no shard must have moved for a rebalancing to count as complete.
const balancedPeriod = 3 * time.Second

// runControllerChanges adds and removes the controllers that the workload lists, and records how long each step took.
func (r *runner) runControllerChanges(ctx context.Context, origin time.Time) error {
	for _, change := range r.Workload.ControllerChanges {
		if r.ExternalFaults || change.At >= r.Workload.Duration {
			return nil
		}
		if err := notify.Sleep(ctx, time.Until(origin.Add(change.At))); err != nil {
			return err
		}
		if err := r.changeControllers(ctx, change); err != nil {
			return fmt.Errorf("controller change at %s: %w", change.At, err)
		}
	}
	return nil
}

func (r *runner) changeControllers(ctx context.Context, change workload.ControllerChange) error {
	ctx, cancel := context.WithTimeout(ctx, readinessTimeout)
	defer cancel()
	startTime := history.Now()
	recordStep := func(action, name string, endTime int64) {
		step := record.ControllerChange{Action: action, Name: name, StartTime: startTime, EndTime: endTime}
		r.record.ControllerChanges = append(r.record.ControllerChanges, step)
		r.logf("%s %s took %.1f s", action, name, time.Duration(endTime-startTime).Seconds())
		startTime = endTime
	}
	for range change.Add {
		name, err := r.cluster.AddController(ctx)
		if err != nil {
			return err
		}
		recordStep("add", name, history.Now())
	}
	for _, number := range change.Remove {
		name := fmt.Sprintf("%s-%d", inventory.Controller, number)
		if err := r.cluster.RemoveController(ctx, name); err != nil {
			return err
		}
		recordStep("remove", name, history.Now())
	}
	lastMoveTime, err := r.waitForShardMoves(ctx)
	recordStep("rebalance", "shards", lastMoveTime)
	return err
}

// waitForShardMoves returns the time at which it last saw a shard moving.
func (r *runner) waitForShardMoves(ctx context.Context) (lastMoveTime int64, err error) {
	lastMoveTime = history.Now()
	isMoving := func(shard *fathomv1.ShardStatus) bool { return shard.MoveStep != "" }
	err = r.waitUntil(ctx, readinessTimeout, "rebalancing", func(ctx context.Context) error {
		status, err := r.target.Client.GetStatus(ctx, &fathomv1.GetStatusRequest{})
		if err != nil || slices.ContainsFunc(status.Shards, isMoving) {
			lastMoveTime = history.Now()
		}
		if time.Duration(history.Now()-lastMoveTime) < balancedPeriod {
			return cmp.Or(err, errors.New("shards are moving"))
		}
		return nil
	})
	return lastMoveTime, err
}
