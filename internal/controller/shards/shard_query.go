package shards

import (
	"context"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	commandv1 "fathom.example/fathom/api/fathom/command/v1"
	fathomv1 "fathom.example/fathom/api/fathom/v1"
	"fathom.example/fathom/internal/controller/apicall"
	"fathom.example/fathom/internal/controller/machine"
	"fathom.example/fathom/internal/controller/raftnode"
)

// maxPortsPerAnswer keeps a page of the largest ports below raftnode.MaxCommandSize.
const maxPortsPerAnswer = 2500

// Querier asks any tenant shard, through another controller if the shard has no local replica.
type Querier struct{ shards *Set }

// QueryShards sends each tenant shard its result of getQuery, unless that is nil. The answers are indexed by shard.
// After an error, those of the other shards are still valid.
func (q Querier) QueryShards(
	ctx context.Context, getQuery func(shardIndex int) *commandv1.ShardQuery,
) ([]*commandv1.ShardAnswer, error) {
	answers := make([]*commandv1.ShardAnswer, len(q.shards.Tenants))
	var group errgroup.Group
	for _, tenants := range q.shards.Tenants[1:] {
		if query := getQuery(tenants.Index); query != nil {
			group.Go(func() (err error) {
				answers[tenants.Index], err = q.queryShard(ctx, tenants.Index, query)
				recordStaleness(ctx, answers[tenants.Index].GetStalenessMs())
				return err
			})
		}
	}
	return answers, group.Wait()
}

// QueryAllShards is QueryShards with one query for every tenant shard.
func (q Querier) QueryAllShards(ctx context.Context, query *commandv1.ShardQuery) ([]*commandv1.ShardAnswer, error) {
	return q.QueryShards(ctx, func(int) *commandv1.ShardQuery { return query })
}

func (q Querier) queryShard(
	ctx context.Context, shardIndex int, query *commandv1.ShardQuery,
) (*commandv1.ShardAnswer, error) {
	if q.shards.IsLocal(shardIndex) {
		return q.answerQuery(ctx, shardIndex, query)
	}
	query = query.CloneVT()
	query.AfterPortId = new(uint64)
	var ports []*fathomv1.Port
	for {
		encoded, err := q.shards.Node.CallReplica(ctx, shardIndex, apicall.MustMarshal(query))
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
func (q Querier) handleCall(ctx context.Context, shardIndex int, request []byte) ([]byte, error) {
	query := new(commandv1.ShardQuery)
	if err := query.UnmarshalVT(request); err != nil {
		return nil, err
	}
	if query.Audit != nil {
		page, err := q.shards.Audit.readLocalPage(query.Audit)
		return apicall.MustMarshal(page), err
	}
	answer, err := q.answerQuery(ctx, shardIndex, query)
	if err != nil {
		return nil, err
	}
	return answer.MarshalVT()
}

func (q Querier) answerQuery(
	ctx context.Context, shardIndex int, query *commandv1.ShardQuery,
) (*commandv1.ShardAnswer, error) {
	if query.RunningServers {
		return &commandv1.ShardAnswer{RunningServers: q.shards.ListRunningServers()}, nil
	}
	if query.TenantUsage {
		return &commandv1.ShardAnswer{TenantUsage: apicall.MustMarshal(q.shards.Usage.EncodeReport())}, nil
	}
	if len(query.HostBarrier) > 0 {
		result, err := q.shards.Propose(ctx, shardIndex, query.HostBarrier)
		if err != nil {
			return nil, err
		}
		return &commandv1.ShardAnswer{
			HostPortCount: uint64(result.Value.(*machine.TenantCommandResult).HostPortCount),
			LastDeparture: q.findLastDeparture(shardIndex, query.HostBarrier),
		}, nil
	}
	prepareRead := q.shards.AcceptStale
	if query.RequiresQuorum {
		prepareRead = q.shards.WaitForShard
	}
	if err := prepareRead(ctx, shardIndex); err != nil {
		return nil, err
	}
	var answer *commandv1.ShardAnswer
	err := q.shards.ReadContained(shardIndex, "", func(state machine.TenantState) (err error) {
		answer, err = readAnswer(state, query)
		return err
	})
	if err != nil {
		return nil, err
	}
	answer.StalenessMs = uint64(q.shards.GetStaleness(shardIndex).Milliseconds())
	// A replica that was removed meanwhile is empty.
	return answer, q.shards.CheckServing(shardIndex)
}

func readAnswer(state machine.TenantState, query *commandv1.ShardQuery) (*commandv1.ShardAnswer, error) {
	replica := state.Catalog.Replica()
	answer := &commandv1.ShardAnswer{TenantCount: uint64(replica.TenantCount()), PortCount: uint64(replica.PortCount())}
	if query.ListTenants != nil {
		tenants, nextToken, err := state.Catalog.ListTenants(apicall.NewPage(query.ListTenants))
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

// findLastDeparture returns the host's latest departure in a shard, or nil.
func (q Querier) findLastDeparture(shardIndex int, encodedHostBarrier []byte) *commandv1.Departure {
	var command commandv1.TenantCommand
	_ = command.UnmarshalVT(encodedHostBarrier) // The shard has just applied it.
	return q.shards.Tenants[shardIndex].Departures.FindLast(command.GetHostBarrier().GetHostId())
}

// NewHostBarrierQuery returns the query that saves barrier in a shard's log.
func (q Querier) NewHostBarrierQuery(barrier *commandv1.HostBarrier) (*commandv1.ShardQuery, error) {
	version, err := q.shards.GetFeatureVersion()
	if err != nil {
		return nil, err
	}
	command := &commandv1.TenantCommand{FeatureVersion: uint32(version), HostBarrier: barrier}
	return &commandv1.ShardQuery{HostBarrier: apicall.MustMarshal(command)}, nil
}

// QueryControllers calls fetch for all controllers at once. It returns their answers by name, with nil for a failure.
func QueryControllers[T any](node *raftnode.Node, fetch func(raftnode.Member) (*T, error)) map[string]*T {
	answers := map[string]*T{}
	var mutex sync.Mutex
	var calls sync.WaitGroup
	for _, controller := range node.Members() {
		calls.Go(func() {
			answer, err := fetch(controller)
			if err != nil {
				answer = nil
			}
			mutex.Lock()
			defer mutex.Unlock()
			answers[controller.Name] = answer
		})
	}
	calls.Wait()
	return answers
}
