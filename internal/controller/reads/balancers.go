package reads

import (
	"context"

	queryv1 "fathom.example/fathom/api/fathom/query/v1"
	fathomv1 "fathom.example/fathom/api/fathom/v1"
	"fathom.example/fathom/internal/controller/catalog"
	"fathom.example/fathom/internal/network/backendhealth"
)

// GetLoadBalancer implements NetworkService.
func (r *Reader) GetLoadBalancer(ctx context.Context, request *fathomv1.GetRequest) (*fathomv1.LoadBalancer, error) {
	query := new(queryv1.BackendHealthRequest)
	balancer, err := getResource(ctx, r.shards, request, func(shard *catalog.Shard, tenantName, name string) (*fathomv1.LoadBalancer, error) {
		if tenant, _ := shard.FindTenant(tenantName); tenant != nil {
			query.TenantId = tenant.ID()
		}
		return shard.GetLoadBalancer(tenantName, name)
	})
	if err != nil {
		return nil, err
	}
	query.BalancerId = balancer.Id
	var queried []*fathomv1.Backend
	for _, backend := range balancer.Backends {
		if backend.Health == backendhealth.StateUnknown {
			queried, query.PortIds = append(queried, backend), append(query.PortIds, backend.PortId)
		}
	}
	for index, status := range r.members.QueryBackendHealth(ctx, query) {
		if queried[index].Health = status.GetState(); queried[index].Health != backendhealth.StateHealthy {
			queried[index].Reason = status.String()
		}
	}
	return balancer, nil
}

// ListLoadBalancers implements NetworkService.
func (r *Reader) ListLoadBalancers(ctx context.Context, request *fathomv1.ListRequest) (*fathomv1.ListLoadBalancersResponse, error) {
	page, err := listResources(ctx, r.shards, request, catalog.ListResources[fathomv1.LoadBalancer])
	return &fathomv1.ListLoadBalancersResponse{LoadBalancers: page.items, NextPageToken: page.nextToken, Version: page.version}, err
}
