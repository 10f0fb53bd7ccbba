// Package linktest runs the controller's end of links for tests.
package linktest

import (
	"context"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	feedv1 "fathom.example/fathom/api/fathom/feed/v1"
	"fathom.example/fathom/internal/model"
	"fathom.example/fathom/internal/network/auth"
	"fathom.example/fathom/internal/network/auth/authtest"
	"fathom.example/fathom/internal/network/wire"
	"fathom.example/fathom/internal/replication/feed"
	"fathom.example/fathom/internal/replication/link"
)

// StartTask runs task until the test ends or stop is called.
func StartTask(t testing.TB, task func(context.Context)) (stop func()) {
	ctx, cancel := context.WithCancel(t.Context())
	var running sync.WaitGroup
	running.Go(func() { task(ctx) })
	stop = func() {
		cancel()
		running.Wait()
	}
	t.Cleanup(stop)
	return stop
}

// Controller is a running hub with its source.
type Controller struct {
	*link.Hub
	Source    *feed.Source
	Address   string
	Stop      func()
	authority *auth.Authority
}

// StartController serves shardCount shards at index 0 on a loopback port.
// Unless config says otherwise, they are always current and every barrier succeeds.
func StartController(t testing.TB, authority *auth.Authority, shardCount int, config feed.SourceConfig) *Controller {
	if config.GetStaleness == nil {
		config.GetStaleness = func(int) time.Duration { return 0 }
	}
	if config.ReadBarrier == nil {
		config.ReadBarrier = func(context.Context, int) error { return nil }
	}
	listener, err := wire.Listen("127.0.0.1:0")
	require.NoError(t, err)
	c := &Controller{Source: feed.NewSource(config), Address: listener.Addr().String(), authority: authority}
	for shard := range shardCount {
		c.Source.Reset(shard, shardCount, 0, 0)
	}
	c.Hub = link.NewHub(link.HubConfig{
		Credentials:     authtest.IssueCredentials(t, authority, auth.RoleController, "controller"),
		Source:          c.Source,
		ListControllers: func() []string { return []string{c.Address} },
	})
	c.Stop = StartTask(t, func(ctx context.Context) { assert.NoError(t, c.Run(ctx, listener)) })
	return c
}

// NewGatewayConfig returns the configuration of a ready gateway that passes the feed to sink.
func (c *Controller) NewGatewayConfig(t testing.TB, name string, sink feed.Sink) link.ClientConfig {
	return link.ClientConfig{
		Credentials: authtest.IssueCredentials(t, c.authority, auth.RoleGateway, name),
		Controllers: []string{c.Address},
		Subscriber:  feed.NewSubscriber(feed.SubscriberConfig{Name: name, Sink: sink}),
		GetInfo:     func() *feedv1.MemberInfo { return &feedv1.MemberInfo{IsReady: true} },
	}
}

// NopSink is a feed.Sink that discards the feed. Embed it to handle only a part.
type NopSink struct{}

// StartSnapshot implements feed.Sink.
func (NopSink) StartSnapshot(int) {}

// AddChunk implements feed.Sink.
func (NopSink) AddChunk(int, []byte) {}

// InstallSnapshots implements feed.Sink.
func (NopSink) InstallSnapshots([]int, model.Positions, []*feed.Record) error { return nil }

// ApplyBatches implements feed.Sink.
func (NopSink) ApplyBatches(batches []*feedv1.Batch) (int, error) { return len(batches), nil }

// ApplyStatus implements feed.Sink.
func (NopSink) ApplyStatus(model.FeedStatus) {}
