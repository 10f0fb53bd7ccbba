package link_test

import (
	"context"
	"net"
	"net/netip"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"fathom.example/fathom/internal/network/auth"
	"fathom.example/fathom/internal/network/auth/authtest"
	"fathom.example/fathom/internal/network/wire"
	"fathom.example/fathom/internal/replication/feed"
	"fathom.example/fathom/internal/replication/link"
	"fathom.example/fathom/internal/replication/link/linktest"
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
	openListener := func() net.Listener {
		listener, err := wire.Listen("127.0.0.1:0")
		require.NoError(t, err)
		return listener
	}
	authority := authtest.NewAuthority(t)
	template := linktest.StartController(t, authority, 2, feed.SourceConfig{CaptureShard: captureEmptyShard})
	template.Stop()
	hubListener := &stallingListener{Listener: openListener(), stalledAddress: netip.MustParseAddr("127.0.4.1")}
	controllers := []string{hubListener.Addr().String()}
	hub := link.NewHub(link.HubConfig{
		Credentials:     authtest.IssueCredentials(t, authority, auth.RoleController, "controller"),
		Source:          template.Source,
		ListControllers: func() []string { return controllers },
	})
	linktest.StartTask(t, func(ctx context.Context) { assert.NoError(t, hub.Run(ctx, hubListener)) })
	relayListener := openListener()
	startGateway := func(name string, localAddress netip.Addr, peers ...string) *link.Client {
		config := template.NewGatewayConfig(t, name, linktest.NopSink{})
		config.Controllers = controllers
		config.Peers = peers
		config.LocalAddress = localAddress
		config.HandleQuery = echoQuery
		client := link.NewClient(config)
		linktest.StartTask(t, client.Run)
		requireWorkingLink(t, hub, config, client)
		return client
	}
	relay := startGateway("gateway-1", netip.Addr{})
	linktest.StartTask(t, func(ctx context.Context) {
		assert.NoError(t, relay.ServePeers(ctx, relayListener, feed.NewSource(feed.SourceConfig{})))
	})
	client := startGateway("gateway-2", hubListener.stalledAddress, relayListener.Addr().String())

	openedCount := client.CountOpenedLinks()
	hubListener.stall.Lock()
	time.Sleep(600 * time.Millisecond)
	hubListener.stall.Unlock()
	require.Equal(t, openedCount, client.CountOpenedLinks())
}
