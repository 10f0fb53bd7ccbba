package core

import (
	"fmt"
	"net/netip"

	sessionv1 "fathom.example/fathom/api/fathom/session/v1"
	"fathom.example/fathom/internal/frontend/offload"
	"fathom.example/fathom/internal/model"
	"fathom.example/fathom/internal/model/policy"
	"fathom.example/fathom/internal/network/netipcodec"
)

// decodeFlowKey returns an error unless message has two masked prefixes of one
// family, of which at least one is a single address.
func decodeFlowKey(message *sessionv1.FlowKey) (offload.Key, error) {
	key := offload.Key{PortID: message.GetPortId()}
	isValid := key.Local.UnmarshalBinary(message.GetLocalPrefix()) == nil && key.Remote.UnmarshalBinary(message.GetRemotePrefix()) == nil &&
		key.Local.IsValid() && key.Remote.IsValid() && key.Local == key.Local.Masked() && key.Remote == key.Remote.Masked() &&
		key.Local.Addr().Is4() == key.Remote.Addr().Is4() && (key.Local.IsSingleIP() || key.Remote.IsSingleIP())
	if !isValid {
		return key, fmt.Errorf("flow key of port %d with local_prefix %.17x and remote_prefix %.17x: expected masked prefixes of one family, one of them a single address",
			key.PortID, message.GetLocalPrefix(), message.GetRemotePrefix())
	}
	return key, nil
}

func encodeFlowKey(key offload.Key) *sessionv1.FlowKey {
	return &sessionv1.FlowKey{PortId: key.PortID, LocalPrefix: netipcodec.Encode(key.Local), RemotePrefix: netipcodec.Encode(key.Remote)}
}

// findLocalPort returns a port that is bound to hostID, with its tenant; the tenant is nil if there is none.
func (f *Frontend) findLocalPort(hostID, portID uint64) (model.Port, *model.Tenant) {
	port, found := f.findPort(portID)
	if !found || port.HostID() != hostID {
		return model.Port{}, nil
	}
	return port, f.state.GetTenant(port.TenantID())
}

// resolveRule returns the direct rule for key between a port on hostID and peerPortID
// in the current replica, or nil if none is possible or it would permit nothing.
func (f *Frontend) resolveRule(hostID uint64, key offload.Key, peerPortID uint64) *sessionv1.DirectRule {
	f.counters.RuleResolutionCount++
	port, tenant := f.findLocalPort(hostID, key.PortID)
	if tenant == nil || peerPortID == key.PortID {
		return nil
	}
	peer, found := tenant.Port(peerPortID)
	if !found {
		return nil
	}
	peerHost, found := f.state.Registry.Host(peer.HostID())
	if !found || peerHost.Fenced {
		return nil
	}
	outboundPath := policy.Resolve(tenant, key.PortID, key.Local.Addr(), key.Remote.Addr())
	// A key has one peer. A rule for inbound packets alone would keep the outbound flow from being offloaded
	// to another port that receives it, or that may take the free address later.
	if outboundPath.Destination.Exists() && outboundPath.Destination.ID() != peerPortID || outboundPath.Outcome == policy.NoPort {
		return nil
	}
	inboundPath := policy.Resolve(tenant, peerPortID, key.Remote.Addr(), key.Local.Addr())
	outbound, inbound := f.encodePermissions(&outboundPath, peerPortID, key.Remote), f.encodePermissions(&inboundPath, key.PortID, key.Local)
	// Only the direction towards a prefix shows that all its addresses have one result.
	if outbound == nil && !key.Remote.IsSingleIP() || inbound == nil && !key.Local.IsSingleIP() {
		return nil
	}
	if len(outbound.GetForward())+len(outbound.GetReply())+len(inbound.GetForward())+len(inbound.GetReply()) == 0 {
		return nil
	}
	return &sessionv1.DirectRule{
		Key: encodeFlowKey(key), TenantId: tenant.ID(), Generation: port.Generation(),
		PeerPortId: peerPortID, PeerGeneration: peer.Generation(), PeerHostId: peerHost.ID, PeerAddress: netipcodec.Encode(peerHost.UnderlayAddress),
		Outbound: outbound, Inbound: inbound, OutboundRouted: outbound != nil && outboundPath.Route.ID != 0,
	}
}

// encodePermissions returns the permissions of path, or nil unless all of destination
// resolves to destinationPortID alike.
func (f *Frontend) encodePermissions(path *policy.Path, destinationPortID uint64, destination netip.Prefix) *sessionv1.Permissions {
	if path.Outcome != policy.Resolved || path.Destination.ID() != destinationPortID {
		return nil
	}
	if !destination.IsSingleIP() && path.Scope().Bits() > destination.Bits() {
		return nil
	}
	permissions := f.compiler.Compile(path)
	return &sessionv1.Permissions{Forward: permissions.Forward, Reply: permissions.Reply, Denied: permissions.Denied}
}
