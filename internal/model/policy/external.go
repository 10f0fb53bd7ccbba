package policy

import (
	"net/netip"

	"fathom.example/fathom/internal/model"
	"fathom.example/fathom/internal/model/external"
	"fathom.example/fathom/internal/network/geneve"
	"fathom.example/fathom/internal/network/packet"
)

// The outside is the forwarding port model.ExternalPort, which has no rules and no connection table. The stateful firewall
// for it is the conditional delivery that any forwarding port without an entry gets.

// IsOutbound reports whether the path leads to the outside. Route then has an ID, but is none of the tenant's.
func (p *Path) IsOutbound() bool { return p.isDestinationExternal }

// SelectMapping returns the mapping of a packet on an outbound path. A NAT port that its host proposes wins, so the NAT
// connections of a port continue when it gets a public address.
func (p *Path) SelectMapping(hasProposal bool) *external.Mapping {
	mapping, block := p.tenant.GetAccess(p.Source.ID()).FindMappings(p.sourceAddress)
	if p.SourceBalancer != nil {
		mapping = new(MakeBalancerMapping(p.SourceBalancer))
	}
	if block != nil && (mapping == nil || hasProposal) {
		return block
	}
	return mapping
}

// selectOutside makes the outside the destination, if the source address has a mapping.
func (p *Path) selectOutside() bool {
	public, block := p.tenant.GetAccess(p.Source.ID()).FindMappings(p.sourceAddress)
	if public == nil && block == nil && (p.SourceBalancer == nil || !p.SourceBalancer.IsPublic()) {
		return false
	}
	p.isDestinationExternal = true
	p.Destination = model.ExternalPort
	p.Route = model.Route{ID: geneve.ExternalPortID, Prefix: netip.PrefixFrom(p.destinationAddress, 0).Masked()}
	return true
}

// CheckOutsidePeer returns the reason why the tenant may not exchange packets with peer through mapping, or DropNone.
// epoch is that of registry.
func CheckOutsidePeer(
	registry *model.Registry, servers *ServerAddresses, epoch, tenantID uint64, mapping *external.Mapping, peer netip.Addr,
) packet.DropReason {
	tables := registry.GenericTables()
	reservations := external.GetReservations(tables)
	reservation, isReserved := reservations.Get(mapping.ReservationID)
	// The tenant ID is 0 for a moment after the write that has created the tenant.
	if !isReserved || reservation.IsReleased() || reservation.TenantID != tenantID && reservation.TenantID != 0 {
		return packet.DropNoPublicAddress
	}
	pool, _ := external.GetPools(tables).Get(reservation.PoolID)
	switch peerPool := external.FindPool(tables, peer); {
	case pool.Epoch != epoch || pool.PendingVersion != 0:
		// A restore or recovery may have discarded the address's release and its reservation by another tenant. Only the
		// operator can rule that out, and an uplink of the earlier epoch serves that tenant until it has acknowledged the pool.
		return packet.DropPoolUnconfirmed
	case peerPool == nil && (!pool.AllowsPeer(peer) || registry.HasHostAt(peer) || servers.contains(peer)):
		return packet.DropOutsideAddress
	case peerPool == nil, pool.AllowsBetweenTenants && peerPool.AllowsBetweenTenants, reservations.FindOwner(peer) == tenantID:
		return packet.DropNone
	}
	return packet.DropBetweenTenants
}

// ResolveInbound returns the path from the outside address peer to the port of mapping. Its outcome is SpoofedSource unless
// that port's packets for peer go to the outside, so nobody there can pose as a port or as the far end of a route.
func ResolveInbound(tenant *model.Tenant, portID uint64, mapping *external.Mapping, peer netip.Addr) Path {
	outbound := Resolve(tenant, portID, mapping.Private, peer)
	path := Path{
		Outcome: Resolved, Source: model.ExternalPort, Destination: outbound.Source,
		tenant: tenant, sourceAddress: peer, destinationAddress: mapping.Private, isSourceExternal: true,
	}
	if !outbound.IsOutbound() {
		path.Outcome = SpoofedSource
	} else if path.Destination.HostID() == 0 {
		path.Outcome = DestinationUnbound
	}
	return path
}

// JudgeInbound is JudgeConnection for a path of ResolveInbound, whose peer is that of quoted if the packet is an ICMP error.
// An error is always conditional, because its source address is unchecked. So is a packet for a block.
func (p *Path) JudgeInbound(mapping *external.Mapping, traffic Traffic, quoted *Connection) (Decision, geneve.Flags) {
	isError := quoted.RemoteAddress.IsValid()
	switch {
	case p.Outcome != Resolved:
		return Decision{}, 0
	case !mapping.IsBlock() && isError:
		return Decision{}, p.findErrorConditions(traffic, quoted)
	case !mapping.IsBlock():
		return p.JudgeConnection(traffic, quoted)
	}
	// Only the port opens the connections of a block, so its private port number, which its host alone knows, is irrelevant.
	opening := traffic.Opening
	if isError {
		opening = Service{quoted.Protocol, quoted.RemotePort}
	} else if opening.Protocol != traffic.Service.Protocol {
		return Decision{}, 0
	}
	decision := p.decideDirection(reversedDirection, opening)
	if !decision.Allowed {
		return decision, 0
	}
	return decision, geneve.FlagIfDestinationOpened
}
