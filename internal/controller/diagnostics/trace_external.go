package diagnostics

import (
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
	"fathom.example/fathom/internal/network/geneve"
	"fathom.example/fathom/internal/network/packet"
)

// outsideEnd describes the end of a traced packet that is beyond an uplink.
type outsideEnd struct {
	mapping *external.Mapping
	peer    netip.Addr
}

// isFromOutside reports whether request starts at the keyword "external". A port of that name takes precedence.
func isFromOutside(state *catalog.Shard, request *fathomv1.TraceRequest) bool {
	_, err := state.GetPort(request.GetTenant(), request.GetFrom())
	return err != nil && input.NormalizeKeyword(request.GetFrom()) == input.ExternalKeyword
}

// describeOutbound completes the response for a packet whose path leads to the outside. The outside returns a packet for one
// of the tenant's own public addresses.
func (p *tracedPacket) describeOutbound(state *catalog.Shard, tenant *model.Tenant, path *policy.Path, response *fathomv1.TraceResponse) {
	mapping := path.SelectMapping(false)
	p.outsideEnds = append(p.outsideEnds, outsideEnd{mapping, p.destinationAddress})
	p.destinationPortID = 0
	response.Source.PublicAddress = mapping.Public.String()
	response.Destination = &fathomv1.TraceEndpoint{Port: input.ExternalKeyword, Address: p.destinationAddress.String()}
	protocol := p.service.Protocol
	isCovered := protocol == packet.ProtocolTCP || protocol == packet.ProtocolUDP || protocol == packet.ProtocolICMP
	if response.Verdict == "deliver" && mapping.IsBlock() && !isCovered {
		response.Verdict, response.Reason = "drop", packet.DropNoTranslation.String()
	}
	for _, address := range external.GetPublicAddresses(tenant.GenericTables()).All() {
		if response.Verdict == "deliver" && address.Prefix.Contains(p.destinationAddress) {
			p.evaluateInbound(state, tenant, mapping.Public, response)
			return
		}
	}
}

// evaluateInboundRequest is evaluatePolicy for a request that starts in the outside.
func (p *tracedPacket) evaluateInboundRequest(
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
		Path: gatewayPath, Version: tenant.Version(),
		Source:   &fathomv1.TraceEndpoint{Port: input.ExternalKeyword, Address: p.sourceAddress.String()},
		Protocol: input.FormatProtocol(p.service.Protocol), Port: uint32(p.service.Port),
	}
	p.evaluateInbound(state, tenant, p.sourceAddress, response)
	return response, nil
}

// evaluateInbound sets the destination and the verdict of response for a packet that opens a connection from the outside address peer.
func (p *tracedPacket) evaluateInbound(state *catalog.Shard, tenant *model.Tenant, peer netip.Addr, response *fathomv1.TraceResponse) {
	destination := &fathomv1.TraceEndpoint{PublicAddress: p.destinationAddress.String()}
	response.Verdict, response.Reason, response.Destination = "drop", packet.DropNoPublicAddress.String(), destination
	portID, mapping := external.FindMapping(tenant.GenericTables(), p.destinationAddress, p.service.Port)
	traffic := policy.Traffic{Service: p.service}
	resolve := func(portID uint64) (policy.Path, bool) {
		if portID == 0 {
			return policy.Path{Outcome: policy.NoBackend}, false
		}
		path := policy.ResolveInbound(tenant, portID, mapping, peer)
		_, flags := path.JudgeInbound(mapping, traffic, &policy.Connection{})
		return path, flags&geneve.FlagDecided != 0
	}
	if selector := tenant.FindPublicBalancer(p.destinationAddress, p.service.Protocol, p.service.Port); mapping == nil && selector != nil {
		mapping = new(policy.MakeBalancerMapping(selector))
		path := p.selectBackend(tenant, selector, resolve)
		if response.LoadBalancer = p.getBalancerName(state); !path.Destination.Exists() {
			response.Reason = path.Outcome.String()
			return
		}
		portID = path.Destination.ID()
	}
	if mapping == nil {
		return
	}
	path, isPermitted := resolve(portID)
	p.outsideEnds = append(p.outsideEnds, outsideEnd{mapping, peer})
	p.destinationPortID, p.destinationHostID = portID, path.Destination.HostID()
	destination.Port, destination.Address = state.PortName(portID), mapping.Private.String()
	ingress := path.Explain(traffic).Ingress
	destination.Rule, destination.Action = state.RuleName(p.tenantID, ingress.RuleID), "deny"
	if ingress.Allowed {
		destination.Action = "allow"
	}
	switch {
	case isPermitted:
		response.Verdict, response.Reason = "deliver", ""
	case mapping.IsBlock():
		destination.Rule, destination.Action, response.Reason = "", "deny", packet.DropNoTranslation.String()
	case path.Outcome == policy.SpoofedSource:
		destination.Rule, destination.Action, response.Reason = "", "", path.Outcome.String()
	case path.Outcome != policy.Resolved:
		response.Reason = path.Outcome.String()
	default:
		response.Reason = "ingress_denied"
	}
}

// PeerCheck is policy.CheckOutsidePeer for the traced tenant.
type PeerCheck func(mapping *external.Mapping, peer netip.Addr) packet.DropReason

// limitVerdictToPeers drops a permitted packet to or from the outside if checkPeer does.
func (p *tracedPacket) limitVerdictToPeers(response *fathomv1.TraceResponse, checkPeer PeerCheck) {
	for _, end := range p.outsideEnds {
		if reason := checkPeer(end.mapping, end.peer); response.Verdict != "drop" && reason != packet.DropNone {
			response.Verdict, response.Reason = "drop", reason.String()
		}
	}
}

// limitVerdictToRegistry is limitVerdictToPeers with the cluster's reservations and pools.
func (s *Service) limitVerdictToRegistry(p *tracedPacket, response *fathomv1.TraceResponse) {
	membership := s.members.Hub.GetMembership()
	s.shards.System.Read(func(state machine.SystemState) {
		registry := state.Registry.Replica()
		servers := policy.CollectServerAddresses(registry.Servers(), membership)
		p.limitVerdictToPeers(response, func(mapping *external.Mapping, peer netip.Addr) packet.DropReason {
			return policy.CheckOutsidePeer(registry, servers, state.Position.Epoch, p.tenantID, mapping, peer)
		})
	})
}

// limitVerdictToUplinks keeps the verdict "deliver" only if an uplink is open.
func limitVerdictToUplinks(response *fathomv1.TraceResponse, countUplinks func() (openCount, unreachableCount int)) {
	if response.Verdict == "drop" {
		return
	}
	switch openCount, unreachableCount := countUplinks(); {
	case openCount > 0:
	case unreachableCount == 0:
		response.Verdict, response.Reason = "drop", packet.DropNoUplink.String()
	case response.Verdict == "deliver": // An uplink that is only cut off from the controllers still forwards.
		response.Verdict, response.Reason = "unknown", "uplink_unreachable"
	}
}
