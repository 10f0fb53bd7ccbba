package diagnostics

import (
	"cmp"
	"context"
	"maps"
	"net/netip"
	"slices"

	"connectrpc.com/connect"

	queryv1 "fathom.example/fathom/api/fathom/query/v1"
	fathomv1 "fathom.example/fathom/api/fathom/v1"
	"fathom.example/fathom/internal/controller/access"
	"fathom.example/fathom/internal/controller/apicall"
	"fathom.example/fathom/internal/controller/apierror"
	"fathom.example/fathom/internal/controller/fleet"
	"fathom.example/fathom/internal/controller/machine"
	"fathom.example/fathom/internal/model"
	"fathom.example/fathom/internal/model/input"
	"fathom.example/fathom/internal/network/auth"
)

// Values of DropCounter.location.
const (
	locationHost    = "host"
	locationGateway = "gateway"
)

// ListFlows implements DiagnosticService.
func (s *Service) ListFlows(
	ctx context.Context, request *fathomv1.ListFlowsRequest,
) (*fathomv1.ListFlowsResponse, error) {
	limit, err := apicall.ParseLimit("limit", request.GetLimit())
	if err != nil {
		return nil, err
	}
	// A flow has a rule at each end. A host or port filter must match either end.
	filter := &queryv1.FlowsRequest{
		Limit:          2 * uint32(limit),
		InitiatorsOnly: request.GetHost() == "" && request.GetPort() == "",
	}
	filter.TenantId, filter.PortId, err = s.resolveFilter(ctx, request.GetTenant(), request.GetPort())
	if err != nil {
		return nil, err
	}
	if request.GetHost() != "" {
		if !access.GetCaller(ctx).IsOperator() {
			return nil, apierror.New(
				connect.CodePermissionDenied, "host %.100q: only an operator token may see hosts", request.GetHost(),
			)
		}
		host, err := s.shards.System.FindHost(request.GetHost())
		if err != nil {
			return nil, err
		}
		filter.HostId = host.ID
	}
	answers := slices.Collect(
		s.members.QueryMembers(ctx, auth.RoleFrontend, &queryv1.Request{Query: &queryv1.Request_Flows{Flows: filter}}),
	)
	response := &fathomv1.ListFlowsResponse{StalenessMs: s.getStalenessMs(answers...)}
	response.Unresponsive, response.Incomplete = listUnresponsive(access.GetCaller(ctx), answers)
	var rules []*queryv1.Flow
	for _, answer := range answers {
		rules = append(rules, answer.Response.GetFlows().GetFlows()...)
		response.TotalCount += answer.Response.GetFlows().GetTotalCount()
	}
	flows := mergeRules(rules)
	response.TotalCount -= uint64(len(rules) - len(flows))
	response.Flows = s.describeFlows(ctx, flows[:min(len(flows), limit)])
	return response, nil
}

// mergeRules sorts rules by descending rate, and returns one rule of each flow with the higher rate of its two.
// It prefers the rule whose path is first in pathPrecedence, and then the heavier one.
func mergeRules(rules []*queryv1.Flow) (flows []*queryv1.Flow) {
	type endpoint struct {
		portID uint64
		prefix netip.Prefix
	}
	slices.SortFunc(rules, func(a, b *queryv1.Flow) int {
		return cmp.Compare(b.GetBytesPerSecond(), a.GetBytesPerSecond())
	})
	getRank := func(rule *queryv1.Flow) int { return slices.Index(pathPrecedence, describePath(rule)) }
	indexByEndpoints := make(map[[2]endpoint]int, len(rules))
	for _, rule := range rules {
		local := endpoint{rule.GetPortId(), decodePrefix(rule.GetLocalPrefix())}
		remote := endpoint{rule.GetPeerPortId(), decodePrefix(rule.GetRemotePrefix())}
		if index, isListed := indexByEndpoints[[2]endpoint{remote, local}]; !isListed {
			indexByEndpoints[[2]endpoint{local, remote}] = len(flows)
			flows = append(flows, rule)
		} else if getRank(rule) < getRank(flows[index]) {
			rule.BytesPerSecond = flows[index].GetBytesPerSecond()
			flows[index] = rule
		}
	}
	return flows
}

// resolveFilter returns the IDs of a tenant and one of its ports, or 0 for an
// empty name. For a tenant token the tenant defaults to its own.
func (s *Service) resolveFilter(
	ctx context.Context, tenantName, portName string,
) (tenantID, portID uint64, err error) {
	if err := s.shards.AcceptStale(ctx, model.SystemShard); err != nil {
		return 0, 0, err
	}
	tenantName = cmp.Or(tenantName, access.GetCaller(ctx).GetTenant())
	if tenantName == "" && portName == "" {
		return 0, 0, nil
	}
	err = access.ReadTenant(
		ctx, s.shards, s.shards.AcceptStale, tenantName,
		func(state machine.TenantState, tenant *model.Tenant) error {
			tenantID = tenant.ID()
			if portName == "" {
				return nil
			}
			port, err := state.Catalog.GetPort(tenantName, portName)
			portID = port.GetId()
			return err
		},
	)
	return tenantID, portID, err
}

// listUnresponsive reports whether a member gave no answer. names is empty unless caller is an operator.
func listUnresponsive(caller access.Caller, answers []fleet.Answer) (names []string, isIncomplete bool) {
	for _, answer := range answers {
		if answer.Response == nil {
			names = append(names, answer.Member.Name)
		}
	}
	if !caller.IsOperator() {
		return nil, len(names) > 0
	}
	slices.Sort(names)
	return names, len(names) > 0
}

func (s *Service) describeFlows(ctx context.Context, flows []*queryv1.Flow) (described []*fathomv1.Flow) {
	var tenantIDs, portIDs []uint64
	for _, flow := range flows {
		tenantIDs = append(tenantIDs, flow.GetTenantId())
		portIDs = append(portIDs, flow.GetPortId(), flow.GetPeerPortId())
	}
	names := s.lookUpNames(ctx, tenantIDs, portIDs)
	caller := access.GetCaller(ctx)
	for _, flow := range flows {
		described = append(described, &fathomv1.Flow{
			Tenant:         names.getTenantName(flow.GetTenantId()),
			Port:           names.getPortName(flow.GetPortId()),
			Host:           access.GetHostName(s.shards, caller, flow.GetHostId()),
			LocalPrefix:    decodePrefix(flow.GetLocalPrefix()).String(),
			PeerPort:       names.getPortName(flow.GetPeerPortId()),
			PeerHost:       access.GetHostName(s.shards, caller, flow.GetPeerHostId()),
			RemotePrefix:   decodePrefix(flow.GetRemotePrefix()).String(),
			BytesPerSecond: flow.GetBytesPerSecond(),
			AgeMs:          flow.GetAgeMs(),
			Path:           describePath(flow),
		})
	}
	return described
}

// decodePrefix returns an invalid prefix for a malformed encoding.
func decodePrefix(encoded []byte) (prefix netip.Prefix) {
	_ = prefix.UnmarshalBinary(encoded)
	return prefix
}

// ListDropCounters implements DiagnosticService.
func (s *Service) ListDropCounters(
	ctx context.Context, request *fathomv1.ListDropCountersRequest,
) (*fathomv1.ListDropCountersResponse, error) {
	tenantID, _, err := s.resolveFilter(ctx, request.GetTenant(), "")
	if err != nil {
		return nil, err
	}
	query := &queryv1.Request{
		Query: &queryv1.Request_DropCounters{DropCounters: &queryv1.DropCountersRequest{TenantId: tenantID}},
	}
	var answers []fleet.Answer
	sums := dropSums{}
	for role, location := range map[auth.Role]string{
		auth.RoleFrontend: locationHost,
		auth.RoleGateway:  locationGateway,
	} {
		for answer := range s.members.QueryMembers(ctx, role, query) {
			answers = append(answers, answer)
			sums.addCounters(access.GetCaller(ctx), location, answer.Response.GetDropCounters().GetCounters())
		}
	}
	response := &fathomv1.ListDropCountersResponse{
		Counters:    s.describeDropCounters(ctx, sums),
		StalenessMs: s.getStalenessMs(answers...),
	}
	response.Unresponsive, response.Incomplete = listUnresponsive(access.GetCaller(ctx), answers)
	return response, nil
}

type dropKey struct {
	tenantID, ruleID, hostID uint64
	reason, location         string
}

// dropSums holds packet counts.
type dropSums map[dropKey]uint64

// addCounters keeps hosts apart only for an operator.
func (d dropSums) addCounters(caller access.Caller, location string, counters []*queryv1.DropCounter) dropSums {
	for _, counter := range counters {
		key := dropKey{
			tenantID: counter.GetTenantId(),
			ruleID:   counter.GetRuleId(),
			reason:   counter.GetReason(),
			location: location,
		}
		if caller.IsOperator() {
			key.hostID = counter.GetHostId()
		}
		d[key] += counter.GetPacketCount()
	}
	return d
}

// describeDropCounters returns the largest sums, in descending order.
func (s *Service) describeDropCounters(ctx context.Context, sums dropSums) (counters []*fathomv1.DropCounter) {
	keys := slices.SortedFunc(maps.Keys(sums), func(a, b dropKey) int {
		return cmp.Or(
			cmp.Compare(sums[b], sums[a]), cmp.Compare(a.tenantID, b.tenantID), cmp.Compare(a.reason, b.reason),
			cmp.Compare(a.location, b.location), cmp.Compare(a.hostID, b.hostID), cmp.Compare(a.ruleID, b.ruleID),
		)
	})
	keys = keys[:min(len(keys), input.MaxPageSize)]
	var tenantIDs []uint64
	ruleTenantIDs := map[uint64]uint64{}
	for _, key := range keys {
		tenantIDs = append(tenantIDs, key.tenantID)
		ruleTenantIDs[key.ruleID] = key.tenantID
	}
	ruleNames := s.lookUpRuleNames(ctx, ruleTenantIDs)
	names := s.lookUpNames(ctx, tenantIDs, nil)
	for _, key := range keys {
		counters = append(counters, &fathomv1.DropCounter{
			Tenant:      names.getTenantName(key.tenantID),
			Reason:      key.reason,
			Location:    key.location,
			PacketCount: sums[key],
			Rule:        apicall.FormatName(ruleNames[key.ruleID], key.ruleID),
		})
		if key.hostID != 0 {
			counters[len(counters)-1].Host = access.GetHostName(s.shards, access.GetCaller(ctx), key.hostID)
		}
	}
	return counters
}
