package shards

// Ports are in tenant shards, and their hosts in the system shard. A recovery can combine shards of different ages, and
// so can the backups of earlier releases.

import (
	"context"
	"crypto/rand"
	"log/slog"
	"maps"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	commandv1 "fathom.example/fathom/api/fathom/command/v1"
	fathomv1 "fathom.example/fathom/api/fathom/v1"
	"fathom.example/fathom/internal/base/notify"
	"fathom.example/fathom/internal/controller/apicall"
	"fathom.example/fathom/internal/controller/machine"
	"fathom.example/fathom/internal/controller/raftnode"
	"fathom.example/fathom/internal/model"
)

const (
	bindingPollInterval = 20 * time.Millisecond
	// maxUnbindCount bounds the ports of one command.
	maxUnbindCount     = 500
	hostLookupsPerLock = 1024
)

// bindingRepairer unbinds the ports of deleted hosts.
type bindingRepairer struct{ shards *Set }

// RepairBindings unbinds the ports whose host does not exist in a new epoch, until ctx ends.
func RepairBindings(ctx context.Context, set *Set) error {
	var tasks errgroup.Group
	isRepairing := make([]atomic.Bool, len(set.Tenants))
	for notify.Sleep(ctx, bindingPollInterval) == nil {
		system := set.Node.ShardStatus(model.SystemShard)
		for _, tenants := range set.Tenants[1:] {
			if !system.IsServing || tenants.repairedEpoch.Load() == system.Applied.Epoch {
				continue
			}
			status := set.Node.ShardStatus(tenants.Index)
			if status.IsServing && status.Applied.Epoch == system.Applied.Epoch && !isRepairing[tenants.Index].Swap(true) {
				tasks.Go(func() error {
					defer isRepairing[tenants.Index].Store(false)
					return bindingRepairer{set}.repairShard(ctx, tenants, status)
				})
			}
		}
	}
	return tasks.Wait()
}

// repairShard takes one step of RepairBindings. It fails only if ctx ends.
func (r bindingRepairer) repairShard(ctx context.Context, tenants *TenantShard, status raftnode.ReplicaStatus) error {
	hostIDs := listDeletedHosts(r.shards.System.System, tenants.Tenants)
	if len(hostIDs) == 0 {
		tenants.repairedEpoch.Store(status.Applied.Epoch)
		return nil
	}
	// Every replica proposes, because the leader may run an earlier release. The writes' expected versions exclude repeats.
	version, err := r.shards.GetFeatureVersion()
	if err == nil {
		_, err = r.shards.Node.ReadBarrier(ctx, tenants.Index)
	}
	if err == nil {
		command := &commandv1.TenantCommand{FeatureVersion: uint32(version)}
		tenants.Read(func(state machine.TenantState) { command.Writes = newUnbindWrites(state, hostIDs) })
		slog.Warn("unbinding ports whose host does not exist; the tenants' audit records name them",
			"shard", tenants.Index, "host_ids", hostIDs, "tenant_count", len(command.Writes))
		// The next step finds what is left.
		_, _ = r.shards.Node.Propose(ctx, tenants.Index, apicall.MustMarshal(command))
	}
	return notify.Sleep(ctx, bindingPollInterval)
}

// listDeletedHosts returns the deleted hosts that have ports in a shard.
func listDeletedHosts(system *machine.System, tenants *machine.Tenants) (hostIDs []uint64) {
	// Every controller runs this scan at its start, so it holds no lock for long.
	var captured *model.Snapshot
	tenants.Read(func(state machine.TenantState) { captured = state.Catalog.Replica().Capture() })
	for port := range captured.Ports() {
		hostIDs = append(hostIDs, port.HostID())
	}
	isUsed := map[uint64]bool{}
	for chunk := range slices.Chunk(hostIDs, hostLookupsPerLock) {
		system.Read(func(state machine.SystemState) {
			for _, id := range chunk {
				if id != 0 && state.Registry.Replica().IsDeleted(id) {
					isUsed[id] = true
				}
			}
		})
	}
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
		encoded := apicall.MustMarshal(request)
		header := machine.NewHeader(request.Tenant, request.RequestId, encoded, 0)
		writes = append(writes, &commandv1.Write{Header: header, Request: encoded})
	}
	return writes
}
