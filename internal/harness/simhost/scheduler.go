package simhost

import (
	"container/heap"
	"context"
	"sync"
	"time"

	"fathom.example/fathom/internal/base/notify"
	"fathom.example/fathom/internal/harness/history"
	"fathom.example/fathom/internal/network/geneve"
)

const (
	// minSleep bounds the wake-up rate; the packets of a flow that become due in one sleep are sent as a batch.
	minSleep       = 500 * time.Microsecond
	maxBatchLength = 32
	lateThreshold  = int64(10 * time.Millisecond)
	// skipThreshold keeps a paused or overloaded generator from sending its whole backlog as a burst.
	skipThreshold = int64(time.Second)
)

// scheduler sends the packets of its flows at their due times, in one goroutine.
type scheduler struct {
	table *flowTable
	wake  chan struct{}

	mutex sync.Mutex
	added []*flow

	queue   flowQueue
	batch   sendBatch
	payload [geneve.MaxTenantMTU]byte
}

func (s *scheduler) addFlow(f *flow) {
	s.mutex.Lock()
	s.added = append(s.added, f)
	s.mutex.Unlock()
	notify.Wake(s.wake)
}

func (s *scheduler) run(ctx context.Context) {
	timer := time.NewTimer(time.Hour)
	defer timer.Stop()
	for {
		select {
		case <-ctx.Done():
			return
		case <-s.wake:
			s.enqueueAddedFlows()
		case <-timer.C:
		}
		for now := history.Now(); len(s.queue) > 0 && s.queue[0].dueTime <= now; {
			s.serveFirstFlow()
		}
		if len(s.queue) > 0 {
			sleep := time.Duration(s.queue[0].dueTime - history.Now())
			if sleep > 0 {
				sleep = max(sleep, minSleep)
			}
			timer.Reset(sleep)
		}
	}
}

func (s *scheduler) enqueueAddedFlows() {
	s.mutex.Lock()
	added := s.added
	s.added = nil
	s.mutex.Unlock()
	for _, f := range added {
		heap.Push(&s.queue, queuedFlow{f.definition.StartTime, f})
	}
}

// serveFirstFlow sends one batch of the flow that is due first, and reschedules or ends it.
func (s *scheduler) serveFirstFlow() {
	f := s.queue[0].flow
	now := history.Now()
	dueTime := s.queue[0].dueTime
	continues := !f.stopped.Load()
	for continues && now-dueTime > skipThreshold {
		s.table.skippedCount.Add(1)
		f.sequence++
		dueTime, continues = f.getDueTime(f.sequence)
	}
	end := f.sequence
	for continues && dueTime <= now && end-f.sequence < maxBatchLength {
		if now-dueTime > lateThreshold {
			s.table.lateCount.Add(1)
		}
		end++
		dueTime, continues = f.getDueTime(end)
	}
	f.sendPackets(end, &s.batch, s.payload[:])
	if continues {
		s.queue[0].dueTime = dueTime
		heap.Fix(&s.queue, 0)
		return
	}
	heap.Pop(&s.queue)
	if f.finish != nil {
		f.finish()
	} else {
		s.table.removeFlow(f)
	}
}

type queuedFlow struct {
	dueTime int64
	flow    *flow
}

// flowQueue is a heap ordered by due time.
type flowQueue []queuedFlow

func (q *flowQueue) Len() int           { return len(*q) }
func (q *flowQueue) Less(i, j int) bool { return (*q)[i].dueTime < (*q)[j].dueTime }
func (q *flowQueue) Swap(i, j int)      { (*q)[i], (*q)[j] = (*q)[j], (*q)[i] }
func (q *flowQueue) Push(entry any)     { *q = append(*q, entry.(queuedFlow)) }

func (q *flowQueue) Pop() any {
	last := len(*q) - 1
	(*q)[last] = queuedFlow{}
	*q = (*q)[:last]
	return nil
}
