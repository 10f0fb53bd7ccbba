package gatewaytest

import (
	"context"
	"net"
	"time"

	"fathom.example/fathom/internal/model"
	"fathom.example/fathom/internal/network/auth"
	"fathom.example/fathom/internal/network/wire"
	"fathom.example/fathom/internal/replication/feed"
	"fathom.example/fathom/internal/replication/link"
)

// Controller serves a Network as the feed, and accepts member links, on a loopback port.
type Controller struct {
	*link.Hub
	Authority *auth.Authority
	network   *Network
	listener  net.Listener
}

// NewController returns a controller that starts with Run. It publishes every later change of network.
func NewController(network *Network) (*Controller, error) {
	authority, err := auth.NewAuthority()
	if err != nil {
		return nil, err
	}
	credentials, err := authority.IssueCredentials(auth.RoleController, "controller-1")
	if err != nil {
		return nil, err
	}
	controller := &Controller{Authority: authority, network: network}
	if controller.listener, err = wire.Listen("127.0.0.1:0"); err != nil {
		return nil, err
	}
	network.Lock()
	defer network.Unlock()
	network.source = feed.NewSource(feed.SourceConfig{
		CaptureShard: controller.captureShard,
		GetStaleness: func(int) time.Duration { return 0 },
	})
	controller.Hub = link.NewHub(link.HubConfig{
		Credentials: credentials, Source: network.source, ListControllers: controller.ListAddresses,
	})
	for shard, index := range network.State.Positions.Indexes {
		network.source.Reset(shard, len(network.State.Shards), 0, index)
	}
	return controller, nil
}

// ListAddresses returns the feed address.
func (c *Controller) ListAddresses() []string { return []string{c.listener.Addr().String()} }

// Run serves until ctx ends.
func (c *Controller) Run(ctx context.Context) error {
	return c.Hub.Run(ctx, c.listener)
}

func (c *Controller) captureShard(shard int) (feed.ShardSnapshot, error) {
	c.network.RLock()
	defer c.network.RUnlock()
	state := c.network.State
	snapshot := feed.ShardSnapshot{
		Index:         state.Positions.Indexes[shard],
		RegistryIndex: state.Positions.Indexes[model.SystemShard],
	}
	if shard == model.SystemShard {
		snapshot.Encode = feed.NewChunkEncoder(state.Registry.Capture().Chunks())
	} else {
		snapshot.Encode = feed.NewChunkEncoder(state.Shards[shard].Capture().Chunks())
	}
	return snapshot, nil
}
