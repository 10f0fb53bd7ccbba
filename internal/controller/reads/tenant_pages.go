package reads

import (
	"cmp"
	"slices"

	commandv1 "fathom.example/fathom/api/fathom/command/v1"
	fathomv1 "fathom.example/fathom/api/fathom/v1"
)

const (
	// maxShardPageSize keeps the time for which a query holds a shard's lock below a millisecond.
	maxShardPageSize = 256
	// shardPageMargin covers the variation between shards, so that one query of each usually fills a page.
	shardPageMargin = 24
)

// mergeTenantPages returns the first limit tenants after the name lastName. A hash of its name selects a tenant's shard, so
// each of shardCount shards is asked only for about its part of them. queryShards may return nil for a shard.
func mergeTenantPages(
	lastName string, limit, shardCount int, queryShards func(*fathomv1.ListTenantsRequest) ([]*commandv1.ShardAnswer, error),
) (*fathomv1.ListTenantsResponse, error) {
	var merged []*fathomv1.Tenant
	for {
		missingCount := limit - len(merged)
		pageSize := min(missingCount, missingCount*5/4/shardCount+shardPageMargin, maxShardPageSize)
		answers, err := queryShards(&fathomv1.ListTenantsRequest{PageSize: uint32(pageSize), PageToken: lastName})
		if err != nil {
			return nil, err
		}
		// The answers are complete up to the first name at which one of them was cut off, which becomes lastName.
		var tenants []*fathomv1.Tenant
		lastName = ""
		for _, answer := range answers {
			tenants = append(tenants, answer.GetTenants()...)
			if answer.GetHasMoreTenants() {
				name := tenants[len(tenants)-1].GetName()
				lastName = min(cmp.Or(lastName, name), name)
			}
		}
		tenants = slices.DeleteFunc(tenants, func(tenant *fathomv1.Tenant) bool { return lastName != "" && tenant.GetName() > lastName })
		slices.SortFunc(tenants, func(a, b *fathomv1.Tenant) int { return cmp.Compare(a.GetName(), b.GetName()) })
		merged = append(merged, tenants...)
		switch {
		case lastName == "" && len(merged) <= limit:
			return &fathomv1.ListTenantsResponse{Tenants: merged}, nil
		case len(merged) >= limit:
			return &fathomv1.ListTenantsResponse{Tenants: merged[:limit], NextPageToken: merged[limit-1].GetName()}, nil
		}
	}
}
