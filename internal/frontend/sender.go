package frontend

import (
	"context"
	"math"
	"sync/atomic"
	"time"
)

const (
	// sendBatchSize is the number of messages that a worker takes at once. A slice
	// change waits for at most this many writes.
	sendBatchSize = 16

	noWakeUp = time.Duration(math.MaxInt64)
)

// sender takes messages from the core only as fast as its workers can write them,
// so the core decides what goes first under overload. Writes never block.
type sender struct {
	server *server
	// wakeUps holds a token while a message is due and no worker has looked.
	wakeUps chan struct{}
	// timer fires at timerDueAt. The server's lock guards both.
	timer      *time.Timer
	timerDueAt time.Duration

	sentByteCount atomic.Uint64
}

func newSender(server *server) *sender {
	s := &sender{server: server, wakeUps: make(chan struct{}, 1), timerDueAt: noWakeUp}
	s.timer = time.AfterFunc(noWakeUp, func() { signalChannel(s.wakeUps) })
	return s
}

// scheduleWakeUp makes a worker poll the core when its next message is due. The caller holds the lock.
func (s *sender) scheduleWakeUp(now time.Duration) {
	dueAt := s.server.core.GetNextPollTime()
	if dueAt <= now {
		signalChannel(s.wakeUps)
	} else if dueAt < s.timerDueAt || s.timerDueAt <= now {
		s.timerDueAt = dueAt
		s.timer.Reset(dueAt - now)
	}
}

func (s *sender) runWorker(ctx context.Context) {
	batch := make([]*hostConnection, 0, sendBatchSize)
	for {
		select {
		case <-ctx.Done():
			return
		case <-s.wakeUps:
		}
		batch = s.takeBatch(batch[:0])
		for _, connection := range batch {
			s.sentByteCount.Add(uint64(connection.flushFrames()))
		}
		clear(batch)
	}
}

// takeBatch queues due messages on their connections, and appends those to batch.
// If more are due, callCore wakes another worker.
func (s *sender) takeBatch(batch []*hostConnection) []*hostConnection {
	s.server.callCore(func(now time.Duration) {
		for len(batch) < sendBatchSize {
			session, message := s.server.core.Poll(now)
			if session == nil {
				return
			}
			connection := session.Transport.(*hostConnection)
			connection.queueFrame(message)
			batch = append(batch, connection)
		}
	})
	return batch
}
