package guest

import (
	"bufio"
	"fmt"
	"io"
	"maps"
	"net"
	"net/http"
	"net/netip"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"github.com/stretchr/testify/require"
)

const (
	healthPort = 8080
	// sampleCount connections miss one of four backends with a probability of 10^-7.
	sampleCount = 60
	// attemptTimeout ends an attempt that a test repeats.
	attemptTimeout = 500 * time.Millisecond
)

var balancerIPv4, balancerIPv6 = netip.MustParseAddr("10.0.0.100"), netip.MustParseAddr("fd00::100")

// backend is a guest with the tag web. At echoPort, it sends its name and repeats the bytes of a TCP connection, and answers
// each UDP datagram with its name. At healthPort, it serves HTTP.
type backend struct {
	*guest
	healthListener net.Listener
	httpStatus     atomic.Int64
	// receivedBytes counts those of all TCP connections.
	receivedBytes atomic.Int64
}

func (h *host) startBackend(number int) *backend {
	b := h.startGuest(number).startServers()
	b.setTags("web")
	return b
}

func (g *guest) setTags(tags string) {
	g.host.cluster.runFathom("port update %s --tenant acme --tag %s --wait", g.name, tags)
}

func (g *guest) startServers() *backend {
	b := &backend{guest: g}
	b.httpStatus.Store(http.StatusOK)
	b.startHealthServer()
	listener := openIn(g.namespace, func() (net.Listener, error) { return net.Listen("tcp", fmt.Sprint(":", echoPort)) })
	go func() {
		for connection, err := listener.Accept(); err == nil; connection, err = listener.Accept() {
			go func() {
				defer connection.Close()
				fmt.Fprintln(connection, g.name)
				_, _ = io.Copy(connection, io.TeeReader(connection, b)) // The client detects a failure.
			}()
		}
	}()
	socket := openIn(g.namespace, func() (net.PacketConn, error) { return net.ListenPacket("udp", fmt.Sprint(":", echoPort)) })
	go func() {
		buffer := make([]byte, 1<<16)
		for _, source, err := socket.ReadFrom(buffer); err == nil; _, source, err = socket.ReadFrom(buffer) {
			_, _ = socket.WriteTo([]byte(g.name), source)
		}
	}()
	return b
}

// Write implements io.Writer, and counts data.
func (b *backend) Write(data []byte) (int, error) {
	b.receivedBytes.Add(int64(len(data)))
	return len(data), nil
}

func (b *backend) startHealthServer() {
	listener := openIn(b.namespace, func() (net.Listener, error) { return net.Listen("tcp", fmt.Sprint(":", healthPort)) })
	b.healthListener = listener
	go func() {
		_ = http.Serve(listener, http.HandlerFunc(func(response http.ResponseWriter, _ *http.Request) { // It ends with the listener.
			response.WriteHeader(int(b.httpStatus.Load()))
		}))
	}()
}

// dropAllPackets makes the guest act like one that hangs.
func (b *backend) dropAllPackets() {
	b.run("nft 'table inet hang { chain input { type filter hook input priority 0; policy drop; }; }'")
}

func (c *cluster) createBalancer(name string, address netip.Addr, flags string) {
	c.runFathom("load-balancer create %s --tenant acme --address %s --backend-tag web %s --wait", name, address, flags)
}

// waitForHealth returns when "HEALTH: REASON" of each backend matches expected.
func (c *cluster) waitForHealth(balancerName, expected string, backends ...*backend) {
	c.t.Helper()
	waitUntil(c.t, "the backends are "+expected, func() bool {
		descriptions := map[any]string{}
		for _, listed := range c.runFathom("load-balancer get %s --tenant acme", balancerName)["backends"].([]any) {
			fields := listed.(map[string]any)
			descriptions[fields["port"]] = fmt.Sprint(fields["health"], ": ", fields["reason"])
		}
		return !slices.ContainsFunc(backends, func(b *backend) bool { return !strings.HasPrefix(descriptions[b.name], expected) })
	})
}

// backendConnection is a TCP connection to a backend.
type backendConnection struct {
	*echoConnection
	backendName string
}

func (n namespace) dialBackend(dialer net.Dialer, address netip.Addr) (*backendConnection, error) {
	connection := &echoConnection{t: n.t}
	if err := n.runOnThread(func() (err error) {
		connection.Conn, err = dialer.Dial("tcp", netip.AddrPortFrom(address, echoPort).String())
		return err
	}); err != nil {
		return nil, err
	}
	n.t.Cleanup(func() { connection.Close() })
	require.NoError(n.t, connection.SetDeadline(time.Now().Add(dialer.Timeout)))
	line, err := bufio.NewReader(connection).ReadString('\n')
	return &backendConnection{connection, strings.TrimSpace(line)}, err
}

func (n namespace) openConnections(address netip.Addr, count int) (connections []*backendConnection) {
	n.t.Helper()
	for range count {
		connection, err := n.dialBackend(net.Dialer{Timeout: waitTimeout}, address)
		require.NoError(n.t, err)
		connections = append(connections, connection)
	}
	return connections
}

func listBackendNames(connections []*backendConnection) []string {
	names := map[string]bool{}
	for _, connection := range connections {
		names[connection.backendName] = true
	}
	return slices.Sorted(maps.Keys(names))
}

func listNames(backends ...*backend) (names []string) {
	for _, b := range backends {
		names = append(names, b.name)
	}
	return slices.Sorted(slices.Values(names))
}

// waitForBackends returns when sampleCount consecutive connections succeed, and reach exactly the expected backends.
func (n namespace) waitForBackends(address netip.Addr, expected ...*backend) {
	n.t.Helper()
	expectedNames := listNames(expected...)
	waitUntil(n.t, fmt.Sprint("connections to ", address, " reach ", expectedNames), func() bool {
		var connections []*backendConnection
		for range sampleCount {
			connection, err := n.dialBackend(net.Dialer{Timeout: attemptTimeout}, address)
			if connection != nil {
				connection.Close()
			}
			if err != nil || !slices.Contains(expectedNames, connection.backendName) {
				return false
			}
			connections = append(connections, connection)
		}
		return slices.Equal(expectedNames, listBackendNames(connections))
	})
}

// udpFlow sends 1.2 MB/s from one source port without a pause.
type udpFlow struct {
	namespace
	// backendName is that of the last answer.
	backendName atomic.Value
}

func (n namespace) startUDPFlow(address netip.Addr) *udpFlow {
	flow := &udpFlow{namespace: n}
	socket := openIn(n, func() (net.Conn, error) { return net.Dial("udp", netip.AddrPortFrom(address, echoPort).String()) })
	go func() {
		for datagram := make([]byte, 1200); n.t.Context().Err() == nil; time.Sleep(time.Millisecond) {
			_, _ = socket.Write(datagram) // The test detects a lack of answers.
		}
	}()
	go func() {
		for buffer := make([]byte, 64); n.t.Context().Err() == nil; {
			if length, err := socket.Read(buffer); err == nil {
				flow.backendName.Store(string(buffer[:length]))
			}
		}
	}()
	return flow
}

// waitForBackend returns the first of candidates that answers, and the others.
func (f *udpFlow) waitForBackend(candidates []*backend) (selected *backend, others []*backend) {
	f.t.Helper()
	index := -1
	waitUntil(f.t, fmt.Sprint("the UDP flow reaches one of ", listNames(candidates...)), func() bool {
		index = slices.IndexFunc(candidates, func(b *backend) bool { return b.name == f.backendName.Load() })
		return index >= 0
	})
	return candidates[index], slices.Delete(slices.Clone(candidates), index, index+1)
}
