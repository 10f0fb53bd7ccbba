package host

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"net/netip"
	"syscall"
	"time"

	sessionv1 "fathom.example/fathom/api/fathom/session/v1"
	"fathom.example/fathom/internal/network/underlay"
	"fathom.example/fathom/internal/network/wire"
	"fathom.example/fathom/internal/session/sessionfailure"
)

// dialTimeout is below the kernel's first SYN retransmission, so a healed partition is noticed by a new attempt.
const dialTimeout = 900 * time.Millisecond

// These cover a connection until its Greeting. The round trips exclude that of TCP.
const (
	handshakeRoundTripCount = 2
	handshakePacketCount    = 6
)

var (
	errUnreachable      = errors.New("unreachable")
	errHandshakeTimeout = errors.New("no Greeting within the handshake timeout")
)

// connect opens a connection and reads its Greeting.
func (s *session) connect(ctx context.Context, address string, handshakeTimeout time.Duration) (*connection, error) {
	host := s.instance.host
	var connectTimeout time.Duration
	s.withLock(func() {
		connectTimeout, handshakeTimeout = s.extendTimeout(dialTimeout, 1), s.extendTimeout(handshakeTimeout, handshakeRoundTripCount)
	})
	startedAt := time.Now()
	underlay.WaitForDevice(handshakePacketCount)
	dialContext, cancelDial := context.WithTimeout(ctx, connectTimeout)
	defer cancelDial()
	socket, err := host.config.Dial(dialContext, address)
	if err != nil {
		return nil, fmt.Errorf("%w: %w", errUnreachable, err)
	}
	ctx, cancel := context.WithTimeoutCause(ctx, handshakeTimeout, errHandshakeTimeout)
	defer cancel()
	stopTimeout := context.AfterFunc(ctx, func() { socket.Close() })
	var message sessionv1.FrontendMessage
	conn, err := host.endpoint.StartClient(ctx, socket)
	if err == nil {
		err = conn.ReadMessage(&message)
	}
	switch {
	case !stopTimeout() || ctx.Err() != nil:
		err = context.Cause(ctx)
	case errors.Is(err, io.EOF) || errors.Is(err, syscall.ECONNRESET) || errors.Is(err, syscall.EPIPE):
		// A frontend that is starting or full closes connections before any TLS work.
		err = fmt.Errorf("%w: %w", errUnreachable, err)
	case err != nil:
	case message.Refusal != nil:
		err = sessionfailure.RefusalError{Refusal: message.Refusal}
		s.recordFailure(address, err)
		s.confirmFence(conn, message.Refusal)
	case message.Greeting == nil:
		err = errors.New("the first message is not a Greeting")
	default:
		return &connection{
			Conn:              conn,
			address:           address,
			handshakeTime:     time.Since(startedAt),
			sendsHints:        message.Greeting.SendsHints,
			startTime:         message.Greeting.StartTimeUs,
			tickKey:           message.Greeting.TickKey,
			greetingStaleness: time.Duration(message.Greeting.StalenessMs) * time.Millisecond,
		}, nil
	}
	if conn != nil {
		conn.Close()
	}
	return nil, err
}

func newDefaultDial(localAddress netip.Addr) func(context.Context, string) (net.Conn, error) {
	dialer := wire.NewDialer(localAddress)
	return func(ctx context.Context, address string) (net.Conn, error) {
		return dialer.DialContext(ctx, "tcp", address)
	}
}
