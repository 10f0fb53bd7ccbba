package frontend

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"log/slog"
	"strconv"
	"sync"
	"time"

	sessionv1 "fathom.example/fathom/api/fathom/session/v1"
	"fathom.example/fathom/internal/frontend/core"
	"fathom.example/fathom/internal/network/wire"
	"fathom.example/fathom/internal/session/sessiondatagram"
)

const (
	helloTimeout = 10 * time.Second
	// maxRetainedFrameBytes is the largest write buffer that a connection keeps.
	maxRetainedFrameBytes = 512
)

// hostConnection is the sending half of a session. Frames are queued under the
// server's lock, which orders them, and written outside it.
type hostConnection struct {
	conn  *wire.Conn
	codec *sessiondatagram.Codec

	mutex sync.Mutex
	// queued and spare are swapped for each write.
	queued, spare []byte
	isFlushing    bool
	isRefused     bool
}

func (c *hostConnection) queueFrame(message *sessionv1.FrontendMessage) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.queued = wire.AppendFrame(c.queued, message)
	c.isRefused = c.isRefused || message.Refusal != nil
}

// flushFrames writes the queued frames, unless another goroutine is doing so, and returns their size.
func (c *hostConnection) flushFrames() (byteCount int) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for !c.isFlushing && len(c.queued) > 0 {
		frames, isRefused := c.queued, c.isRefused
		c.queued, c.spare, c.isFlushing = c.spare[:0], nil, true
		c.mutex.Unlock()
		if err := c.conn.WriteFrames(frames); err != nil || isRefused {
			c.conn.Close()
		}
		c.mutex.Lock()
		if c.isFlushing = false; cap(frames) <= maxRetainedFrameBytes {
			c.spare = frames
		}
		byteCount += len(frames)
	}
	return byteCount
}

// serveHost runs the session of one connection.
func (s *server) serveHost(_ context.Context, conn *wire.Conn) {
	session, err := s.openSession(conn)
	if err == nil {
		err = s.readReports(conn, session)
		s.connectionCalls.enqueueCall(func(now time.Duration) { s.core.CloseSession(now, session) })
	}
	slog.Debug("session ended", "host_id", conn.Peer.Name, "error", err)
}

func (s *server) openSession(conn *wire.Conn) (session *core.Session, err error) {
	hostID, err := strconv.ParseUint(conn.Peer.Name, 10, 64)
	if err != nil {
		return nil, fmt.Errorf("certificate name %q: expected a host ID", conn.Peer.Name)
	}
	var greeting *sessionv1.FrontendMessage
	s.connectionCalls.callAndWait(func(time.Duration) { greeting = s.core.Greet(hostID) })
	key := make([]byte, sessiondatagram.KeyLength)
	rand.Read(key)
	codec, err := sessiondatagram.NewCodec(key, hostID, sessiondatagram.Frontend)
	if err != nil {
		return nil, err
	}
	if greeting.Greeting != nil && s.transport == TransportDatagram {
		greeting.Greeting.DatagramKey = key
	}
	if err := conn.WriteMessage(greeting); err != nil {
		return nil, err
	}
	if greeting.Refusal != nil {
		return nil, errors.New(greeting.Refusal.Detail)
	}
	var message sessionv1.HostMessage
	if err := errors.Join(conn.SetReadDeadline(time.Now().Add(helloTimeout)), conn.ReadMessage(&message), conn.SetReadDeadline(time.Time{})); err != nil {
		return nil, err
	}
	if message.Hello == nil {
		return nil, errors.New("the first message is not a hello")
	}
	s.connectionCalls.callAndWait(func(now time.Duration) {
		session = s.core.OpenSession(now, hostID, message.Hello, &hostConnection{conn: conn, codec: codec})
	})
	signalChannel(s.barrierRequests)
	return session, nil
}

func (s *server) readReports(conn *wire.Conn, session *core.Session) error {
	for {
		var message sessionv1.HostMessage
		if err := conn.ReadMessage(&message); err != nil {
			return err
		}
		if message.Report == nil {
			return errors.New("a message after the hello is not a report")
		}
		s.connectionCalls.enqueueCall(func(now time.Duration) { s.core.HandleReport(now, session, message.Report) })
	}
}
