package policy

// Load balancers can share an address, so a port that has left one may still use the address for another. The backend's host
// knows its services, but may lag. A revocation must bind when either host has it, so gateways and direct rules check them too.

import (
	"math"
	"net/netip"
	"slices"

	"fathom.example/fathom/internal/model"
	"fathom.example/fathom/internal/model/ruleset"
)

// isSourceRestricted reports whether the source port may use the source address only for the services of its load balancers.
func (p *Path) isSourceRestricted() bool {
	return p.SourceBalancer != nil && (!p.Source.IPForwarding() || p.IsOutbound())
}

// servesSource reports whether a packet is from one of those services. A packet from a foreign address has its source port as
// the port of its Opening.
func (p *Path) servesSource(traffic Traffic, quoted *Connection) bool {
	source := Service{traffic.Service.Protocol, traffic.Opening.Port}
	if quoted.RemoteAddress.IsValid() {
		source = Service{quoted.Protocol, quoted.RemotePort}
	}
	return slices.ContainsFunc(p.tenant.ListBalancersByAddress(p.sourceAddress), func(candidate *model.Balancer) bool {
		return candidate.MatchesService(source.Protocol, source.Port) && p.Source.CanServe(candidate)
	})
}

// restrictToServices returns the part of the firewall's permissions that the load balancers of the path permit. It leaves the
// connections that a backend opens from their address to the gateways.
func (p *Path) restrictToServices(permissions Permissions) *Permissions {
	if p.isSourceRestricted() {
		permissions.Forward = nil
		permissions.Reply = permissions.Reply.intersect(p.listServices(p.Source, p.sourceAddress))
	}
	if p.Balancer != nil && p.Route.ID == 0 {
		permissions.Forward = permissions.Forward.intersect(p.listServices(p.Destination, p.destinationAddress))
		permissions.Reply = nil
	}
	return &permissions
}

// listServices returns the services of address for which port is a backend. The result may repeat a boundary.
func (p *Path) listServices(port model.Port, address netip.Addr) (services ServiceSet) {
	for _, candidate := range p.tenant.ListBalancersByAddress(address) {
		offset := uint32(candidate.Protocol) * portCount
		switch {
		case !port.CanServe(candidate):
		case candidate.Protocol == 0:
			services = append(services, 0, protocolCount*portCount)
		case len(candidate.PortRanges) == 0:
			services = append(services, offset, offset+math.MaxUint16+1)
		default:
			for _, packed := range candidate.PortRanges {
				first, last := ruleset.UnpackPortRange(packed)
				services = append(services, offset+uint32(first), offset+uint32(last)+1)
			}
		}
	}
	slices.Sort(services) // The services of one address are disjoint.
	return services
}

func (s ServiceSet) intersect(other ServiceSet) (result ServiceSet) {
	for _, boundary := range slices.Compact(slices.Sorted(slices.Values(slices.Concat(s, other)))) {
		if isMember := s.containsNumber(boundary) && other.containsNumber(boundary); isMember != (len(result)%2 == 1) {
			result = append(result, boundary)
		}
	}
	return result
}
