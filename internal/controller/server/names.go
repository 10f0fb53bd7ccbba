package server

import (
	"context"
	"maps"
	"slices"
	"strconv"

	commandv1 "fathom.example/fathom/api/fathom/command/v1"
	fathomv1 "fathom.example/fathom/api/fathom/v1"
	"fathom.example/fathom/internal/controller/machine"
	"fathom.example/fathom/internal/model"
)

// formatName returns name, or "#" and the ID for a resource that no longer exists. ID 0 gives "".
func formatName(name string, id uint64) string {
	if name == "" && id != 0 {
		return "#" + strconv.FormatUint(id, 10)
	}
	return name
}

// nameDirectory holds the names of tenants and ports, and the versions of tenants, by ID.
type nameDirectory struct {
	tenants   map[uint64]*fathomv1.Tenant
	portNames map[uint64]string
}

// lookUpNames omits the resources that do not exist, and those whose shard is unreachable.
func (s *Shards) lookUpNames(ctx context.Context, tenantIDs, portIDs []uint64) nameDirectory {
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
	answers, _ := s.queryShards(ctx, func(shardIndex int) *commandv1.ShardQuery { return queries[shardIndex] })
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
func (s *Shards) lookUpRuleNames(ctx context.Context, tenantIDs map[uint64]uint64) map[uint64]string {
	queries := map[int]*commandv1.ShardQuery{}
	for ruleID, tenantID := range tenantIDs {
		shardIndex := model.ShardOfID(ruleID)
		if queries[shardIndex] == nil {
			queries[shardIndex] = &commandv1.ShardQuery{RuleTenantIds: map[uint64]uint64{}}
		}
		queries[shardIndex].RuleTenantIds[ruleID] = tenantID
	}
	answers, _ := s.queryShards(ctx, func(shardIndex int) *commandv1.ShardQuery { return queries[shardIndex] })
	names := map[uint64]string{}
	for _, answer := range answers {
		maps.Copy(names, answer.GetRuleNames())
	}
	return names
}

func (d nameDirectory) getTenantName(id uint64) string {
	return formatName(d.tenants[id].GetName(), id)
}

func (d nameDirectory) getPortName(id uint64) string { return formatName(d.portNames[id], id) }

// getHostName returns "" unless caller is an operator.
func (s *Shards) getHostName(caller caller, hostID uint64) string {
	if !caller.isOperator() {
		return ""
	}
	return formatName(s.findHostByID(hostID).Name, hostID)
}

// listHostNames returns the first maxListedHosts names of hosts, or none unless caller is an operator.
func (s *Shards) listHostNames(caller caller, hosts hostSet) (names []string) {
	if !caller.isOperator() {
		return nil
	}
	for hostID := range hosts {
		names = append(names, s.getHostName(caller, hostID))
	}
	slices.Sort(names)
	return names[:min(len(names), maxListedHosts)]
}
func (s *Shards) describeResultHosts(caller caller, response *fathomv1.WriteResponse) {
	s.system.Read(func(state machine.SystemState) {
		for _, result := range response.GetResults() {
			if port := result.GetPort(); port != nil {
				describePortHost(caller, state, port)
			}
		}
	})
}

// describePortHost names the port's host for an operator, and hides it from others.
func describePortHost(caller caller, state machine.SystemState, port *fathomv1.Port) {
	if !caller.isOperator() {
		port.HostId = 0
	} else if host, ok := state.Registry.Replica().Host(port.GetHostId()); ok {
		port.Host = host.Name
	}
}

// describePortHosts applies describePortHost to ports, once the local registry has their hosts.
func (s *Shards) describePortHosts(ctx context.Context, ports ...*fathomv1.Port) error {
	caller := getCaller(ctx)
	describe := func(state machine.SystemState) {
		for _, port := range ports {
			describePortHost(caller, state, port)
		}
	}
	s.system.Read(describe)
	if !slices.ContainsFunc(ports, func(port *fathomv1.Port) bool {
		return port.GetHostId() != 0 && port.GetHost() == ""
	}) {
		return nil
	}
	if err := s.waitForShard(ctx, model.SystemShard); err != nil {
		return err
	}
	s.system.Read(describe)
	return nil
}
