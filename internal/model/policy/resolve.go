// Package policy is the only implementation of routing and firewall semantics.
// Gateways call it for each packet, a direct rule is its stored result, and a
// trace prints its explanation. It only reads the tenant's state.
package policy

import (
	"net/netip"

	"fathom.example/fathom/internal/model"
	"fathom.example/fathom/internal/model/ruleset"
)

// Outcome is the result of the source check and of routing.
type Outcome uint8

// Outcomes of Resolve. Every outcome except Resolved and NeedsBackend drops the packet.
const (
	// UnknownSource means that the tenant has no port with the source port ID.
	UnknownSource Outcome = iota
	// SpoofedSource means that the source port may not use the source address.
	SpoofedSource
	// NoRoute means that no subnet or route contains the destination address.
	NoRoute
	// NoPort means that the destination address is in a subnet but no port owns it.
	NoPort
	// RouteDrop means that the matched route drops, or that its next hop was deleted.
	RouteDrop
	// DestinationUnbound means that the destination port is not bound to a host.
	DestinationUnbound
	// Resolved means that the packet goes to Path.Destination if the firewall permits it.
	Resolved
	// NeedsBackend means that the packet goes to a load balancer. Path.SelectBackend or Path.UseBackend completes the path.
	NeedsBackend
	// NoBackend means that the load balancer has no backend that can receive the packet.
	NoBackend
)

// String returns the outcome's name in snake_case.
func (o Outcome) String() string {
	return [...]string{
		"unknown_source", "spoofed_source", "no_route", "no_port", "route_drop", "destination_unbound", "resolved",
		"needs_backend", "no_backend",
	}[o]
}

// Path is the result of Resolve. It is valid until the next change to the shard.
type Path struct {
	Outcome Outcome
	// Source exists unless Outcome is UnknownSource. The caller checks its binding.
	Source model.Port
	// Destination exists if Outcome is Resolved or DestinationUnbound.
	Destination model.Port
	// Route is the matched route or subnet. Its ID is 0 if a port owns the
	// destination address or nothing matched.
	Route model.Route
	// Balancer is the load balancer that selects Destination, or nil. Those with one address differ in their services, so
	// Resolve sets it only for a next hop.
	Balancer *model.Balancer
	// SourceBalancer is a load balancer from whose address its backend Source sends, or nil.
	SourceBalancer *model.Balancer

	tenant                            *model.Tenant
	sourceAddress, destinationAddress netip.Addr
	// isSourceInternal is set if sourceAddress is in a subnet of the tenant.
	isSourceInternal bool
	// isSourceRouted is set if the source port forwards for a sourceAddress beyond the subnets.
	isSourceRouted bool
	// These are set if that end is model.ExternalPort.
	isSourceExternal, isDestinationExternal bool
}

// Resolve checks the source address and finds the destination port. It does not allocate.
func Resolve(tenant *model.Tenant, sourcePortID uint64, sourceAddress, destinationAddress netip.Addr) (path Path) {
	path.tenant = tenant
	path.sourceAddress = sourceAddress
	path.destinationAddress = destinationAddress
	path.Source, _ = tenant.Port(sourcePortID)
	switch {
	case !path.Source.Exists():
		path.Outcome = UnknownSource
	case path.Source.HasAddress(sourceAddress):
		path.isSourceInternal = true
		path.Outcome = path.findDestination()
	default:
		path.Outcome = path.resolveForeignSource()
	}
	return path
}

// resolveForeignSource is for a source address that is not one of the source port's own.
func (p *Path) resolveForeignSource() Outcome {
	if p.SourceBalancer = findServedBalancer(p.tenant, p.Source, p.sourceAddress); p.SourceBalancer != nil {
		return p.findDestinationOfBackend()
	}
	if !p.Source.IPForwarding() {
		return SpoofedSource
	}
	_, p.isSourceInternal = p.tenant.SubnetOf(p.sourceAddress)
	p.isSourceRouted = !p.isSourceInternal
	return p.findDestination()
}

// lacksReturnRoute reports whether routing drops the destination's packets for the source address. The destination can then
// have no connection to that address, so a former next hop sends it no replies.
func (p *Path) lacksReturnRoute() bool {
	if !p.isSourceRouted {
		return false
	}
	reversed := Path{Source: p.Destination, tenant: p.tenant, sourceAddress: p.destinationAddress, destinationAddress: p.sourceAddress}
	outcome := reversed.findDestination()
	return outcome == NoRoute || outcome == RouteDrop
}

func (p *Path) findDestination() Outcome {
	var found bool
	p.Destination, found = p.tenant.PortByAddress(p.destinationAddress)
	if !found {
		p.Route, found = p.tenant.MatchRoute(p.destinationAddress)
		if p.tenant.GenericTables() != nil && (!found || p.Route.Prefix.Bits() == 0) && (p.selectOutside() || p.selectOutsideAsBackend()) {
			return Resolved
		}
		if !found {
			return NoRoute
		}
		if p.Route.Subnet {
			if len(p.tenant.ListBalancersByAddress(p.destinationAddress)) == 0 {
				return NoPort
			}
			p.Route = model.Route{}
			return NeedsBackend
		}
		p.Destination, found = p.tenant.Port(p.Route.NextHopPortID)
		if !found {
			if p.Balancer = p.tenant.GetBalancer(p.Route.NextHopPortID); p.Balancer != nil {
				return NeedsBackend
			}
			return RouteDrop
		}
	}
	if p.Destination.HostID() == 0 {
		return DestinationUnbound
	}
	return Resolved
}

// Scope returns a prefix that contains the destination address, in which every
// address has this destination and these permissions. For a routed address it is
// the widest part of the route that no other route, subnet or rule divides;
// otherwise it is the single address. A routed address costs a binary search per rule.
func (p *Path) Scope() netip.Prefix {
	address := p.destinationAddress
	if p.Outcome != Resolved || p.Route.ID == 0 {
		return netip.PrefixFrom(address, address.BitLen())
	}
	length := p.tenant.RoutingTable().ComputeUniformLength(address)
	remoteAddress := ruleset.MakeAddress(address)
	// The destination address is the remote address only for rules on the source port.
	for rule := range p.tenant.Rules() {
		ruleLength := rule.ComputeUniformLength(&remoteAddress)
		if ruleLength > length && rule.MatchesTarget(p.Source.Tags()) {
			length = ruleLength
		}
	}
	return netip.PrefixFrom(address, length).Masked()
}
