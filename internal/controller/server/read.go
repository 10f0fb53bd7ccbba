package server

import (
	"cmp"
	"context"
	"slices"
	"strconv"
	"time"

	"connectrpc.com/connect"

	commandv1 "fathom.example/fathom/api/fathom/command/v1"
	fathomv1 "fathom.example/fathom/api/fathom/v1"
	"fathom.example/fathom/internal/controller/catalog"
	"fathom.example/fathom/internal/controller/machine"
	"fathom.example/fathom/internal/model"
	"fathom.example/fathom/internal/model/feature"
	"fathom.example/fathom/internal/model/input"
)

// getResource reads one named resource linearizably.
func getResource[T any](
	ctx context.Context, s *Shards, request *fathomv1.GetRequest, get func(*catalog.Shard, string, string) (*T, error),
) (resource *T, err error) {
	err = s.readTenant(
		ctx, s.waitForShard, request.GetTenant(),
		func(state machine.TenantState, _ *model.Tenant) (err error) {
			resource, err = get(state.Catalog, request.GetTenant(), request.GetName())
			return err
		},
	)
	return resource, err
}

// resourcePage is one page of a list, read at a tenant version.
type resourcePage[T any] struct {
	items     []*T
	nextToken string
	version   uint64
}

// A list releases its shard after maxReadStepDuration, which it checks after each listChunkLength items.
const (
	maxReadStepDuration = time.Millisecond
	listChunkLength     = 64
)

// listResources reads one page linearizably, in steps between which writes proceed.
// The page ends early if one of those changes the tenant, because all its items have one version.
func listResources[T any](
	ctx context.Context, s *Shards, request *fathomv1.ListRequest,
	list func(*catalog.Shard, string, catalog.Page) ([]*T, string, error),
) (resourcePage[T], error) {
	page := resourcePage[T]{nextToken: request.GetPageToken()}
	limit, err := parseLimit("page_size", request.GetPageSize())
	version, _ := s.getFeatureVersion() // An unknown version selects the oldest form of cursor.
	var tenantID uint64
	isComplete := false
	readStep := func(state machine.TenantState, tenant *model.Tenant) error {
		if tenantID == 0 {
			tenantID = tenant.ID()
			page.version = tenant.Version()
		}
		isComplete = tenant.ID() != tenantID || tenant.Version() != page.version
		for startTime := time.Now(); !isComplete &&
			(len(page.items) == 0 || time.Since(startTime) < maxReadStepDuration); {
			chunk := catalog.Page{After: page.nextToken, Limit: min(listChunkLength, limit-len(page.items))}
			chunk.FeatureVersion = max(version, feature.Version1)
			items, nextToken, err := list(state.Catalog, request.GetTenant(), chunk)
			if err != nil {
				return err
			}
			page.items = append(page.items, items...)
			page.nextToken = nextToken
			isComplete = nextToken == "" || len(page.items) == limit
		}
		return nil
	}
	checkServing := func(_ context.Context, shardIndex int) error { return s.checkServing(shardIndex) }
	for prepare := s.waitForShard; err == nil && !isComplete; prepare = checkServing {
		err = s.readTenant(ctx, prepare, request.GetTenant(), readStep)
	}
	return page, err
}

type pageRequest interface {
	GetPageSize() uint32
	GetPageToken() string
}

func newPage(request pageRequest) catalog.Page {
	return catalog.Page{After: request.GetPageToken(), Limit: int(request.GetPageSize())}
}

// parseLimit returns the number of items that a request's field asks for.
func parseLimit(field string, value uint32) (int, error) {
	if value > input.MaxPageSize {
		return 0, newError(connect.CodeInvalidArgument, "%s %d: the limit is %d", field, value, input.MaxPageSize)
	}
	return cmp.Or(int(value), input.DefaultPageSize), nil
}

// parseNumericPage parses a request whose page token is a number, or 0 if empty.
func parseNumericPage(request pageRequest) (cursor uint64, limit int, err error) {
	cursor, err = strconv.ParseUint(cmp.Or(request.GetPageToken(), "0"), 10, 64)
	if err != nil {
		return 0, 0, newError(
			connect.CodeInvalidArgument, "page_token %.100q: not the next_page_token of this list",
			request.GetPageToken(),
		)
	}
	limit, err = parseLimit("page_size", request.GetPageSize())
	return cursor, limit, err
}

// GetTenant implements NetworkService.
func (s *networkService) GetTenant(ctx context.Context, request *fathomv1.GetTenantRequest) (*fathomv1.Tenant, error) {
	return s.shards.getTenant(ctx, request.GetName())
}

func (s *Shards) getTenant(ctx context.Context, name string) (*fathomv1.Tenant, error) {
	return getResource(
		ctx, s, &fathomv1.GetRequest{Tenant: name},
		func(state *catalog.Shard, name, _ string) (*fathomv1.Tenant, error) {
			return state.GetTenant(name)
		},
	)
}

// ListTenants implements NetworkService. It merges a page of every shard.
func (s *networkService) ListTenants(
	ctx context.Context, request *fathomv1.ListTenantsRequest,
) (*fathomv1.ListTenantsResponse, error) {
	limit, err := parseLimit("page_size", request.GetPageSize())
	if err != nil {
		return nil, err
	}
	if caller := getCaller(ctx); !caller.isOperator() {
		tenant, err := s.GetTenant(ctx, &fathomv1.GetTenantRequest{Name: caller.GetTenant()})
		return &fathomv1.ListTenantsResponse{Tenants: []*fathomv1.Tenant{tenant}}, err
	}
	// An error of another controller loses its code, so a local shard checks the token. It may be empty.
	s.shards.tenantShards[1].Read(func(state machine.TenantState) {
		_, _, err = state.Catalog.ListTenants(catalog.Page{After: request.GetPageToken(), Limit: 1})
	})
	if err != nil {
		return nil, err
	}
	answers, err := s.shards.queryAllShards(ctx, &commandv1.ShardQuery{ListTenants: request, RequiresQuorum: true})
	if err != nil {
		return nil, err
	}
	var merged []*fathomv1.Tenant
	hasMore := false
	for _, answer := range answers {
		merged = append(merged, answer.GetTenants()...)
		hasMore = hasMore || answer.GetHasMoreTenants()
	}
	slices.SortFunc(merged, func(a, b *fathomv1.Tenant) int { return cmp.Compare(a.GetName(), b.GetName()) })
	if len(merged) > limit || hasMore {
		return &fathomv1.ListTenantsResponse{Tenants: merged[:limit], NextPageToken: merged[limit-1].GetName()}, nil
	}
	return &fathomv1.ListTenantsResponse{Tenants: merged}, nil
}

// GetSubnet implements NetworkService.
func (s *networkService) GetSubnet(ctx context.Context, request *fathomv1.GetRequest) (*fathomv1.Subnet, error) {
	return getResource(ctx, s.shards, request, (*catalog.Shard).GetSubnet)
}

// ListSubnets implements NetworkService.
func (s *networkService) ListSubnets(
	ctx context.Context, request *fathomv1.ListRequest,
) (*fathomv1.ListSubnetsResponse, error) {
	page, err := listResources(ctx, s.shards, request, (*catalog.Shard).ListSubnets)
	return &fathomv1.ListSubnetsResponse{Subnets: page.items, NextPageToken: page.nextToken, Version: page.version}, err
}

// GetPort implements NetworkService.
func (s *networkService) GetPort(ctx context.Context, request *fathomv1.GetRequest) (*fathomv1.Port, error) {
	port, err := getResource(ctx, s.shards, request, (*catalog.Shard).GetPort)
	if err != nil {
		return nil, err
	}
	if !getCaller(ctx).reachesHost(port.GetHostId()) {
		return nil, catalog.NewForeignPortError(port.GetName())
	}
	return port, s.shards.describePortHosts(ctx, port)
}

// ListPorts implements NetworkService.
func (s *networkService) ListPorts(
	ctx context.Context, request *fathomv1.ListRequest,
) (*fathomv1.ListPortsResponse, error) {
	page, err := listResources(ctx, s.shards, request, (*catalog.Shard).ListPorts)
	if err != nil {
		return nil, err
	}
	response := &fathomv1.ListPortsResponse{Ports: page.items, NextPageToken: page.nextToken, Version: page.version}
	return response, s.shards.describePortHosts(ctx, page.items...)
}

// GetRule implements NetworkService.
func (s *networkService) GetRule(ctx context.Context, request *fathomv1.GetRequest) (*fathomv1.FirewallRule, error) {
	return getResource(ctx, s.shards, request, (*catalog.Shard).GetRule)
}

// ListRules implements NetworkService.
func (s *networkService) ListRules(
	ctx context.Context, request *fathomv1.ListRequest,
) (*fathomv1.ListRulesResponse, error) {
	page, err := listResources(ctx, s.shards, request, (*catalog.Shard).ListRules)
	return &fathomv1.ListRulesResponse{Rules: page.items, NextPageToken: page.nextToken, Version: page.version}, err
}

// GetRoute implements NetworkService.
func (s *networkService) GetRoute(ctx context.Context, request *fathomv1.GetRequest) (*fathomv1.Route, error) {
	return getResource(ctx, s.shards, request, (*catalog.Shard).GetRoute)
}

// ListRoutes implements NetworkService.
func (s *networkService) ListRoutes(
	ctx context.Context, request *fathomv1.ListRequest,
) (*fathomv1.ListRoutesResponse, error) {
	page, err := listResources(ctx, s.shards, request, (*catalog.Shard).ListRoutes)
	return &fathomv1.ListRoutesResponse{Routes: page.items, NextPageToken: page.nextToken, Version: page.version}, err
}
