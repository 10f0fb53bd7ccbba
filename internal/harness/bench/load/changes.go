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
	fathomv1 "fathom.example/fathom/api/fathom/v1"
	"fathom.example/fathom/internal/harness/bench/plan"
	"fathom.example/fathom/internal/harness/bench/stats"
	"fathom.example/fathom/internal/harness/history"
	"fathom.example/fathom/internal/model/input"
)

var (
	errExpired    = errors.New("changes.timeout passed in the generator, or during an earlier change of the same resource")
	errNoResource = errors.New("the creation of the resource was refused")
)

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
		if d.plan.Tenants[d.plan.Changes[index].Tenant].IsInOtherShare {
			continue
		}
		if !sleepUntil(ctx, origin+int64(d.plan.Changes[index].Due)) {
			return
		}
		d.changes[index].returned.Add(1)
		select {
		case queue <- index:
		default:
			workers.Go(func() {
				d.runChange(ctx, index, origin)
				for next := range queue {
					d.runChange(ctx, next, origin)
				}
			})
		}
	}
}

func (d *Driver) runChange(ctx context.Context, index int, origin int64) {
	change := &d.plan.Changes[index]
	state := &d.changes[index]
	state.lateness = time.Duration(history.Now()-origin) - change.Due
	for _, prerequisite := range d.plan.GetPrerequisites(change) {
		d.changes[prerequisite].returned.Wait()
	}
	if change.Kind == plan.CreateTenant || change.Kind == plan.DeleteTenant {
		d.changeTransientTenant(ctx, change)
		state.returned.Done()
		return
	}
	response, err := d.sendChange(ctx, *change, strconv.Itoa(index), origin)
	state.isSaved = err == nil
	state.returned.Done()
	switch {
	case err == nil:
		d.SavedChangeCount.Add(1)
	case errors.Is(err, errNoResource):
		d.skippedChangeCount.Add(1)
		return
	case errors.Is(err, errExpired):
		d.countRefusal("not_sent", err)
	default:
		d.countRefusal(connect.CodeOf(err).String(), err)
	}
	if change.Waits {
		d.measureInForce(ctx, change, origin, response)
	}
}

// sendChange makes the write of change, and notes its effect.
func (d *Driver) sendChange(
	ctx context.Context, change plan.Change, requestID string, origin int64,
) (*fathomv1.WriteResponse, error) {
	call := writeCall{tenant: change.Tenant, requestID: requestID, operations: d.buildOperations(&change)}
	if len(call.operations) == 0 {
		return nil, errNoResource
	}
	if len(call.operations) > input.MaxOperationsPerWrite {
		// After refused deletions, a batch also deletes the holders of its addresses. Each half fits in a write.
		rest := change
		change.Resources.Count /= 2
		rest.Resources = plan.Range{First: change.Resources.End(), Count: rest.Resources.Count - change.Resources.Count}
		if _, err := d.sendChange(ctx, change, requestID+"-1", origin); err != nil {
			return nil, err
		}
		return d.sendChange(ctx, rest, requestID+"-2", origin)
	}
	if change.Due >= 0 {
		call.dueTime = origin + int64(change.Due)
	}
	// Without this, each change of a chain would add its own timeout, and the driver's backlog would
	// prolong an overload.
	if now := history.Now(); time.Duration(now-origin) > change.Due+d.changeTimeout {
		d.history.AddWrite(&simv1.Write{
			DueTime:    call.dueTime,
			InvokeTime: now,
			ReturnTime: now,
			TenantId:   d.tenantIDs[change.Tenant].Load(),
			Outcome:    simv1.Outcome_OUTCOME_NOT_SAVED,
		})
		return nil, errExpired
	}
	response, err := d.write(ctx, call)
	if err == nil {
		d.noteSaved(&change, response.Results)
	}
	return response, err
}

// measureLateness returns the p99 and the maximum, in milliseconds, over the changes of the measured period.
func (d *Driver) measureLateness() (p99, maximum float64) {
	var lateness []time.Duration
	for index := range d.changes {
		change := &d.plan.Changes[index]
		if change.Due >= 0 && !d.plan.Tenants[change.Tenant].IsInOtherShare {
			lateness = append(lateness, d.changes[index].lateness)
		}
	}
	slices.Sort(lateness)
	return float64(stats.GetPercentile(lateness, 99)), float64(stats.GetPercentile(lateness, 100))
}
