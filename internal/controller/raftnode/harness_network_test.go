package raftnode

import (
	"net"
	"net/netip"
	"sync"
	"sync/atomic"
	"time"
)

// link is one direction between two nodes.
type link struct{ source, destination netip.Addr }

// testNetwork injects faults at the accepting end of every connection. A blocked
// link holds its data and delivers it late, as TCP does after a partition.
type testNetwork struct {
	mutex        sync.Mutex
	blockedLinks map[link]bool
	isDown       map[netip.Addr]bool
	connections  map[*testConn]bool
}

func newTestNetwork() *testNetwork {
	return &testNetwork{blockedLinks: map[link]bool{}, isDown: map[netip.Addr]bool{}, connections: map[*testConn]bool{}}
}

// block stops the traffic from sources to destinations.
func (n *testNetwork) block(sources, destinations []*testNode) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	for _, source := range sources {
		for _, destination := range destinations {
			n.blockedLinks[link{source.address, destination.address}] = true
		}
	}
}

func (n *testNetwork) heal() {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	clear(n.blockedLinks)
}

// partition separates nodes from the rest of the cluster in both directions.
func (c *testCluster) partition(nodes ...*testNode) {
	c.network.block(nodes, c.getOtherNodes(nodes...))
	c.network.block(c.getOtherNodes(nodes...), nodes)
}

// setDown resets the connections of address, and refuses new ones while isDown.
func (n *testNetwork) setDown(address netip.Addr, isDown bool) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	n.isDown[address] = isDown
	for conn := range n.connections {
		if conn.inbound.source == address || conn.inbound.destination == address {
			conn.Close()
			delete(n.connections, conn)
		}
	}
}

func (n *testNetwork) isBlocked(direction link) bool {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	return n.blockedLinks[direction]
}

func (n *testNetwork) wrapListener(listener net.Listener, address netip.Addr) net.Listener {
	return &testListener{Listener: listener, network: n, address: address}
}

type testListener struct {
	net.Listener
	network *testNetwork
	address netip.Addr
}

func (l *testListener) Accept() (net.Conn, error) {
	socket, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	source := netip.MustParseAddrPort(socket.RemoteAddr().String()).Addr()
	conn := &testConn{Conn: socket, network: l.network, inbound: link{source, l.address}}
	l.network.mutex.Lock()
	defer l.network.mutex.Unlock()
	if l.network.isDown[source] || l.network.isDown[l.address] {
		conn.Close()
	} else {
		l.network.connections[conn] = true
	}
	return conn, nil
}

type testConn struct {
	net.Conn
	network  *testNetwork
	inbound  link
	isClosed atomic.Bool
}

func (c *testConn) waitUntilUnblocked(direction link) error {
	for c.network.isBlocked(direction) {
		if c.isClosed.Load() {
			return net.ErrClosed
		}
		time.Sleep(testPollInterval)
	}
	return nil
}

func (c *testConn) Read(buffer []byte) (int, error) {
	count, err := c.Conn.Read(buffer)
	if closeErr := c.waitUntilUnblocked(c.inbound); closeErr != nil {
		return 0, closeErr
	}
	return count, err
}

func (c *testConn) Write(data []byte) (int, error) {
	if err := c.waitUntilUnblocked(link{c.inbound.destination, c.inbound.source}); err != nil {
		return 0, err
	}
	return c.Conn.Write(data)
}

func (c *testConn) Close() error {
	c.isClosed.Store(true)
	return c.Conn.Close()
}
