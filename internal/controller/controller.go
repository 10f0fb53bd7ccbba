// Package controller is the controller role. It serves the public API over the
// replicated state machines of package machine, and serves their changes to
// frontends and gateways.
package controller

import (
	"context"
	"crypto/rand"
	"encoding/json"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sync/errgroup"

	commandv1 "fathom.example/fathom/api/fathom/command/v1"
	"fathom.example/fathom/internal/base/daemon"
	"fathom.example/fathom/internal/base/notify"
	"fathom.example/fathom/internal/controller/admission"
	"fathom.example/fathom/internal/controller/bootstrap"
	"fathom.example/fathom/internal/controller/catalog"
	"fathom.example/fathom/internal/controller/machine"
	"fathom.example/fathom/internal/controller/raftnode"
	"fathom.example/fathom/internal/model"
	"fathom.example/fathom/internal/model/feature"
	"fathom.example/fathom/internal/network/auth"
	"fathom.example/fathom/internal/network/wire"
	"fathom.example/fathom/internal/replication/feed"
	"fathom.example/fathom/internal/replication/link"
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
	// FS defaults to the operating system's file system.
	FS vfs.FS
}

// memberMetadata is the encoding of raftnode.Member.Metadata.
type memberMetadata struct {
	// FeatureVersion is the highest version that the build supports; 0 stands for feature.Version1.
	FeatureVersion feature.Version `json:"feature_version"`
	APIAddress     string          `json:"api_address"`
	FeedAddress    string          `json:"feed_address"`
	Zone           string          `json:"zone,omitempty"`
}

// decodeMetadata returns empty addresses for a member that has not published its own yet.
func decodeMetadata(controller raftnode.Member) (metadata memberMetadata) {
	_ = json.Unmarshal(controller.Metadata, &metadata)
	return metadata
}

// server is one running controller. It implements the handlers of all API services.
type server struct {
	config  Config
	node    *raftnode.Node
	source  *feed.Source
	hub     *link.Hub
	metrics *metrics
	// hasServed is the state of config.UsageMarker at start.
	hasServed bool

	system *machine.System
	// tenantShards is indexed by shard index; element 0 is nil.
	tenantShards []*tenantShard

	rateLimiter     admission.RateLimiter
	loadShedder     admission.LoadShedder
	callLimiter     admission.ConcurrencyLimiter
	requestBudget   requestBudget
	leaders         leaderList
	hasQueuedWrites notify.Signal
}

// tenantShard is a tenant shard's state and the writes that wait to enter its log.
type tenantShard struct {
	*machine.Tenants
	index    int
	proposer *proposer
}

// Run serves until ctx ends.
func Run(ctx context.Context, config Config) error {
	if clusterID := config.Credentials.Identity().ClusterID; clusterID != config.Bootstrap.ClusterID {
		return fmt.Errorf("bootstrap file has cluster_id %q: the certificate belongs to %q", config.Bootstrap.ClusterID, clusterID)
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
	apiListener, peerListener, feedListener := listeners[0], listeners[1], listeners[2]
	s, err := newServer(config, peerListener)
	if err != nil {
		return err
	}
	config.Monitor.SetReadinessCheck(s.checkReadiness)

	group, ctx := errgroup.WithContext(ctx)
	group.Go(func() error { return s.node.Run(ctx) })
	group.Go(func() error { return s.source.Serve(ctx, feedListener) })
	group.Go(func() error { return s.serveAPI(ctx, apiListener) })
	group.Go(func() error {
		return s.hub.Run(ctx, link.HubConfig{GetHead: s.source.GetHead, SetStatus: s.source.SetStatus, ListControllers: s.listFeedAddresses})
	})
	tasks := []func(context.Context){s.createInitialPacketKey, s.setUsageMarker, s.raiseFeatureVersion, s.watchLeaders, s.watchReplicaLag, s.pruneDepartures, s.runProposers}
	for _, task := range tasks {
		group.Go(func() error {
			task(ctx)
			return nil
		})
	}
	if err := group.Wait(); !errors.Is(err, context.Canceled) {
		return err
	}
	return nil
}

func newServer(config Config, peerListener net.Listener) (*server, error) {
	shardCount := config.Bootstrap.ShardCount
	s := &server{config: config, hub: link.NewHub(), tenantShards: make([]*tenantShard, shardCount)}
	s.source = feed.NewSource(feed.SourceConfig{
		Credentials:  config.Credentials,
		CaptureShard: s.captureShard,
		GetStaleness: s.getClusterStaleness,
		CheckServing: s.checkAllServing,
		ReadBarrier:  s.waitForAllShards,
		HandleLink:   s.hub.HandleLink,
	})
	s.system = machine.NewSystem(shardCount, s.source)
	machines := []raftnode.StateMachine{s.system}
	for index := 1; index < shardCount; index++ {
		tenants := machine.NewTenants(index, shardCount, s.source)
		tenants.OnRemoteWrite = func(tenant string, writesPerSecond, operationCount int) {
			// A replica that catches up applies old writes faster than they were made.
			if s.getStaleness(index) <= maxStaleness {
				s.rateLimiter.CountRemoteWrite(tenant, writesPerSecond, operationCount, time.Now())
			}
		}
		machines = append(machines, tenants)
		s.tenantShards[index] = &tenantShard{Tenants: tenants, index: index, proposer: newProposer(
			func(command []byte, done func(raftnode.Result, error)) { s.node.ProposeAsync(index, command, done) },
			func() error { return s.checkQuorumContact(index) },
			&s.hasQueuedWrites,
		)}
	}
	metadata, err := json.Marshal(memberMetadata{
		APIAddress: config.APIAddress, FeedAddress: config.FeedAddress, Zone: config.Zone, FeatureVersion: feature.Latest,
	})
	if err != nil {
		return nil, err
	}
	if s.hasServed, err = config.UsageMarker.IsSet(config.Bootstrap.ClusterID); err != nil {
		return nil, err
	}
	s.node, err = raftnode.New(raftnode.Config{
		Credentials: config.Credentials, DataDirectory: config.DataDirectory, Metadata: metadata,
		Bootstrap: config.Bootstrap.Bootstrap, HasServed: s.hasServed, Listener: peerListener,
		StateMachines: machines, Registerer: config.Monitor.Registry, FS: config.FS,
	})
	if err != nil {
		return nil, err
	}
	s.metrics = newMetrics(config.Monitor.Registry, s)
	return s, nil
}

func (s *server) captureShard(shardIndex int) (feed.ShardSnapshot, error) {
	if shardIndex == model.SystemShard {
		return s.system.CaptureReplica(), nil
	}
	return s.tenantShards[shardIndex].CaptureReplica(), nil
}

func (s *server) listFeedAddresses() (addresses []string) {
	for _, controller := range s.node.Members() {
		if address := decodeMetadata(controller).FeedAddress; address != "" {
			addresses = append(addresses, address)
		}
	}
	return addresses
}

// checkReadiness returns nil if this controller can save writes to every shard.
func (s *server) checkReadiness() error {
	for shardIndex := range s.tenantShards {
		if err := s.checkQuorumContact(shardIndex); err != nil {
			return err
		}
	}
	if !s.hasPacketKey() {
		return errors.New("the cluster has no packet key yet")
	}
	return nil
}

func (s *server) hasPacketKey() (hasKey bool) {
	s.system.Read(func(state machine.SystemState) { hasKey = len(state.Registry.Replica().PacketKeys().GetKeys()) > 0 })
	return hasKey
}

// createInitialPacketKey gives a new cluster its key and its feature version.
// Every controller may propose a key; the first in the log wins.
func (s *server) createInitialPacketKey(ctx context.Context) {
	for notify.Sleep(ctx, startupPollInterval) == nil {
		if s.checkQuorumContact(model.SystemShard) != nil {
			continue
		}
		if s.hasPacketKey() {
			return
		}
		// A failure is retried by the loop.
		_, _ = s.propose(ctx, model.SystemShard, mustMarshal(&commandv1.SystemCommand{
			FeatureVersion: uint32(feature.Latest),
			Kind:           &commandv1.SystemCommand_InitialPacketKey{InitialPacketKey: newPacketKeySecret()},
		}))
	}
}

// setUsageMarker sets the marker once every shard is serving.
func (s *server) setUsageMarker(ctx context.Context) {
	for !s.hasServed && notify.Sleep(ctx, startupPollInterval) == nil {
		if s.checkAllServing() != nil {
			continue
		}
		if err := s.config.UsageMarker.Set(s.config.Bootstrap.ClusterID); err != nil {
			slog.Warn("cannot mark the bootstrap file as used; if all controllers lose their data directories, they will form an empty cluster", "error", err)
		}
		return
	}
}

func newPacketKeySecret() []byte {
	secret := make([]byte, catalog.PacketKeyLength)
	rand.Read(secret)
	return secret
}
