package server

import (
	"context"
	"crypto/tls"
	"errors"
	"log/slog"
	"net"
	"net/http"
	"sync"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"fathom.example/fathom/internal/controller/apicall"
	"fathom.example/fathom/internal/network/wire"
)

const (
	// shutdownTimeout is how long the calls in progress may continue after the GOAWAY of a stopping controller.
	shutdownTimeout  = 500 * time.Millisecond
	acceptRetryDelay = 100 * time.Millisecond
)

// forwardedConnection is a connection of forwardingProtocol. finish is called when it has been served.
type forwardedConnection struct {
	*wire.Conn
	finish func()
}

func (s *Server) handleForwardedConnection(ctx context.Context, conn *wire.Conn) {
	ctx, finish := context.WithCancel(ctx)
	defer finish()
	select {
	case s.forwardedConnections <- forwardedConnection{conn, finish}:
		<-ctx.Done()
	case <-ctx.Done():
	}
}

// serveConnections serves the connections of clients and of other controllers until ctx ends.
func (s *Server) serveConnections(ctx context.Context, listener net.Listener, handler http.Handler) error {
	var connections sync.WaitGroup
	defer connections.Wait()
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	defer listener.Close()
	tlsConfig := s.config.Credentials.NewAPIServerConfig()
	connections.Go(func() {
		for ctx.Err() == nil {
			switch socket, err := listener.Accept(); {
			case err == nil:
				limitUnsentBytes(socket)
				connections.Go(func() { serveConnection(ctx, tls.Server(socket, tlsConfig), time.Now(), handler) })
			case errors.Is(err, net.ErrClosed):
				cancel(err)
			default:
				slog.Warn("accept failed", "error", err)
				time.Sleep(acceptRetryDelay)
			}
		}
	})
	for {
		select {
		case forwarded := <-s.forwardedConnections:
			connections.Go(func() {
				defer forwarded.finish()
				serveConnection(ctx, &forwardingSocket{Conn: forwarded.Stream()}, forwarded.StartTime, handler)
			})
		case <-ctx.Done():
			return context.Cause(ctx)
		}
	}
}

// limitUnsentBytes lets a write return when the peer has read about that much. By default the kernel waits for a third
// of a send buffer of megabytes, which takes a slow reader longer than sendTimeout.
func limitUnsentBytes(socket net.Conn) {
	if raw, err := socket.(syscall.Conn).SyscallConn(); err == nil {
		_ = raw.Control(func(descriptor uintptr) {
			_ = unix.SetsockoptInt(int(descriptor), unix.IPPROTO_TCP, unix.TCP_NOTSENT_LOWAT, 2*responsePartSize)
		})
	}
}

// serveConnection returns when socket is closed. Each connection has its own http.Server, because only its
// Shutdown sends GOAWAY while no response starts.
func serveConnection(ctx context.Context, socket net.Conn, acceptTime time.Time, handler http.Handler) {
	server := newHTTPServer(handler)
	server.ConnContext = func(base context.Context, socket net.Conn) context.Context {
		base = newConnectionContextFunc(ctx.Done())(base, socket)
		apicall.GetConnection(base).AcceptTime = acceptTime
		return base
	}
	isClosed := make(chan struct{})
	server.ConnState = func(_ net.Conn, state http.ConnState) {
		if state == http.StateClosed {
			close(isClosed)
		}
	}
	encrypted, hasALPN := socket.(*tls.Conn)
	if !hasALPN {
		server.Protocols = new(http.Protocols)
		server.Protocols.SetHTTP1(true)
		server.Protocols.SetUnencryptedHTTP2(true)
	}
	// This starts the connection's goroutine, and returns.
	_ = server.Serve(&singleListener{socket: socket})
	defer server.Close()
	startShutdown := func() {
		expired, cancel := context.WithTimeout(ctx, 0)
		defer cancel()
		_ = server.Shutdown(expired)
	}
	defer time.AfterFunc(connectionRenewalAge, func() {
		// HTTP/1.1 has no GOAWAY, and closing an idle connection early would race with the next request.
		if !hasALPN || encrypted.ConnectionState().NegotiatedProtocol == "h2" {
			startShutdown()
		}
	}).Stop()
	defer time.AfterFunc(connectionRenewalAge+idleTimeout, startShutdown).Stop()
	select {
	case <-isClosed:
		return
	case <-ctx.Done():
	}
	startShutdown()
	// Calls that outlast the timeout, such as long waits, are ended by Close.
	select {
	case <-isClosed:
	case <-time.After(shutdownTimeout):
	}
}

func newHTTPServer(handler http.Handler) *http.Server {
	return &http.Server{
		Handler:        handler,
		ReadTimeout:    requestTimeout,
		IdleTimeout:    idleTimeout,
		MaxHeaderBytes: 16 << 10,
		ErrorLog:       slog.NewLogLogger(slog.Default().Handler(), slog.LevelDebug),
		HTTP2: &http.HTTP2Config{
			// A large request delays the other calls of its connection by one frame.
			MaxReadFrameSize:              64 << 10,
			MaxConcurrentStreams:          1024,
			MaxReceiveBufferPerConnection: 4<<20 - 1,
			// Writes in this buffer wait first in, first out, where admission cannot see them.
			MaxReceiveBufferPerStream: 128 << 10,
			SendPingTimeout:           30 * time.Second,
			WriteByteTimeout:          30 * time.Second,
		},
	}
}

// singleListener returns one connection, and is then closed.
type singleListener struct {
	socket      net.Conn
	hasAccepted bool
}

func (l *singleListener) Accept() (net.Conn, error) {
	if l.hasAccepted {
		return nil, net.ErrClosed
	}
	l.hasAccepted = true
	return l.socket, nil
}

func (l *singleListener) Close() error   { return nil }
func (l *singleListener) Addr() net.Addr { return l.socket.LocalAddr() }
