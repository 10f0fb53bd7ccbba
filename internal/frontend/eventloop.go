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
	// An iteration runs at most maxCallCount calls. Each lets a connection read another frame, which costs ten times as
	// much as the call, so more would leave no processor time for answers.
	maxCallCount = 48
	// An iteration ends at maxFrameCount frames or maxDatagramCount datagrams, which take about 0.5 ms to write.
	maxFrameCount    = 24
	maxDatagramCount = 64
	// For receiptPollDuration after a datagram, receipts are read at one of these intervals.
	receiptPollDuration        = 200 * time.Millisecond
	receiptPollInterval        = 20 * time.Millisecond
	awaitedReceiptPollInterval = 2 * time.Millisecond
)

// eventLoop drives the core.Loop. Each iteration computes for under a millisecond with the replica's read lock, and
// then writes without it. Writes never block, so the core decides what goes first under overload.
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
	// unflushed holds the connections with frames from this iteration.
	unflushed     []*hostConnection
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

// callLoop has loop run start, and returns the value that start or a later step passes to complete.
func callLoop[T any](
	ctx context.Context, loop *eventLoop, start func(now time.Duration, complete func(T)),
) (result T, err error) {
	completion := make(chan T, 1)
	loop.enqueueCall(func(now time.Duration) { start(now, func(result T) { completion <- result }) })
	select {
	case result = <-completion:
		return result, nil
	case <-ctx.Done():
		return result, ctx.Err()
	}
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
		for _, connection := range l.unflushed {
			l.sentByteCount.Add(uint64(connection.flushFrames()))
		}
		clear(l.unflushed)
		l.unflushed = l.unflushed[:0]
		l.datagrams.writer.Flush()
	}
}

func (l *eventLoop) runIteration() error {
	l.server.follower.RLock()
	defer l.server.follower.RUnlock()
	startedAt := l.server.readClock()
	isDrained, err := l.datagrams.receiveReceipts(startedAt, l.core)
	now := l.runSteps(l.runCalls(startedAt))
	l.server.metrics.iterationSeconds.Observe((now - startedAt).Seconds())

	dueAt := l.core.GetNextPollTime()
	if l.core.IsReceiptAwaited() {
		dueAt = min(dueAt, now+awaitedReceiptPollInterval)
	} else if now-l.datagrams.lastSentAt < receiptPollDuration {
		dueAt = min(dueAt, now+receiptPollInterval)
	}
	if dueAt <= now || !isDrained || len(l.calls) > 0 {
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
	var datagramCount int
	for now-startedAt < core.MaxStepDuration && len(l.unflushed) < maxFrameCount && datagramCount < maxDatagramCount {
		output, hasRun := l.core.Poll(now)
		l.server.recordHops(output)
		switch {
		case !hasRun:
			return now
		case len(output.Datagrams) > 0:
			datagramCount += len(output.Datagrams)
			l.sentByteCount.Add(uint64(l.datagrams.queueDatagrams(now, output.Datagrams)))
		case output.Session != nil:
			connection := output.Session.Transport.(*hostConnection)
			connection.queueFrame(output.Message)
			l.unflushed = append(l.unflushed, connection)
		}
		now = l.server.readClock()
	}
	return now
}
