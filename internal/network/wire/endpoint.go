package wire

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/netip"
	"sync"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"fathom.example/fathom/internal/network/auth"
)

const (
	handshakeTimeout = 10 * time.Second
	acceptRetryDelay = 50 * time.Millisecond
)

// Endpoint dials and accepts the connections of one protocol.
type Endpoint struct {
	// LocalAddress, if valid, is the source address of dialed connections.
	LocalAddress netip.Addr

	protocol    Protocol
	config      *tls.Config
	credentials *auth.Credentials
	// additions is keyed by protocol name.
	additions map[string]addedProtocol
	// handleRevoked is nil unless AnswerRevokedPeers has been called.
	handleRevoked func(context.Context, *Conn)
}

// addedProtocol accepts and serves the clients that ask for it.
type addedProtocol struct {
	endpoint *Endpoint
	handle   func(context.Context, *Conn)
}

// NewEndpoint returns an endpoint that connects only with peers that have one of peerRoles.
func NewEndpoint(credentials *auth.Credentials, protocol Protocol, peerRoles ...auth.Role) *Endpoint {
	e := &Endpoint{
		protocol:    protocol,
		config:      credentials.NewMutualConfig(protocol.Name, peerRoles...),
		credentials: credentials,
	}
	e.config.GetConfigForClient = e.selectConfig
	return e
}

// AddProtocol makes Serve also accept another protocol, from peers with one of peerRoles. It must precede Serve.
func (e *Endpoint) AddProtocol(protocol Protocol, peerRoles []auth.Role, handle func(context.Context, *Conn)) {
	if e.additions == nil {
		e.additions = map[string]addedProtocol{}
	}
	e.additions[protocol.Name] = addedProtocol{NewEndpoint(e.credentials, protocol, peerRoles...), handle}
}

// AnswerRevokedPeers makes Serve pass a peer whose certificate is revoked to handle, instead of refusing its handshake.
// It applies only to the endpoint's own protocol, and must precede Serve.
func (e *Endpoint) AnswerRevokedPeers(handle func(context.Context, *Conn)) { e.handleRevoked = handle }

// newServeConfig returns the configuration of the connections that Serve accepts.
func (e *Endpoint) newServeConfig() *tls.Config {
	if e.handleRevoked == nil {
		return e.config
	}
	config := e.config.Clone()
	config.VerifyConnection = func(state tls.ConnectionState) error {
		if err := e.config.VerifyConnection(state); !errors.Is(err, auth.ErrRevoked) {
			return err
		}
		return nil
	}
	return config
}

func (e *Endpoint) selectConfig(hello *tls.ClientHelloInfo) (*tls.Config, error) {
	recordClientHello(hello)
	for _, name := range hello.SupportedProtos {
		if added, found := e.additions[name]; found {
			return added.endpoint.config, nil
		}
	}
	return nil, nil
}

// NewDialer returns a TCP dialer whose source address is localAddress, if that is valid and specified.
// It sends no keep-alive probes, because every protocol has its own heartbeats.
func NewDialer(localAddress netip.Addr) *net.Dialer {
	dialer := &net.Dialer{KeepAlive: -1, Control: useLinearTimeouts}
	if localAddress.IsValid() && !localAddress.IsUnspecified() {
		dialer.LocalAddr = &net.TCPAddr{IP: localAddress.AsSlice()}
		// Choosing the port at connect time lets different destinations share ephemeral ports.
		dialer.Control = func(network, address string, socket syscall.RawConn) error {
			return errors.Join(useLinearTimeouts(network, address, socket), enableOption(socket, unix.IPPROTO_IP, unix.IP_BIND_ADDRESS_NO_PORT))
		}
	}
	return dialer
}

// Listen opens a TCP listener for Serve.
func Listen(address string) (net.Listener, error) {
	return (&net.ListenConfig{KeepAlive: -1, Control: useLinearTimeouts}).Listen(context.Background(), "tcp", address)
}

// useLinearTimeouts makes a connection with few segments in flight repeat a lost one six times before its retransmission
// timeout doubles. Four losses in a row then delay a message by 0.8 s instead of 3. Accepted sockets inherit the option.
func useLinearTimeouts(_, _ string, socket syscall.RawConn) error {
	return enableOption(socket, unix.IPPROTO_TCP, unix.TCP_THIN_LINEAR_TIMEOUTS)
}

func enableOption(socket syscall.RawConn, level, option int) error {
	var optionErr error
	err := socket.Control(func(descriptor uintptr) { optionErr = unix.SetsockoptInt(int(descriptor), level, option, 1) })
	return errors.Join(err, optionErr)
}

// Dial connects to address and completes the handshake. Canceling ctx afterwards has no effect.
func (e *Endpoint) Dial(ctx context.Context, address string) (*Conn, error) {
	ctx, cancel := context.WithTimeout(ctx, handshakeTimeout)
	defer cancel()
	socket, err := NewDialer(e.LocalAddress).DialContext(ctx, "tcp", address)
	if err != nil {
		return nil, err
	}
	return e.StartClient(ctx, socket)
}

// StartClient runs the client handshake on socket, and closes socket if it fails.
func (e *Endpoint) StartClient(ctx context.Context, socket net.Conn) (*Conn, error) {
	return e.completeHandshake(ctx, socket, tls.Client(wrapSocket(socket), e.config), false)
}

// StartServer runs the server handshake on socket, and closes socket if it fails.
func (e *Endpoint) StartServer(ctx context.Context, socket net.Conn) (*Conn, error) {
	return e.completeHandshake(ctx, socket, tls.Server(wrapSocket(socket), e.config), false)
}

func (e *Endpoint) completeHandshake(
	ctx context.Context, socket net.Conn, stream *tls.Conn, acceptsRevoked bool,
) (*Conn, error) {
	ctx, cancel := context.WithTimeout(ctx, handshakeTimeout)
	defer cancel()
	conn := &Conn{StartTime: time.Now(), socket: socket, stream: stream, maxFrameSize: e.protocol.MaxFrameSize}
	err := stream.HandshakeContext(ctx)
	if err == nil {
		certificate := stream.ConnectionState().PeerCertificates[0]
		conn.Peer, err = auth.ParseIdentity(certificate)
		conn.isRevoked = acceptsRevoked && e.credentials.Trust().IsRevoked(conn.Peer, certificate)
		if !conn.isRevoked {
			conn.registration = e.credentials.RegisterPeer(conn.Peer, certificate, socket)
		}
	}
	if err != nil {
		conn.Close()
		return nil, fmt.Errorf("%s handshake with %s: %w", e.protocol.Name, stream.RemoteAddr(), err)
	}
	return conn, nil
}

// Serve calls handle in a new goroutine for each authenticated connection, and closes the
// connection when handle returns. When ctx ends it closes listener and every connection,
// and returns after all handlers have returned.
func (e *Endpoint) Serve(ctx context.Context, listener net.Listener, handle func(context.Context, *Conn)) error {
	var handlers sync.WaitGroup
	defer handlers.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	context.AfterFunc(ctx, func() { listener.Close() })
	limiter := newHandshakeLimiter()
	config := e.newServeConfig()
	for {
		// Accept follows acquireSlot, because an accepted socket may hold a resource that pending handshakes need.
		limiter.acquireSlot()
		socket, err := listener.Accept()
		if errors.Is(err, net.ErrClosed) {
			return nil
		}
		if err != nil {
			limiter.releaseSlot()
			slog.Warn("accept failed", "protocol", e.protocol.Name, "error", err)
			time.Sleep(acceptRetryDelay)
			continue
		}
		// The handshake has its own goroutine so that handle does not inherit its large stack.
		handlers.Go(func() {
			handshakeContext, finishHandshake := limiter.startHandshake(ctx, socket.RemoteAddr())
			limited := &limitedSocket{Conn: wrapSocket(socket), processors: limiter.processors}
			conn, err := e.completeHandshake(handshakeContext, socket, tls.Server(limited, config), e.handleRevoked != nil)
			limited.finishHandshake()
			finishHandshake(err == nil)
			if err != nil {
				slog.Debug("connection refused", "error", err)
				e.credentials.Refusals.RecordFailure(socket.RemoteAddr(), err)
				return
			}
			state := conn.stream.ConnectionState()
			e.credentials.Refusals.RecordSuccess(socket.RemoteAddr(), state.PeerCertificates[0].Subject.CommonName)
			handleConn := handle
			if conn.isRevoked {
				handleConn = e.handleRevoked
			} else if added, isAdded := e.additions[state.NegotiatedProtocol]; isAdded {
				conn.maxFrameSize, handleConn = added.endpoint.protocol.MaxFrameSize, added.handle
			}
			// This frame lasts as long as the connection. A larger one can double the stack of each, from 4 KiB.
			handlers.Go(func() {
				defer conn.Close()
				defer context.AfterFunc(ctx, func() { conn.Close() })()
				handleConn(ctx, conn)
			})
		})
	}
}
