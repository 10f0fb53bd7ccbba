// Package load executes a plan against a cluster: the initial state, then changes, flows and
// reads on an open-loop schedule. It records each API call in the history.
package load

import (
	"context"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	simv1 "fathom.example/fathom/api/fathom/sim/v1"
	"fathom.example/fathom/internal/base/notify"
	"fathom.example/fathom/internal/harness/bench/plan"
	"fathom.example/fathom/internal/harness/bench/record"
	"fathom.example/fathom/internal/harness/bench/target"
	"fathom.example/fathom/internal/harness/history"
)

// Driver executes the part of a plan that belongs to its tenants. An origin is the value of
// history.Now at the start of the measured period.
type Driver struct {
	plan          *plan.Plan
	target        *target.Target
	history       *history.Writer
	changeTimeout time.Duration
	// requestIDPrefix separates the request IDs of the runs on the same tenants.
	requestIDPrefix string

	// tenantIDs and portIDs hold 0 until the creation is saved.
	tenantIDs, portIDs   []atomic.Uint64
	ports, rules, routes slotTable
	changes              []changeState
	dispatcher           *dispatcher
	// revokedFlows holds the flow of each revocation probe, by the index of its change.
	revokedFlows map[int32]*plan.Flow
	// lastChangedTenant directs reads at tenants that are being written.
	lastChangedTenant atomic.Int32
	lastSavedWrite    atomic.Pointer[simv1.Write]
	availability      availabilityClock

	// LoadedPortCount and SavedChangeCount show progress.
	LoadedPortCount, SavedChangeCount atomic.Int64

	skippedChangeCount, skippedFlowCount, unansweredFlowCount, lateFlowCount atomic.Int64

	// refusals has a *refusalCounter for each code. An overload counts one for most changes, so that takes no mutex.
	refusals sync.Map

	// mutex guards the fields below.
	mutex    sync.Mutex
	waits    []record.Wait
	calls    []record.CallCounts
	failures []string
}

// NewDriver returns a driver that records in writer. A change that it has not sent changeTimeout
// after its due time counts as refused.
func NewDriver(p *plan.Plan, target *target.Target, writer *history.Writer, changeTimeout time.Duration) *Driver {
	d := &Driver{
		plan:          p,
		target:        target,
		history:       writer,
		changeTimeout: changeTimeout,
		tenantIDs:     make([]atomic.Uint64, len(p.Tenants)),
		portIDs:       make([]atomic.Uint64, len(p.Ports)),
		ports:         newSlotTable(len(p.Ports), buildDeletePort),
		rules:         newSlotTable(len(p.Rules), buildDeleteRule),
		routes:        newSlotTable(len(p.Routes), buildDeleteRoute),
		changes:       make([]changeState, len(p.Changes)),
		revokedFlows:  p.IndexRevokedFlows(),
	}
	d.lastChangedTenant.Store(plan.None)
	if p.RunIndex > 0 {
		d.requestIDPrefix = "run-" + strconv.Itoa(p.RunIndex) + "-"
	}
	return d
}

type refusalCounter struct {
	example string
	count   atomic.Int64
}

func (d *Driver) countRefusal(code string, err error) {
	counter, found := d.refusals.Load(code)
	if !found {
		counter, _ = d.refusals.LoadOrStore(code, &refusalCounter{example: err.Error()})
	}
	counter.(*refusalCounter).count.Add(1)
}

func (d *Driver) listRefusals() map[string]*record.Refusal {
	refusals := map[string]*record.Refusal{}
	for code, value := range d.refusals.Range {
		counter := value.(*refusalCounter)
		refusals[code.(string)] = &record.Refusal{Example: counter.example, Count: counter.count.Load()}
	}
	return refusals
}

// FillRecord stores the tenants' groups, the samples and the generator's statistics in run, whose
// StartTime must be set. All other methods must have returned.
func (d *Driver) FillRecord(run *record.Run) {
	run.TenantGroups = map[uint64]string{}
	for index, tenant := range d.plan.Tenants {
		if id := d.tenantIDs[index].Load(); id != 0 {
			run.TenantGroups[id] = tenant.Group
		}
	}
	for _, probe := range d.plan.Probes {
		entry := record.Probe{
			Kind:     probe.Kind,
			FlowID:   probe.FlowID,
			DueTime:  run.StartTime + int64(probe.Due),
			TenantID: d.tenantIDs[probe.Tenant].Load(),
			Refused:  probe.Change != plan.None && !d.changes[probe.Change].isSaved,
			Hosts:    probe.Hosts,
		}
		if probe.Change != plan.None {
			entry.WriteLatency = d.changes[probe.Change].latency
		}
		if probe.Port != plan.None {
			entry.PortID = d.portIDs[probe.Port].Load()
		}
		run.Probes = append(run.Probes, entry)
	}
	run.Waits = d.waits
	run.Calls = d.calls
	run.Failures = append(run.Failures, d.failures...)
	run.Generator = record.Generator{
		SkippedChangeCount:  d.skippedChangeCount.Load(),
		SkippedFlowCount:    d.skippedFlowCount.Load(),
		UnansweredFlowCount: d.unansweredFlowCount.Load(),
		LateFlowCount:       d.lateFlowCount.Load(),
		Refusals:            d.listRefusals(),
	}
	run.Generator.LatenessP99Milliseconds, run.Generator.LatenessMaxMilliseconds = d.summarizeLateness()
}

// sleepUntil returns false if ctx ends before deadline, a value of history.Now.
func sleepUntil(ctx context.Context, deadline int64) bool {
	if delay := time.Duration(deadline - history.Now()); delay > 0 {
		return notify.Sleep(ctx, delay) == nil
	}
	return ctx.Err() == nil
}
