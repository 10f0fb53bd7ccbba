package link_test

import (
	"net"
	"net/netip"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// stallingConn blocks its writes while stall is locked.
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
	var stall sync.RWMutex
	hubListener := openFaultyListener(t, func(conn net.Conn) net.Conn { return stallingConn{conn, &stall} })
	topology := startTopology(t, hubListener)
	relayAddress := topology.startRelay("gateway-1", netip.Addr{}, openListener(t))
	client, _ := topology.startGateway("gateway-2", hubListener.faultyAddress, relayAddress)

	openedCount := client.CountOpenedLinks()
	stall.Lock()
	time.Sleep(600 * time.Millisecond)
	stall.Unlock()
	require.Equal(t, openedCount, client.CountOpenedLinks())
}
