package admin

import (
	"net"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"fathom.example/fathom/internal/controller/apitest"
	"fathom.example/fathom/internal/controller/fleet"
	"fathom.example/fathom/internal/controller/raftnode"
	"fathom.example/fathom/internal/controller/shards"
	"fathom.example/fathom/internal/network/auth"
	"fathom.example/fathom/internal/network/auth/authtest"
	"fathom.example/fathom/internal/replication/feed"
	"fathom.example/fathom/internal/replication/link"
	"fathom.example/fathom/internal/replication/link/linktest"
)

func TestFinalizationWaitsForAKnownServerThatIsDown(t *testing.T) {
	authority := authtest.NewAuthority(t)
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer listener.Close()
	stopped := link.LinkedServer{
		Identity:    auth.Identity{Role: auth.RoleGateway, Name: "gateway-2"},
		Certificate: auth.PeerCertificate{ExpireTime: time.Now().Add(-time.Hour)}, // It may have been renewed.
		IsStopped:   true,
	}
	member := raftnode.Member{Name: "controller-1", PeerAddress: listener.Addr().String()}
	set := &shards.Set{}
	_, err = set.Open(raftnode.Config{
		Credentials:   authtest.IssueCredentials(t, authority, auth.RoleController, member.Name),
		DataDirectory: t.TempDir(),
		Bootstrap:     raftnode.Bootstrap{ClusterID: authority.ClusterID(), ShardCount: 2, Members: []raftnode.Member{member}},
		Listener:      listener,
		Servers:       fleet.NewServerConfig(authority.Trust, func() []link.LinkedServer { return []link.LinkedServer{stopped} }),
	}, feed.NewSource(feed.SourceConfig{}))
	require.NoError(t, err)
	hub := linktest.StartController(t, authority, 2, feed.SourceConfig{}).Hub
	require.Eventually(t, hub.IsWarm, apitest.Timeout, time.Millisecond)

	upgrader := &featureUpgrader{shards: set, members: fleet.NewQuerier(hub, set.Node)}
	require.ErrorContains(t, upgrader.checkProcesses(t.Context()), "gateway gateway-2 is down")
}
