package server

import (
	"context"
	"encoding/hex"
	"fmt"
	"maps"
	"slices"
	"time"

	"connectrpc.com/connect"

	commandv1 "fathom.example/fathom/api/fathom/command/v1"
	fathomv1 "fathom.example/fathom/api/fathom/v1"
	"fathom.example/fathom/internal/base/notify"
	"fathom.example/fathom/internal/controller/audit"
	"fathom.example/fathom/internal/controller/machine"
	"fathom.example/fathom/internal/controller/raftnode"
	"fathom.example/fathom/internal/model"
	"fathom.example/fathom/internal/model/input"
)

// auditReadTimeout bounds the wait for the local disk, after which the other controllers answer.
const auditReadTimeout = 3 * time.Second

// SetAuditStore makes every shard record its changes in store. The node must not be running yet.
func (s *Shards) SetAuditStore(store *audit.Store) {
	s.system.Audit = store
	store.ListTenantVersions = s.listTenantVersions
	store.ListSystemChanges = s.system.ListVisibleChanges
	store.IsShardCurrent = func(shardIndex int) bool { return s.checkQuorumContact(shardIndex) == nil }
	for _, tenants := range s.tenantShards[1:] {
		tenants.Audit = store
	}
}

func (s *Shards) listTenantVersions(shardIndex int) map[uint64]uint64 {
	versions := map[uint64]uint64{}
	if shardIndex != model.SystemShard {
		s.tenantShards[shardIndex].Read(func(state machine.TenantState) {
			for tenant := range state.Catalog.Replica().Tenants() {
				versions[tenant.ID()] = tenant.Version()
			}
		})
	}
	return versions
}

// ListAuditRecords implements NetworkService.
func (s *networkService) ListAuditRecords(
	ctx context.Context, request *fathomv1.ListRequest,
) (*fathomv1.ListAuditRecordsResponse, error) {
	query, err := parseAuditQuery(request)
	if err != nil {
		return nil, err
	}
	var version uint64
	readVersion := func(_ machine.TenantState, tenant *model.Tenant) error {
		query.TenantId = tenant.ID()
		version = tenant.Version()
		return nil
	}
	if err := s.shards.readTenant(ctx, s.shards.waitForShard, request.GetTenant(), readVersion); err != nil {
		return nil, err
	}
	page, err := s.shards.system.Audit.ReadPageWithTimeout(query, auditReadTimeout)
	if err == nil && audit.IsWithoutGaps(query, page, version) {
		return s.shards.describeAuditPage(ctx, omitLaterDeletion(page, version), time.Time{})
	}
	audit.OrderByVersion(query)
	pages := s.shards.fetchAuditPages(ctx, query)
	page = audit.MergePages(query, pages)
	response, err := s.shards.describeAuditPage(ctx, omitLaterDeletion(page, version), time.Time{})
	if err == nil && !audit.IsWithoutGaps(query, page, version) {
		markIncomplete(response, pages, []int{model.ShardOfID(query.TenantId)}, time.Time{})
	}
	return response, err
}

// omitLaterDeletion returns a tenant's page without a deletion after version, at which the tenant's name was resolved.
func omitLaterDeletion(page *commandv1.AuditPage, version uint64) *commandv1.AuditPage {
	entries := slices.DeleteFunc(slices.Clone(page.GetEntries()), func(entry *commandv1.AuditEntry) bool {
		return entry.GetVersion() > version && audit.IsTenantDeletion(entry)
	})
	return &commandv1.AuditPage{Entries: entries, NextCursor: page.GetNextCursor()}
}

// ListAllAuditRecords implements ClusterService.
func (s *clusterService) ListAllAuditRecords(
	ctx context.Context, request *fathomv1.ListAllAuditRecordsRequest,
) (*fathomv1.ListAuditRecordsResponse, error) {
	query, err := parseAuditQuery(request)
	if err != nil {
		return nil, err
	}
	var startTime time.Time
	if text := input.Trim(request.GetStartTime()); text != "" && startTime.UnmarshalText([]byte(text)) != nil {
		return nil, newError(
			connect.CodeInvalidArgument, "start_time %.100q: expected RFC 3339, such as 2027-01-31T08:00:00Z", text,
		)
	}
	if len(query.Cursor) == 0 {
		query.Cursor = audit.NewStartCursor(startTime)
	}
	pages := s.shards.fetchAuditPages(ctx, query)
	response, err := s.shards.describeAuditPage(ctx, audit.MergePages(query, pages), startTime)
	if err != nil {
		return nil, err
	}
	var shardIndexes []int
	for shardIndex := range s.shards.tenantShards {
		shardIndexes = append(shardIndexes, shardIndex)
	}
	markIncomplete(response, pages, shardIndexes, startTime)
	return response, nil
}

// markIncomplete sets the fields of response that say so unless pages hold every record of the shards from startTime on.
func markIncomplete(
	response *fathomv1.ListAuditRecordsResponse, pages []*commandv1.AuditPage, shardIndexes []int, startTime time.Time,
) {
	response.Incomplete = slices.Contains(pages, nil)
	if response.Incomplete {
		return
	}
	var missingBeforeMs int64
	for _, shardIndex := range shardIndexes {
		unixMs, found := audit.FindMissingBefore(pages, shardIndex)
		response.Incomplete = response.Incomplete || !found
		missingBeforeMs = max(missingBeforeMs, unixMs)
	}
	if missingBeforeMs > max(0, startTime.UnixMilli()) {
		response.Incomplete = true
		response.MissingBeforeTime = time.UnixMilli(missingBeforeMs).UTC().Format(time.RFC3339Nano)
	}
}

// readAuditPage answers query from the local store, and says of which shards that follows a current replica.
func (s *Shards) readAuditPage(query *commandv1.AuditQuery) (*commandv1.AuditPage, error) {
	var currentShards, loadingShards []uint32
	for shardIndex := range s.tenantShards {
		if s.checkQuorumContact(shardIndex) == nil {
			currentShards = append(currentShards, uint32(shardIndex))
		} else if status := s.node.ShardStatus(shardIndex); !status.IsServing && status.Placement != raftnode.NotPlaced {
			loadingShards = append(loadingShards, uint32(shardIndex))
		}
	}
	page, err := s.system.Audit.ReadPageWithTimeout(query, auditReadTimeout)
	if err != nil {
		return nil, err
	}
	page.CurrentShards = currentShards
	page.LoadingShards = loadingShards
	return page, nil
}

// repairAuditGaps copies the audit records that this controller lacks, until ctx ends.
func (s *Shards) repairAuditGaps(ctx context.Context) {
	// Until shard 0 serves, the list of controllers may be outdated.
	for s.checkServing(model.SystemShard) != nil {
		if notify.Sleep(ctx, quorumCheckInterval) != nil {
			return
		}
	}
	s.system.Audit.RepairGaps(ctx, func() (peers []audit.Peer) {
		for _, member := range s.node.Status().Members {
			readPage := func(ctx context.Context, query *commandv1.AuditQuery) (*commandv1.AuditPage, error) {
				return s.fetchAuditPage(ctx, member.Member, query)
			}
			if member.Name != s.controllerName {
				peers = append(peers, audit.Peer{IsLeaving: member.IsLeaving, ReadPage: readPage})
			}
		}
		return peers
	})
}

// CheckAuditRecords returns an error while this controller is copying audit records of a shard that is placed on it.
func (s *Shards) CheckAuditRecords() error {
	for shardIndex := range s.listPlacedShards() {
		if s.system.Audit.IsCopying(shardIndex) {
			return fmt.Errorf("%s is copying the audit records of shard %d", s.controllerName, shardIndex)
		}
	}
	return nil
}

func parseAuditQuery(request pageRequest) (*commandv1.AuditQuery, error) {
	cursor, err := hex.DecodeString(request.GetPageToken())
	if err != nil || len(cursor) != 0 && len(cursor) != len(audit.NewStartCursor(time.Time{})) {
		return nil, input.NewInvalidError("page_token", request.GetPageToken(), "not the next_page_token of this list")
	}
	limit, err := parseLimit("page_size", request.GetPageSize())
	return &commandv1.AuditQuery{Cursor: cursor, Limit: uint32(limit)}, err
}

// fetchAuditPages returns each controller's answer to query, or nil for one that gave none.
func (s *Shards) fetchAuditPages(ctx context.Context, query *commandv1.AuditQuery) []*commandv1.AuditPage {
	pages := queryControllers(s.node, func(controller raftnode.Member) (*commandv1.AuditPage, error) {
		return s.fetchAuditPage(ctx, controller, query)
	})
	return slices.Collect(maps.Values(pages))
}

func (s *Shards) fetchAuditPage(
	ctx context.Context, member raftnode.Member, query *commandv1.AuditQuery,
) (*commandv1.AuditPage, error) {
	if member.Name == s.controllerName {
		return s.readAuditPage(query)
	}
	encoded, err := s.node.CallMember(ctx, member, mustMarshal(&commandv1.ShardQuery{Audit: query}))
	if err != nil {
		return nil, err
	}
	page := &commandv1.AuditPage{}
	return page, page.UnmarshalVT(encoded)
}

// describeAuditPage leaves out the entries before startTime.
func (s *Shards) describeAuditPage(
	ctx context.Context, page *commandv1.AuditPage, startTime time.Time,
) (*fathomv1.ListAuditRecordsResponse, error) {
	// The token table must have every token that the entries name.
	if err := s.waitForShard(ctx, model.SystemShard); err != nil {
		return nil, err
	}
	response := &fathomv1.ListAuditRecordsResponse{NextPageToken: hex.EncodeToString(page.GetNextCursor())}
	for _, entry := range page.GetEntries() {
		if entry.GetUnixMs() < startTime.UnixMilli() {
			continue
		}
		if !getCaller(ctx).isOperator() {
			if err := audit.RemoveHostNames(entry); err != nil {
				return nil, err
			}
		}
		record, err := audit.DescribeEntry(entry)
		if err != nil {
			return nil, err
		}
		record.TokenName = s.findToken(record.GetTokenId()).GetName()
		response.Records = append(response.Records, record)
	}
	return response, nil
}
