package diagnostics

import (
	"context"
	"encoding/hex"
	"slices"
	"time"

	"connectrpc.com/connect"

	commandv1 "fathom.example/fathom/api/fathom/command/v1"
	fathomv1 "fathom.example/fathom/api/fathom/v1"
	"fathom.example/fathom/internal/controller/access"
	"fathom.example/fathom/internal/controller/apicall"
	"fathom.example/fathom/internal/controller/apierror"
	"fathom.example/fathom/internal/controller/audit"
	"fathom.example/fathom/internal/controller/machine"
	"fathom.example/fathom/internal/controller/shards"
	"fathom.example/fathom/internal/model"
	"fathom.example/fathom/internal/model/input"
)

// ListAuditRecords implements NetworkService.
func (s *Service) ListAuditRecords(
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
	if err := access.ReadTenant(ctx, s.shards, s.shards.WaitForShard, request.GetTenant(), readVersion); err != nil {
		return nil, err
	}
	page, err := s.shards.System.Audit.ReadPageWithTimeout(query, shards.AuditReadTimeout)
	if err == nil && audit.IsWithoutGaps(query, page, version) {
		return s.describeAuditPage(ctx, omitLaterDeletion(page, version), time.Time{})
	}
	audit.OrderByVersion(query)
	pages := s.shards.Audit.FetchPages(ctx, query)
	page = audit.MergePages(query, pages)
	response, err := s.describeAuditPage(ctx, omitLaterDeletion(page, version), time.Time{})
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
func (s *Service) ListAllAuditRecords(
	ctx context.Context, request *fathomv1.ListAllAuditRecordsRequest,
) (*fathomv1.ListAuditRecordsResponse, error) {
	query, err := parseAuditQuery(request)
	if err != nil {
		return nil, err
	}
	var startTime time.Time
	if text := input.Trim(request.GetStartTime()); text != "" && startTime.UnmarshalText([]byte(text)) != nil {
		return nil, apierror.New(
			connect.CodeInvalidArgument, "start_time %.100q: expected RFC 3339, such as 2027-01-31T08:00:00Z", text,
		)
	}
	if len(query.Cursor) == 0 {
		query.Cursor = audit.NewStartCursor(startTime)
	}
	pages := s.shards.Audit.FetchPages(ctx, query)
	page := audit.MergePages(query, pages)
	audit.MarkUnconfirmed(page.Entries, pages, s.checkVersionGaps)
	response, err := s.describeAuditPage(ctx, page, startTime)
	if err != nil {
		return nil, err
	}
	var shardIndexes []int
	for shardIndex := range s.shards.Tenants {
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

func parseAuditQuery(request apicall.PageRequest) (*commandv1.AuditQuery, error) {
	cursor, err := hex.DecodeString(request.GetPageToken())
	if err != nil || len(cursor) != 0 && len(cursor) != len(audit.NewStartCursor(time.Time{})) {
		return nil, input.NewInvalidError("page_token", request.GetPageToken(), "not the next_page_token of this list")
	}
	limit, err := apicall.ParseLimit("page_size", request.GetPageSize())
	return &commandv1.AuditQuery{Cursor: cursor, Limit: uint32(limit)}, err
}

// describeAuditPage leaves out the entries before startTime.
func (s *Service) describeAuditPage(
	ctx context.Context, page *commandv1.AuditPage, startTime time.Time,
) (*fathomv1.ListAuditRecordsResponse, error) {
	// The token table must have every token that the entries name.
	if err := s.shards.WaitForShard(ctx, model.SystemShard); err != nil {
		return nil, err
	}
	response := &fathomv1.ListAuditRecordsResponse{NextPageToken: hex.EncodeToString(page.GetNextCursor())}
	for _, entry := range page.GetEntries() {
		if entry.GetUnixMs() < startTime.UnixMilli() {
			continue
		}
		if !access.GetCaller(ctx).IsOperator() {
			if err := audit.RemoveHostNames(entry); err != nil {
				return nil, err
			}
		}
		s.checkVersionGaps(entry)
		record, err := audit.DescribeEntry(entry)
		if err != nil {
			return nil, err
		}
		record.TokenName = s.shards.System.FindToken(record.GetTokenId()).GetName()
		response.Records = append(response.Records, record)
	}
	return response, nil
}

// checkVersionGaps corrects entry.IsDiscarded by the versions that epochs have skipped in its tenant, if a local replica
// has that. They cover the entries and the restores of earlier releases, of which the shard's lineage knows too little.
func (s *Service) checkVersionGaps(entry *commandv1.AuditEntry) (hasTenant bool) {
	shardIndex := model.ShardOfID(entry.GetTenantId())
	if shardIndex == model.SystemShard || s.shards.CheckServing(shardIndex) != nil {
		return false
	}
	s.shards.Tenants[shardIndex].Read(func(state machine.TenantState) {
		if hasTenant = state.Catalog.Replica().Tenant(entry.GetTenantId()) != nil; hasTenant {
			hasPosition := entry.GetLogIndex() != 0
			entry.IsDiscarded = hasPosition && entry.IsDiscarded || state.Catalog.IsVersionDiscarded(entry.TenantId, entry.Version)
		}
	})
	return hasTenant
}
