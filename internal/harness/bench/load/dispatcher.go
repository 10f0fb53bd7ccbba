package load

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"

	"fathom.example/fathom/internal/harness/bench/contextpool"
	"fathom.example/fathom/internal/harness/bench/plan"
)

// maxIdleWorkers bounds the goroutines that remain after a spike.
const maxIdleWorkers = 2048

// dispatcher runs each submitted change in a goroutine once its prerequisites have returned. Until then a
// change occupies no goroutine: an overload blocks hundreds of thousands, whose stacks would make the generator late.
type dispatcher struct {
	contexts       *contextpool.Pool
	cancelContexts func()
	plan           *plan.Plan
	// run must call markReturned for its change.
	run func(ctx context.Context, index int32)
	// unfinished counts the submitted changes whose run has not ended.
	unfinished sync.WaitGroup
	// An idle worker takes the next change from idleWorkers, because its stack has already grown.
	idleWorkers     chan int32
	idleWorkerCount atomic.Int32

	// states needs no mutex. In an overload, the submitters would wait for one behind thousands of workers.
	states []dispatchState
}

// dispatchState links the changes that are blocked by the same prerequisite. Its indexes are plan.None at the end.
type dispatchState struct {
	// firstBlocked is returnedMarker once the change has returned.
	firstBlocked atomic.Int32
	nextBlocked  int32
}

const returnedMarker = plan.None - 1

func newDispatcher(ctx context.Context, p *plan.Plan, run func(ctx context.Context, index int32)) *dispatcher {
	states := make([]dispatchState, len(p.Changes))
	for index := range states {
		states[index].firstBlocked.Store(plan.None)
	}
	contexts, cancel := contextpool.New(ctx)
	return &dispatcher{contexts: contexts, cancelContexts: cancel, plan: p, run: run, idleWorkers: make(chan int32), states: states}
}

// submit takes a change whose prerequisites have been submitted. onBlocked is called, before run, if it has to wait.
func (d *dispatcher) submit(index int32, onBlocked func()) {
	d.unfinished.Add(1)
	isPending := func(prerequisite int32) bool { return d.states[prerequisite].firstBlocked.Load() != returnedMarker }
	if slices.ContainsFunc(d.plan.GetPrerequisites(&d.plan.Changes[index]), isPending) {
		onBlocked()
	}
	d.startOrBlock(index)
}

// startOrBlock starts the change, or adds it to the list of a prerequisite that has not returned.
func (d *dispatcher) startOrBlock(index int32) {
	for _, prerequisite := range d.plan.GetPrerequisites(&d.plan.Changes[index]) {
		list := &d.states[prerequisite].firstBlocked
		for first := list.Load(); first != returnedMarker; first = list.Load() {
			d.states[index].nextBlocked = first
			if list.CompareAndSwap(first, index) {
				return
			}
		}
	}
	d.start(index)
}

// markReturned starts the changes that waited only for the one at index.
func (d *dispatcher) markReturned(index int32) {
	for blocked := d.states[index].firstBlocked.Swap(returnedMarker); blocked != plan.None; {
		next := d.states[blocked].nextBlocked
		d.startOrBlock(blocked)
		blocked = next
	}
}

func (d *dispatcher) start(index int32) {
	select {
	case d.idleWorkers <- index:
	default:
		go d.runWorker(index)
	}
}

func (d *dispatcher) runWorker(index int32) {
	ctx := d.contexts.DrawContext()
	for hasChange := true; hasChange; {
		d.run(ctx, index)
		d.unfinished.Done()
		hasChange = false
		if d.idleWorkerCount.Add(1) <= maxIdleWorkers {
			index, hasChange = <-d.idleWorkers
		}
		d.idleWorkerCount.Add(-1)
	}
}

// close returns when all submitted changes have ended.
func (d *dispatcher) close() {
	d.unfinished.Wait()
	close(d.idleWorkers)
	d.cancelContexts()
}
