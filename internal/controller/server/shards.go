package server

import (
	"context"
	"errors"
	"iter"
	"sync/atomic"

	"connectrpc.com/connect"

	commandv1 "fathom.example/fathom/api/fathom/command/v1"
	fathomv1 "fathom.example/fathom/api/fathom/v1"
	"fathom.example/fathom/internal/base/usage"
	"fathom.example/fathom/internal/controller/machine"
	"fathom.example/fathom/internal/controller/raftnode"
	"fathom.example/fathom/internal/model"
	"fathom.example/fathom/internal/model/feature"
	"fathom.example/fathom/internal/model/input"
	"fathom.example/fathom/internal/network/auth"
	"fathom.example/fathom/internal/replication/feed"
)

// Shards is one controller's access to all shards. The state machine of a shard that is placed elsewhere is empty.
type Shards struct {
	// InitialUnderlayMTU is stored in the registry of a new cluster.
	InitialUnderlayMTU int

	controllerName string
	trust          *auth.Trust
	node           *raftnode.Node
	system         *machine.System
	// tenantShards is indexed by shard index; element 0 is nil.
	tenantShards []*tenantShard
	// usage answers other controllers. New sets it.
	usage *usage.Meter
	// mergedPolicyEpoch is the latest epoch in which the certificate policy had every imported revocation.
	mergedPolicyEpoch atomic.Uint64
}

// tenantShard is the state machine of the tenant shard at index.
type tenantShard struct {
	*machine.Tenants
	index int
	// repairedEpoch is the latest epoch in which this replica had no port on a deleted host. See RepairBindings.
	repairedEpoch atomic.Uint64
}

// Open creates the state machines, which publish to publisher, and the Raft node that drives them.
// It must precede every other call. The caller runs the node.
func (s *Shards) Open(config raftnode.Config, publisher machine.Publisher) (node *raftnode.Node, err error) {
	shardCount := config.Bootstrap.ShardCount
	s.controllerName = config.Credentials.Identity().Name
	s.trust = config.Credentials.Trust()
	s.system = machine.NewSystem(shardCount, policyPublisher{publisher, s.trust})
	s.tenantShards = make([]*tenantShard, shardCount)
	deletions := &hostDeletionCounter{System: s.system, countHosts: s.countHosts}
	config.CountDeletions = deletions.count.Load
	config.StateMachines = []raftnode.StateMachine{deletions}
	for index := 1; index < shardCount; index++ {
		tenants := machine.NewTenants(index, shardCount, publisher)
		config.StateMachines = append(config.StateMachines, tenants)
		s.tenantShards[index] = &tenantShard{Tenants: tenants, index: index}
	}
	config.HandleCall = s.handleCall
	config.IsCopying = func(shardIndex int) bool { return s.system.Audit.IsCopying(shardIndex) }
	s.node, err = raftnode.New(config)
	return s.node, err
}

// SupportsWitnesses reports whether the cluster's feature version has witness records.
func (s *Shards) SupportsWitnesses() bool { return s.system.GetFeatureVersion() >= feature.Version3 }

// CaptureShard returns the state that frontends and gateways load.
func (s *Shards) CaptureShard(shardIndex int) (feed.ShardSnapshot, error) {
	if shardIndex == model.SystemShard {
		snapshot := s.system.CaptureReplica()
		// See policyPublisher.
		_ = s.trust.UpdatePolicy(s.getCertificatePolicy())
		return snapshot, nil
	}
	return s.tenantShards[shardIndex].CaptureReplica(), nil
}

// CheckReadiness returns nil if this controller can save writes to every shard that is placed on it.
func (s *Shards) CheckReadiness() error {
	for shardIndex := range s.listPlacedShards() {
		if err := s.checkQuorumContact(shardIndex); err != nil {
			return err
		}
	}
	if !s.hasPacketKey() {
		return errors.New("the cluster has no packet key yet")
	}
	return s.checkPolicyMerged(model.SystemShard)
}

func (s *Shards) hasPacketKey() (hasKey bool) {
	s.system.Read(func(state machine.SystemState) { hasKey = len(state.Registry.Replica().PacketKeys().GetKeys()) > 0 })
	return hasKey
}

// getTenantShard returns the shard of the tenant with this normalized name.
func (s *Shards) getTenantShard(tenant string) *tenantShard {
	return s.tenantShards[input.ShardOfName(tenant, len(s.tenantShards)-1)]
}

// consistency is a function that makes a shard's local state fit to be read.
type consistency func(ctx context.Context, shardIndex int) error

// acceptStale is the consistency of diagnostics, which need no quorum. waitForShard is that of all other reads.
// While there is a quorum, it includes every acknowledged write.
func (s *Shards) acceptStale(ctx context.Context, shardIndex int) error {
	// Without a quorum this fails at once, and the response states its staleness.
	_ = s.waitForShard(ctx, shardIndex)
	return s.checkServing(shardIndex)
}

// readTenant calls read with the state of the tenant with this name, if the caller may see it.
func (s *Shards) readTenant(
	ctx context.Context, prepare consistency, name string, read func(machine.TenantState, *model.Tenant) error,
) error {
	name, err := input.NormalizeName("tenant", name)
	if err != nil {
		return err
	}
	caller := getCaller(ctx)
	if !caller.isOperator() && caller.findTenantID(name) == 0 {
		return machine.NewTenantDeniedError(name)
	}
	tenants := s.getTenantShard(name)
	if err := prepare(ctx, tenants.index); err != nil {
		return err
	}
	tenants.Read(func(state machine.TenantState) {
		var tenant *model.Tenant
		tenant, err = state.Catalog.FindTenant(name)
		switch {
		case !caller.isOperator() && (err != nil || !caller.reachesTenant(tenant.ID())):
			err = newError(connect.CodePermissionDenied, "tenant %q: the token belongs to another or a deleted tenant; %s",
				name, input.DeletedTenantReason)
		case err == nil:
			err = read(state, tenant)
		}
	})
	return err
}

// listPlacedShards yields the shards of which this controller has a replica that is not moving.
func (s *Shards) listPlacedShards() iter.Seq[int] {
	return func(yield func(int) bool) {
		for shardIndex := range s.tenantShards {
			if s.node.ShardStatus(shardIndex).Placement == raftnode.Placed && !yield(shardIndex) {
				return
			}
		}
	}
}

// readShardOfID calls read with the state of the tenant shard that issued id, if there is one.
func (s *Shards) readShardOfID(id uint64, read func(machine.TenantState)) {
	if shardIndex := model.ShardOfID(id); shardIndex != model.SystemShard && shardIndex < len(s.tenantShards) {
		s.tenantShards[shardIndex].Read(read)
	}
}

func (s *Shards) findHost(name string) (host model.Host, err error) {
	s.system.Read(func(state machine.SystemState) { host, err = state.Registry.FindHost(name) })
	return host, err
}

// findHostByID returns the zero value if there is no such host.
func (s *Shards) findHostByID(hostID uint64) (host model.Host) {
	s.system.Read(func(state machine.SystemState) { host, _ = state.Registry.Replica().Host(hostID) })
	return host
}

// listPorts returns the ports that query selects in all shards.
func (s *Shards) listPorts(ctx context.Context, query *commandv1.ShardQuery) (ports []*fathomv1.Port, err error) {
	answers, err := s.queryAllShards(ctx, query)
	for _, answer := range answers {
		ports = append(ports, answer.GetPorts()...)
	}
	return ports, err
}

// isHostRetired reports whether a host is fenced or deleted, and so never reports again.
func (s *Shards) isHostRetired(hostID uint64) (isRetired bool) {
	s.system.Read(func(state machine.SystemState) {
		host, _ := state.Registry.Replica().Host(hostID)
		isRetired = host.Fenced || state.Registry.Replica().IsDeleted(hostID)
	})
	return isRetired
}

func (s *Shards) findToken(tokenID uint64) (found *fathomv1.Token) {
	s.system.Read(func(state machine.SystemState) { found = state.Tokens.Find(tokenID) })
	return found
}

func (s *Shards) countHosts() (hostCount int) {
	s.system.Read(func(state machine.SystemState) { hostCount = state.Registry.Replica().HostCount() })
	return hostCount
}

func (s *Shards) countFencedHosts() (hostCount int) {
	s.system.Read(func(state machine.SystemState) {
		for host := range state.Registry.Replica().Hosts() {
			if host.Fenced {
				hostCount++
			}
		}
	})
	return hostCount
}

func (t *tenantShard) countResources() (tenantCount, portCount int) {
	t.Read(func(state machine.TenantState) {
		tenantCount = state.Catalog.Replica().TenantCount()
		portCount = state.Catalog.Replica().PortCount()
	})
	return tenantCount, portCount
}
