package shards

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"time"

	commandv1 "fathom.example/fathom/api/fathom/command/v1"
	"fathom.example/fathom/internal/base/notify"
	"fathom.example/fathom/internal/controller/apicall"
	"fathom.example/fathom/internal/controller/audit"
	"fathom.example/fathom/internal/controller/machine"
	"fathom.example/fathom/internal/controller/raftnode"
	"fathom.example/fathom/internal/model"
)

// AuditReadTimeout bounds the wait for the local disk, after which the other controllers answer.
const AuditReadTimeout = 3 * time.Second

// AuditStores reads the audit stores of all controllers, and keeps the local one complete.
type AuditStores struct{ shards *Set }

// SetLocalStore makes every shard record its changes in store. The node must not be running yet.
func (a AuditStores) SetLocalStore(store *audit.Store) {
	a.shards.System.Audit = store
	store.ListTenantVersions = a.listTenantVersions
	store.ListSystemChanges = a.shards.System.ListVisibleChanges
	store.IsShardCurrent = func(shardIndex int) bool { return a.shards.CheckQuorumContact(shardIndex) == nil }
	for _, tenants := range a.shards.Tenants[1:] {
		tenants.Audit = store
	}
}

func (a AuditStores) listTenantVersions(shardIndex int) map[uint64]uint64 {
	versions := map[uint64]uint64{}
	if shardIndex != model.SystemShard {
		a.shards.Tenants[shardIndex].Read(func(state machine.TenantState) {
			for tenant := range state.Catalog.Replica().Tenants() {
				versions[tenant.ID()] = tenant.Version()
			}
		})
	}
	return versions
}

// readLocalPage answers query from the local store, and says of which shards that follows a current replica.
func (a AuditStores) readLocalPage(query *commandv1.AuditQuery) (*commandv1.AuditPage, error) {
	var currentShards, loadingShards []uint32
	for shardIndex := range a.shards.Tenants {
		if a.shards.CheckQuorumContact(shardIndex) == nil {
			currentShards = append(currentShards, uint32(shardIndex))
		} else if status := a.shards.Node.ShardStatus(shardIndex); !status.IsServing && status.Placement != raftnode.NotPlaced {
			loadingShards = append(loadingShards, uint32(shardIndex))
		}
	}
	page, err := a.shards.System.Audit.ReadPageWithTimeout(query, AuditReadTimeout)
	if err != nil {
		return nil, err
	}
	page.CurrentShards = currentShards
	page.LoadingShards = loadingShards
	return page, nil
}

// RepairGaps copies the audit records that this controller lacks, until ctx ends.
func (a AuditStores) RepairGaps(ctx context.Context) {
	// Until shard 0 serves, the list of controllers may be outdated.
	for a.shards.CheckServing(model.SystemShard) != nil {
		if notify.Sleep(ctx, QuorumCheckInterval) != nil {
			return
		}
	}
	a.shards.System.Audit.RepairGaps(ctx, func() (peers []audit.Peer) {
		for _, member := range a.shards.Node.Status().Members {
			readPage := func(ctx context.Context, query *commandv1.AuditQuery) (*commandv1.AuditPage, error) {
				return a.fetchPage(ctx, member.Member, query)
			}
			if member.Name != a.shards.ControllerName {
				peers = append(peers, audit.Peer{IsLeaving: member.IsLeaving, ReadPage: readPage})
			}
		}
		return peers
	})
}

// checkLocalRecords returns an error while this controller is copying audit records of a shard that is placed on it.
func (a AuditStores) checkLocalRecords() error {
	for shardIndex := range a.shards.listPlacedShards() {
		if a.shards.System.Audit.IsCopying(shardIndex) {
			return fmt.Errorf("%s is copying the audit records of shard %d", a.shards.ControllerName, shardIndex)
		}
	}
	return nil
}

// FetchPages returns each controller's answer to query, or nil for one that gave none.
func (a AuditStores) FetchPages(ctx context.Context, query *commandv1.AuditQuery) []*commandv1.AuditPage {
	pages := QueryControllers(a.shards.Node, func(controller raftnode.Member) (*commandv1.AuditPage, error) {
		return a.fetchPage(ctx, controller, query)
	})
	return slices.Collect(maps.Values(pages))
}

func (a AuditStores) fetchPage(
	ctx context.Context, member raftnode.Member, query *commandv1.AuditQuery,
) (*commandv1.AuditPage, error) {
	if member.Name == a.shards.ControllerName {
		return a.readLocalPage(query)
	}
	encoded, err := a.shards.Node.CallMember(ctx, member, apicall.MustMarshal(&commandv1.ShardQuery{Audit: query}))
	if err != nil {
		return nil, err
	}
	page := &commandv1.AuditPage{}
	return page, page.UnmarshalVT(encoded)
}
