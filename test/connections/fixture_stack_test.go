//go:build !race

package connections

import (
	"bytes"
	"fmt"
	mathrand "math/rand"
	"net/netip"
	"runtime"
	"slices"
	"time"

	"github.com/stretchr/testify/require"
	"gvisor.dev/gvisor/pkg/buffer"
	"gvisor.dev/gvisor/pkg/tcpip"
	"gvisor.dev/gvisor/pkg/tcpip/header"
	"gvisor.dev/gvisor/pkg/tcpip/link/channel"
	"gvisor.dev/gvisor/pkg/tcpip/network/ipv4"
	"gvisor.dev/gvisor/pkg/tcpip/stack"
	"gvisor.dev/gvisor/pkg/tcpip/transport/tcp"
	"gvisor.dev/gvisor/pkg/tcpip/transport/udp"
	"gvisor.dev/gvisor/pkg/waiter"

	"fathom.example/fathom/internal/network/packet"
)

const (
	// guestDelay lets a guest's packets cross those that its host delivers.
	guestDelay = 200 * time.Microsecond
	// timeWaitTimeout is short, so that a few source ports serve many connections.
	timeWaitTimeout = time.Second
	// maxRetransmissionCount makes a socket give up after about 200 s.
	maxRetransmissionCount = 9
)

// endpointHost is a guest or the outside: gVisor's TCP and UDP stack in virtual time.
type endpointHost struct {
	*channel.Endpoint
	network    *network
	address    netip.Addr
	stack      *stack.Stack
	sendPacket func(data []byte)
	// isMuted is true while the stack's packets are discarded.
	isMuted bool
}

func (n *network) startEndpointHost(address netip.Addr, sendPacket func(data []byte)) *endpointHost {
	// A stack has one goroutine for each processor, and only a single one is deterministic.
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	e := &endpointHost{Endpoint: channel.New(0, header.IPv6MinimumMTU, ""), network: n, address: address, sendPacket: sendPacket}
	e.stack = stack.New(stack.Options{
		NetworkProtocols:   []stack.NetworkProtocolFactory{ipv4.NewProtocol},
		TransportProtocols: []stack.TransportProtocolFactory{tcp.NewProtocol, udp.NewProtocol},
		Clock:              n,
		RandSource:         mathrand.NewSource(n.random.Int64()),
		SecureRNG:          mathrand.New(mathrand.NewSource(n.random.Int64())),
	})
	n.t.Cleanup(e.stack.Destroy)
	require.Nil(n.t, e.stack.SetTransportProtocolOption(tcp.ProtocolNumber, new(tcpip.TCPTimeWaitTimeoutOption(timeWaitTimeout))))
	require.Nil(n.t, e.stack.SetTransportProtocolOption(tcp.ProtocolNumber, new(tcpip.TCPMaxRetriesOption(maxRetransmissionCount))))
	require.Nil(n.t, e.stack.CreateNIC(1, e))
	require.Nil(n.t, e.stack.AddProtocolAddress(1, tcpip.ProtocolAddress{
		Protocol: ipv4.ProtocolNumber, AddressWithPrefix: tcpip.AddrFrom4(address.As4()).WithPrefix(),
	}, stack.AddressProperties{}))
	e.stack.SetRouteTable([]tcpip.Route{{Destination: header.IPv4EmptySubnet, NIC: 1}})
	return e
}

// WritePackets implements stack.LinkEndpoint.
func (e *endpointHost) WritePackets(buffers stack.PacketBufferList) (int, tcpip.Error) {
	for _, sent := range buffers.AsSlice() {
		if data := slices.Concat(sent.AsSlices()...); !e.isMuted {
			e.tracePacket("sends", data)
			e.network.AfterFunc(guestDelay, func() { e.sendPacket(data) })
		}
	}
	return buffers.Len(), nil
}

// receivePacket returns when the stack has processed data.
func (e *endpointHost) receivePacket(data []byte) {
	e.tracePacket("receives", data)
	received := stack.NewPacketBuffer(stack.PacketBufferOptions{Payload: buffer.MakeWithData(data)})
	e.InjectInbound(ipv4.ProtocolNumber, received)
	received.DecRef()
	e.stack.Pause()
	e.stack.Resume()
}

func (e *endpointHost) tracePacket(action string, data []byte) {
	if info := (packet.Info{}); *isTraced && info.Parse(data) == nil {
		segment := header.TCP(append(slices.Clone(data[info.TransportOffset:]), make([]byte, header.TCPMinimumSize)...))
		fmt.Printf("%v %v %s %v:%d > %v:%d protocol %d [%v] sequence %x acknowledgement %x length %d\n", e.network.now, e.address, action, info.Source, info.SourcePort,
			info.Destination, info.DestinationPort, info.Protocol, segment.Flags(), segment.SequenceNumber(), segment.AckNumber(), info.Length-info.PayloadOffset)
	}
}

// socket is a nonblocking endpoint.
type socket struct {
	tcpip.Endpoint
	queue *waiter.Queue
}

func (e *endpointHost) bindSocket(protocol tcpip.TransportProtocolNumber, port uint16) (socket, tcpip.Error) {
	queue := new(waiter.Queue)
	endpoint, err := e.stack.NewEndpoint(protocol, ipv4.ProtocolNumber, queue)
	require.Nil(e.network.t, err)
	endpoint.SocketOptions().SetReuseAddress(true)
	return socket{endpoint, queue}, endpoint.Bind(tcpip.FullAddress{Port: port})
}

// watchSocket calls handleEvent from the event loop whenever the state of s may have changed.
func (n *network) watchSocket(s socket, handleEvent func()) {
	entry := waiter.NewFunctionEntry(waiter.ReadableEvents|waiter.WritableEvents|waiter.EventErr|waiter.EventHUp, func(waiter.EventMask) {
		n.AfterFunc(0, handleEvent)
	})
	s.queue.EventRegister(&entry)
	n.AfterFunc(0, handleEvent)
}

// readAvailable returns the queued bytes, and the error that follows them unless that is tcpip.ErrWouldBlock.
func (s socket) readAvailable() ([]byte, tcpip.Error) {
	var content bytes.Buffer
	for {
		switch _, err := s.Read(&content, tcpip.ReadOptions{}); err.(type) {
		case nil:
		case *tcpip.ErrWouldBlock, *tcpip.ErrNotConnected:
			return content.Bytes(), nil
		default:
			return content.Bytes(), err
		}
	}
}

// writeBytes ignores errors, which the next read or a timeout shows.
func (s socket) writeBytes(data []byte, destination *tcpip.FullAddress) {
	_, _ = s.Write(bytes.NewReader(data), tcpip.WriteOptions{To: destination})
}

// resetConnection closes s with a RST.
func (s socket) resetConnection() {
	s.SocketOptions().SetLinger(tcpip.LingerOption{Enabled: true})
	s.Close()
}
