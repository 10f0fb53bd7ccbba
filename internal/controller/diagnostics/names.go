package diagnostics

import (
	"context"
	"maps"

	commandv1 "fathom.example/fathom/api/fathom/command/v1"
	fathomv1 "fathom.example/fathom/api/fathom/v1"
	"fathom.example/fathom/internal/controller/apicall"
	"fathom.example/fathom/internal/model"
)

// nameDirectory holds the names of tenants and ports, and the versions of tenants, by ID.
type nameDirectory struct {
	tenants   map[uint64]*fathomv1.Tenant
	portNames map[uint64]string
}

// lookUpNames omits the resources that do not exist, and those whose shard is unreachable.
func (s *Service) lookUpNames(ctx context.Context, tenantIDs, portIDs []uint64) nameDirectory {
	queries := map[int]*commandv1.ShardQuery{}
	getQuery := func(id uint64) *commandv1.ShardQuery {
		shardIndex := model.ShardOfID(id)
		if queries[shardIndex] == nil {
			queries[shardIndex] = new(commandv1.ShardQuery)
		}
		return queries[shardIndex]
	}
	for _, id := range tenantIDs {
		query := getQuery(id)
		query.TenantIds = append(query.TenantIds, id)
	}
	for _, id := range portIDs {
		query := getQuery(id)
		query.PortIds = append(query.PortIds, id)
	}
	answers, _ := s.shards.Queries.QueryShards(ctx, func(shardIndex int) *commandv1.ShardQuery { return queries[shardIndex] })
	names := nameDirectory{tenants: map[uint64]*fathomv1.Tenant{}, portNames: map[uint64]string{}}
	for _, answer := range answers {
		for _, tenant := range answer.GetTenants() {
			names.tenants[tenant.GetId()] = tenant
		}
		for _, port := range answer.GetPorts() {
			names.portNames[port.GetId()] = port.GetName()
		}
	}
	return names
}

// lookUpRuleNames returns the names by ID of the rules that are the keys of tenantIDs, as far as they exist.
func (s *Service) lookUpRuleNames(ctx context.Context, tenantIDs map[uint64]uint64) map[uint64]string {
	queries := map[int]*commandv1.ShardQuery{}
	for ruleID, tenantID := range tenantIDs {
		shardIndex := model.ShardOfID(ruleID)
		if queries[shardIndex] == nil {
			queries[shardIndex] = &commandv1.ShardQuery{RuleTenantIds: map[uint64]uint64{}}
		}
		queries[shardIndex].RuleTenantIds[ruleID] = tenantID
	}
	answers, _ := s.shards.Queries.QueryShards(ctx, func(shardIndex int) *commandv1.ShardQuery { return queries[shardIndex] })
	names := map[uint64]string{}
	for _, answer := range answers {
		maps.Copy(names, answer.GetRuleNames())
	}
	return names
}

func (d nameDirectory) getTenantName(id uint64) string {
	return apicall.FormatName(d.tenants[id].GetName(), id)
}

func (d nameDirectory) getPortName(id uint64) string { return apicall.FormatName(d.portNames[id], id) }
