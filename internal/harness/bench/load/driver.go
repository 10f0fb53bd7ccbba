// Package load executes a plan against a cluster: the initial state, then changes, flows and
// reads on an open-loop schedule. It records each API call in the history.
package load

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	simv1 "fathom.example/fathom/api/fathom/sim/v1"
	fathomv1 "fathom.example/fathom/api/fathom/v1"
	"fathom.example/fathom/client"
	"fathom.example/fathom/internal/base/notify"
	"fathom.example/fathom/internal/harness/bench/plan"
	"fathom.example/fathom/internal/harness/bench/record"
	"fathom.example/fathom/internal/harness/bench/target"
	"fathom.example/fathom/internal/harness/history"
)

// resolutionTimeout bounds the retries of a write whose outcome is unknown. It is below
// the retention of request IDs, so that a retry cannot take effect a second time.
const resolutionTimeout = 55 * time.Second

// Driver executes one plan. An origin is the value of history.Now at the start of the measured period.
type Driver struct {
	plan          *plan.Plan
	target        *target.Target
	history       *history.Writer
	changeTimeout time.Duration

	// tenantIDs is complete when LoadInitialState returns.
	tenantIDs []uint64
	// portIDs holds 0 for a port until its creation is saved.
	portIDs []atomic.Uint64
	// An element of the next three slices is accessed by one change at a time, because the
	// changes of one resource or address are each other's prerequisites.
	// addressHolders holds, for each port, the port that has its address: itself, plan.None,
	// or a predecessor whose deletion was refused.
	addressHolders          []int32
	existsRule, existsRoute []bool
	changes                 []changeState
	// lastChangedTenant directs reads at tenants that are being written.
	lastChangedTenant atomic.Int32
	lastSavedWrite    atomic.Pointer[simv1.Write]

	// LoadedPortCount and SavedChangeCount show progress.
	LoadedPortCount, SavedChangeCount                   atomic.Int64
	skippedChangeCount, skippedFlowCount, lateFlowCount atomic.Int64
	refusalMutex                                        sync.Mutex
	refusals                                            map[string]*record.Refusal
}

// NewDriver returns a driver that records in writer. A change that it has not sent changeTimeout after its due time counts as refused.
func NewDriver(p *plan.Plan, target *target.Target, writer *history.Writer, changeTimeout time.Duration) *Driver {
	d := &Driver{
		plan: p, target: target, history: writer, changeTimeout: changeTimeout,
		tenantIDs:      make([]uint64, len(p.Tenants)),
		portIDs:        make([]atomic.Uint64, len(p.Ports)),
		addressHolders: make([]int32, len(p.Ports)),
		existsRule:     make([]bool, len(p.Rules)),
		existsRoute:    make([]bool, len(p.Routes)),
		changes:        make([]changeState, len(p.Changes)),
		refusals:       map[string]*record.Refusal{},
	}
	for port := range d.addressHolders {
		d.addressHolders[port] = plan.None
	}
	return d
}

// write makes one write, repeats it while its outcome is unknown, and records it.
// dueTime is 0 if its latency is not measured.
func (d *Driver) write(ctx context.Context, tenant int32, requestID string, dueTime int64, operations []*fathomv1.Operation) (*fathomv1.WriteResponse, error) {
	request := &fathomv1.WriteRequest{Tenant: d.plan.Tenants[tenant].Name, RequestId: requestID, Operations: operations}
	entry := &simv1.Write{RequestId: requestID, DueTime: dueTime, InvokeTime: history.Now(), TenantId: d.tenantIDs[tenant], Operations: operations}
	api := d.target.Client
	if d.plan.Tenants[tenant].HasExtraChanges {
		api = d.target.FloodClient
	}
	response, err := api.Write(ctx, request)
	if errors.Is(err, client.ErrOutcomeUnknown) {
		remaining := resolutionTimeout - time.Duration(history.Now()-entry.InvokeTime)
		retryContext, cancel := context.WithTimeout(client.WithEarlierAttempt(ctx), remaining)
		for errors.Is(err, client.ErrOutcomeUnknown) && notify.Sleep(retryContext, 10*time.Millisecond) == nil {
			response, err = api.Write(retryContext, request)
		}
		cancel()
	}
	entry.ReturnTime = history.Now()
	switch {
	case err == nil:
		entry.Outcome, entry.TenantId, entry.Version, entry.Results = simv1.Outcome_OUTCOME_SAVED, response.TenantId, response.Version, reduceResults(operations, response.Results)
		d.lastSavedWrite.Store(entry)
	case errors.Is(err, client.ErrNotSaved):
		entry.Outcome = simv1.Outcome_OUTCOME_NOT_SAVED
	default:
		entry.Outcome = simv1.Outcome_OUTCOME_UNKNOWN
	}
	d.history.AddWrite(entry)
	if err != nil {
		return nil, fmt.Errorf("tenant %s: %w", request.Tenant, err)
	}
	return response, nil
}

// reduceResults keeps what the system chose: the IDs and addresses of new ports. The rest repeats operations, and would double the history.
func reduceResults(operations []*fathomv1.Operation, results []*fathomv1.OperationResult) []*fathomv1.OperationResult {
	for index, result := range results {
		if port := result.GetPort(); port != nil && operations[index].GetCreatePort() != nil {
			*port = fathomv1.Port{Id: port.Id, Addresses: port.Addresses}
		} else {
			result.Resource = nil
		}
	}
	return results
}

func (d *Driver) countRefusal(code string, err error) {
	d.refusalMutex.Lock()
	defer d.refusalMutex.Unlock()
	if d.refusals[code] == nil {
		d.refusals[code] = &record.Refusal{Example: err.Error()}
	}
	d.refusals[code].Count++
}

// FillRecord stores the tenants' groups, the probes and the generator's statistics in run, whose
// StartTime must be set. All other methods must have returned.
func (d *Driver) FillRecord(run *record.Run) {
	run.TenantGroups = map[uint64]string{}
	for index, tenant := range d.plan.Tenants {
		if tenant.Group != "" {
			run.TenantGroups[d.tenantIDs[index]] = tenant.Group
		}
	}
	for _, probe := range d.plan.Probes {
		entry := record.Probe{Kind: probe.Kind, FlowID: probe.FlowID, DueTime: run.StartTime + int64(probe.Due), TenantID: d.tenantIDs[probe.Tenant]}
		entry.Refused = probe.Change != plan.None && !d.changes[probe.Change].isSaved
		if probe.Port != plan.None {
			entry.PortID = d.portIDs[probe.Port].Load()
		}
		run.Probes = append(run.Probes, entry)
	}
	run.Generator = record.Generator{
		SkippedChangeCount: d.skippedChangeCount.Load(), SkippedFlowCount: d.skippedFlowCount.Load(),
		LateFlowCount: d.lateFlowCount.Load(), Refusals: d.refusals,
	}
	run.Generator.LatenessP99Milliseconds, run.Generator.LatenessMaxMilliseconds = d.measureLateness()
}

// sleepUntil returns false if ctx ends before deadline, a value of history.Now.
func sleepUntil(ctx context.Context, deadline int64) bool {
	if delay := time.Duration(deadline - history.Now()); delay > 0 {
		return notify.Sleep(ctx, delay) == nil
	}
	return ctx.Err() == nil
}
