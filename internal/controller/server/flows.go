package server

import (
	"cmp"
	"context"
	"maps"
	"net/netip"
	"slices"

	"connectrpc.com/connect"

	queryv1 "fathom.example/fathom/api/fathom/query/v1"
	fathomv1 "fathom.example/fathom/api/fathom/v1"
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
func (s *diagnosticService) ListFlows(
	ctx context.Context, request *fathomv1.ListFlowsRequest,
) (*fathomv1.ListFlowsResponse, error) {
	limit, err := parseLimit("limit", request.GetLimit())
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
		if !getCaller(ctx).isOperator() {
			return nil, newError(
				connect.CodePermissionDenied, "host %.100q: only an operator token may see hosts", request.GetHost(),
			)
		}
		host, err := s.shards.findHost(request.GetHost())
		if err != nil {
			return nil, err
		}
		filter.HostId = host.ID
	}
	answers := slices.Collect(
		s.members.queryMembers(ctx, auth.RoleFrontend, &queryv1.Request{Query: &queryv1.Request_Flows{Flows: filter}}),
	)
	response := &fathomv1.ListFlowsResponse{StalenessMs: s.shards.getStalenessMs(answers...)}
	response.Unresponsive, response.Incomplete = listUnresponsive(getCaller(ctx), answers)
	var rules []*queryv1.Flow
	for _, answer := range answers {
		rules = append(rules, answer.response.GetFlows().GetFlows()...)
		response.TotalCount += answer.response.GetFlows().GetTotalCount()
	}
	flows := mergeRules(rules)
	response.TotalCount -= uint64(len(rules) - len(flows))
	response.Flows = s.shards.describeFlows(ctx, flows[:min(len(flows), limit)])
	return response, nil
}

// mergeRules sorts rules by descending rate, and returns the heavier rule of each flow.
func mergeRules(rules []*queryv1.Flow) (flows []*queryv1.Flow) {
	type endpoint struct {
		portID uint64
		prefix netip.Prefix
	}
	slices.SortFunc(rules, func(a, b *queryv1.Flow) int {
		return cmp.Compare(b.GetBytesPerSecond(), a.GetBytesPerSecond())
	})
	isListed := make(map[[2]endpoint]bool, len(rules))
	for _, rule := range rules {
		local := endpoint{rule.GetPortId(), decodePrefix(rule.GetLocalPrefix())}
		remote := endpoint{rule.GetPeerPortId(), decodePrefix(rule.GetRemotePrefix())}
		if !isListed[[2]endpoint{remote, local}] {
			isListed[[2]endpoint{local, remote}] = true
			flows = append(flows, rule)
		}
	}
	return flows
}

// resolveFilter returns the IDs of a tenant and one of its ports, or 0 for an
// empty name. For a tenant token the tenant defaults to its own.
func (s *diagnosticService) resolveFilter(
	ctx context.Context, tenantName, portName string,
) (tenantID, portID uint64, err error) {
	if err := s.shards.acceptStale(ctx, model.SystemShard); err != nil {
		return 0, 0, err
	}
	tenantName = cmp.Or(tenantName, getCaller(ctx).GetTenant())
	if tenantName == "" && portName == "" {
		return 0, 0, nil
	}
	err = s.shards.readTenant(
		ctx, s.shards.acceptStale, tenantName,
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
func listUnresponsive(caller caller, answers []queryAnswer) (names []string, isIncomplete bool) {
	for _, answer := range answers {
		if answer.response == nil {
			names = append(names, answer.member.Name)
		}
	}
	if !caller.isOperator() {
		return nil, len(names) > 0
	}
	slices.Sort(names)
	return names, len(names) > 0
}

func (s *Shards) describeFlows(ctx context.Context, flows []*queryv1.Flow) (described []*fathomv1.Flow) {
	var tenantIDs, portIDs []uint64
	for _, flow := range flows {
		tenantIDs = append(tenantIDs, flow.GetTenantId())
		portIDs = append(portIDs, flow.GetPortId(), flow.GetPeerPortId())
	}
	names := s.lookUpNames(ctx, tenantIDs, portIDs)
	caller := getCaller(ctx)
	for _, flow := range flows {
		described = append(described, &fathomv1.Flow{
			Tenant:         names.getTenantName(flow.GetTenantId()),
			Port:           names.getPortName(flow.GetPortId()),
			Host:           s.getHostName(caller, flow.GetHostId()),
			LocalPrefix:    decodePrefix(flow.GetLocalPrefix()).String(),
			PeerPort:       names.getPortName(flow.GetPeerPortId()),
			PeerHost:       s.getHostName(caller, flow.GetPeerHostId()),
			RemotePrefix:   decodePrefix(flow.GetRemotePrefix()).String(),
			BytesPerSecond: flow.GetBytesPerSecond(),
			AgeMs:          flow.GetAgeMs(),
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
func (s *diagnosticService) ListDropCounters(
	ctx context.Context, request *fathomv1.ListDropCountersRequest,
) (*fathomv1.ListDropCountersResponse, error) {
	tenantID, _, err := s.resolveFilter(ctx, request.GetTenant(), "")
	if err != nil {
		return nil, err
	}
	query := &queryv1.Request{
		Query: &queryv1.Request_DropCounters{DropCounters: &queryv1.DropCountersRequest{TenantId: tenantID}},
	}
	var answers []queryAnswer
	sums := dropSums{}
	for role, location := range map[auth.Role]string{
		auth.RoleFrontend: locationHost,
		auth.RoleGateway:  locationGateway,
	} {
		for answer := range s.members.queryMembers(ctx, role, query) {
			answers = append(answers, answer)
			sums.add(getCaller(ctx), location, answer.response.GetDropCounters().GetCounters())
		}
	}
	response := &fathomv1.ListDropCountersResponse{
		Counters:    s.shards.describeDropCounters(ctx, sums),
		StalenessMs: s.shards.getStalenessMs(answers...),
	}
	response.Unresponsive, response.Incomplete = listUnresponsive(getCaller(ctx), answers)
	return response, nil
}

type dropKey struct {
	tenantID, ruleID, hostID uint64
	reason, location         string
}

// dropSums holds packet counts.
type dropSums map[dropKey]uint64

// add keeps hosts apart only for an operator.
func (d dropSums) add(caller caller, location string, counters []*queryv1.DropCounter) dropSums {
	for _, counter := range counters {
		key := dropKey{
			tenantID: counter.GetTenantId(),
			ruleID:   counter.GetRuleId(),
			reason:   counter.GetReason(),
			location: location,
		}
		if caller.isOperator() {
			key.hostID = counter.GetHostId()
		}
		d[key] += counter.GetPacketCount()
	}
	return d
}

// describeDropCounters returns the largest sums, in descending order.
func (s *Shards) describeDropCounters(ctx context.Context, sums dropSums) (counters []*fathomv1.DropCounter) {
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
			Rule:        formatName(ruleNames[key.ruleID], key.ruleID),
		})
		if key.hostID != 0 {
			counters[len(counters)-1].Host = s.getHostName(getCaller(ctx), key.hostID)
		}
	}
	return counters
}
