package frontend

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"log/slog"
	"strconv"
	"time"

	sessionv1 "fathom.example/fathom/api/fathom/session/v1"
	"fathom.example/fathom/internal/base/notify"
	"fathom.example/fathom/internal/frontend/core"
	"fathom.example/fathom/internal/network/wire"
	"fathom.example/fathom/internal/session/sessionfailure"
	"fathom.example/fathom/internal/session/sessiontick"
)

const (
	helloTimeout = 10 * time.Second
	// standbyTimeout ends a standby connection whose host has stopped probing it.
	standbyTimeout = 3 * time.Minute
)

// hostConnection is the transport of one session. Its goroutine reads, and the loop writes everything after the
// Greeting.
type hostConnection struct {
	loop *eventLoop
	conn *wire.Conn
	// tickKey is empty if the frontend sends no ticks.
	tickKey []byte
	hostID  uint64

	// The remaining fields belong to the loop.
	standby   *core.Standby
	session   *core.Session
	isRefused bool
	traced    tracedUpdate
}

// queueFrame adds message to the next write. A message that the host would not accept becomes a Refusal.
func (c *hostConnection) queueFrame(message *sessionv1.FrontendMessage) {
	if size := message.SizeVT(); size > sessionv1.MaxUpdateSize {
		message = &sessionv1.FrontendMessage{Refusal: &sessionv1.Refusal{
			Reason: sessionv1.Refusal_REASON_OVERSIZED,
			Detail: fmt.Sprintf("update of %d bytes: expected at most %d", size, sessionv1.MaxUpdateSize),
		}}
	} else if size > sessionv1.MaxFrameSize {
		c.conn.NetConn().(*admittedSocket).reserveBacklog(size)
	}
	if c.isRefused {
		return
	}
	c.isRefused = message.Refusal != nil
	c.loop.output.addFrame(c.conn, message, c.isRefused)
	if c.isRefused {
		c.recordFailure(sessionfailure.RefusalError{Refusal: message.Refusal})
	}
}

func (c *hostConnection) recordFailure(err error) {
	c.loop.server.metrics.failures.Record(slog.Default(), err, "host_id", c.hostID)
}

// serveHost runs the session of one connection.
func (s *server) serveHost(ctx context.Context, conn *wire.Conn) {
	hostID, err := strconv.ParseUint(conn.Peer.Name, 10, 64)
	if err != nil {
		slog.Warn("the certificate's name is not a host ID", "name", conn.Peer.Name)
		return
	}
	c := &hostConnection{loop: s.getLoop(hostID), conn: conn, hostID: hostID}
	hello, err := c.exchangeGreeting(ctx)
	if hello != nil && err == nil {
		s.follower.AddHostPositions(hostID, hello.Epoch, hello.Indexes)
		c.loop.enqueueCall(func(now time.Duration) {
			c.session = c.loop.core.OpenSession(now, hostID, hello, c.tickKey, c)
			if hello.Restarted {
				notify.Wake(s.barrierRequests)
			}
		})
		err = c.readReports()
		c.loop.enqueueCall(func(now time.Duration) { c.loop.core.CloseSession(now, c.session) })
	}
	c.recordFailure(err)
}

// exchangeGreeting returns the host's Hello. Until then each probe gets another Greeting, and marks a standby connection.
func (c *hostConnection) exchangeGreeting(ctx context.Context) (*sessionv1.Hello, error) {
	listener := c.loop.server.listener
	defer listener.removeStandby(c.conn)
	var primaryAddress string
	defer func() {
		if primaryAddress != "" {
			c.loop.enqueueCall(func(time.Duration) { c.loop.core.CloseStandby(c.standby) })
		}
	}()
	if c.loop.server.transport == TransportDatagram {
		c.tickKey = make([]byte, sessiontick.KeyLength)
		rand.Read(c.tickKey)
	}
	for timeout := helloTimeout; ; timeout = standbyTimeout {
		if err := c.sendGreeting(ctx); err != nil {
			return nil, err
		}
		var message sessionv1.HostMessage
		switch err := c.conn.ReadMessageWithTimeout(&message, timeout); {
		case err != nil:
			return nil, err
		case message.Hello != nil:
			return message.Hello, c.conn.SetReadDeadline(time.Time{})
		case !message.IsProbe:
			return nil, fmt.Errorf("%w: the first message is not a hello", sessionfailure.ErrProtocol)
		case !listener.addStandby(c.conn):
			refusal := &sessionv1.Refusal{Reason: sessionv1.Refusal_REASON_UNAVAILABLE, Detail: "no file for a standby connection"}
			return nil, c.conn.WriteMessage(&sessionv1.FrontendMessage{Refusal: refusal})
		case message.PrimaryAddress != "" && message.PrimaryAddress != primaryAddress:
			primaryAddress = message.PrimaryAddress
			c.loop.enqueueCall(func(time.Duration) { c.standby = c.loop.core.OpenStandby(c.hostID, c.tickKey, message.PrimaryAddress) })
		}
	}
}

func (c *hostConnection) sendGreeting(ctx context.Context) error {
	message, err := callLoop(ctx, c.loop, func(now time.Duration, complete func(*sessionv1.FrontendMessage)) {
		complete(c.loop.core.Greet(now, c.hostID))
	})
	if err != nil {
		return err
	}
	if message.Refusal != nil {
		err := c.conn.WriteMessage(message)
		if err == nil && message.Refusal.AwaitsConfirmation {
			c.readFenceConfirmation()
		}
		return errors.Join(sessionfailure.RefusalError{Refusal: message.Refusal}, err)
	}
	message.Greeting.TickKey = c.tickKey
	message.Greeting.AcceptsStandby = true
	message.Greeting.SendsHints = len(c.tickKey) > 0
	message.Greeting.StartTimeUs = c.loop.server.startedAt.UnixMicro()
	return c.conn.WriteMessage(message)
}

// readFenceConfirmation ignores errors: a host that cannot confirm yet closes the connection, and tries again.
func (c *hostConnection) readFenceConfirmation() {
	var message sessionv1.HostMessage
	if c.conn.ReadMessageWithTimeout(&message, helloTimeout) == nil && message.FenceConfirmation != nil {
		c.loop.enqueueCall(func(time.Duration) { c.loop.core.HandleFenceConfirmation(c.hostID, message.FenceConfirmation) })
	}
}

// answerProbe runs in the loop, so that the answer shows that the loop makes progress.
func (c *hostConnection) answerProbe(time.Duration) {
	c.queueFrame(&sessionv1.FrontendMessage{IsProbeAnswer: true})
}

func (c *hostConnection) readReports() error {
	for {
		var message sessionv1.HostMessage
		if err := c.conn.ReadMessage(&message); err != nil {
			return err
		}
		if message.IsProbe {
			c.loop.enqueueCall(c.answerProbe)
			continue
		}
		if message.Report == nil {
			return fmt.Errorf("%w: a message after the hello is not a report", sessionfailure.ErrProtocol)
		}
		c.loop.enqueueCall(func(now time.Duration) {
			c.traced.recordAcknowledgement(c.loop.server.hops, message.Report.AcknowledgedSequence)
			c.loop.core.HandleReport(now, c.session, message.Report)
		})
	}
}
