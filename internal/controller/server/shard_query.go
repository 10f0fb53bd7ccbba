package server

import (
	"context"
	"slices"

	"golang.org/x/sync/errgroup"

	commandv1 "fathom.example/fathom/api/fathom/command/v1"
	fathomv1 "fathom.example/fathom/api/fathom/v1"
	"fathom.example/fathom/internal/controller/machine"
	"fathom.example/fathom/internal/controller/raftnode"
)

// maxPortsPerAnswer keeps a page of the largest ports below raftnode.MaxCommandSize.
const maxPortsPerAnswer = 2500

// isLocal reports whether a shard's calls use this controller's replica.
func (s *Shards) isLocal(shardIndex int) bool {
	status := s.node.ShardStatus(shardIndex)
	return status.Placement == raftnode.Placed || status.IsLeader
}

// queryShards sends each tenant shard its result of getQuery, unless that is nil. The answers are indexed by shard.
// After an error, those of the other shards are still valid.
func (s *Shards) queryShards(
	ctx context.Context, getQuery func(shardIndex int) *commandv1.ShardQuery,
) ([]*commandv1.ShardAnswer, error) {
	answers := make([]*commandv1.ShardAnswer, len(s.tenantShards))
	var group errgroup.Group
	for _, tenants := range s.tenantShards[1:] {
		if query := getQuery(tenants.index); query != nil {
			group.Go(func() (err error) {
				answers[tenants.index], err = s.queryShard(ctx, tenants.index, query)
				recordStaleness(ctx, answers[tenants.index].GetStalenessMs())
				return err
			})
		}
	}
	return answers, group.Wait()
}

func (s *Shards) queryAllShards(ctx context.Context, query *commandv1.ShardQuery) ([]*commandv1.ShardAnswer, error) {
	return s.queryShards(ctx, func(int) *commandv1.ShardQuery { return query })
}

func (s *Shards) queryShard(
	ctx context.Context, shardIndex int, query *commandv1.ShardQuery,
) (*commandv1.ShardAnswer, error) {
	if s.isLocal(shardIndex) {
		return s.answerQuery(ctx, shardIndex, query)
	}
	query = query.CloneVT()
	query.AfterPortId = new(uint64)
	var ports []*fathomv1.Port
	for {
		encoded, err := s.node.CallReplica(ctx, shardIndex, mustMarshal(query))
		if err != nil {
			return nil, err
		}
		// Decoding appends to the ports of the earlier pages.
		answer := &commandv1.ShardAnswer{Ports: ports}
		if err := answer.UnmarshalVT(encoded); err != nil || !answer.GetHasMorePorts() {
			return answer, err
		}
		ports = answer.GetPorts()
		*query.AfterPortId = ports[len(ports)-1].GetId()
	}
}

// handleCall is the raftnode.CallHandler.
func (s *Shards) handleCall(ctx context.Context, shardIndex int, request []byte) ([]byte, error) {
	query := new(commandv1.ShardQuery)
	if err := query.UnmarshalVT(request); err != nil {
		return nil, err
	}
	if query.Audit != nil {
		page, err := s.readAuditPage(query.Audit)
		return mustMarshal(page), err
	}
	answer, err := s.answerQuery(ctx, shardIndex, query)
	if err != nil {
		return nil, err
	}
	return answer.MarshalVT()
}

func (s *Shards) answerQuery(
	ctx context.Context, shardIndex int, query *commandv1.ShardQuery,
) (*commandv1.ShardAnswer, error) {
	if query.TenantUsage {
		return &commandv1.ShardAnswer{TenantUsage: mustMarshal(s.usage.EncodeReport())}, nil
	}
	if len(query.HostBarrier) > 0 {
		result, err := s.propose(ctx, shardIndex, query.HostBarrier)
		if err != nil {
			return nil, err
		}
		return &commandv1.ShardAnswer{
			HostPortCount: uint64(result.Value.(*machine.TenantCommandResult).HostPortCount),
			LastDeparture: s.findLastDeparture(shardIndex, query.HostBarrier),
		}, nil
	}
	if err := s.checkServing(shardIndex); err != nil {
		return nil, err
	}
	if err := s.waitForShard(ctx, shardIndex); err != nil && query.RequiresQuorum {
		return nil, err
	}
	var answer *commandv1.ShardAnswer
	var err error
	s.tenantShards[shardIndex].Read(func(state machine.TenantState) { answer, err = readAnswer(state, query) })
	if err != nil {
		return nil, err
	}
	answer.StalenessMs = uint64(s.getStaleness(shardIndex).Milliseconds())
	// A replica that was removed meanwhile is empty.
	return answer, s.checkServing(shardIndex)
}

func readAnswer(state machine.TenantState, query *commandv1.ShardQuery) (*commandv1.ShardAnswer, error) {
	replica := state.Catalog.Replica()
	answer := &commandv1.ShardAnswer{TenantCount: uint64(replica.TenantCount()), PortCount: uint64(replica.PortCount())}
	if query.ListTenants != nil {
		tenants, nextToken, err := state.Catalog.ListTenants(newPage(query.ListTenants))
		if err != nil {
			return nil, err
		}
		answer.Tenants = tenants
		answer.HasMoreTenants = nextToken != ""
	}
	if query.HostId != 0 {
		portIDs := state.Catalog.ListPortIDsOnHost(query.HostId)
		if query.AfterPortId != nil {
			first, _ := slices.BinarySearch(portIDs, query.GetAfterPortId()+1)
			answer.HasMorePorts = len(portIDs)-first > maxPortsPerAnswer
			portIDs = portIDs[first:min(first+maxPortsPerAnswer, len(portIDs))]
		}
		for _, portID := range portIDs {
			answer.Ports = append(answer.Ports, state.Catalog.GetPortByID(portID))
		}
	}
	for _, id := range query.TenantIds {
		if tenant := replica.Tenant(id); tenant != nil {
			answer.Tenants = append(
				answer.Tenants,
				&fathomv1.Tenant{Id: id, Name: state.Catalog.TenantName(id), Version: tenant.Version()},
			)
		}
	}
	answer.RuleNames = map[uint64]string{}
	for ruleID, tenantID := range query.RuleTenantIds {
		answer.RuleNames[ruleID] = state.Catalog.RuleName(tenantID, ruleID)
	}
	for _, id := range query.PortIds {
		answer.Ports = append(answer.Ports, &fathomv1.Port{Id: id, Name: state.Catalog.PortName(id)})
	}
	return answer, nil
}
