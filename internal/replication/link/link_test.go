package link_test

import (
	"context"
	"errors"
	"net"
	"net/netip"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"fathom.example/fathom/internal/model"
	"fathom.example/fathom/internal/network/auth"
	"fathom.example/fathom/internal/network/auth/authtest"
	"fathom.example/fathom/internal/replication/feed"
	"fathom.example/fathom/internal/replication/link"
	"fathom.example/fathom/internal/replication/link/linktest"
)

const testTimeout = 30 * time.Second

func captureEmptyShard(int) (feed.ShardSnapshot, error) {
	return feed.ShardSnapshot{Encode: func(func([]byte) error) error { return nil }}, nil
}

func startEmptyController(t testing.TB) *linktest.Controller {
	return linktest.StartController(t, authtest.NewAuthority(t), 2, feed.SourceConfig{CaptureShard: captureEmptyShard})
}

func echoQuery(_ context.Context, query []byte) ([]byte, error) { return query, nil }

// requireWorkingLink checks the feed, a barrier, an acknowledgement and a query.
func requireWorkingLink(t *testing.T, hub *link.Hub, config link.ClientConfig, client *link.Client) {
	ctx, cancel := context.WithTimeout(t.Context(), testTimeout)
	defer cancel()
	require.NoError(t, config.Subscriber.WaitUntilReady(ctx))
	unreadShards, err := config.Subscriber.ReadBarrier(ctx)
	require.NoError(t, err)
	require.Empty(t, unreadShards)
	client.Acknowledge(model.Positions{Indexes: []uint64{0, 0}})
	_, err = hub.WaitForGateways(ctx, 1, 0, 0)
	require.NoError(t, err)
	answer, err := hub.Query(ctx, config.Credentials.Identity(), []byte("query"))
	require.NoError(t, err)
	require.Equal(t, "query", string(answer))
}

func TestLinkCarriesAcknowledgementsAndQueries(t *testing.T) {
	controller := startEmptyController(t)
	config := controller.NewGatewayConfig(t, "gateway-1", linktest.NopSink{})
	config.HandleQuery = echoQuery
	client := link.NewClient(config)
	stopClient := linktest.StartTask(t, client.Run)
	requireWorkingLink(t, controller.Hub, config, client)

	expired, cancel := context.WithCancel(t.Context())
	cancel()
	pendingNames, err := controller.WaitForGateways(expired, 1, 0, 9)
	require.Error(t, err)
	require.Equal(t, []string{"gateway-1"}, pendingNames)

	stopClient()
	require.Eventually(t, func() bool {
		_, err := controller.Query(t.Context(), config.Credentials.Identity(), nil)
		return errors.Is(err, link.ErrDisconnected)
	}, testTimeout, time.Millisecond)
	require.False(t, controller.HasResponsiveMember(auth.RoleGateway))
	require.Eventually(t, func() bool { return !controller.ListMembers(auth.RoleGateway)[0].IsResponsive() },
		testTimeout, time.Millisecond)
}

func TestCancellingManyQueriesKeepsTheLink(t *testing.T) {
	controller := startEmptyController(t)
	config := controller.NewGatewayConfig(t, "gateway-1", linktest.NopSink{})
	identity := config.Credentials.Identity()
	var runningCount atomic.Int64
	released := make(chan struct{})
	config.HandleQuery = func(ctx context.Context, query []byte) ([]byte, error) {
		runningCount.Add(1)
		defer runningCount.Add(-1)
		select {
		case <-ctx.Done():
		case <-released:
		}
		return query, ctx.Err()
	}
	waitForRunningCount := func(condition func(int64) bool) {
		require.Eventually(t, func() bool { return condition(runningCount.Load()) }, testTimeout, time.Millisecond)
	}
	linktest.StartTask(t, link.NewClient(config).Run)
	require.NoError(t, config.Subscriber.WaitUntilReady(t.Context()))

	// This query fails if the link is closed while the others are cancelled.
	var queries sync.WaitGroup
	queries.Go(func() {
		_, err := controller.Query(t.Context(), identity, nil)
		assert.NoError(t, err)
	})
	waitForRunningCount(func(count int64) bool { return count == 1 })
	ctx, cancel := context.WithCancel(t.Context())
	for range 16_384 {
		queries.Go(func() {
			_, err := controller.Query(ctx, identity, nil)
			assert.ErrorIs(t, err, context.Canceled)
		})
	}
	waitForRunningCount(func(count int64) bool { return count >= 4096 })
	cancel()
	waitForRunningCount(func(count int64) bool { return count == 1 })
	close(released)
	queries.Wait()
}

// filteringListener closes the connections from every address but one.
type filteringListener struct {
	net.Listener
	allowed netip.Addr
}

func (l filteringListener) Accept() (net.Conn, error) {
	for {
		conn, err := l.Listener.Accept()
		if err != nil || conn.RemoteAddr().(*net.TCPAddr).AddrPort().Addr() == l.allowed {
			return conn, err
		}
		conn.Close()
	}
}

func TestLinkIsTunneledThroughAChainOfMembers(t *testing.T) {
	address := netip.MustParseAddr("127.0.4.1")
	topology := startTopology(t, filteringListener{openListener(t), address})

	// Only the first gateway reaches the controller, and each further one reaches only its predecessor.
	var peers []string
	for _, name := range []string{"gateway-1", "gateway-2", "gateway-3"} {
		peers = []string{topology.startRelay(name, address, filteringListener{openListener(t), address.Next()}, peers...)}
		address = address.Next()
	}
}
