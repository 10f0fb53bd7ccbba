// Package shards is one controller's access to the replicated state.
//
// A Set opens the state machines and their Raft node, and decides whether a local replica may be read or written: it
// must be serving, and for most calls it must have had recent contact with a quorum. Querier and AuditStores reach the
// replicas of other controllers. The package does not know who makes a call; package access checks that.
package shards

import (
	"iter"
	"sync/atomic"

	"fathom.example/fathom/internal/base/processors"
	"fathom.example/fathom/internal/base/usage"
	"fathom.example/fathom/internal/controller/machine"
	"fathom.example/fathom/internal/controller/raftnode"
	"fathom.example/fathom/internal/model"
	"fathom.example/fathom/internal/model/feature"
	"fathom.example/fathom/internal/model/input"
	"fathom.example/fathom/internal/network/auth"
)

// Set is one controller's access to all shards. The state machine of a shard that is placed elsewhere is empty.
type Set struct {
	// Usage is the meter whose report other controllers may ask for. It must be set before Open.
	Usage *usage.Meter
	// ListRunningServers returns commandv1.ShardAnswer.RunningServers. The same applies to it.
	ListRunningServers func() []string

	// Open sets the remaining fields.
	ControllerName string
	Node           *raftnode.Node
	System         SystemShard
	// Tenants is indexed by shard index; element 0 is nil.
	Tenants []*TenantShard
	// Queries and Audit also reach the replicas of other controllers.
	Queries Querier
	Audit   AuditStores

	trust *auth.Trust
	// mergedPolicyEpoch is the latest epoch in which the certificate policy had every imported revocation.
	mergedPolicyEpoch atomic.Uint64
}

// TenantShard is the state machine of the tenant shard at Index.
type TenantShard struct {
	*machine.Tenants
	Index int
	// repairedEpoch is the latest epoch in which this replica had no port on a deleted host. See RepairBindings.
	repairedEpoch atomic.Uint64
}

// Open creates the state machines, which publish to publisher, and the Raft node that drives them.
// It must precede every other call. The caller runs the node.
func (s *Set) Open(config raftnode.Config, publisher machine.Publisher) (node *raftnode.Node, err error) {
	config.LoadMeter = &processors.LoadMeter{}
	shardCount := config.Bootstrap.ShardCount
	s.ControllerName = config.Credentials.Identity().Name
	s.trust = config.Credentials.Trust()
	s.System = SystemShard{machine.NewSystem(shardCount, policyPublisher{publisher, s.trust})}
	s.Queries = Querier{s}
	s.Audit = AuditStores{s}
	s.Tenants = make([]*TenantShard, shardCount)
	config.StateMachines = []raftnode.StateMachine{&hostReferenceChecker{System: s.System.System, shards: s}}
	for index := 1; index < shardCount; index++ {
		tenants := machine.NewTenants(index, shardCount, publisher)
		config.StateMachines = append(config.StateMachines, tenants)
		s.Tenants[index] = &TenantShard{Tenants: tenants, Index: index}
	}
	config.HandleCall = s.Queries.handleCall
	config.IsCopying = func(shardIndex int) bool { return s.System.Audit.IsCopying(shardIndex) }
	s.Node, err = raftnode.New(config)
	return s.Node, err
}

// SupportsWitnesses reports whether the cluster's feature version has witness records.
func (s *Set) SupportsWitnesses() bool { return s.System.GetFeatureVersion() >= feature.Version3 }

// GetTenantShard returns the shard of the tenant with this normalized name.
func (s *Set) GetTenantShard(tenant string) *TenantShard {
	return s.Tenants[input.ShardOfName(tenant, len(s.Tenants)-1)]
}

// listPlacedShards yields the shards of which this controller has a replica that is not moving. It omits a stopped
// tenant shard, without which the controller still serves the others.
func (s *Set) listPlacedShards() iter.Seq[int] {
	return func(yield func(int) bool) {
		for shardIndex := range s.Tenants {
			status := s.Node.ShardStatus(shardIndex)
			if status.Placement == raftnode.Placed && (!status.IsStopped || shardIndex == model.SystemShard) && !yield(shardIndex) {
				return
			}
		}
	}
}

// ReadShardOfID calls read with the state of the tenant shard that issued id, if there is one.
func (s *Set) ReadShardOfID(id uint64, read func(machine.TenantState)) {
	if shardIndex := model.ShardOfID(id); shardIndex != model.SystemShard && shardIndex < len(s.Tenants) {
		s.Tenants[shardIndex].Read(read)
	}
}

// CountResources returns the numbers of tenants and ports in the local replica.
func (t *TenantShard) CountResources() (tenantCount, portCount int) {
	t.Read(func(state machine.TenantState) {
		tenantCount = state.Catalog.Replica().TenantCount()
		portCount = state.Catalog.Replica().PortCount()
	})
	return tenantCount, portCount
}

// IsLocal reports whether a shard's calls use this controller's replica.
func (s *Set) IsLocal(shardIndex int) bool {
	status := s.Node.ShardStatus(shardIndex)
	return status.Placement == raftnode.Placed || status.IsLeader
}

// HasRevocation reports whether the certificate policy has revoked any certificate of identity.
func (s *Set) HasRevocation(identity auth.Identity) bool {
	return s.trust.IsVersionRevoked(identity, 0)
}
