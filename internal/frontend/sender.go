package frontend

import (
	"context"
	"sync/atomic"
	"time"

	"fathom.example/fathom/internal/frontend/core"
	"fathom.example/fathom/internal/network/underlay"
	"fathom.example/fathom/internal/session/sessiondatagram"
)

const (
	// A batch ends at maxBatchFrameCount frames or maxBatchSize messages. Each frame takes a system
	// call, so other workers share the rest; all the datagrams of a batch take one.
	maxBatchFrameCount = 32
	maxBatchSize       = 200
	// reportPollDuration is the time after a datagram in which reports are read every core.TimerResolution.
	reportPollDuration = 100 * time.Millisecond
)

// sender takes messages from the core only as fast as it can write them, so the core
// decides what goes first under overload. Writes never block. The clock goroutine sends what
// becomes due with time; workers send what other calls make due at once, and any backlog.
type sender struct {
	server *server
	// wakeUps holds a token while a message is due and no worker has looked.
	wakeUps chan struct{}
	// timer wakes the clock goroutine at timerDueAt. The server's lock guards both, and lastDatagramAt.
	timer                      *time.Timer
	timerDueAt, lastDatagramAt time.Duration

	sentByteCount atomic.Uint64
}

// sendBatch holds one goroutine's messages between the core and the sockets.
type sendBatch struct {
	connections []*hostConnection
	datagrams   *underlay.Writer
}

func newSender(server *server) *sender {
	return &sender{server: server, wakeUps: make(chan struct{}, 1), timer: time.NewTimer(0)}
}

// scheduleWakeUp makes a goroutine poll the core when its next message is due. The caller holds the lock.
func (s *sender) scheduleWakeUp(now time.Duration) {
	if dueAt := s.server.core.GetNextPollTime(); dueAt <= now {
		signalChannel(s.wakeUps)
	} else {
		s.wakeClockBy(now, dueAt)
	}
}

// wakeClockBy makes the clock goroutine run no later than dueAt. The caller holds the lock.
func (s *sender) wakeClockBy(now, dueAt time.Duration) {
	if now-s.lastDatagramAt < reportPollDuration {
		dueAt = min(dueAt, now.Truncate(core.TimerResolution)+core.TimerResolution)
	}
	if dueAt < s.timerDueAt {
		s.timerDueAt = dueAt
		s.timer.Reset(dueAt - s.server.readClock())
	}
}

// runClock receives reports, runs the core's timers and sends the due messages in one wake-up, until ctx ends.
func (s *sender) runClock(ctx context.Context) error {
	receiver := reportReceiver{server: s.server, reader: underlay.NewReader(underlay.DefaultBatchSize)}
	batch := sendBatch{datagrams: underlay.NewWriter()}
	var nextTickAt time.Duration
	for {
		select {
		case <-ctx.Done():
			return nil
		case <-s.timer.C:
		}
		if err := receiver.receiveReports(); err != nil {
			return err
		}
		staleness := s.server.follower.GetStaleness()
		s.server.callCore(func(now time.Duration) {
			if now >= nextTickAt {
				nextTickAt = (now + core.TickInterval).Truncate(core.TimerResolution)
				s.server.core.Tick(now, staleness)
			}
			s.fillBatch(now, &batch)
			s.timerDueAt = nextTickAt + 1 // The timer has fired, so wakeClockBy must reset it.
			s.wakeClockBy(now, nextTickAt)
		})
		s.writeBatch(&batch)
	}
}

func (s *sender) runWorker(ctx context.Context) {
	batch := sendBatch{datagrams: underlay.NewWriter()}
	for {
		select {
		case <-ctx.Done():
			return
		case <-s.wakeUps:
		}
		// If more messages are due, callCore wakes another worker.
		s.server.callCoreAfterFeed(func(now time.Duration) { s.fillBatch(now, &batch) })
		s.writeBatch(&batch)
	}
}

// fillBatch queues due messages as datagrams or on their connections. The caller holds the lock.
func (s *sender) fillBatch(now time.Duration, batch *sendBatch) {
	for count := 0; count < maxBatchSize && len(batch.connections) < maxBatchFrameCount; count++ {
		output := s.server.core.Poll(now)
		if output.Session == nil {
			return
		}
		connection := output.Session.Transport.(*hostConnection)
		if output.IsDatagram {
			length, address := output.Message.Update.SizeVT()+sessiondatagram.Overhead, s.server.core.FindHostAddress(output.Session.HostID())
			connection.codec.Seal(batch.datagrams.Allocate(s.server.datagramSocket, address, length), output.Message.Update)
			s.sentByteCount.Add(uint64(length))
			s.lastDatagramAt = now
		} else {
			connection.queueFrame(output.Message)
			batch.connections = append(batch.connections, connection)
		}
	}
}

func (s *sender) writeBatch(batch *sendBatch) {
	for _, connection := range batch.connections {
		s.sentByteCount.Add(uint64(connection.flushFrames()))
	}
	clear(batch.connections)
	batch.connections = batch.connections[:0]
	batch.datagrams.Flush()
}
