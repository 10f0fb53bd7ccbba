//go:build !race

package connections

import (
	"bytes"
	"fmt"
	"net/netip"
	"slices"
	"time"

	"github.com/stretchr/testify/require"
	"gvisor.dev/gvisor/pkg/tcpip"
	"gvisor.dev/gvisor/pkg/tcpip/transport/tcp"
	"gvisor.dev/gvisor/pkg/tcpip/transport/udp"
)

// A request is one of these bytes. A response starts with the server's address and the client's, as the server sees them.
const (
	requestResponse byte = iota
	requestReset
	requestClose

	responseLength = 3000
	// responseTimeout allows for several losses of one packet.
	responseTimeout = 2 * time.Minute
)

func (e *endpointHost) buildResponse(client tcpip.FullAddress, length int) []byte {
	return slices.Concat(e.address.AsSlice(), client.Addr.AsSlice(), make([]byte, length-8))
}

// startServers serves TCP and UDP. It returns a function that closes all accepted connections.
func (e *endpointHost) startServers() (closeConnections func()) {
	n := e.network
	listener, err := e.bindSocket(tcp.ProtocolNumber, servicePort)
	require.Nil(n.t, err)
	require.Nil(n.t, listener.Listen(100))
	var accepted []socket
	n.watchSocket(listener, func() {
		for {
			var client tcpip.FullAddress
			endpoint, queue, err := listener.Accept(&client)
			if err != nil {
				return
			}
			s := socket{endpoint, queue}
			accepted = append(accepted, s)
			n.watchSocket(s, func() { e.serveRequests(s, client) })
		}
	})
	datagrams, err := e.bindSocket(udp.ProtocolNumber, servicePort)
	require.Nil(n.t, err)
	n.watchSocket(datagrams, func() {
		for {
			result, err := datagrams.Read(new(bytes.Buffer), tcpip.ReadOptions{NeedRemoteAddr: true})
			if err != nil {
				return
			}
			datagrams.writeBytes(e.buildResponse(result.RemoteAddr, 8), &result.RemoteAddr)
		}
	})
	return func() {
		for _, s := range accepted {
			s.Close()
		}
	}
}

func (e *endpointHost) serveRequests(s socket, client tcpip.FullAddress) {
	requests, err := s.readAvailable()
	for _, request := range requests {
		s.writeBytes(e.buildResponse(client, responseLength), nil)
		switch request {
		case requestReset:
			e.network.AfterFunc(drawElement(e.network, 0, 3*time.Second), s.resetConnection)
		case requestClose:
			s.Close()
		}
	}
	if err != nil {
		s.Close()
	}
}

// connectionKind says where connections go, and from how many source ports.
type connectionKind struct {
	isFromOutside, isUDP bool
	// server is invalid for the own address of a random backend.
	server          netip.Addr
	sourcePortCount int
}

// connection is the client's side of a TCP connection or a UDP flow.
type connection struct {
	socket
	connectionKind
	run        *run
	client     *endpointHost
	sourcePort uint16
	openedAt   time.Duration
	// expectedSource is the address that the server must see, unless the client's addresses change during the opening.
	expectedSource netip.Addr
	// responder and source are from the first response.
	responder, source netip.Addr

	remainingRequestCount int
	received              []byte
	timeout               tcpip.Timer
	// isAwaiting is true from a request until its response. isEnding is true once an error is no violation.
	isAwaiting, isEnding, isClosed bool
}

// openConnection does nothing if the source port is in use for the server.
func (r *run) openConnection(kind connectionKind) {
	c := &connection{connectionKind: kind, run: r, client: r.client.guest, openedAt: r.now, remainingRequestCount: 1 + r.random.IntN(6)}
	if kind.isFromOutside {
		c.client = r.outside
	}
	if !kind.server.IsValid() {
		c.server = drawElement(r.network, r.backends...).Address
	}
	c.sourcePort, c.expectedSource = uint16(40000+r.random.IntN(kind.sourcePortCount)), c.client.address
	if c.server == outsideAddress {
		c.expectedSource = map[bool]netip.Addr{false: natAddress, true: clientPublicAddress}[r.client.hasPublicAddress]
	}
	if slices.ContainsFunc(r.connections, func(other *connection) bool {
		return other.client == c.client && other.sourcePort == c.sourcePort && other.server == c.server && other.isUDP == c.isUDP
	}) {
		return
	}
	var err tcpip.Error
	if c.socket, err = c.client.bindSocket(map[bool]tcpip.TransportProtocolNumber{false: tcp.ProtocolNumber, true: udp.ProtocolNumber}[c.isUDP], c.sourcePort); err == nil {
		err = c.Connect(tcpip.FullAddress{Addr: tcpip.AddrFrom4(c.server.As4()), Port: servicePort})
	}
	if _, isStarted := err.(*tcpip.ErrConnectStarted); err != nil && !isStarted {
		c.Close()
		return
	}
	r.connections = append(r.connections, c)
	c.timeout = r.AfterFunc(responseTimeout, func() { c.failConnection("has no response") })
	r.watchSocket(c.socket, c.handleEvent)
}

func (c *connection) handleEvent() {
	if c.isClosed {
		return
	}
	data, err := c.readAvailable()
	c.received = append(c.received, data...)
	_, isEndOfStream := err.(*tcpip.ErrClosedForReceive)
	switch {
	case err != nil && c.isEnding && isEndOfStream:
		c.closeSocket(c.Close)
	case err != nil:
		c.failConnection(err.String())
	case c.isEnding:
	case c.isAwaiting && len(c.received) > 0 && (c.isUDP || len(c.received) >= responseLength):
		c.verifyResponse()
	case !c.isAwaiting && !c.responder.IsValid() && (c.isUDP || tcp.EndpointState(c.State()) == tcp.StateEstablished):
		c.sendRequest()
	}
}

func (c *connection) sendRequest() {
	c.isAwaiting, c.received = true, nil
	c.timeout.Reset(responseTimeout)
	c.writeBytes([]byte{requestResponse}, nil)
	if c.isUDP {
		c.repeatRequest(c.remainingRequestCount)
	}
}

func (c *connection) repeatRequest(remainingRequestCount int) {
	c.run.AfterFunc(time.Second, func() {
		if c.isAwaiting && !c.isClosed && c.remainingRequestCount == remainingRequestCount {
			c.writeBytes([]byte{requestResponse}, nil)
			c.repeatRequest(remainingRequestCount)
		}
	})
}

func (c *connection) verifyResponse() {
	r := c.run
	r.responseCount++
	if !c.responder.IsValid() {
		c.responder, c.source = netip.AddrFrom4([4]byte(c.received)), netip.AddrFrom4([4]byte(c.received[4:]))
		// A UDP socket may continue the flow of an earlier one.
		if c.source != c.expectedSource && r.addressChangedAt < c.openedAt && !c.isUDP {
			r.recordViolation("%v has the source %v: expected %v", c, c.source, c.expectedSource)
		}
	}
	c.isAwaiting = false
	c.remainingRequestCount--
	c.timeout.Stop()
	r.AfterFunc(time.Duration(r.random.Int64N(int64(4*time.Second))), func() {
		switch {
		case c.isClosed:
		case c.remainingRequestCount > 0:
			c.sendRequest()
		default:
			c.endConnection()
		}
	})
}

// endConnection uses one of the ways in which programs end a connection.
func (c *connection) endConnection() {
	c.isEnding = true
	c.timeout.Reset(responseTimeout)
	if c.isUDP {
		c.closeSocket(c.Close)
		return
	}
	request := func(content byte) { c.writeBytes([]byte{content}, nil) }
	drawElement(c.run.network,
		func() { c.closeSocket(c.Close) },
		func() { c.closeSocket(c.resetConnection) },
		func() { request(requestResponse); _ = c.Shutdown(tcpip.ShutdownWrite) },
		func() { request(requestResponse); c.closeSocket(c.Close) },
		func() { request(requestResponse); c.closeSocket(c.resetConnection) },
		func() { request(requestClose) },
		func() { request(requestReset) },
		func() {
			// A guest that vanishes leaves its own entry until the idle timeout, so only the outside does.
			c.client.isMuted = c.isFromOutside
			c.closeSocket(c.resetConnection)
			c.client.isMuted = false
		},
	)()
}

func (c *connection) closeSocket(closeEndpoint func()) {
	c.isClosed = true
	c.timeout.Stop()
	closeEndpoint()
	c.run.AfterFunc(time.Second, func() {
		if c.wasEndedByChange() {
			c.run.endedByChange[netip.AddrPortFrom(c.server, c.sourcePort)] = true
		}
	})
	c.run.connections = slices.DeleteFunc(c.run.connections, func(other *connection) bool { return other == c })
}

func (c *connection) failConnection(symptom string) {
	if !c.isEnding && !c.wasEndedByChange() {
		c.run.recordViolation("%v: %s", c, symptom)
	}
	c.closeSocket(c.resetConnection)
}

// wasEndedByChange reports whether a TCP connection has lost its backend or its public address. Other flows must continue.
func (c *connection) wasEndedByChange() bool {
	switch {
	case c.isUDP:
		return false
	case c.server == outsideAddress:
		return c.source != natAddress && c.run.client.removedAt >= c.openedAt
	}
	return (c.server == internalBalancerAddress || c.server == publicBalancerAddress) && slices.ContainsFunc(c.run.backends, func(p *port) bool {
		return p.removedAt >= c.openedAt && (p.Address == c.responder || !c.responder.IsValid())
	})
}

func (c *connection) String() string {
	return fmt.Sprintf("the connection (UDP %t) from %v:%d to %v, opened at %v and answered by %v", c.isUDP, c.client.address, c.sourcePort,
		c.server, c.openedAt, c.responder)
}
