package server

// Ports are in tenant shards, and their hosts in the system shard. A recovery can combine shards of different ages, and
// so can the backups of earlier releases.

import (
	"context"
	"crypto/rand"
	"io"
	"log/slog"
	"maps"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	commandv1 "fathom.example/fathom/api/fathom/command/v1"
	fathomv1 "fathom.example/fathom/api/fathom/v1"
	"fathom.example/fathom/internal/base/notify"
	"fathom.example/fathom/internal/controller/machine"
	"fathom.example/fathom/internal/controller/raftnode"
	"fathom.example/fathom/internal/model"
)

const (
	bindingPollInterval = 20 * time.Millisecond
	// maxUnbindCount bounds the ports of one command.
	maxUnbindCount = 500
)

// hostDeletionCounter is the system shard's state machine. It counts the entries and snapshots that may have deleted a host.
type hostDeletionCounter struct {
	*machine.System
	countHosts func() int
	count      atomic.Uint64
}

// Apply implements raftnode.StateMachine.
func (c *hostDeletionCounter) Apply(entries []raftnode.Entry) {
	for entry := range slices.Chunk(entries, 1) {
		hostCount := c.countHosts()
		c.System.Apply(entry)
		if c.countHosts() < hostCount {
			c.count.Add(1)
		}
	}
}

// Restore implements raftnode.StateMachine.
func (c *hostDeletionCounter) Restore(position raftnode.Position, snapshot io.Reader) error {
	defer c.count.Add(1)
	return c.System.Restore(position, snapshot)
}

// RepairBindings unbinds the ports whose host does not exist in a new epoch, until ctx ends.
func (s *Shards) RepairBindings(ctx context.Context) error {
	var tasks errgroup.Group
	isRepairing := make([]atomic.Bool, len(s.tenantShards))
	for notify.Sleep(ctx, bindingPollInterval) == nil {
		system := s.node.ShardStatus(model.SystemShard)
		for _, tenants := range s.tenantShards[1:] {
			if !system.IsServing || tenants.repairedEpoch.Load() == system.Applied.Epoch {
				continue
			}
			status := s.node.ShardStatus(tenants.index)
			if status.IsServing && status.Applied.Epoch == system.Applied.Epoch && !isRepairing[tenants.index].Swap(true) {
				tasks.Go(func() error {
					defer isRepairing[tenants.index].Store(false)
					return s.repairShard(ctx, tenants, status)
				})
			}
		}
	}
	return tasks.Wait()
}

// repairShard takes one step of RepairBindings. It fails only if ctx ends.
func (s *Shards) repairShard(ctx context.Context, tenants *tenantShard, status raftnode.ReplicaStatus) error {
	hostIDs := s.listDeletedHosts(tenants)
	if len(hostIDs) == 0 {
		tenants.repairedEpoch.Store(status.Applied.Epoch)
		return nil
	}
	// Every replica proposes, because the leader may run an earlier release. The writes' expected versions exclude repeats.
	if _, err := s.node.ReadBarrier(ctx, tenants.index); err == nil {
		command := &commandv1.TenantCommand{FeatureVersion: uint32(s.system.GetFeatureVersion())}
		tenants.Read(func(state machine.TenantState) { command.Writes = newUnbindWrites(state, hostIDs) })
		slog.Warn("unbinding ports whose host does not exist; the tenants' audit records name them",
			"shard", tenants.index, "host_ids", hostIDs, "tenant_count", len(command.Writes))
		// The next step finds what is left.
		_, _ = s.node.Propose(ctx, tenants.index, mustMarshal(command))
	}
	return notify.Sleep(ctx, bindingPollInterval)
}

// listDeletedHosts returns the deleted hosts that have ports in a shard.
func (s *Shards) listDeletedHosts(tenants *tenantShard) (hostIDs []uint64) {
	isUsed := map[uint64]bool{}
	tenants.Read(func(state machine.TenantState) {
		for tenant := range state.Catalog.Replica().Tenants() {
			for port := range tenant.Ports() {
				isUsed[port.HostID()] = true
			}
		}
	})
	s.system.Read(func(state machine.SystemState) {
		maps.DeleteFunc(isUsed, func(id uint64, _ bool) bool { return id == 0 || !state.Registry.Replica().IsDeleted(id) })
	})
	return slices.Sorted(maps.Keys(isUsed))
}

// newUnbindWrites returns writes that unbind up to maxUnbindCount ports of hostIDs, unless their tenant changes first.
func newUnbindWrites(state machine.TenantState, hostIDs []uint64) (writes []*commandv1.Write) {
	var ports []*fathomv1.Port
	for index := 0; index < len(hostIDs) && len(ports) < maxUnbindCount; index++ {
		ports = append(ports, state.Catalog.ListPortsOnHost(hostIDs[index])...)
	}
	requests := map[uint64]*fathomv1.WriteRequest{}
	for _, port := range ports[:min(len(ports), maxUnbindCount)] {
		request := requests[port.TenantId]
		if request == nil {
			request = &fathomv1.WriteRequest{
				Tenant:          state.Catalog.TenantName(port.TenantId),
				RequestId:       "unbind-from-deleted-host-" + rand.Text(),
				ExpectedVersion: new(state.Catalog.Replica().Tenant(port.TenantId).Version()),
			}
			requests[port.TenantId] = request
		}
		request.Operations = append(request.Operations, &fathomv1.Operation{
			Kind: &fathomv1.Operation_MovePort{MovePort: &fathomv1.MovePort{Name: port.Name, Unbind: true}},
		})
	}
	for _, request := range requests {
		encoded := mustMarshal(request)
		header := machine.NewHeader(request.Tenant, request.RequestId, encoded, 0)
		writes = append(writes, &commandv1.Write{Header: header, Request: encoded})
	}
	return writes
}
