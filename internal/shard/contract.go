package shard

import (
	"context"
	"io"
	"log/slog"
	"net"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/prometheus/client_golang/prometheus"

	"fathom.example/fathom/internal/auth"
)

// Limits.
const (
	MaxShardCount  = 256
	MaxMemberCount = 9
	MaxCommandSize = 8 << 20
)

// Member is one node of the cluster.
type Member struct {
	// ID is assigned by this package and never reused. It is ignored in arguments.
	ID uint64 `json:"-"`
	// Name is the name in the node's certificate.
	Name string `json:"name"`
	// PeerAddress is the IP:PORT of the node's peer listener.
	PeerAddress string `json:"peer_address"`
	// Metadata is opaque. A running node replaces it with its Config.Metadata.
	Metadata []byte `json:"metadata,omitempty"`
	// IsLearner is set until the member has caught up. It is ignored in arguments.
	IsLearner bool `json:"-"`
}

// Bootstrap describes a new cluster. It must be equal on all initial members.
// The cluster forms when all of them are running.
type Bootstrap struct {
	ClusterID string `json:"cluster_id"`
	// ShardCount includes shard 0.
	ShardCount int      `json:"shard_count"`
	Members    []Member `json:"members"`
}

// Validate reports the first invalid field.
func (b *Bootstrap) Validate() error { panic("pending") }

// Config configures a Node.
type Config struct {
	// Credentials authenticate the node to its peers and give its member name.
	Credentials   *auth.Credentials
	DataDirectory string
	// Metadata is published in this node's Member.
	Metadata []byte
	// Bootstrap is required. Its members are used only while DataDirectory is
	// empty, as the first peers to contact. A node whose Name is not among
	// them joins the running cluster once AddMember has been called for it.
	Bootstrap Bootstrap
	// JoinAddresses are further peer addresses to contact while DataDirectory
	// is empty.
	JoinAddresses []string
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
	// ElectionTimeout defaults to 300 ms.
	ElectionTimeout time.Duration
}

// Node runs all shards of one member. Its methods are safe for concurrent use.
type Node struct{}

// New validates config. It performs no I/O.
func New(config Config) (*Node, error) { panic("pending") }

// Run serves until ctx is canceled, then transfers leadership and returns. It
// recovers from storage failures by itself.
func (n *Node) Run(ctx context.Context) error { panic("pending") }

// Result is the outcome of a saved command.
type Result struct {
	Position Position
	// Value is the Entry.Result that this node's state machine set.
	Value any
}

// ProposeAsync submits command without blocking, and calls done exactly once:
// after this node has applied it, or with an error, at the latest after 5 s.
// done may be called before ProposeAsync returns, and must not block.
// Concurrent proposals may be applied in any order. A proposal that a leader
// change provably discarded is resubmitted automatically.
func (n *Node) ProposeAsync(shardIndex int, command []byte, done func(Result, error)) {
	panic("pending")
}

// Propose is the blocking form of ProposeAsync.
func (n *Node) Propose(ctx context.Context, shardIndex int, command []byte) (Result, error) {
	panic("pending")
}

// ReadBarrier returns once the local state machine has applied every entry
// that was committed before the call, with an applied position at or above
// those entries. Concurrent calls share one round trip.
func (n *Node) ReadBarrier(ctx context.Context, shardIndex int) (Position, error) { panic("pending") }

// ShardStatus is this node's view of one shard.
type ShardStatus struct {
	// IsServing is set when the replica has rejoined and its state is in the
	// cluster's current epoch. Until then its state must not be exposed.
	IsServing bool
	// WaitReason says why IsServing is false.
	WaitReason string
	// LeaderName is empty if no leader is known.
	LeaderName  string
	IsLeader    bool
	Term        uint64
	CommitIndex uint64
	Applied     Position
	// LastQuorumContact is a local time at which the state machine was
	// current: it has applied every entry that was committed before then. It
	// advances about every 50 ms while a quorum is reachable, and is zero
	// before the first contact.
	LastQuorumContact time.Time
}

// ShardStatus returns the status of one shard without blocking.
func (n *Node) ShardStatus(shardIndex int) ShardStatus { panic("pending") }

// MemberStatus is a member and this node's connection to it.
type MemberStatus struct {
	Member
	IsReachable bool
}

// Status is this node's view of the cluster.
type Status struct {
	ClusterID string
	Epoch     uint64
	// WaitReason is empty if every shard is serving.
	WaitReason string
	Members    []MemberStatus
	Shards     []ShardStatus
}

// Status works without a quorum.
func (n *Node) Status() Status { panic("pending") }

// Members returns the members that this node knows, ordered by ID.
func (n *Node) Members() []Member { panic("pending") }

// AddMember adds a learner, which becomes a voter when it has caught up.
// Adding an existing member again succeeds.
func (n *Node) AddMember(ctx context.Context, member Member) error { panic("pending") }

// RemoveMember removes a member from every shard. It refuses a removal that
// would leave no reachable quorum.
func (n *Node) RemoveMember(ctx context.Context, name string) error { panic("pending") }

// Backup writes every shard's state, each after a ReadBarrier. Shard 0 is
// captured last, so it is at least as recent as the others.
func (n *Node) Backup(ctx context.Context, output io.Writer) error { panic("pending") }

// RestoreConfig configures Restore.
type RestoreConfig struct {
	// Name is the member that will use DataDirectory, which must be empty.
	Name          string
	DataDirectory string
	// Bootstrap lists the members of the new epoch.
	Bootstrap Bootstrap
	FS        vfs.FS
}

// Restore prepares one stopped node to start a new epoch from a backup, and
// returns the epoch. The other members may start with empty or old data
// directories. The cluster serves once all members are running.
func Restore(config RestoreConfig, backup io.Reader) (uint64, error) { panic("pending") }

// RecoverConfig configures Recover.
type RecoverConfig struct {
	DataDirectory string
	// MemberNames are the surviving members, including this one. All others
	// are removed.
	MemberNames []string
	FS          vfs.FS
}

// Recover is the operator's override for a cluster that cannot prove safety.
// It prepares one stopped node to start a new epoch from the most recent log
// among the survivors, and returns the epoch. Writes that only the removed
// members hold are lost. The cluster serves once all survivors are running.
func Recover(config RecoverConfig) (uint64, error) { panic("pending") }
