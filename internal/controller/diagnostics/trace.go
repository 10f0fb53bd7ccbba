package diagnostics

import (
	"context"
	"math"
	"net/netip"
	"slices"
	"strings"
	"sync"

	"connectrpc.com/connect"
	"golang.org/x/sys/unix"

	queryv1 "fathom.example/fathom/api/fathom/query/v1"
	fathomv1 "fathom.example/fathom/api/fathom/v1"
	"fathom.example/fathom/internal/controller/access"
	"fathom.example/fathom/internal/controller/apierror"
	"fathom.example/fathom/internal/controller/catalog"
	"fathom.example/fathom/internal/controller/fleet"
	"fathom.example/fathom/internal/controller/machine"
	"fathom.example/fathom/internal/model"
	"fathom.example/fathom/internal/model/input"
	"fathom.example/fathom/internal/model/policy"
	"fathom.example/fathom/internal/network/geneve"
)

// tracedPacket is a TraceRequest with its names resolved.
type tracedPacket struct {
	tenantID, sourcePortID            uint64
	sourceAddress, destinationAddress netip.Addr
	service                           policy.Service
	// These are set by evaluatePolicy; 0 if there is none.
	sourceHostID, destinationHostID, destinationPortID uint64
	// outsideEnds has an element for each passage through an uplink.
	outsideEnds []outsideEnd
	// balancer is nil unless a load balancer selects the destination, which is then one that search has not skipped, if it has any.
	balancer *model.Balancer
	search   *backendSearch
	// backendClass is that of the destination.
	backendClass backendClass
	// destinationState has the verdict and the reason that only the destination's host would give the packet.
	destinationState *fathomv1.TraceResponse
}

// Trace implements DiagnosticService.
func (s *Service) Trace(ctx context.Context, request *fathomv1.TraceRequest) (*fathomv1.TraceResponse, error) {
	if err := s.shards.AcceptStale(ctx, model.SystemShard); err != nil {
		return nil, err
	}
	countUplinks := sync.OnceValues(func() (int, int) { return s.cluster.CountUplinks(ctx) })
	return searchBackends(func(packet *tracedPacket) (response *fathomv1.TraceResponse, err error) {
		err = access.ReadTenant(ctx, s.shards, s.shards.AcceptStale, request.GetTenant(), func(state machine.TenantState, tenant *model.Tenant) error {
			response, err = packet.evaluateRequest(state.Catalog, tenant, request)
			return err
		})
		if err == nil {
			s.limitVerdictToCluster(ctx, packet, response, countUplinks)
		}
		return response, err
	})
}

// TracePolicy is Trace for a cluster whose hosts, guests and uplinks all work, so that a simulation can compare it with packets.
func TracePolicy(state *catalog.Shard, tenant *model.Tenant, checkPeer PeerCheck, request *fathomv1.TraceRequest) (*fathomv1.TraceResponse, error) {
	return searchBackends(func(packet *tracedPacket) (*fathomv1.TraceResponse, error) {
		response, err := packet.evaluateRequest(state, tenant, request)
		if err == nil {
			packet.limitVerdictToPeers(response, checkPeer)
		}
		return response, err
	})
}

func (p *tracedPacket) evaluateRequest(state *catalog.Shard, tenant *model.Tenant, request *fathomv1.TraceRequest) (*fathomv1.TraceResponse, error) {
	request = replaceBalancerName(state, tenant, request)
	if isFromOutside(state, request) {
		return p.evaluateInboundRequest(state, tenant, request)
	}
	if err := p.resolveAddresses(state, tenant, request); err != nil {
		return nil, err
	}
	if err := p.parseService(request); err != nil {
		return nil, err
	}
	return p.evaluatePolicy(state, tenant), nil
}

// limitVerdictToCluster adds to response what the registry, the uplinks and the hosts of packet say.
func (s *Service) limitVerdictToCluster(ctx context.Context, packet *tracedPacket, response *fathomv1.TraceResponse, countUplinks func() (int, int)) {
	source := s.describeTraceHost(ctx, packet.tenantID, packet.sourceHostID, packet.sourcePortID, response.GetSource())
	destination := s.describeTraceHost(ctx, packet.tenantID, packet.destinationHostID, packet.destinationPortID,
		response.GetDestination())
	isLocal := response.Path == localPath
	s.limitVerdictToFence(response, "source", packet.sourceHostID)
	s.limitVerdictToFence(response, "destination", packet.destinationHostID)
	if len(packet.outsideEnds) > 0 {
		s.limitVerdictToRegistry(packet, response)
	} else if !isLocal && response.GetVerdict() != "drop" {
		response.Path = packet.findPath(source.Response.GetHost())
	}
	if packet.sourcePortID != 0 {
		limitVerdictToHost(response, "source", packet.sourcePortID, source.Response.GetHost())
	}
	if !isLocal && packet.destinationPortID != 0 {
		limitVerdictToHost(response, "destination", packet.destinationPortID, destination.Response.GetHost())
		packet.destinationState = &fathomv1.TraceResponse{Verdict: "deliver"}
		s.limitVerdictToFence(packet.destinationState, "destination", packet.destinationHostID)
		limitVerdictToHost(packet.destinationState, "destination", packet.destinationPortID, destination.Response.GetHost())
	}
	if len(packet.outsideEnds) > 0 {
		limitVerdictToUplinks(response, countUplinks)
	}
	response.StalenessMs = s.getStalenessMs(source, destination)
}

func (p *tracedPacket) resolveAddresses(
	state *catalog.Shard, tenant *model.Tenant, request *fathomv1.TraceRequest,
) error {
	findPort := func(field, name string) (port model.Port, err error) {
		if _, err := input.NormalizeName(field, name); err != nil {
			return port, err
		}
		described, err := state.GetPort(request.GetTenant(), name)
		if err != nil {
			return port, apierror.New(connect.CodeNotFound, "%s %q: no such port", field, name)
		}
		port, _ = tenant.Port(described.GetId())
		return port, nil
	}
	source, err := findPort("from", request.GetFrom())
	if err != nil {
		return err
	}
	p.tenantID = tenant.ID()
	p.sourcePortID = source.ID()
	sources := source.AppendAddresses(nil)
	destinations := make([]netip.Addr, 1)
	if request.GetSourceAddress() != "" {
		sources = make([]netip.Addr, 1)
		sources[0], err = input.ParseAddress("source_address", request.GetSourceAddress())
		if err != nil {
			return err
		}
	}
	destinations[0], err = input.ParseAddress("to", request.GetTo())
	if err != nil {
		destination, portErr := findPort("to", request.GetTo())
		looksLikeAddress := strings.Trim(request.GetTo(), "0123456789. ") == "" ||
			strings.ContainsAny(request.GetTo(), ":/")
		if portErr != nil && looksLikeAddress {
			return err
		} else if portErr != nil {
			return portErr
		}
		destinations = destination.AppendAddresses(nil)
	}
	// parseService refuses an invalid protocol.
	if protocol, _ := input.ParseProtocol("protocol", request.GetProtocol()); protocol == unix.IPPROTO_ICMPV6 {
		slices.SortStableFunc(destinations, func(a, b netip.Addr) int { return b.BitLen() - a.BitLen() })
	}
	for _, destination := range destinations {
		hasSameFamily := func(address netip.Addr) bool { return address.Is4() == destination.Is4() }
		if index := slices.IndexFunc(sources, hasSameFamily); index >= 0 {
			p.sourceAddress = sources[index]
			p.destinationAddress = destination
			return nil
		}
	}
	return apierror.New(connect.CodeInvalidArgument, "to %q: the source has no address of its family", request.GetTo())
}

func (p *tracedPacket) parseService(request *fathomv1.TraceRequest) error {
	protocol, err := input.ParseProtocol("protocol", request.GetProtocol())
	if err != nil {
		return err
	}
	switch isDefault := input.Trim(request.GetProtocol()) == ""; {
	case isDefault && p.destinationAddress.Is4():
		protocol = unix.IPPROTO_ICMP
	case isDefault:
		protocol = unix.IPPROTO_ICMPV6
	case protocol == 0:
		return apierror.New(connect.CodeInvalidArgument, "protocol %q: a packet has one protocol", request.GetProtocol())
	}
	if err := input.CheckPacketProtocol("to", p.destinationAddress, protocol); err != nil {
		return err
	}
	hasPorts := protocol == unix.IPPROTO_TCP || protocol == unix.IPPROTO_UDP
	if port := request.GetPort(); port > math.MaxUint16 || hasPorts != (port != 0) {
		return apierror.New(connect.CodeInvalidArgument,
			"port %d: expected 1 to 65535 for tcp and udp, and none for other protocols", port)
	}
	p.service = policy.Service{Protocol: protocol, Port: uint16(request.GetPort())}
	return nil
}

// evaluatePolicy describes what the source's agent or a gateway does with the packet.
func (p *tracedPacket) evaluatePolicy(state *catalog.Shard, tenant *model.Tenant) *fathomv1.TraceResponse {
	path := policy.Resolve(tenant, p.sourcePortID, p.sourceAddress, p.destinationAddress)
	if path.Outcome == policy.NeedsBackend && path.SelectBalancer(p.service) {
		path = p.selectBackend(tenant, path.Balancer, func(backendID uint64) (policy.Path, bool) {
			completed := path
			completed.UseBackend(backendID)
			return completed, p.isPermitted(tenant, &completed)
		})
	}
	explanation := path.Explain(policy.Traffic{Service: p.service})
	response := &fathomv1.TraceResponse{
		Verdict:     "drop",
		Path:        gatewayPath,
		Version:     tenant.Version(),
		Source:      &fathomv1.TraceEndpoint{Port: state.PortName(p.sourcePortID), Address: p.sourceAddress.String()},
		Destination: &fathomv1.TraceEndpoint{Address: p.destinationAddress.String()},
		Protocol:    input.FormatProtocol(p.service.Protocol),
		Port:        uint32(p.service.Port),
	}
	response.LoadBalancer = p.getBalancerName(state)
	p.sourceHostID = path.Source.HostID()
	if p.sourceHostID != 0 && p.evaluateAtSource(tenant, path.Source, response) {
		return response
	}
	if route := path.Route; route.ID != 0 {
		response.Route = state.GetResourceName(p.tenantID, route.GetKind(), route.ID)
		response.RoutePrefix = route.Prefix.String()
	} else if subnet, ok := tenant.MatchRoute(p.destinationAddress); ok && path.Destination.Exists() {
		response.Route = state.GetResourceName(p.tenantID, subnet.GetKind(), subnet.ID)
		response.RoutePrefix = subnet.Prefix.String()
	}
	if path.Destination.Exists() {
		p.destinationPortID = path.Destination.ID()
		p.destinationHostID = path.Destination.HostID()
		response.Destination.Port = state.PortName(path.Destination.ID())
		describeDecision := func(endpoint *fathomv1.TraceEndpoint, decision policy.Decision) {
			endpoint.Rule = state.RuleName(p.tenantID, decision.RuleID)
			endpoint.Action = "deny"
			if decision.Allowed {
				endpoint.Action = "allow"
			}
		}
		describeDecision(response.Source, explanation.Egress)
		describeDecision(response.Destination, explanation.Ingress)
	}
	switch isPermitted := p.isPermitted(tenant, &path); {
	case p.sourceHostID == 0:
		response.Reason = "source_unbound"
	case path.Outcome != policy.Resolved:
		response.Reason = path.Outcome.String()
	case isPermitted && lacksIPForwarding(&path):
		response.Verdict = "one_way"
		response.Reason = reasonNoIPForwarding
	case isPermitted:
		response.Verdict = "deliver"
	case explanation.Permitted: // The source address is that of a load balancer that may not send this packet.
		response.Reason = policy.SpoofedSource.String()
	case !explanation.Egress.Allowed:
		response.Reason = "egress_denied"
	default:
		response.Reason = "ingress_denied"
	}
	if path.IsOutbound() {
		p.describeOutbound(state, tenant, &path, response)
	}
	return response
}

// isPermitted is the verdict of a gateway on path. A packet from a load balancer's address has the source port of its service.
// A traced TCP packet is a SYN, whose host names no source port.
func (p *tracedPacket) isPermitted(tenant *model.Tenant, path *policy.Path) bool {
	traffic := policy.Traffic{Service: p.service}
	if selector := p.findSourceBalancer(tenant, path.Source); selector != nil && p.service.Protocol != unix.IPPROTO_TCP {
		traffic.Opening = policy.Service{Protocol: p.service.Protocol, Port: getFirstPort(selector)}
	}
	_, flags := path.JudgeConnection(traffic, &policy.Connection{})
	return flags&geneve.FlagDecided != 0
}

const reasonNoIPForwarding = "next_hop_without_ip_forwarding"

// lacksIPForwarding reports whether the resolved path ends at a next hop that may not reply.
func lacksIPForwarding(path *policy.Path) bool {
	return path.Route.ID != 0 && !path.Destination.IPForwarding()
}

// limitVerdictToFence drops a permitted packet if the host at that end is fenced, as gateways do.
func (s *Service) limitVerdictToFence(response *fathomv1.TraceResponse, end string, hostID uint64) {
	if response.Verdict != "drop" && s.shards.System.FindHostByID(hostID).Fenced {
		response.Verdict, response.Reason = "drop", end+"_host_fenced"
	}
}

// limitVerdictToHost keeps the verdict "deliver" only if the host at that end is healthy, and has a VM on the port.
func limitVerdictToHost(response *fathomv1.TraceResponse, end string, portID uint64, session *queryv1.HostResponse) {
	switch {
	case response.Verdict != "deliver":
	case !session.GetIsConfirmed():
		// A host that is only cut off from the frontends still forwards.
		response.Verdict = "unknown"
		response.Reason = end + "_host_unreachable"
	case !slices.Contains(session.AttachedPortIds, portID) || slices.Contains(session.PortIdsWithoutCarrier, portID):
		response.Verdict = "drop"
		response.Reason = end + "_detached"
	case session.UnderlayFault != "":
		// The packet may still arrive if it is short, or has a direct path.
		response.Verdict = "unknown"
		response.Reason = end + "_host_" + session.UnderlayFault
	}
}

// describeTraceHost fills the host's fields of endpoint, and returns its frontend's answer.
func (s *Service) describeTraceHost(
	ctx context.Context, tenantID, hostID, portID uint64, endpoint *fathomv1.TraceEndpoint,
) fleet.Answer {
	if hostID == 0 {
		return fleet.Answer{}
	}
	endpoint.Host = access.GetHostName(s.shards, access.GetCaller(ctx), hostID)
	answer := s.members.QueryHostPart(ctx, &queryv1.HostRequest{HostId: hostID, TenantId: tenantID, PortId: portID})
	for _, versions := range answer.Response.GetHost().GetTenants() {
		if versions.GetTenantId() == tenantID {
			endpoint.AppliedVersion = new(versions.GetAppliedVersion())
		}
	}
	return answer
}
