package diagnostics

import (
	"cmp"
	"net/netip"

	"connectrpc.com/connect"

	fathomv1 "fathom.example/fathom/api/fathom/v1"
	"fathom.example/fathom/internal/controller/apierror"
	"fathom.example/fathom/internal/controller/catalog"
	"fathom.example/fathom/internal/controller/machine"
	"fathom.example/fathom/internal/model"
	"fathom.example/fathom/internal/model/external"
	"fathom.example/fathom/internal/model/input"
	"fathom.example/fathom/internal/model/policy"
	"fathom.example/fathom/internal/network/packet"
)

// outsideEnd describes the end of a traced packet that is beyond an uplink. mapping is nil if no end is.
type outsideEnd struct {
	mapping *external.Mapping
	peer    netip.Addr
}

// isFromOutside reports whether request starts at the keyword "external". A port of that name takes precedence.
func isFromOutside(state *catalog.Shard, request *fathomv1.TraceRequest) bool {
	_, err := state.GetPort(request.GetTenant(), request.GetFrom())
	return err != nil && input.NormalizeKeyword(request.GetFrom()) == input.ExternalKeyword
}

// describeOutbound completes the response for a packet whose path leads to the outside.
func (p *tracedPacket) describeOutbound(tenant *model.Tenant, sourceBalancer *model.Balancer, response *fathomv1.TraceResponse) {
	p.outside = outsideEnd{cmp.Or(tenant.GetAccess(p.sourcePortID).FindMappings(p.sourceAddress)), p.destinationAddress}
	if sourceBalancer != nil {
		p.outside.mapping = new(policy.MakeBalancerMapping(sourceBalancer))
	}
	p.destinationPortID = 0
	response.Source.PublicAddress = p.outside.mapping.Public.String()
	response.Destination = &fathomv1.TraceEndpoint{Port: input.ExternalKeyword, Address: p.destinationAddress.String()}
	protocol := p.service.Protocol
	isCovered := protocol == packet.ProtocolTCP || protocol == packet.ProtocolUDP || protocol == packet.ProtocolICMP
	if response.Verdict == "deliver" && p.outside.mapping.IsBlock() && !isCovered {
		response.Verdict, response.Reason = "drop", packet.DropNoTranslation.String()
	}
}

// evaluateInbound describes what a gateway does with a packet that opens a connection from the outside.
func (p *tracedPacket) evaluateInbound(
	state *catalog.Shard, tenant *model.Tenant, request *fathomv1.TraceRequest,
) (_ *fathomv1.TraceResponse, err error) {
	p.tenantID = tenant.ID()
	if request.GetSourceAddress() == "" {
		return nil, apierror.New(connect.CodeInvalidArgument, "source_address: required with from %q", input.ExternalKeyword)
	}
	if p.sourceAddress, err = input.ParseAddress("source_address", request.GetSourceAddress()); err != nil {
		return nil, err
	}
	candidates := []string{request.GetTo()}
	if port, err := state.GetPort(request.GetTenant(), request.GetTo()); err == nil {
		candidates = port.GetPublicIpAddresses()
	}
	for _, candidate := range candidates {
		if address, err := input.ParseAddress("to", candidate); err == nil && address.Is4() == p.sourceAddress.Is4() {
			p.destinationAddress = address
		}
	}
	if !p.destinationAddress.IsValid() {
		return nil, apierror.New(connect.CodeInvalidArgument,
			"to %q: expected a public address of the family of source_address, or a port that has one", request.GetTo())
	}
	if err := p.parseService(request); err != nil {
		return nil, err
	}
	response := &fathomv1.TraceResponse{
		Verdict: "drop", Reason: packet.DropNoPublicAddress.String(), Path: gatewayPath, Version: tenant.Version(),
		Source:      &fathomv1.TraceEndpoint{Port: input.ExternalKeyword, Address: p.sourceAddress.String()},
		Destination: &fathomv1.TraceEndpoint{PublicAddress: p.destinationAddress.String()},
		Protocol:    input.FormatProtocol(p.service.Protocol), Port: uint32(p.service.Port),
	}
	portID, mapping := external.FindMapping(tenant.GenericTables(), p.destinationAddress, p.service.Port)
	var path policy.Path
	switch selector := tenant.FindPublicBalancer(p.destinationAddress, p.service.Protocol, p.service.Port); {
	case mapping != nil:
		path = policy.ResolveInbound(tenant, portID, mapping, p.sourceAddress)
	case selector != nil:
		mapping = new(policy.MakeBalancerMapping(selector))
		path = p.selectBackend(tenant, selector, func(backendID uint64) policy.Path {
			if backendID == 0 {
				return policy.Path{Outcome: policy.NoBackend}
			}
			return policy.ResolveInbound(tenant, backendID, mapping, p.sourceAddress)
		})
		if response.LoadBalancer = p.getBalancerName(state); !path.Destination.Exists() {
			response.Reason = path.Outcome.String()
			return response, nil
		}
		portID = path.Destination.ID()
	default:
		return response, nil
	}
	p.outside = outsideEnd{mapping, p.sourceAddress}
	p.destinationPortID, p.destinationHostID = portID, path.Destination.HostID()
	destination := response.Destination
	destination.Port, destination.Address = state.PortName(portID), mapping.Private.String()
	ingress := path.Explain(policy.Traffic{Service: p.service}).Ingress
	destination.Rule, destination.Action = state.RuleName(p.tenantID, ingress.RuleID), "deny"
	if ingress.Allowed {
		destination.Action = "allow"
	}
	switch {
	case mapping.IsBlock():
		destination.Rule, destination.Action, response.Reason = "", "deny", packet.DropNoTranslation.String()
	case path.Outcome == policy.SpoofedSource:
		destination.Rule, destination.Action, response.Reason = "", "", path.Outcome.String()
	case path.Outcome != policy.Resolved:
		response.Reason = path.Outcome.String()
	case ingress.Allowed:
		response.Verdict, response.Reason = "deliver", ""
	default:
		response.Reason = "ingress_denied"
	}
	return response, nil
}

// limitVerdictToRegistry drops a permitted packet to or from the outside if the reservations, pools or uplinks do.
func (s *Service) limitVerdictToRegistry(response *fathomv1.TraceResponse, tenantID uint64, outside outsideEnd) {
	if response.Verdict == "drop" {
		return
	}
	membership := s.members.Hub.GetMembership()
	s.shards.System.Read(func(state machine.SystemState) {
		registry := state.Registry.Replica()
		servers := policy.CollectServerAddresses(registry.Servers(), membership)
		reason := policy.CheckOutsidePeer(registry, servers, state.Position.Epoch, tenantID, outside.mapping, outside.peer)
		if reason == packet.DropNone && len(state.Registry.ListUplinks()) == 0 {
			reason = packet.DropNoUplink
		}
		if reason != packet.DropNone {
			response.Verdict, response.Reason = "drop", reason.String()
		}
	})
}
