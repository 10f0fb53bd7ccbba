package link_test

import (
	"net"
	"net/netip"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// stallingListener blocks the writes to stalledAddress while stall is locked.
type stallingListener struct {
	net.Listener
	stalledAddress netip.Addr
	stall          sync.RWMutex
}

func (l *stallingListener) Accept() (net.Conn, error) {
	conn, err := l.Listener.Accept()
	if err != nil || conn.RemoteAddr().(*net.TCPAddr).AddrPort().Addr() != l.stalledAddress {
		return conn, err
	}
	return stallingConn{Conn: conn, stall: &l.stall}, nil
}

type stallingConn struct {
	net.Conn
	stall *sync.RWMutex
}

func (c stallingConn) Write(buffer []byte) (int, error) {
	c.stall.RLock()
	defer c.stall.RUnlock()
	return c.Conn.Write(buffer)
}

func TestStalledControllerCostsNoLink(t *testing.T) {
	hubListener := &stallingListener{Listener: openListener(t), stalledAddress: netip.MustParseAddr("127.0.4.1")}
	topology := startTopology(t, hubListener)
	relayAddress := topology.startRelay("gateway-1", netip.Addr{}, openListener(t))
	client, _ := topology.startGateway("gateway-2", hubListener.stalledAddress, relayAddress)

	openedCount := client.CountOpenedLinks()
	hubListener.stall.Lock()
	time.Sleep(600 * time.Millisecond)
	hubListener.stall.Unlock()
	require.Equal(t, openedCount, client.CountOpenedLinks())
}
