package raftnode

import (
	"cmp"
	"context"
	"log/slog"
	"net"
	"net/netip"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/prometheus/client_golang/prometheus"

	"fathom.example/fathom/internal/network/auth"
)

// Limits.
const (
	MaxShardCount  = 256
	MaxMemberCount = 64
	// MaxCommandSize and MaxMetadataSize are in bytes.
	MaxCommandSize  = 8 << 20
	MaxMetadataSize = 4 << 10
	// MaxPendingProposalCount and MaxPendingProposalBytes bound the unfinished
	// proposals of one shard on one node.
	MaxPendingProposalCount = 8192
	MaxPendingProposalBytes = 32 << 20
)

// Defaults of Config. See journal/decisions/raft-elections.md and journal/decisions/raft-storage.md.
const (
	DefaultElectionTimeout   = 400 * time.Millisecond
	DefaultSnapshotThreshold = 16 << 20
	// maxTotalLogSize lowers the default SnapshotThreshold of a cluster with many shards.
	maxTotalLogSize = 144 << 20
)

// DefaultReplicaCount is the default of Bootstrap.ReplicaCount. It survives the loss of two members.
const DefaultReplicaCount = 5

// systemShard holds the membership.
const systemShard = 0

const minElectionTimeout = 20 * time.Millisecond

// Member is one node of the cluster.
type Member struct {
	// ID is assigned by this package. It is ignored in arguments.
	ID uint64 `json:"-"`
	// Name is the name in the node's certificate.
	Name string `json:"name"`
	// PeerAddress is the IP:PORT of the node's peer listener. It never changes.
	PeerAddress string `json:"peer_address"`
	// Metadata is opaque. A running node replaces it with its Config.Metadata.
	Metadata []byte `json:"metadata,omitempty"`
	// Zone is published by the running node. It is ignored in arguments.
	Zone string `json:"-"`
}

func (m Member) validate() error {
	if m.Name == "" {
		return newInvalidArgumentError("member name is empty")
	}
	address, err := netip.ParseAddrPort(m.PeerAddress)
	if err != nil || address.Port() == 0 || address.Addr().IsUnspecified() {
		return newInvalidArgumentError("peer_address %q of member %q is not the IP:PORT of one node", m.PeerAddress,
			m.Name)
	}
	return validateMetadata(m.Metadata)
}

func validateMetadata(metadata []byte) error {
	if len(metadata) > MaxMetadataSize {
		return newInvalidArgumentError("metadata has %d bytes, the limit is %d", len(metadata), MaxMetadataSize)
	}
	return nil
}

// Bootstrap describes a new cluster. It must be equal on all nodes, including
// those added later. The cluster forms when all of its members are running.
type Bootstrap struct {
	ClusterID string `json:"cluster_id"`
	// ShardCount includes shard 0.
	ShardCount int      `json:"shard_count"`
	Members    []Member `json:"members"`
	// ReplicaCount is the number of voters of each shard. If it is 0, every member starts with every shard, and the
	// balancer reduces that to DefaultReplicaCount.
	ReplicaCount int `json:"replica_count,omitempty"`
}

// Validate reports the first invalid field.
func (b *Bootstrap) Validate() error {
	switch {
	case b.ClusterID == "":
		return newInvalidArgumentError("cluster_id is empty")
	case b.ShardCount < 1 || b.ShardCount > MaxShardCount:
		return newInvalidArgumentError("shard_count %d is outside 1 to %d", b.ShardCount, MaxShardCount)
	case b.ReplicaCount < 0 || b.ReplicaCount > MaxMemberCount:
		return newInvalidArgumentError("replica_count %d is outside 1 to %d", b.ReplicaCount, MaxMemberCount)
	case len(b.Members) == 0:
		return newInvalidArgumentError("members is empty")
	}
	_, err := newInitialMembership(0, b.Members)
	return err
}

func (b *Bootstrap) getReplicaCount() int { return cmp.Or(b.ReplicaCount, DefaultReplicaCount) }

// Config configures a Node.
type Config struct {
	// Credentials authenticate the node to its peers and give its member name.
	Credentials   *auth.Credentials
	DataDirectory string
	// Metadata is published in this node's Member.
	Metadata []byte
	// Zone is the failure domain. The balancer spreads each shard over zones.
	Zone string
	// HandleCall is required if any member uses CallReplica.
	HandleCall CallHandler
	// Bootstrap is required. Its members matter only while DataDirectory is
	// empty. A node that is not among them waits until AddMember has been
	// called for it and a member connects.
	Bootstrap Bootstrap
	// HasServed says that this member has served before, so that empty data
	// directories mean lost data and not a new cluster.
	HasServed bool
	// IsCopying, if set, reports whether a replica still fetches data that its snapshots lack. A move waits for that.
	IsCopying func(shardIndex int) bool
	// BeforeRemoval, if set, must succeed before a member without replicas leaves the membership. It may be repeated.
	BeforeRemoval func(context.Context, Member) error
	// Witnesses, if set, protects the system shard against the return of former voters. See witnesses.go.
	Witnesses *WitnessConfig
	// LoadMeter is optional. Without it, no load or stall moves a leader.
	LoadMeter LoadMeter
	// Servers is optional.
	Servers *ServerConfig
	// Listener is a plain TCP listener on the member's PeerAddress. Run closes it.
	Listener net.Listener
	// StateMachines has Bootstrap.ShardCount elements, by shard index.
	StateMachines []StateMachine

	// Logger defaults to slog.Default.
	Logger *slog.Logger
	// Registerer, if set, receives the node's metrics.
	Registerer prometheus.Registerer
	// FS defaults to the operating system's file system.
	FS vfs.FS
	// ElectionTimeout is the time for which a leader may lack a quorum. A follower campaigns after a silence of three
	// quarters of it, or as soon as its connection to the leader closes.
	ElectionTimeout time.Duration
	// SnapshotThreshold is the size in bytes of one shard's log at which it is
	// compacted, unless the last snapshot is larger.
	SnapshotThreshold uint64

	// maxFrameSize is that of the peer connections, in bytes. It must be equal on all nodes, so only tests set it.
	maxFrameSize int
}

// validate checks the configuration and fills in defaults.
func (c *Config) validate() error {
	c.Logger = cmp.Or(c.Logger, slog.Default())
	c.FS = cmp.Or(c.FS, vfs.Default)
	c.ElectionTimeout = cmp.Or(c.ElectionTimeout, DefaultElectionTimeout)
	c.maxFrameSize = cmp.Or(c.maxFrameSize, defaultMaxFrameSize)
	logSizePerShard := maxTotalLogSize / uint64(max(1, c.Bootstrap.ShardCount))
	c.SnapshotThreshold = cmp.Or(c.SnapshotThreshold, min(DefaultSnapshotThreshold, logSizePerShard))
	if err := c.Bootstrap.Validate(); err != nil {
		return err
	}
	switch {
	case c.Credentials == nil:
		return newInvalidArgumentError("Credentials is nil")
	case c.Listener == nil:
		return newInvalidArgumentError("Listener is nil")
	case c.DataDirectory == "":
		return newInvalidArgumentError("DataDirectory is empty")
	case len(c.StateMachines) != c.Bootstrap.ShardCount:
		return newInvalidArgumentError(
			"StateMachines has %d elements, expected %d", len(c.StateMachines), c.Bootstrap.ShardCount,
		)
	case c.ElectionTimeout < minElectionTimeout:
		return newInvalidArgumentError("ElectionTimeout %s is below %s", c.ElectionTimeout, minElectionTimeout)
	}
	return validateMetadata(c.Metadata)
}
