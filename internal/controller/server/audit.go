package server

import (
	"context"
	"encoding/hex"
	"maps"
	"slices"
	"time"

	"connectrpc.com/connect"

	commandv1 "fathom.example/fathom/api/fathom/command/v1"
	fathomv1 "fathom.example/fathom/api/fathom/v1"
	"fathom.example/fathom/internal/controller/audit"
	"fathom.example/fathom/internal/controller/machine"
	"fathom.example/fathom/internal/controller/raftnode"
	"fathom.example/fathom/internal/model"
	"fathom.example/fathom/internal/model/input"
)

// SetAuditStore makes every shard record its changes in store. The node must not be running yet.
func (s *Shards) SetAuditStore(store *audit.Store) {
	s.system.Audit = store
	for _, tenants := range s.tenantShards[1:] {
		tenants.Audit = store
	}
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
	page, err := s.shards.system.Audit.ReadPage(query)
	if err == nil && audit.IsWithoutGaps(query, page, version) {
		return s.shards.describeAuditPages(ctx, query, []*commandv1.AuditPage{page}, time.Time{})
	}
	return s.shards.describeAuditPages(ctx, query, s.shards.fetchAuditPages(ctx, query), time.Time{})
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
	return s.shards.describeAuditPages(ctx, query, s.shards.fetchAuditPages(ctx, query), startTime)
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
		return s.system.Audit.ReadPage(query)
	}
	encoded, err := s.node.CallMember(ctx, member, mustMarshal(&commandv1.ShardQuery{Audit: query}))
	if err != nil {
		return nil, err
	}
	page := &commandv1.AuditPage{}
	return page, page.UnmarshalVT(encoded)
}

// describeAuditPages merges pages, and leaves out the entries before startTime.
func (s *Shards) describeAuditPages(
	ctx context.Context, query *commandv1.AuditQuery, pages []*commandv1.AuditPage, startTime time.Time,
) (*fathomv1.ListAuditRecordsResponse, error) {
	// The token table must have every token that the entries name.
	if err := s.waitForShard(ctx, model.SystemShard); err != nil {
		return nil, err
	}
	merged := audit.MergePages(query, pages)
	response := &fathomv1.ListAuditRecordsResponse{
		NextPageToken: hex.EncodeToString(merged.GetNextCursor()),
		Incomplete:    slices.Contains(pages, nil),
	}
	for _, entry := range merged.GetEntries() {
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
