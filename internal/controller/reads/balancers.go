package reads

import (
	"context"

	fathomv1 "fathom.example/fathom/api/fathom/v1"
	"fathom.example/fathom/internal/controller/catalog"
)

// GetLoadBalancer implements NetworkService.
func (r *Reader) GetLoadBalancer(ctx context.Context, request *fathomv1.GetRequest) (*fathomv1.LoadBalancer, error) {
	return getResource(ctx, r.shards, request, (*catalog.Shard).GetLoadBalancer)
}

// ListLoadBalancers implements NetworkService.
func (r *Reader) ListLoadBalancers(ctx context.Context, request *fathomv1.ListRequest) (*fathomv1.ListLoadBalancersResponse, error) {
	page, err := listResources(ctx, r.shards, request, catalog.ListResources[fathomv1.LoadBalancer])
	return &fathomv1.ListLoadBalancersResponse{LoadBalancers: page.items, NextPageToken: page.nextToken, Version: page.version}, err
}
