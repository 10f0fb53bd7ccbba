// Package tcpstack terminates TCP connections between one guest and its virtual router in user space, so that no packet
// of a guest reaches the host's kernel. Each guest has its own stack, because the addresses of tenants overlap.
package tcpstack

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"net"
	"net/netip"
	"sync"
	"time"

	"golang.org/x/time/rate"
	"gvisor.dev/gvisor/pkg/buffer"
	"gvisor.dev/gvisor/pkg/tcpip"
	"gvisor.dev/gvisor/pkg/tcpip/adapters/gonet"
	"gvisor.dev/gvisor/pkg/tcpip/stack"
	"gvisor.dev/gvisor/pkg/tcpip/transport/tcp"
	"gvisor.dev/gvisor/pkg/waiter"
)

const (
	// MaxConnectionCount limits the connections that a guest has opened, from the SYN until their state is freed.
	MaxConnectionCount = 64
	// maxConnectionsPerSecond limits the guest's SYNs, with a burst of a second.
	maxConnectionsPerSecond = 1000
	// defaultCloseTimeout is the default of Config.CloseTimeout.
	defaultCloseTimeout = 2 * time.Second
	// maxDiscardedBytes is the most that is read from a dialed connection after its Close.
	maxDiscardedBytes = 64 << 10
	// defaultIdleTimeout is the default of Config.IdleTimeout.
	defaultIdleTimeout = 30 * time.Second
)

// Config configures a Stack.
type Config struct {
	// WritePackets sends IP packets to the guest. It must neither block nor retain them.
	WritePackets func(packets [][]byte)
	// Handlers maps a TCP port to the function that serves a connection to it. The connection is closed when the function
	// returns. A connection to any other port is reset.
	Handlers map[uint16]func(net.Conn)
	// CountRefusal is called for each connection that is reset because it exceeds a limit.
	CountRefusal func()
	// IdleTimeout is the least time without a connection after which the stack frees its goroutines and memory.
	IdleTimeout time.Duration
	// CloseTimeout is the time in which the guest must finish a connection that the stack's user has closed.
	CloseTimeout time.Duration
}

// Stack is the virtual router's end of one guest's TCP connections. It has every address that the guest sends to, so the
// caller selects the packets. It runs only from its first use until it is idle. It is safe for concurrent use.
type Stack struct {
	config Config

	mutex sync.Mutex
	// running is nil while the stack is stopped.
	running  *instance
	isClosed bool
}

// instance is a Stack between one start and the next stop.
type instance struct {
	*netstack
	idleTimer *time.Timer
	synRate   *rate.Limiter
	// The remaining fields are guarded by Stack.mutex.
	acceptedCount int
	// wasUsed is true if the instance was used since idleTimer was set.
	wasUsed bool
}

// New returns a stopped Stack.
func New(config Config) *Stack {
	if config.IdleTimeout == 0 {
		config.IdleTimeout = defaultIdleTimeout
	}
	config.CloseTimeout = cmp.Or(config.CloseTimeout, defaultCloseTimeout)
	return &Stack{config: config}
}

// ReceivePacket processes an unfragmented TCP packet from the guest. It does not retain data, and verifies no checksum.
func (s *Stack) ReceivePacket(data []byte) {
	running := s.startInstance()
	if running == nil {
		return
	}
	protocol := ipv6Protocol
	if data[0]>>4 == 4 {
		protocol = ipv4Protocol
	}
	received := stack.NewPacketBuffer(stack.PacketBufferOptions{Payload: buffer.MakeWithData(data)})
	running.link.InjectInbound(protocol, received)
	received.DecRef()
}

// Dial connects from the router address local to the guest's address remote. The caller limits such connections.
func (s *Stack) Dial(ctx context.Context, local netip.Addr, remote netip.AddrPort) (net.Conn, error) {
	running := s.startInstance()
	if running == nil {
		return nil, fmt.Errorf("dial %s: %w", remote, net.ErrClosed)
	}
	protocol := ipv6Protocol
	if local.Is4() {
		protocol = ipv4Protocol
	}
	events := new(waiter.Queue)
	endpoint, err := running.stack.NewEndpoint(tcp.ProtocolNumber, protocol, events)
	if err != nil {
		return nil, fmt.Errorf("dial %s: %s", remote, err)
	}
	writable, isWritable := waiter.NewChannelEntry(waiter.WritableEvents)
	events.EventRegister(&writable)
	defer events.EventUnregister(&writable)
	if err = endpoint.Bind(tcpip.FullAddress{NIC: interfaceID, Addr: tcpip.AddrFromSlice(local.AsSlice())}); err == nil {
		err = endpoint.Connect(tcpip.FullAddress{NIC: interfaceID, Addr: tcpip.AddrFromSlice(remote.Addr().AsSlice()), Port: remote.Port()})
	}
	if _, isStarted := err.(*tcpip.ErrConnectStarted); isStarted {
		select {
		case <-isWritable:
			err = endpoint.LastError()
		case <-ctx.Done():
			err = &tcpip.ErrTimeout{}
		}
	}
	if err != nil {
		endpoint.Close()
		return nil, fmt.Errorf("dial %s: %s", remote, err)
	}
	return dialedConnection{gonet.NewTCPConn(events, endpoint), sync.OnceFunc(func() { go s.closeDialedEndpoint(endpoint, events) })}, nil
}

// dialedConnection is freed within Config.CloseTimeout of Close, whatever the guest does.
type dialedConnection struct {
	*gonet.TCPConn
	startClose func()
}

// Close implements net.Conn.
func (c dialedConnection) Close() error {
	c.startClose()
	return c.SetDeadline(time.Unix(0, 1)) // It ends blocked calls.
}

// closeDialedEndpoint is closeEndpoint, but resets the connection once the guest has sent maxDiscardedBytes more. The guest's
// server would otherwise block in its write until Config.CloseTimeout.
func (s *Stack) closeDialedEndpoint(endpoint tcpip.Endpoint, events *waiter.Queue) {
	go func() {
		if _, err := io.CopyN(io.Discard, gonet.NewTCPConn(events, endpoint), maxDiscardedBytes); err == nil {
			endpoint.Abort()
		}
	}()
	s.closeEndpoint(endpoint, events)
}

// closeEndpoint gives the guest Config.CloseTimeout to finish the connection. An endpoint that is only closed would live for as long
// as the guest withholds acknowledgements.
func (s *Stack) closeEndpoint(endpoint tcpip.Endpoint, events *waiter.Queue) {
	hangUp, hasHungUp := waiter.NewChannelEntry(waiter.EventHUp)
	events.EventRegister(&hangUp)
	if endpoint.Shutdown(tcpip.ShutdownWrite) == nil {
		select {
		case <-hasHungUp:
		case <-time.After(s.config.CloseTimeout):
		}
	}
	endpoint.Abort()
	endpoint.Close()
}

// Close aborts all connections, and makes the stack ignore later packets.
func (s *Stack) Close() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.isClosed = true
	s.stopInstance()
}

// IsRunning reports whether the stack holds goroutines and memory.
func (s *Stack) IsRunning() bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.running != nil
}

// startInstance returns the running instance, or nil after Close. The instance runs for at least IdleTimeout more.
func (s *Stack) startInstance() *instance {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.isClosed {
		return nil
	}
	if s.running == nil {
		started := &instance{
			netstack: newNetstack(s.config.WritePackets), synRate: rate.NewLimiter(maxConnectionsPerSecond, maxConnectionsPerSecond),
		}
		forwarder := tcp.NewForwarder(started.stack, bufferSize, 2*MaxConnectionCount, func(request *tcp.ForwarderRequest) {
			s.serveRequest(started, request)
		})
		started.stack.SetTransportProtocolHandler(tcp.ProtocolNumber, forwarder.HandlePacket)
		started.idleTimer = time.AfterFunc(s.config.IdleTimeout, func() { s.stopIfIdle(started) })
		s.running = started
	}
	s.running.wasUsed = true
	return s.running
}

func (s *Stack) stopIfIdle(candidate *instance) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	switch {
	case s.running != candidate:
	case candidate.wasUsed || len(candidate.stack.RegisteredEndpoints()) > 0:
		candidate.wasUsed = false
		candidate.idleTimer.Reset(s.config.IdleTimeout)
	default:
		s.stopInstance()
	}
}

// stopInstance requires mutex.
func (s *Stack) stopInstance() {
	if s.running != nil {
		s.running.idleTimer.Stop()
		go s.running.stack.Destroy() // It waits for the stack's goroutines.
		s.running = nil
	}
}

// serveRequest handles a connection from its SYN until its state is freed.
func (s *Stack) serveRequest(running *instance, request *tcp.ForwarderRequest) {
	handler := s.config.Handlers[request.ID().LocalPort]
	if handler == nil {
		request.Complete(true)
		return
	}
	if !s.reserveConnection(running) {
		s.config.CountRefusal()
		request.Complete(true)
		return
	}
	defer s.releaseConnection(running)
	var events waiter.Queue
	endpoint, err := request.CreateEndpoint(&events)
	request.Complete(false)
	if err != nil {
		return
	}
	handler(gonet.NewTCPConn(&events, endpoint))
	s.closeEndpoint(endpoint, &events)
}

func (s *Stack) reserveConnection(running *instance) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if running.acceptedCount >= MaxConnectionCount || !running.synRate.Allow() {
		return false
	}
	running.acceptedCount++
	return true
}

func (s *Stack) releaseConnection(running *instance) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	running.acceptedCount--
}
