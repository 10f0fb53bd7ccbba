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
	// lateness is the time from the due time until the change ran, or was found to be blocked.
	lateness time.Duration
	// latency is the time from the due time until the change returned.
	latency    time.Duration
	wasBlocked bool
	isSaved    bool
}

// RunChanges makes each change of the plan at origin plus its due time, however many earlier
// ones are in progress. It returns when all have returned, and may be called once.
func (d *Driver) RunChanges(ctx context.Context, origin int64) {
	d.dispatcher = newDispatcher(ctx, d.plan, func(ctx context.Context, index int32) {
		if !d.changes[index].wasBlocked {
			d.measureLateness(index, origin)
		}
		d.runChange(ctx, index, origin)
	})
	defer d.dispatcher.close()
	var submitters sync.WaitGroup
	defer submitters.Wait()
	for _, indexes := range divideChanges(d.plan) {
		submitters.Go(func() { d.submitChanges(ctx, indexes, origin) })
	}
}

// changesPerSubmitter is a peak rate per second. A submitter wakes a thread for most changes, and on a busy machine
// managed only twice as many.
const changesPerSubmitter = 20_000

// divideChanges returns the indexes of this generator's changes for each submitter. A tenant has one submitter, which
// tenants with extra changes share only with each other.
func divideChanges(p *plan.Plan) map[int32][]int32 {
	submitterCount := int32(1 + p.ComputePeakRate()/changesPerSubmitter)
	indexesBySubmitter := map[int32][]int32{}
	for index := range int32(len(p.Changes)) {
		tenant := p.Changes[index].Tenant
		submitter := tenant % submitterCount
		if p.Tenants[tenant].HasExtraChanges {
			submitter += submitterCount
		}
		if !p.Tenants[tenant].IsInOtherShare {
			indexesBySubmitter[submitter] = append(indexesBySubmitter[submitter], index)
		}
	}
	return indexesBySubmitter
}

func (d *Driver) measureLateness(index int32, origin int64) {
	d.changes[index].lateness = time.Duration(history.Now()-origin) - d.plan.Changes[index].Due
}

// submitChanges passes each change of indexes to the dispatcher when it is due.
func (d *Driver) submitChanges(ctx context.Context, indexes []int32, origin int64) {
	for _, index := range indexes {
		if !sleepUntil(ctx, origin+int64(d.plan.Changes[index].Due)) {
			return
		}
		d.dispatcher.submit(index, func() {
			d.changes[index].wasBlocked = true
			d.measureLateness(index, origin)
		})
	}
}

func (d *Driver) runChange(ctx context.Context, index int32, origin int64) {
	change := &d.plan.Changes[index]
	if change.Kind == plan.CreateTenant || change.Kind == plan.DeleteTenant {
		d.changeTransientTenant(ctx, change)
		d.dispatcher.markReturned(index)
		return
	}
	response, err := d.sendChange(ctx, *change, d.requestIDPrefix+strconv.Itoa(int(index)), origin)
	d.changes[index].isSaved = err == nil
	d.changes[index].latency = time.Duration(history.Now()-origin) - change.Due
	d.dispatcher.markReturned(index)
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
		d.measureInForce(ctx, index, origin, response)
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

// summarizeLateness returns the p99 and the maximum, in milliseconds, over the changes of the measured period.
func (d *Driver) summarizeLateness() (p99, maximum float64) {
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
