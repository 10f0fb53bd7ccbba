package worker

import (
	"os"
	"strconv"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

func knob(name string, value int) int {
	if parsed, err := strconv.Atoi(os.Getenv(name)); err == nil {
		return parsed
	}
	return value
}

var yields = knob("YIELD", 0) == 1

// Knob reads an experiment's parameter from the environment.
var Knob = knob

var (
	// maxHelperCount is the number of goroutines that join a queue's own during a backlog. Reading and writing are
	// sequential, so no more than three goroutines find work.
	maxHelperCount = knob("HELPERS", 1)
	// A queue whose short batches come within maxPollGap of each other is polled for pollDuration after each. A request
	// and response exchange then wakes no thread, and sparse traffic is never polled.
	pollDuration = time.Duration(knob("POLL", 150)) * time.Microsecond
	maxPollGap   = 500 * time.Microsecond
	// pollBackoffCount is the number of wake-ups without polling after a poll that found nothing.
	pollBackoffCount = 16
	wakes            = knob("WAKE", 1) == 1
)

// Fill says how much a read has returned.
type Fill uint8

// Fill values.
const (
	FillEmpty Fill = iota
	// FillShort is a few small packets.
	FillShort
	FillPartial
	// FillComplete means that more is probably queued.
	FillComplete
)

// maxShortBytes is the size of the largest batch with FillShort.
const maxShortBytes = 4096

// ComputeFill returns the Fill of a read of byteCount bytes.
func ComputeFill(byteCount int, isDrained bool) Fill {
	switch {
	case !isDrained:
		return FillComplete
	case byteCount == 0:
		return FillEmpty
	case byteCount <= maxShortBytes:
		return FillShort
	}
	return FillPartial
}

// Source is a socket with the processing of its packets. A Buffer holds one batch.
type Source[Buffer any] interface {
	// ReadBatch fills buffer without blocking. Its calls are serialized.
	ReadBatch(buffer *Buffer) Fill
	// ProcessBatch handles the batch. It runs in parallel with other batches until it calls turn.Wait.
	ProcessBatch(buffer *Buffer, turn Turn)
}

// Turn is the position of a batch in its queue. The zero value is always first.
type Turn struct {
	order  *batchOrder
	number uint64
}

// Wait returns when all earlier batches of the queue have been processed.
func (t Turn) Wait() {
	if t.order == nil || t.order.finishedCount.Load() == t.number {
		return
	}
	t.order.mutex.Lock()
	defer t.order.mutex.Unlock()
	for t.order.finishedCount.Load() != t.number {
		t.order.finished.Wait()
	}
}

func (t Turn) finish() {
	t.Wait()
	t.order.mutex.Lock()
	t.order.finishedCount.Add(1)
	t.order.mutex.Unlock()
	t.order.finished.Broadcast()
}

type batchOrder struct {
	mutex         sync.Mutex
	finished      sync.Cond
	finishedCount atomic.Uint64
}

// Queue serves one Source. Each batch stays on one core from its read to its write, and during a backlog several
// batches are in progress at once.
type Queue[Buffer any] struct {
	// TenantID is the tenant that is charged for the queue.
	TenantID atomic.Uint64

	scheduler *Scheduler
	source    Source[Buffer]
	// buffers holds values of type *Buffer. Queues share it, so an idle one has no buffer.
	buffers *sync.Pool

	readMutex sync.Mutex
	readCount uint64
	order     batchOrder

	helpers     sync.WaitGroup
	helperCount atomic.Int32
	// idleSince is when the queue's own goroutine last found it empty after a batch.
	idleSince time.Time
	// skippedPollCount counts down from pollBackoffCount.
	skippedPollCount int
	granted          chan struct{}
}

// NewQueue returns a queue that does nothing until Run.
func NewQueue[Buffer any](scheduler *Scheduler, source Source[Buffer], buffers *sync.Pool) *Queue[Buffer] {
	q := &Queue[Buffer]{scheduler: scheduler, source: source, buffers: buffers, granted: make(chan struct{}, 1)}
	q.order.finished.L = &q.order.mutex
	return q
}

// Run serves the queue until socket is closed, which waits until no batch is in progress. The source must read nothing
// once that close has begun.
func (q *Queue[Buffer]) Run(socket syscall.Conn) {
	connection, err := socket.SyscallConn()
	if err != nil {
		return
	}
	_ = connection.Read(func(uintptr) (isDone bool) { // Its only error is the close.
		q.serveUntilIdle()
		q.helpers.Wait()
		return false
	})
}

func (q *Queue[Buffer]) serveUntilIdle() {
	q.skippedPollCount = max(0, q.skippedPollCount-1)
	mayPoll := pollDuration > 0 && q.skippedPollCount == 0 && time.Since(q.idleSince) < maxPollGap
	for batchCount := 0; ; batchCount++ {
		fill := q.serveBatch()
		if fill == FillShort && mayPoll && q.scheduler.startPolling() {
			fill = q.pollForBatches()
			q.scheduler.stopPolling()
		}
		mayPoll = false
		if fill == FillEmpty {
			break
		}
		if batchCount == maxUnscheduledBatches || batchCount == 0 && fill != FillShort {
			wakeNetworkPoller()
		}
		if batchCount >= maxUnscheduledBatches || fill != FillShort {
			q.serveBacklog(q.granted, fill)
		}
	}
	q.idleSince = time.Now()
}

// maxUnscheduledBatches is the number of consecutive short batches after which a queue has a backlog.
const maxUnscheduledBatches = 4

// wakeNetworkPoller makes an idle thread watch the sockets. The thread that found this queue readable has stopped
// doing so, and until the Go runtime has a reason to start another, a readable socket can go unnoticed for 10 ms.
func wakeNetworkPoller() {
	if wakes {
		go func() {}()
	}
}

// pollForBatches serves short batches until there is none for pollDuration, and returns the Fill of its last read.
func (q *Queue[Buffer]) pollForBatches() Fill {
	wakeNetworkPoller()
	q.skippedPollCount = pollBackoffCount
	for lastBatchAt := time.Now(); ; {
		switch fill := q.serveBatch(); {
		case fill == FillShort:
			lastBatchAt = time.Now()
			q.skippedPollCount = 0
		case fill != FillEmpty || time.Since(lastBatchAt) >= pollDuration || !q.scheduler.hasSpareCore():
			return fill
		case yields:
			_, _, _ = unix.RawSyscall(unix.SYS_SCHED_YIELD, 0, 0, 0)
		}
	}
}

// serveBacklog serves batches, each in the tenant's turn, until one is short. fill is that of the previous batch.
func (q *Queue[Buffer]) serveBacklog(granted chan struct{}, fill Fill) {
	tenantID := q.TenantID.Load()
	q.scheduler.acquireCore(tenantID, granted)
	for {
		if fill == FillComplete {
			q.startHelper()
		}
		startedAt := time.Now()
		fill = q.serveBatch()
		if fill <= FillShort {
			q.scheduler.releaseCore(tenantID, time.Since(startedAt), nil)
			return
		}
		q.scheduler.releaseCore(tenantID, time.Since(startedAt), granted)
	}
}

func (q *Queue[Buffer]) startHelper() {
	count := q.helperCount.Load()
	if int(count) < maxHelperCount && q.scheduler.hasSpareCore() && q.helperCount.CompareAndSwap(count, count+1) {
		q.helpers.Go(func() {
			q.serveBacklog(make(chan struct{}, 1), FillPartial)
			q.helperCount.Add(-1)
		})
	}
}

func (q *Queue[Buffer]) serveBatch() Fill {
	buffer := q.buffers.Get().(*Buffer)
	defer q.buffers.Put(buffer)
	q.readMutex.Lock()
	fill := q.source.ReadBatch(buffer)
	if fill == FillEmpty {
		q.readMutex.Unlock()
		return fill
	}
	turn := Turn{&q.order, q.readCount}
	q.readCount++
	q.readMutex.Unlock()
	q.source.ProcessBatch(buffer, turn)
	turn.finish()
	return fill
}

// Drain serves the queue on the calling goroutine until it is empty or until deadline, and waits for the batches that
// are in progress.
func (q *Queue[Buffer]) Drain(deadline time.Time) {
	for fill := FillComplete; fill == FillComplete && time.Now().Before(deadline); {
		fill = q.serveBatch()
	}
	q.readMutex.Lock()
	turn := Turn{&q.order, q.readCount}
	q.readCount++
	q.readMutex.Unlock()
	turn.finish()
}
