package load

import (
	"context"
	"errors"
	"slices"
	"strconv"
	"sync"
	"time"

	"connectrpc.com/connect"

	simv1 "fathom.example/fathom/api/fathom/sim/v1"
	"fathom.example/fathom/internal/harness/bench/stats"
	"fathom.example/fathom/internal/harness/history"
)

var errExpired = errors.New("changes.timeout passed in the generator, or while an earlier change of the same resource was in progress")

type changeState struct {
	// returned is held from the dispatch of the change until it has returned.
	returned sync.WaitGroup
	lateness time.Duration
	isSaved  bool
}

// RunChanges makes each change of the plan at origin plus its due time, however many earlier
// ones are in progress. It returns when all have returned.
func (d *Driver) RunChanges(ctx context.Context, origin int64) {
	// An idle worker takes the next change, because its stack has already grown. Otherwise a new one starts.
	queue := make(chan int)
	var workers sync.WaitGroup
	defer workers.Wait()
	defer close(queue)
	for index := range d.plan.Changes {
		if !sleepUntil(ctx, origin+int64(d.plan.Changes[index].Due)) {
			return
		}
		d.changes[index].returned.Add(1)
		select {
		case queue <- index:
		default:
			workers.Go(func() {
				for next, isOpen := index, true; isOpen; next, isOpen = <-queue {
					d.runChange(ctx, next, origin)
				}
			})
		}
	}
}

func (d *Driver) runChange(ctx context.Context, index int, origin int64) {
	change, state := &d.plan.Changes[index], &d.changes[index]
	defer state.returned.Done()
	state.lateness = time.Duration(history.Now()-origin) - change.Due
	for _, prerequisite := range change.Prerequisites {
		d.changes[prerequisite].returned.Wait()
	}
	operations := d.buildOperations(change)
	if len(operations) == 0 {
		d.skippedChangeCount.Add(1)
		return
	}
	var dueTime int64
	if change.Due >= 0 {
		dueTime = origin + int64(change.Due)
	}
	// Without this, each change of a chain would add its own timeout, and the driver would prolong an overload by its backlog.
	if now := history.Now(); time.Duration(now-origin) > change.Due+d.changeTimeout {
		d.history.AddWrite(&simv1.Write{DueTime: dueTime, InvokeTime: now, ReturnTime: now, TenantId: d.tenantIDs[change.Tenant], Outcome: simv1.Outcome_OUTCOME_NOT_SAVED})
		d.countRefusal("not_sent", errExpired)
		return
	}
	response, err := d.write(ctx, change.Tenant, strconv.Itoa(index), dueTime, operations)
	if err != nil {
		d.countRefusal(connect.CodeOf(err).String(), err)
		return
	}
	state.isSaved = true
	d.noteSaved(change.Kind, change.Resources, response.Results)
	d.lastChangedTenant.Store(change.Tenant)
	d.SavedChangeCount.Add(1)
}

// measureLateness returns the p99 and the maximum, in milliseconds, over the changes of the measured period.
func (d *Driver) measureLateness() (p99, maximum float64) {
	var lateness []time.Duration
	for index := range d.changes {
		if d.plan.Changes[index].Due >= 0 {
			lateness = append(lateness, d.changes[index].lateness)
		}
	}
	slices.Sort(lateness)
	return float64(stats.GetPercentile(lateness, 99)), float64(stats.GetPercentile(lateness, 100))
}
