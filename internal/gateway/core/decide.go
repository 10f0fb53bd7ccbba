package core

import (
	"net/netip"

	"fathom.example/fathom/internal/model"
	"fathom.example/fathom/internal/model/policy"
	"fathom.example/fathom/internal/network/geneve"
	"fathom.example/fathom/internal/network/packet"
)

// request is everything about a packet that its verdict depends on, unless that needs a policy.Selector.
type request struct {
	tenantID uint64
	// version is at least 1, so that a tenant that is not yet known is always too old.
	version                           uint64
	source                            geneve.Binding
	sourceAddress, destinationAddress netip.Addr
	traffic                           policy.Traffic
	quoted                            policy.Connection
	// natPort is the source host's proposal or, in a packet from the outside, the port number that selects a block.
	natPort uint16
}

// verdict is the result of computeVerdict. The fields after isStateTooOld are set if the packet is permitted.
type verdict struct {
	dropReason packet.DropReason
	// ruleID identifies the rule that denied the packet, or is 0.
	ruleID           uint64
	isStateTooOld    bool
	isRouted         bool
	needsTranslation bool
	// isForPublicAddress is true for a packet from the outside to an address that one port has to itself.
	isForPublicAddress bool
	// needsLiveBackend is true if a mark of the selected backend would move the packet to another.
	needsLiveBackend bool
	// needsCurrentState is true if the packet will cause a reset, although a backend that the state lacks may have its connection.
	needsCurrentState bool
	// isInquiry is true if the rules deny the packet at its backend, whose host only gets it to say whether it has the flow.
	isInquiry bool
	outbound  outboundAction
	// balancing is not 0, even in a drop, if the verdict depends on the packet's policy.Selector.
	balancing   geneve.Balancing
	flags       geneve.Flags
	balancerID  uint64
	version     uint64
	destination geneve.Binding
	nextHop     netip.AddrPort
}

var outcomeDropReasons = [...]packet.DropReason{
	policy.UnknownSource:      packet.DropSourceBinding,
	policy.SpoofedSource:      packet.DropSpoofedSource,
	policy.NoRoute:            packet.DropNoDestination,
	policy.NoPort:             packet.DropNoDestination,
	policy.RouteDrop:          packet.DropRoute,
	policy.DestinationUnbound: packet.DropDestinationUnbound,
	policy.NoBackend:          packet.DropNoBackend,
}

func (r *request) set(header *geneve.Header, info *packet.Info, payload []byte) {
	r.tenantID = header.TenantID
	r.version = max(header.Version, 1)
	r.source = header.Source
	r.sourceAddress = info.Source
	r.destinationAddress = info.Destination
	r.traffic = policy.ReadTraffic(header)
	r.quoted = policy.ReadQuotedConnection(info, payload)
	r.natPort = header.NATPort
	if header.Source.PortID == geneve.ExternalPortID {
		r.natPort = readInboundNATPort(header, info, payload)
	}
}

// computeVerdict returns the verdict of state, all at one tenant version.
func (g *Gateway) computeVerdict(state *model.State, current *job) verdict {
	r := &current.request
	tenant := state.GetTenant(r.tenantID)
	if tenant == nil && state.IsTenantDeleted(r.tenantID) && r.version <= getDeletedTenantVersion(state) {
		return verdict{dropReason: packet.DropTenantDeleted}
	}
	if tenant == nil || tenant.Version() < r.version {
		return verdict{isStateTooOld: true}
	}
	if r.source.PortID == geneve.ExternalPortID {
		return g.computeInboundVerdict(state, tenant, current)
	}
	path := policy.Resolve(tenant, r.source.PortID, r.sourceAddress, r.destinationAddress)
	switch {
	case path.Outcome != policy.UnknownSource && !isBindingCurrent(state, path.Source, r.source, r.version):
		return verdict{dropReason: packet.DropSourceBinding}
	case path.Outcome == policy.NeedsBackend:
		return g.computeBalancedVerdict(state, tenant, current, &path)
	case path.Outcome != policy.Resolved:
		return verdict{dropReason: outcomeDropReasons[path.Outcome]}
	}
	decision, flags := path.JudgeConnection(r.traffic, &r.quoted)
	if flags == 0 {
		return verdict{dropReason: packet.DropFirewall, ruleID: decision.RuleID}
	}
	if path.IsOutbound() {
		return g.computeOutboundVerdict(state, r, &path, flags)
	}
	return makeHostVerdict(state, tenant, &path, flags)
}

// makeHostVerdict returns the verdict of a packet that the rules permit on path, which leads to a port.
func makeHostVerdict(state *model.State, tenant *model.Tenant, path *policy.Path, flags geneve.Flags) verdict {
	host, isRegistered := state.Registry.Host(path.Destination.HostID())
	if !isRegistered || host.Fenced {
		return verdict{dropReason: packet.DropDestinationUnbound}
	}
	return verdict{
		isRouted:    path.Route.ID != 0,
		flags:       flags,
		version:     tenant.Version(),
		destination: geneve.Binding{PortID: path.Destination.ID(), Generation: uint64(path.Destination.Generation())},
		nextHop:     host.UnderlayAddress,
	}
}

// isBindingCurrent reports whether the sender of binding and version is the VM that port is bound to, on an unfenced host.
// After a restore from backup a generation can be issued again, but a version cannot, and a host
// never sends with a version below the one that bound the port.
func isBindingCurrent(state *model.State, port model.Port, binding geneve.Binding, version uint64) bool {
	return uint64(port.Generation()) == binding.Generation && port.HostID() != 0 && port.BoundVersion() <= version &&
		!state.Registry.IsFenced(port.HostID())
}

// apply rewrites the header and the TTL of a permitted packet.
func (v *verdict) apply(header *geneve.Header, payload []byte) packet.DropReason {
	if v.isRouted && header.Flags&geneve.FlagRouted == 0 {
		if !packet.DecrementTTL(payload) {
			return packet.DropTTLExpired
		}
		header.Flags |= geneve.FlagRouted
	}
	if header.Destination != v.destination {
		header.Flags &^= geneve.FlagReturned
	}
	header.Flags = header.Flags&^geneve.VerdictFlags | v.flags
	header.Version = v.version
	header.Destination = v.destination
	header.NeedsTranslation, header.Balancing, header.NATPort = v.needsTranslation, v.balancing, 0
	if v.isInquiry {
		// No host delivers a packet without a verdict. One of release 5 sends it back unchanged, which then is a refusal.
		header.Refuse()
		header.AddHop()
	}
	return packet.DropNone
}
