package core

import (
	"net/netip"

	sessionv1 "fathom.example/fathom/api/fathom/session/v1"
	"fathom.example/fathom/internal/frontend/offload"
	"fathom.example/fathom/internal/model"
	"fathom.example/fathom/internal/model/policy"
	"fathom.example/fathom/internal/network/netipcodec"
)

// ruleResult is the content of a direct rule. Equal contents compare equal.
type ruleResult struct {
	generation     uint32
	peerGeneration uint32
	peerHostID     uint64
	peerAddress    netip.AddrPort
	// outbound and inbound are nil if packets of that direction do not resolve to the other port.
	outbound *policy.Permissions
	inbound  *policy.Permissions
	// inboundBalancerID is 0 unless a route leads the inbound packets to a load balancer.
	inboundBalancerID uint64
	isRouted          bool
	isInitiator       bool
	// If isNarrowed is true, the rule covers the first coveredServiceCount of its flow's listed services.
	isNarrowed          bool
	coveredServiceCount int
}

func (r *ruleResult) listSets() [2]*policy.Permissions {
	return [2]*policy.Permissions{r.outbound, r.inbound}
}

// encode returns the rule's message without its permission sets.
func (r *ruleResult) encode(tenantID uint64, key offload.Key, peerPortID uint64) *sessionv1.DirectRule {
	return &sessionv1.DirectRule{
		Key:               key.Encode(),
		TenantId:          tenantID,
		Generation:        r.generation,
		PeerPortId:        peerPortID,
		PeerGeneration:    r.peerGeneration,
		PeerHostId:        r.peerHostID,
		PeerAddress:       netipcodec.Encode(r.peerAddress),
		Initiator:         r.isInitiator,
		OutboundRouted:    r.isRouted,
		InboundBalancerId: r.inboundBalancerID,
	}
}

// ruleResolver computes direct rules from the replica.
type ruleResolver struct {
	state    *model.State
	compiler policy.Compiler
}

// computePeer is findPeer without containment.
func (r *ruleResolver) computePeer(tenantID uint64, key offload.Key, report *sessionv1.FlowReport) (offload.Key, uint64) {
	tenant := r.state.GetTenant(tenantID)
	if tenant == nil {
		return offload.Key{}, 0
	}
	path := policy.ResolvePinned(tenant, key.PortID, key.Local.Addr(), key.Remote.Addr(), report.PeerPortId)
	key.BackendPortID = getBackendPortID(&path)
	if report.Kind == sessionv1.FlowReport_KIND_PEER_REQUEST {
		return key, report.PeerPortId
	}
	if path.Outcome != policy.Resolved || path.IsOutbound() || report.Kind == sessionv1.FlowReport_KIND_ROUTED_TOTAL && path.Route.ID == 0 {
		return offload.Key{}, 0
	}
	key.Remote = path.Scope()
	return key, path.Destination.ID()
}

// getBackendPortID returns the offload.Key.BackendPortID of a path of policy.ResolvePinned.
func getBackendPortID(path *policy.Path) uint64 {
	if path.Balancer == nil || !path.Destination.Exists() {
		return 0
	}
	return path.Destination.ID()
}

// computeRule is resolve without containment.
func (r *ruleResolver) computeRule(
	session *Session, key offload.Key, peerPortID uint64,
) (result ruleResult, dependency policy.Dependency, isResolved bool) {
	held := session.ports.Get(key.PortID)
	tenant := r.state.GetTenant(held.tenantID)
	if tenant == nil || peerPortID == key.PortID {
		return result, dependency, false
	}
	port, hasPort := tenant.Port(key.PortID)
	peer, hasPeer := tenant.Port(peerPortID)
	if !hasPort || !hasPeer || port.HostID() != session.hostID || port.Generation() != held.generation {
		return result, dependency, false
	}
	peerHost, hasPeerHost := r.state.Registry.Host(peer.HostID())
	if !hasPeerHost || peerHost.Fenced {
		return result, dependency, false
	}
	outboundPath := policy.ResolvePinned(tenant, key.PortID, key.Local.Addr(), key.Remote.Addr(), peerPortID)
	// Without the backend in its key, a rule would take the other backends' connections.
	if key.BackendPortID != getBackendPortID(&outboundPath) {
		return result, dependency, false
	}
	// A key has one peer. A rule for inbound packets alone would keep the outbound flow from being offloaded to another
	// port that receives it, or that may take the free address later.
	hasOtherReceiver := outboundPath.Destination.Exists() && outboundPath.Destination.ID() != peerPortID
	if hasOtherReceiver || outboundPath.Outcome == policy.NoPort || outboundPath.Outcome == policy.NoBackend {
		return result, dependency, false
	}
	inboundPath := policy.ResolvePinned(tenant, peerPortID, key.Remote.Addr(), key.Local.Addr(), key.PortID)
	// The peer gets no rule in that case. This one would depend on the third port, whose deletion ends the replies.
	if inboundPath.Destination.Exists() && inboundPath.Destination.ID() != key.PortID {
		return result, dependency, false
	}
	result = ruleResult{
		generation:     port.Generation(),
		peerGeneration: peer.Generation(),
		peerHostID:     peerHost.ID,
		peerAddress:    peerHost.UnderlayAddress,
		outbound:       r.compilePermissions(&outboundPath, peerPortID, key.Remote),
		inbound:        r.compilePermissions(&inboundPath, key.PortID, key.Local),
	}
	result.isRouted = result.outbound != nil && outboundPath.Route.ID != 0
	if result.inbound != nil && inboundPath.Route.ID != 0 && inboundPath.Balancer != nil {
		result.inboundBalancerID = inboundPath.Balancer.ID
	}
	// Only the direction toward a prefix shows that all its addresses have one result.
	isUniform := (result.outbound != nil || key.Remote.IsSingleIP()) && (result.inbound != nil || key.Local.IsSingleIP())
	isResolved = isUniform && (permitsAnything(result.outbound) || permitsAnything(result.inbound))
	return result, policy.NewDependency(port, key.Local, peer, key.Remote), isResolved
}

func permitsAnything(permissions *policy.Permissions) bool {
	return permissions != nil && !permissions.IsEmpty()
}

// compilePermissions returns the permissions of path, or nil unless all of destination resolves to receiverID alike.
func (r *ruleResolver) compilePermissions(
	path *policy.Path, receiverID uint64, destination netip.Prefix,
) *policy.Permissions {
	if path.Outcome != policy.Resolved || path.Destination.ID() != receiverID {
		return nil
	}
	if !destination.IsSingleIP() && path.Scope().Bits() > destination.Bits() {
		return nil
	}
	return r.compiler.Compile(path)
}
