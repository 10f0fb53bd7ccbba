package link_test

import (
	"context"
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

type membershipSink struct {
	linktest.NopSink
	hasMembership atomic.Bool
}

func (s *membershipSink) ApplyStatus(status model.FeedStatus) {
	if status.Membership != nil {
		s.hasMembership.Store(true)
	}
}

func TestHubWhoseUpdatesHaveStalledSendsNoMembership(t *testing.T) {
	authority := authtest.NewAuthority(t)
	controller := linktest.StartController(t, authority, 2, feed.SourceConfig{CaptureShard: captureEmptyShard})
	controller.Stop()
	listener := openListener(t)
	controller.Address = listener.Addr().String()
	var stall sync.Mutex
	hub := link.NewHub(link.HubConfig{
		Credentials: authtest.IssueCredentials(t, authority, auth.RoleController, "controller"),
		Source:      controller.Source,
		ListControllers: func() []string {
			stall.Lock()
			defer stall.Unlock()
			return []string{controller.Address}
		},
	})
	linktest.StartTask(t, func(ctx context.Context) { assert.NoError(t, hub.Run(ctx, listener)) })
	startGateway := func(name string) (hasMembership func() bool) {
		var sink membershipSink
		config := controller.NewGatewayConfig(t, name, &sink)
		linktest.StartTask(t, link.NewClient(config).Run)
		require.NoError(t, config.Subscriber.WaitUntilReady(t.Context()))
		return sink.hasMembership.Load
	}
	require.Eventually(t, startGateway("gateway-1"), testTimeout, time.Millisecond)

	stall.Lock()
	resume := sync.OnceFunc(stall.Unlock)
	defer resume()
	time.Sleep(1500 * time.Millisecond)
	hasMembership := startGateway("gateway-2")
	require.Never(t, hasMembership, 500*time.Millisecond, time.Millisecond)
	resume()
	require.Eventually(t, hasMembership, testTimeout, time.Millisecond)
}
