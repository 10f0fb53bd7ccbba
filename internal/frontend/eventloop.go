package frontend

import (
	"context"
	"sync/atomic"
	"time"

	"fathom.example/fathom/internal/base/notify"
	"fathom.example/fathom/internal/frontend/core"
)

const (
	// maxQueuedCallCount is the number of calls beyond which connections wait for their loop.
	maxQueuedCallCount = 256
	// An iteration runs at most maxCallCount calls. Each lets a connection read another frame, which costs ten times as
	// much as the call, so more would leave no processor time for answers.
	maxCallCount = 48
	// An iteration ends at maxFrameCount frames or maxDatagramCount datagrams, which take about 0.5 ms to write.
	maxFrameCount    = 24
	maxDatagramCount = 64
	// For reportPollDuration after a datagram, reports are read at one of these intervals.
	reportPollDuration      = 200 * time.Millisecond
	reportPollInterval      = 20 * time.Millisecond
	awaitedReportPollPeriod = 2 * time.Millisecond
)

// eventLoop drives one core.Loop. Each iteration computes for under a millisecond with the replica's read lock, and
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
	results, err := callLoops(ctx, []*eventLoop{loop}, func(now time.Duration, _ *core.Loop, complete func(T)) {
		start(now, complete)
	})
	if err != nil {
		return result, err
	}
	return results[0], nil
}

// callLoops is callLoop for several loops at once. The results are in no particular order.
func callLoops[T any](
	ctx context.Context, loops []*eventLoop, start func(now time.Duration, loop *core.Loop, complete func(T)),
) (results []T, err error) {
	completions := make(chan T, len(loops))
	for _, loop := range loops {
		loop.enqueueCall(func(now time.Duration) { start(now, loop.core, func(result T) { completions <- result }) })
	}
	for range loops {
		select {
		case result := <-completions:
			results = append(results, result)
		case <-ctx.Done():
			return nil, ctx.Err()
		}
	}
	return results, nil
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
	isDrained, err := l.datagrams.receiveReports(startedAt, l.server.core, l.core)
	now := l.runSteps(l.runCalls(startedAt))
	l.server.metrics.iterationSeconds.Observe((now - startedAt).Seconds())

	dueAt := l.core.GetNextPollTime()
	if l.core.IsReportAwaited() {
		dueAt = min(dueAt, now+awaitedReportPollPeriod)
	} else if now-l.datagrams.lastSentAt < reportPollDuration {
		dueAt = min(dueAt, now+reportPollInterval)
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
		case output.IsDatagram:
			datagramCount++
			l.sentByteCount.Add(uint64(l.datagrams.queueUpdate(now, output)))
		case output.Session != nil:
			connection := output.Session.Transport.(*hostConnection)
			if output.Retransmission != nil {
				connection.queueFrame(output.Retransmission)
			}
			connection.queueFrame(output.Message)
			l.unflushed = append(l.unflushed, connection)
		}
		now = l.server.readClock()
	}
	return now
}
