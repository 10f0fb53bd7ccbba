package link_test

import (
	"context"
	"net"
	"net/netip"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"fathom.example/fathom/internal/network/auth"
	"fathom.example/fathom/internal/network/auth/authtest"
	"fathom.example/fathom/internal/network/wire"
	"fathom.example/fathom/internal/replication/feed"
	"fathom.example/fathom/internal/replication/link"
	"fathom.example/fathom/internal/replication/link/linktest"
)

func openListener(t *testing.T) net.Listener {
	listener, err := wire.Listen("127.0.0.1:0")
	require.NoError(t, err)
	return listener
}

// testTopology is a hub on a listener that a test controls, and the gateways that link to it.
type testTopology struct {
	t           *testing.T
	hub         *link.Hub
	template    *linktest.Controller
	controllers []string
}

func startTopology(t *testing.T, hubListener net.Listener) *testTopology {
	authority := authtest.NewAuthority(t)
	template := linktest.StartController(t, authority, 2, feed.SourceConfig{CaptureShard: captureEmptyShard})
	template.Stop()
	controllers := []string{hubListener.Addr().String()}
	hub := link.NewHub(link.HubConfig{
		Credentials:     authtest.IssueCredentials(t, authority, auth.RoleController, "controller"),
		Source:          template.Source,
		ListControllers: func() []string { return controllers },
	})
	linktest.StartTask(t, func(ctx context.Context) { assert.NoError(t, hub.Run(ctx, hubListener)) })
	return &testTopology{t, hub, template, controllers}
}

// startGateway returns once the gateway's link works.
func (o *testTopology) startGateway(name string, localAddress netip.Addr, peers ...string) (*link.Client, link.ClientConfig) {
	config := o.template.NewGatewayConfig(o.t, name, linktest.NopSink{})
	config.Controllers = o.controllers
	config.Peers = peers
	config.LocalAddress = localAddress
	config.HandleQuery = echoQuery
	client := link.NewClient(config)
	linktest.StartTask(o.t, client.Run)
	requireWorkingLink(o.t, o.hub, config, client)
	return client, config
}

// startRelay starts a gateway that serves its peers on listener, and returns the address of that.
func (o *testTopology) startRelay(name string, localAddress netip.Addr, listener net.Listener, peers ...string) string {
	client, _ := o.startGateway(name, localAddress, peers...)
	linktest.StartTask(o.t, func(ctx context.Context) {
		assert.NoError(o.t, client.ServePeers(ctx, listener, feed.NewSource(feed.SourceConfig{})))
	})
	return listener.Addr().String()
}
