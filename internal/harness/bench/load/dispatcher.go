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

	mutex  sync.Mutex
	states []dispatchState
}

// dispatchState links the changes that are blocked by the same prerequisite. Its indexes are plan.None at the end.
type dispatchState struct {
	firstBlocked, nextBlocked int32
	hasReturned               bool
}

func newDispatcher(ctx context.Context, p *plan.Plan, run func(ctx context.Context, index int32)) *dispatcher {
	states := slices.Repeat([]dispatchState{{firstBlocked: plan.None}}, len(p.Changes))
	contexts, cancel := contextpool.New(ctx)
	return &dispatcher{contexts: contexts, cancelContexts: cancel, plan: p, run: run, idleWorkers: make(chan int32), states: states}
}

// submit takes a change whose prerequisites have been submitted. onBlocked is called, before run, if it has to wait.
func (d *dispatcher) submit(index int32, onBlocked func()) {
	d.unfinished.Add(1)
	d.mutex.Lock()
	isBlocked := d.blockOnPrerequisite(index)
	if isBlocked {
		onBlocked()
	}
	d.mutex.Unlock()
	if !isBlocked {
		d.start(index)
	}
}

// blockOnPrerequisite returns false if all prerequisites have returned. The caller holds the mutex.
func (d *dispatcher) blockOnPrerequisite(index int32) bool {
	for _, prerequisite := range d.plan.GetPrerequisites(&d.plan.Changes[index]) {
		if state := &d.states[prerequisite]; !state.hasReturned {
			d.states[index].nextBlocked = state.firstBlocked
			state.firstBlocked = index
			return true
		}
	}
	return false
}

// markReturned starts the changes that waited only for the one at index.
func (d *dispatcher) markReturned(index int32) {
	var ready []int32
	d.mutex.Lock()
	d.states[index].hasReturned = true
	for blocked := d.states[index].firstBlocked; blocked != plan.None; {
		next := d.states[blocked].nextBlocked
		if !d.blockOnPrerequisite(blocked) {
			ready = append(ready, blocked)
		}
		blocked = next
	}
	d.mutex.Unlock()
	for _, change := range ready {
		d.start(change)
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
