// Package controller is the controller role. It serves the public API over the
// replicated state machines of package machine, and serves their changes to
// frontends and gateways.
package controller

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"path/filepath"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sync/errgroup"

	"fathom.example/fathom/internal/base/daemon"
	"fathom.example/fathom/internal/base/notify"
	"fathom.example/fathom/internal/controller/audit"
	"fathom.example/fathom/internal/controller/bootstrap"
	"fathom.example/fathom/internal/controller/fleet"
	"fathom.example/fathom/internal/controller/pki"
	"fathom.example/fathom/internal/controller/raftnode"
	"fathom.example/fathom/internal/controller/server"
	"fathom.example/fathom/internal/controller/shards"
	"fathom.example/fathom/internal/controller/waits"
	"fathom.example/fathom/internal/model/feature"
	"fathom.example/fathom/internal/network/auth"
	"fathom.example/fathom/internal/network/wire"
	"fathom.example/fathom/internal/replication/feed"
	"fathom.example/fathom/internal/replication/link"
	"fathom.example/fathom/internal/replication/witness"
)

const startupPollInterval = 20 * time.Millisecond

// Config configures a controller.
type Config struct {
	Credentials *auth.Credentials
	// Authority issues certificates.
	Authority     *auth.Authority
	Bootstrap     *bootstrap.File
	UsageMarker   bootstrap.UsageMarker
	DataDirectory string
	// APIAddress, PeerAddress and FeedAddress are each IP:PORT, listened on and advertised.
	APIAddress, PeerAddress, FeedAddress string
	Monitor                              *daemon.Monitor
	// Zone is the failure domain of this controller. It may be empty.
	Zone string
	// MaxReplicaMiB is that of server.Config.
	MaxReplicaMiB int
	// FS defaults to the operating system's file system.
	FS vfs.FS
}

// Run serves until ctx ends.
func Run(ctx context.Context, config Config) error {
	if clusterID := config.Credentials.Identity().ClusterID; clusterID != config.Bootstrap.ClusterID {
		return fmt.Errorf(
			"bootstrap file has cluster_id %q: the certificate belongs to %q", config.Bootstrap.ClusterID, clusterID,
		)
	}
	var listeners [3]net.Listener
	for index, address := range []string{config.APIAddress, config.PeerAddress, config.FeedAddress} {
		listener, err := wire.Listen(address)
		if err != nil {
			return err
		}
		defer listener.Close()
		listeners[index] = listener
	}
	apiListener := listeners[0]
	peerListener := listeners[1]
	feedListener := listeners[2]
	hasServed, err := config.UsageMarker.IsSet(config.Bootstrap.ClusterID)
	if err != nil {
		return err
	}
	metadata, err := json.Marshal(shards.Metadata{
		APIAddress:     config.APIAddress,
		FeedAddress:    config.FeedAddress,
		Zone:           config.Zone,
		FeatureVersion: feature.Latest,
		Release:        feature.GetRelease(),
	})
	if err != nil {
		return err
	}

	var hub *link.Hub
	shardSet := &shards.Set{Usage: config.Monitor.Usage, ListRunningServers: func() []string { return fleet.ListRunningServers(hub) }}
	source := feed.NewSource(shards.NewSourceConfig(shardSet))
	issuer := &pki.Issuer{Shards: shardSet, Authority: config.Authority, Credentials: config.Credentials}
	witnesses := &raftnode.WitnessConfig{
		Key:           config.Bootstrap.TokenKey,
		Store:         witness.OpenStore(config.Credentials),
		IsEnabled:     shardSet.SupportsWitnesses,
		ListWitnesses: func() []witness.Witness { return hub.ListWitnesses() },
	}
	node, err := shardSet.Open(raftnode.Config{
		Credentials:   config.Credentials,
		DataDirectory: config.DataDirectory,
		Metadata:      metadata,
		Zone:          config.Zone,
		Bootstrap:     config.Bootstrap.Bootstrap,
		HasServed:     hasServed,
		BeforeRemoval: issuer.RevokeMember,
		Witnesses:     witnesses,
		Servers:       fleet.NewServerConfig(config.Credentials.Trust(), func() []link.LinkedServer { return hub.ListLinkedServers() }),
		Listener:      peerListener,
		Registerer:    config.Monitor.Registry,
		FS:            config.FS,
	}, source)
	if err != nil {
		return err
	}
	auditStore, err := audit.Open(config.FS, filepath.Join(config.DataDirectory, "audit"))
	if err != nil {
		return err
	}
	// A replay of the log restores the entries that a failed Close loses.
	defer auditStore.Close()
	shardSet.Audit.SetLocalStore(auditStore)
	claims := waits.NewClaimTable()
	hub = link.NewHub(link.HubConfig{
		HandleSettlement: claims.ApplySettlement,
		HandleClearance:  claims.ApplyClearance,
		RenewCertificate: issuer.RenewCertificate,
		Credentials:      config.Credentials,
		Source:           source,
		ListControllers:  func() []string { return shards.ListFeedAddresses(node.Members()) },

		ListOtherControllerAddresses: func() []string { return shards.ListAPIAndPeerAddresses(node.Members()) },
	})
	api := server.New(server.Config{
		Claims:        claims,
		Credentials:   config.Credentials,
		Issuer:        issuer,
		TokenKey:      config.Bootstrap.TokenKey,
		Shards:        shardSet,
		Hub:           hub,
		Hops:          config.Monitor.Hops,
		Registerer:    config.Monitor.Registry,
		MaxReplicaMiB: config.MaxReplicaMiB,

		InitialUnderlayMTU: config.Bootstrap.UnderlayMTU,
	})
	config.Monitor.SetReadinessCheck(shardSet.CheckController)

	group, ctx := errgroup.WithContext(ctx)
	// The node stops after the API, so that the writes in progress get their results.
	nodeContext, stopNode := context.WithCancel(context.WithoutCancel(ctx))
	group.Go(func() error { return node.Run(nodeContext) })
	group.Go(func() error { return auditStore.Run(ctx) })
	group.Go(func() error { return shards.RepairBindings(ctx, shardSet) })
	group.Go(func() error { return recordFeatureVersion(ctx, config.Credentials, shardSet) })
	group.Go(func() error { return hub.Run(ctx, feedListener) })
	group.Go(func() error {
		fleet.ServerListKeeper{Shards: shardSet, Members: fleet.NewQuerier(hub, node)}.Run(ctx)
		return nil
	})
	group.Go(func() error {
		defer stopNode()
		return api.Run(ctx, apiListener)
	})
	if !hasServed {
		group.Go(func() error { return setUsageMarker(ctx, config, shardSet) })
	}
	if err := group.Wait(); !errors.Is(err, context.Canceled) {
		return err
	}
	return nil
}

// setUsageMarker sets the marker once every shard is serving. It fails only if ctx ends first.
func setUsageMarker(ctx context.Context, config Config, shardSet *shards.Set) error {
	for shardSet.CheckAllServing() != nil {
		if err := notify.Sleep(ctx, startupPollInterval); err != nil {
			return err
		}
	}
	if err := config.UsageMarker.Set(config.Bootstrap.ClusterID); err != nil {
		slog.Warn("cannot mark the bootstrap file as used; "+
			"if all controllers lose their data directories, they will form an empty cluster", "error", err)
	}
	return nil
}
