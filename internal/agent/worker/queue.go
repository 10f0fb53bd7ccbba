package worker

import (
	"sync"
	"sync/atomic"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// See journal/measurements/guest-throughput.md for what each of these gains.
const (
	// maxHelperCount is the number of goroutines that join a queue's own during a backlog.
	maxHelperCount = 2
	// A batch of at most maxShortBytes is short. More than maxUnscheduledBatches of those in a row are a backlog.
	maxShortBytes         = 4096
	maxUnscheduledBatches = 4

	// A queue whose short batches come within maxPollGap of each other is polled for pollDuration after each. A request
	// and response exchange then wakes no thread, and sparse traffic is never polled.
	pollDuration = 150 * time.Microsecond
	maxPollGap   = 500 * time.Microsecond
	// pollBackoffCount is the number of wake-ups without polling after a poll that found nothing.
	pollBackoffCount = 16

	// A batch of minBulkBytes shows a bulk transfer. The queues of its tenant then sleep for coalescingDelay when they
	// are empty, at most maxCoalescingCount times in a row. That costs less than a wake-up for each 64 kB.
	minBulkBytes       = 128 << 10
	coalescingDelay    = 50 * time.Microsecond
	maxCoalescingCount = 4

	// After a batch of more than maxBatchDuration, a queue counts as slow for slowPeriodFactor times that batch's duration.
	maxBatchDuration = 25 * time.Millisecond
	slowPeriodFactor = 10
	maxSlowPeriod    = 5 * time.Second
)

// Source is a socket with the processing of its packets. A Buffer holds one batch.
type Source[Buffer any] interface {
	// ReadBatch fills buffer without blocking. isDrained is true if nothing more was queued. Its calls are serialized.
	ReadBatch(buffer *Buffer) (byteCount int, isDrained bool)
	// ProcessBatch handles the batch. It runs in parallel with other batches until it calls turn.Wait.
	ProcessBatch(buffer *Buffer, turn Turn)
}

// batchSize is the result of ReadBatch.
type batchSize struct {
	byteCount int
	isDrained bool
}

func (b batchSize) isEmpty() bool { return b.isDrained && b.byteCount == 0 }

func (b batchSize) isShort() bool { return b.isDrained && b.byteCount <= maxShortBytes }

// Queue serves one Source. Each batch stays on one core from its read to its write, and during a backlog several
// batches are in progress at once.
type Queue[Buffer any] struct {
	// TenantID is the tenant that is charged for the queue.
	TenantID atomic.Uint64

	scheduler *Scheduler
	source    Source[Buffer]
	// buffers holds values of type *Buffer. Queues share it, so an idle one has no buffer.
	buffers  *sync.Pool
	isClosed atomic.Bool
	// slowUntil is a time after the scheduler's start. isSlow is updated after each batch.
	slowUntil time.Duration
	isSlow    atomic.Bool

	readMutex sync.Mutex
	readCount uint64
	order     batchOrder

	helpers     sync.WaitGroup
	helperCount atomic.Int32
	// drainMutex is held by the goroutine of Drain, which can outlast the call.
	drainMutex sync.Mutex

	// Only the queue's own goroutine uses the remaining fields.
	watcher          *watcher
	idleSince        time.Time
	skippedPollCount int
	granted          chan struct{}
}

// NewQueue returns the queue of the socket with descriptor, which must stay open until Close.
func NewQueue[Buffer any](
	scheduler *Scheduler, descriptor int, source Source[Buffer], buffers *sync.Pool,
) (*Queue[Buffer], error) {
	socketWatcher, err := newWatcher(descriptor)
	if err != nil {
		return nil, err
	}
	q := &Queue[Buffer]{
		scheduler: scheduler, source: source, buffers: buffers, watcher: socketWatcher, granted: make(chan struct{}, 1),
	}
	q.order.finished.L = &q.order.mutex
	return q, nil
}

// Run serves the queue until Close.
func (q *Queue[Buffer]) Run() { q.watcher.run(q.serveUntilIdle) }

// Wake makes Run read the source, which has a batch that is not in its socket.
func (q *Queue[Buffer]) Wake() { q.watcher.wake() }

// Close returns when Run has no batch in progress and will start none.
func (q *Queue[Buffer]) Close() error {
	q.isClosed.Store(true)
	err := q.watcher.close()
	q.drainMutex.Lock()
	defer q.drainMutex.Unlock()
	q.helpers.Wait()
	return err
}

func (q *Queue[Buffer]) serveUntilIdle() {
	q.skippedPollCount = max(0, q.skippedPollCount-1)
	isFrequent := time.Since(q.idleSince) < maxPollGap
	for batchCount := 1; ; batchCount++ {
		size := q.serveBatch()
		if size.isEmpty() {
			break
		}
		mayCoalesce := isFrequent && q.mayCoalesce()
		if size.isShort() && isFrequent && !mayCoalesce && q.skippedPollCount == 0 {
			size = q.pollForBatches(size)
		}
		if !size.isShort() || mayCoalesce || batchCount > maxUnscheduledBatches {
			q.watcher.suspend()
			q.serveBacklog(size, q.granted, maxCoalescingCount)
		}
	}
	q.idleSince = time.Now()
}

func (q *Queue[Buffer]) mayCoalesce() bool {
	return q.scheduler.hasSpareCore() && q.scheduler.hasBulkTransfer(q.TenantID.Load())
}

// pollForBatches serves short batches until there is none for pollDuration. It returns the size of the last batch.
func (q *Queue[Buffer]) pollForBatches(size batchSize) batchSize {
	if !q.scheduler.startPolling() {
		return size
	}
	defer q.scheduler.stopPolling()
	q.watcher.suspend()
	q.skippedPollCount = pollBackoffCount
	lastBatchAt := time.Now()
	for size.isShort() && time.Since(lastBatchAt) < pollDuration && q.scheduler.hasSpareCore() && !q.mayCoalesce() {
		size = q.serveBatch()
		if !size.isEmpty() {
			lastBatchAt = time.Now()
			q.skippedPollCount = 0
		}
	}
	return size
}

// serveBacklog serves batches, each in the tenant's turn, until the queue is empty after at most maxSleepCount
// coalescing delays. size is that of the previous batch.
func (q *Queue[Buffer]) serveBacklog(size batchSize, granted chan struct{}, maxSleepCount int) {
	tenantID := q.TenantID.Load()
	scheduler := q.selectScheduler()
	scheduler.acquireCore(tenantID, granted)
	for emptyCount := 0; ; {
		mayCoalesce := size.isDrained && emptyCount < maxSleepCount && q.mayCoalesce()
		switch {
		case !size.isDrained:
			q.startHelper()
		case mayCoalesce:
			sleepOnThread(coalescingDelay)
		case size.isEmpty():
			scheduler.releaseCore(tenantID, 0, nil)
			return
		}
		startedAt := time.Now()
		size = q.serveBatch()
		if size.isEmpty() {
			emptyCount++
			continue
		}
		emptyCount = 0
		if next := q.selectScheduler(); next == scheduler {
			scheduler.releaseCore(tenantID, time.Since(startedAt), granted)
		} else {
			scheduler.releaseCore(tenantID, time.Since(startedAt), nil)
			scheduler = next
			scheduler.acquireCore(tenantID, granted)
		}
	}
}

func (q *Queue[Buffer]) selectScheduler() *Scheduler {
	if q.isSlow.Load() {
		return q.scheduler.slowQueues
	}
	return q.scheduler
}

// recordDuration is for a batch that has just been processed. It requires the batch's turn.
func (q *Queue[Buffer]) recordDuration(startedAt time.Duration) {
	now := time.Since(q.scheduler.startedAt)
	if duration := now - startedAt; duration > maxBatchDuration {
		q.slowUntil = now + min(slowPeriodFactor*duration, maxSlowPeriod)
	}
	q.isSlow.Store(now < q.slowUntil)
}

// sleepOnThread bypasses the Go runtime, whose timers have a resolution of 1 ms and wake further threads.
func sleepOnThread(duration time.Duration) {
	request := unix.NsecToTimespec(int64(duration))
	_, _, _ = unix.RawSyscall(unix.SYS_NANOSLEEP, uintptr(unsafe.Pointer(&request)), 0, 0) // It may end early.
}

func (q *Queue[Buffer]) startHelper() {
	count := q.helperCount.Load()
	if int(count) < maxHelperCount && !q.isSlow.Load() && q.scheduler.hasSpareCore() &&
		q.helperCount.CompareAndSwap(count, count+1) {
		q.helpers.Go(func() {
			q.serveBacklog(batchSize{}, make(chan struct{}, 1), 0)
			q.helperCount.Add(-1)
		})
	}
}

func (q *Queue[Buffer]) serveBatch() (size batchSize) {
	if q.isClosed.Load() {
		return batchSize{isDrained: true}
	}
	buffer := q.buffers.Get().(*Buffer)
	defer q.buffers.Put(buffer)
	q.readMutex.Lock()
	size.byteCount, size.isDrained = q.source.ReadBatch(buffer)
	if size.isEmpty() {
		q.readMutex.Unlock()
		return size
	}
	turn := q.takeTurn()
	q.readMutex.Unlock()
	if size.byteCount >= minBulkBytes {
		q.scheduler.recordBulkTransfer(q.TenantID.Load())
	}
	startedAt := time.Since(q.scheduler.startedAt)
	q.source.ProcessBatch(buffer, turn)
	turn.Wait()
	q.recordDuration(startedAt)
	turn.finish()
	return size
}

// takeTurn requires readMutex.
func (q *Queue[Buffer]) takeTurn() Turn {
	q.readCount++
	return Turn{&q.order, q.readCount - 1}
}

// Drain returns when the queue has been empty and the batches that were then in progress have ended, or at deadline.
// A guest controls the duration of a batch, so the caller runs none, and a slow queue is skipped.
func (q *Queue[Buffer]) Drain(deadline time.Time) {
	if q.isSlow.Load() || !time.Now().Before(deadline) || !q.drainMutex.TryLock() {
		return
	}
	drained := make(chan struct{})
	go func() {
		defer close(drained)
		defer q.drainMutex.Unlock()
		q.serveUntilDrained(deadline)
	}()
	select {
	case <-drained:
	case <-time.After(time.Until(deadline)):
	}
}

func (q *Queue[Buffer]) serveUntilDrained(deadline time.Time) {
	for isDrained := false; !isDrained && time.Now().Before(deadline); {
		isDrained = q.serveBatch().isDrained
	}
	q.readMutex.Lock()
	turn := q.takeTurn()
	q.readMutex.Unlock()
	turn.finish()
}
