package frontend

import (
	"context"
	"math"
	"sync/atomic"
	"time"

	"fathom.example/fathom/internal/sessiondatagram"
	"fathom.example/fathom/internal/underlay"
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
	batch, datagrams := make([]*hostConnection, 0, sendBatchSize), underlay.NewWriter()
	for {
		select {
		case <-ctx.Done():
			return
		case <-s.wakeUps:
		}
		batch = s.takeBatch(batch[:0], datagrams)
		for _, connection := range batch {
			s.sentByteCount.Add(uint64(connection.flushFrames()))
		}
		clear(batch)
		datagrams.Flush()
	}
}

// takeBatch queues due messages on datagrams or on their connections, and appends
// those connections to batch. If more are due, callCore wakes another worker.
func (s *sender) takeBatch(batch []*hostConnection, datagrams *underlay.Writer) []*hostConnection {
	s.server.callCore(func(now time.Duration) {
		for range sendBatchSize {
			output := s.server.core.Poll(now)
			if output.Session == nil {
				return
			}
			connection := output.Session.Transport.(*hostConnection)
			if output.IsDatagram {
				length, address := output.Message.Update.SizeVT()+sessiondatagram.Overhead, s.server.core.FindHostAddress(output.Session.HostID())
				connection.codec.Seal(datagrams.Allocate(s.server.datagramSocket, address, length), output.Message.Update)
				s.sentByteCount.Add(uint64(length))
			} else {
				connection.queueFrame(output.Message)
				batch = append(batch, connection)
			}
		}
	})
	return batch
}
