// Package reads answers the linearizable Get and List calls for tenants' resources, and charges every call other than
// a write to the share of its tenant or token.
package reads

import (
	"context"
	"time"

	commandv1 "fathom.example/fathom/api/fathom/command/v1"
	fathomv1 "fathom.example/fathom/api/fathom/v1"
	"fathom.example/fathom/internal/controller/access"
	"fathom.example/fathom/internal/controller/apicall"
	"fathom.example/fathom/internal/controller/catalog"
	"fathom.example/fathom/internal/controller/fleet"
	"fathom.example/fathom/internal/controller/machine"
	"fathom.example/fathom/internal/controller/shards"
	"fathom.example/fathom/internal/model"
)

// Reader answers the Get and List methods of NetworkService.
type Reader struct {
	shards  *shards.Set
	members *fleet.Querier
}

// NewReader returns a reader of the tenants in set.
func NewReader(set *shards.Set, members *fleet.Querier) *Reader { return &Reader{set, members} }

// getResource reads one named resource linearizably.
func getResource[T any](
	ctx context.Context, s *shards.Set, request *fathomv1.GetRequest, get func(*catalog.Shard, string, string) (*T, error),
) (resource *T, err error) {
	err = access.ReadTenant(
		ctx, s, s.WaitForShard, request.GetTenant(),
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
	ctx context.Context, s *shards.Set, request *fathomv1.ListRequest,
	list func(*catalog.Shard, string, catalog.Page) ([]*T, string, error),
) (resourcePage[T], error) {
	page := resourcePage[T]{nextToken: request.GetPageToken()}
	limit, err := apicall.ParseLimit("page_size", request.GetPageSize())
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
	checkServing := func(_ context.Context, shardIndex int) error { return s.CheckServing(shardIndex) }
	for prepare := s.WaitForShard; err == nil && !isComplete; prepare = checkServing {
		err = access.ReadTenant(ctx, s, prepare, request.GetTenant(), readStep)
	}
	return page, err
}

// GetTenant implements NetworkService.
func (r *Reader) GetTenant(ctx context.Context, request *fathomv1.GetTenantRequest) (*fathomv1.Tenant, error) {
	return getResource(
		ctx, r.shards, &fathomv1.GetRequest{Tenant: request.GetName()},
		func(state *catalog.Shard, name, _ string) (*fathomv1.Tenant, error) { return state.GetTenant(name) },
	)
}

// ListTenants implements NetworkService. It merges pages of every shard.
func (r *Reader) ListTenants(
	ctx context.Context, request *fathomv1.ListTenantsRequest,
) (*fathomv1.ListTenantsResponse, error) {
	limit, err := apicall.ParseLimit("page_size", request.GetPageSize())
	if err != nil {
		return nil, err
	}
	if caller := access.GetCaller(ctx); !caller.IsOperator() {
		tenant, err := r.GetTenant(ctx, &fathomv1.GetTenantRequest{Name: caller.GetTenant()})
		return &fathomv1.ListTenantsResponse{Tenants: []*fathomv1.Tenant{tenant}}, err
	}
	// An error of another controller loses its code, so a local shard checks the token. It may be empty.
	r.shards.Tenants[1].Read(func(state machine.TenantState) {
		_, _, err = state.Catalog.ListTenants(catalog.Page{After: request.GetPageToken(), Limit: 1})
	})
	if err != nil {
		return nil, err
	}
	return mergeTenantPages(request.GetPageToken(), limit, len(r.shards.Tenants)-1,
		func(page *fathomv1.ListTenantsRequest) ([]*commandv1.ShardAnswer, error) {
			return r.shards.Queries.QueryAllShards(ctx, &commandv1.ShardQuery{ListTenants: page, RequiresQuorum: true})
		})
}

// GetSubnet implements NetworkService.
func (r *Reader) GetSubnet(ctx context.Context, request *fathomv1.GetRequest) (*fathomv1.Subnet, error) {
	return getResource(ctx, r.shards, request, (*catalog.Shard).GetSubnet)
}

// ListSubnets implements NetworkService.
func (r *Reader) ListSubnets(
	ctx context.Context, request *fathomv1.ListRequest,
) (*fathomv1.ListSubnetsResponse, error) {
	page, err := listResources(ctx, r.shards, request, (*catalog.Shard).ListSubnets)
	return &fathomv1.ListSubnetsResponse{Subnets: page.items, NextPageToken: page.nextToken, Version: page.version}, err
}

// GetPort implements NetworkService.
func (r *Reader) GetPort(ctx context.Context, request *fathomv1.GetRequest) (*fathomv1.Port, error) {
	port, err := getResource(ctx, r.shards, request, (*catalog.Shard).GetPort)
	if err != nil {
		return nil, err
	}
	if !access.GetCaller(ctx).ReachesHost(port.GetHostId()) {
		return nil, catalog.NewForeignPortError(port.GetName())
	}
	return port, access.DescribePortHosts(ctx, r.shards, port)
}

// ListPorts implements NetworkService.
func (r *Reader) ListPorts(
	ctx context.Context, request *fathomv1.ListRequest,
) (*fathomv1.ListPortsResponse, error) {
	page, err := listResources(ctx, r.shards, request, (*catalog.Shard).ListPorts)
	if err != nil {
		return nil, err
	}
	response := &fathomv1.ListPortsResponse{Ports: page.items, NextPageToken: page.nextToken, Version: page.version}
	return response, access.DescribePortHosts(ctx, r.shards, page.items...)
}

// GetRule implements NetworkService.
func (r *Reader) GetRule(ctx context.Context, request *fathomv1.GetRequest) (*fathomv1.FirewallRule, error) {
	return getResource(ctx, r.shards, request, (*catalog.Shard).GetRule)
}

// ListRules implements NetworkService.
func (r *Reader) ListRules(
	ctx context.Context, request *fathomv1.ListRequest,
) (*fathomv1.ListRulesResponse, error) {
	page, err := listResources(ctx, r.shards, request, (*catalog.Shard).ListRules)
	return &fathomv1.ListRulesResponse{Rules: page.items, NextPageToken: page.nextToken, Version: page.version}, err
}

// GetRoute implements NetworkService.
func (r *Reader) GetRoute(ctx context.Context, request *fathomv1.GetRequest) (*fathomv1.Route, error) {
	return getResource(ctx, r.shards, request, catalog.GetResource[fathomv1.Route])
}

// ListRoutes implements NetworkService.
func (r *Reader) ListRoutes(
	ctx context.Context, request *fathomv1.ListRequest,
) (*fathomv1.ListRoutesResponse, error) {
	page, err := listResources(ctx, r.shards, request, catalog.ListResources[fathomv1.Route])
	return &fathomv1.ListRoutesResponse{Routes: page.items, NextPageToken: page.nextToken, Version: page.version}, err
}
