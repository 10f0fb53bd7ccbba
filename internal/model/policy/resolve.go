// Package policy is the only implementation of routing and firewall semantics.
// Gateways call it for each packet, a direct rule is its stored result, and a
// trace prints its explanation. It only reads the tenant's state.
package policy

import (
	"net/netip"

	"fathom.example/fathom/internal/model"
)

// Outcome is the result of the source check and of routing.
type Outcome uint8

// Outcomes of Resolve. Every outcome except Resolved drops the packet.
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
)

// String returns the outcome's name in snake_case.
func (o Outcome) String() string {
	return [...]string{
		"unknown_source", "spoofed_source", "no_route", "no_port", "route_drop", "destination_unbound", "resolved",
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

	tenant                            *model.Tenant
	sourceAddress, destinationAddress netip.Addr
}

// Resolve checks the source address and finds the destination port. It does not allocate.
func Resolve(tenant *model.Tenant, sourcePortID uint64, sourceAddress, destinationAddress netip.Addr) (path Path) {
	path.tenant, path.sourceAddress, path.destinationAddress = tenant, sourceAddress, destinationAddress
	path.Source, _ = tenant.Port(sourcePortID)
	switch {
	case !path.Source.Exists():
		path.Outcome = UnknownSource
	case !path.Source.IPForwarding() && !path.Source.HasAddress(sourceAddress):
		path.Outcome = SpoofedSource
	default:
		path.Outcome = path.findDestination()
	}
	return path
}

func (p *Path) findDestination() Outcome {
	var found bool
	if p.Destination, found = p.tenant.PortByAddress(p.destinationAddress); !found {
		if p.Route, found = p.tenant.MatchRoute(p.destinationAddress); !found {
			return NoRoute
		}
		if p.Route.Subnet {
			return NoPort
		}
		if p.Destination, found = p.tenant.Port(p.Route.NextHopPortID); !found {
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
// otherwise it is the single address. A routed address costs O(routes + rules).
func (p *Path) Scope() netip.Prefix {
	address := p.destinationAddress
	if p.Outcome != Resolved || p.Route.ID == 0 {
		return netip.PrefixFrom(address, address.BitLen())
	}
	length := 0
	for route := range p.tenant.Routes() {
		length = max(length, computeUniformLength(address, route.Prefix))
	}
	// The destination address is the remote address only for rules on the source port.
	for rule := range p.tenant.Rules() {
		if matchesTarget(rule, p.Source.Tags()) {
			for i := range rule.RemotePrefixCount() {
				length = max(length, computeUniformLength(address, rule.RemotePrefix(i)))
			}
		}
	}
	return netip.PrefixFrom(address, length).Masked()
}

// computeUniformLength returns the length of the widest prefix around address
// that is entirely inside or entirely outside other.
func computeUniformLength(address netip.Addr, other netip.Prefix) int {
	if other.Addr().Is4() != address.Is4() {
		return 0
	}
	return min(other.Bits(), model.CommonPrefixLength(address, other.Addr())+1)
}
