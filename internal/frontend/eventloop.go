package frontend

import (
	"context"
	"sync/atomic"
	"time"

	"fathom.example/fathom/internal/base/notify"
	"fathom.example/fathom/internal/frontend/core"
)

const (
	// maxQueuedCallCount is the number of calls beyond which connections wait for the loop.
	maxQueuedCallCount = 256
	// maxPassCount bounds the passes of one iteration. See journal/decisions/change-rate.md.
	maxPassCount = 8
	// A pass runs at most maxCallCount calls. Each lets a connection read another frame, which costs ten times as
	// much as the call, so more would leave no processor time for answers.
	maxCallCount = 48
	// For receiptPollDuration after a datagram, receipts are read at one of these intervals.
	receiptPollDuration        = 200 * time.Millisecond
	receiptPollInterval        = 20 * time.Millisecond
	awaitedReceiptPollInterval = 2 * time.Millisecond
	// idlePollInterval bounds the delay of the answer to a link probe.
	idlePollInterval = 200 * time.Millisecond
)

// eventLoop drives one core.Loop. Each iteration computes with the replica's read lock, in passes of under a millisecond,
// and then writes without it. Writes never block, so the core decides what goes first under overload.
type eventLoop struct {
	server    *server
	core      *core.Loop
	datagrams *datagramPort
	calls     chan func(now time.Duration)
	// wakeUps holds a token while work is due and the loop has not looked.
	wakeUps chan struct{}
	stopped chan struct{}
	// timer fires at wakeAt. The replica's lock guards both.
	timer  *time.Timer
	wakeAt time.Duration
	// output collects the messages of this iteration.
	output        *outputBatch
	sentByteCount atomic.Uint64
}

func newEventLoop(server *server, loop *core.Loop, datagrams *datagramPort) *eventLoop {
	return &eventLoop{
		server:    server,
		core:      loop,
		datagrams: datagrams,
		calls:     make(chan func(time.Duration), maxQueuedCallCount),
		wakeUps:   make(chan struct{}, 1),
		stopped:   make(chan struct{}),
		timer:     time.NewTimer(0),
		output:    newOutputBatch(),
	}
}

// enqueueCall has the loop run call, after the calls that were enqueued earlier, unless it stops first.
func (l *eventLoop) enqueueCall(call func(now time.Duration)) {
	select {
	case l.calls <- call:
		notify.Wake(l.wakeUps)
	case <-l.stopped:
	}
}

// startCall has loop run start. The result receives the value that start or a later step passes to complete.
func startCall[T any](loop *eventLoop, start func(now time.Duration, complete func(T))) <-chan T {
	completion := make(chan T, 1)
	loop.enqueueCall(func(now time.Duration) { start(now, func(result T) { completion <- result }) })
	return completion
}

func awaitCall[T any](ctx context.Context, completion <-chan T) (result T, err error) {
	select {
	case result = <-completion:
		return result, nil
	case <-ctx.Done():
		return result, ctx.Err()
	}
}

// callLoop is startCall followed by awaitCall.
func callLoop[T any](ctx context.Context, loop *eventLoop, start func(now time.Duration, complete func(T))) (T, error) {
	return awaitCall(ctx, startCall(loop, start))
}

// wakeIfDueEarlier is called with the write lock held, after a call of the core's Frontend.
func (l *eventLoop) wakeIfDueEarlier(now time.Duration) {
	dueAt := l.core.GetNextPollTime()
	switch {
	case dueAt >= l.wakeAt:
	case dueAt <= now:
		l.wakeAt = 0
		notify.Wake(l.wakeUps)
	default:
		l.wakeAt = dueAt
		l.timer.Reset(dueAt - now)
	}
}

func (l *eventLoop) run(ctx context.Context) error {
	defer close(l.stopped)
	for {
		select {
		case <-ctx.Done():
			return nil
		case <-l.wakeUps:
		case <-l.timer.C:
		}
		if err := l.runIteration(); err != nil {
			return err
		}
		l.sentByteCount.Add(uint64(l.output.byteCount))
		l.output.writeMessages()
	}
}

// computePassCount returns the number of passes that an iteration may run after waiting for the read lock for lockWait.
// A pending writer admits each loop only once, so a fixed amount of work would limit the loop's throughput to that
// amount per turn of the lock, however idle its processor is.
func computePassCount(lockWait time.Duration) int {
	return min(1+int(lockWait/core.MaxStepDuration), maxPassCount)
}

func (l *eventLoop) runIteration() (err error) {
	requestedAt := l.server.readClock()
	l.server.follower.RLock()
	defer l.server.follower.RUnlock()
	startedAt := l.server.readClock()
	now := startedAt
	hasBacklog := true
	for passCount := computePassCount(startedAt - requestedAt); passCount > 0 && hasBacklog && err == nil; passCount-- {
		var isDrained bool
		isDrained, err = l.datagrams.receiveReceipts(now, l.core, l.output)
		l.output.addCapacity()
		now = l.runSteps(l.runCalls(now))
		hasBacklog = !isDrained || len(l.calls) > 0 || l.core.GetNextPollTime() <= now
	}
	l.server.metrics.iterationSeconds.Observe((now - startedAt).Seconds())
	if l.core.TakeClearanceProgress() {
		l.server.follower.RequestClearance()
	}

	dueAt := min(l.core.GetNextPollTime(), now+idlePollInterval)
	if l.core.IsReceiptAwaited() {
		dueAt = min(dueAt, now+awaitedReceiptPollInterval)
	} else if now-l.datagrams.lastSentAt < receiptPollDuration {
		dueAt = min(dueAt, now+receiptPollInterval)
	}
	if hasBacklog {
		l.wakeAt = 0
		notify.Wake(l.wakeUps)
	} else if dueAt != l.wakeAt {
		l.wakeAt = dueAt
		l.timer.Reset(dueAt - now)
	}
	return err
}

// runCalls runs queued calls for the duration of a step, and returns the time.
func (l *eventLoop) runCalls(startedAt time.Duration) time.Duration {
	now := startedAt
	for count := 0; count < maxCallCount && len(l.calls) > 0 && now-startedAt < core.MaxStepDuration; count++ {
		call := <-l.calls
		call(now)
		now = l.server.readClock()
	}
	return now
}

// runSteps polls the core for the duration of a step, queues its messages, and returns the time.
func (l *eventLoop) runSteps(startedAt time.Duration) time.Duration {
	now := startedAt
	for now-startedAt < core.MaxStepDuration && !l.output.isFull() {
		output, hasRun := l.core.Poll(now)
		l.server.recordHops(output)
		switch {
		case !hasRun:
			return now
		case len(output.Datagrams) > 0:
			for _, datagram := range output.Datagrams {
				l.output.addDatagram(l.datagrams.socket, datagram)
			}
			l.datagrams.lastSentAt = now
		case output.Session != nil:
			output.Session.Transport.(*hostConnection).queueFrame(output.Message)
		}
		now = l.server.readClock()
	}
	return now
}
