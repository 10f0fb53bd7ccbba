package simhost

import (
	"context"
	"fmt"
	"sync"
	"sync/atomic"
)

const maxFlowCount = 2_000_000

// flowTable holds the scheduled flows of a process, and spreads them over its schedulers.
type flowTable struct {
	schedulers []*scheduler
	// lateCount and skippedCount count packets that the generator sent late or not at all.
	lateCount    atomic.Uint64
	skippedCount atomic.Uint64

	mutex sync.RWMutex
	flows map[uint64]*flow
}

func newFlowTable() *flowTable {
	table := &flowTable{flows: map[uint64]*flow{}}
	for range getWorkerCount() {
		table.schedulers = append(table.schedulers, &scheduler{table: table, wake: make(chan struct{}, 1)})
	}
	return table
}

// runSchedulers sends packets until ctx ends.
func (t *flowTable) runSchedulers(ctx context.Context) {
	var group sync.WaitGroup
	for _, s := range t.schedulers {
		group.Go(func() { s.run(ctx) })
	}
	group.Wait()
}

// startFlows schedules all of flows, or none.
func (t *flowTable) startFlows(flows []*flow) error {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if len(t.flows)+len(flows) > maxFlowCount {
		return fmt.Errorf("flows: %d more than the %d scheduled would exceed the limit %d", len(flows), len(t.flows),
			maxFlowCount)
	}
	for index, f := range flows {
		if t.flows[f.definition.Id] != nil {
			for _, added := range flows[:index] {
				delete(t.flows, added.definition.Id)
			}
			return fmt.Errorf("flows[%d]: id %d: a flow with this ID is scheduled", index, f.definition.Id)
		}
		t.flows[f.definition.Id] = f
	}
	for _, f := range flows {
		if f.observeReply != nil {
			f.flags |= flagObserved
		}
		t.schedulers[int(f.host.number)%len(t.schedulers)].addFlow(f)
	}
	return nil
}

// stopFlows ends the flows with the given IDs, or all flows.
func (t *flowTable) stopFlows(flowIDs []uint64, all bool) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if all {
		for _, f := range t.flows {
			f.stopped.Store(true)
		}
		clear(t.flows)
	}
	for _, id := range flowIDs {
		if f := t.flows[id]; f != nil {
			f.stopped.Store(true)
			delete(t.flows, id)
		}
	}
}

func (t *flowTable) removeFlow(f *flow) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.flows[f.definition.Id] == f {
		delete(t.flows, f.definition.Id)
	}
}

func (t *flowTable) observeReply(reply marker, now int64) {
	t.mutex.RLock()
	f := t.flows[reply.send.FlowID]
	t.mutex.RUnlock()
	if f == nil {
		return
	}
	f.isEstablished.Store(true)
	if f.observeReply != nil {
		f.observeReply(reply, now)
	}
}

func (t *flowTable) countFlows() int {
	t.mutex.RLock()
	defer t.mutex.RUnlock()
	return len(t.flows)
}
