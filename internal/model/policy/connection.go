package policy

import (
	"net/netip"

	"fathom.example/fathom/internal/network/geneve"
	"fathom.example/fathom/internal/network/packet"
)

// ReadTraffic returns the classification that a packet's source host wrote into header.
func ReadTraffic(header *geneve.Header) Traffic {
	return Traffic{
		Service:         Service(header.Service),
		Reply:           header.Flags&geneve.FlagReply != 0,
		Guessed:         header.Flags&geneve.FlagGuess != 0,
		IsOpenerUnknown: header.OpenerPortID == geneve.UnknownOpener,
		OpenerPortID:    header.OpenerPortID,
		Opening:         Service(header.OpenerService),
	}
}

// needsOpeningVerdict reports whether the destination host may change the connection's opener, for which it must know
// whether the rules deny the opening by its own port.
func (t Traffic) needsOpeningVerdict() bool {
	switch t.Opening.Protocol {
	case 0, packet.ProtocolICMP, packet.ProtocolICMPv6:
		return false
	case packet.ProtocolTCP:
		return t.Guessed
	}
	return true
}

// DeniesOpening gives the geneve.FlagOpeningDenied of Path.JudgeConnection.
func (p *Permissions) DeniesOpening(traffic Traffic) bool {
	return traffic.needsOpeningVerdict() && !p.Reply.Contains(traffic.Opening)
}

// Connection names a connection of a path's destination address. The zero value is no connection.
type Connection struct {
	RemoteAddress         netip.Addr
	Protocol              uint8
	LocalPort, RemotePort uint16
}

// ReadQuotedConnection returns the connection that the packet in data quotes, if it is an ICMP error that is addressed
// to the source of the quoted packet.
func ReadQuotedConnection(info *packet.Info, data []byte) Connection {
	var quoted packet.Info
	if !info.IsICMP() || !info.ParseQuote(data, &quoted) {
		return Connection{}
	}
	return Connection{quoted.Destination, quoted.Protocol, quoted.SourcePort, quoted.DestinationPort}
}

// JudgeConnection is Judge for a gateway, which also handles the packets that involve a third port. It returns the
// verdict flags of the header, which are 0 if the packet is dropped. quoted is the result of ReadQuotedConnection.
func (p *Path) JudgeConnection(traffic Traffic, quoted *Connection) (Decision, geneve.Flags) {
	if p.Outcome != Resolved || p.isSourceRestricted() && !p.servesSource(traffic, quoted) {
		return Decision{}, 0
	}
	flags := geneve.FlagDecided
	if traffic.needsOpeningVerdict() {
		opening := p.decideDirection(reversedDirection, traffic.Opening)
		if (!opening.Allowed || !traffic.Reply) && !p.decideOpeningByRoute(traffic.Opening, opening).Allowed {
			flags |= geneve.FlagOpeningDenied
		} else if opening.Allowed && traffic.isReplyTo(p.Destination.ID()) && !traffic.Guessed {
			return opening, flags
		}
	}
	decision := p.Judge(traffic)
	switch {
	case decision.Allowed:
		return decision, flags
	case p.permitsReplyToNextHop(traffic):
		return decision, geneve.FlagDecided
	case quoted.RemoteAddress.IsValid():
		return decision, p.findErrorConditions(traffic, quoted)
	}
	conditions := p.findForwardedReplyConditions(traffic)
	if conditions == 0 && traffic.IsOpenerUnknown && p.Source.HasAddress(p.sourceAddress) && traffic.needsOpeningVerdict() &&
		flags&geneve.FlagOpeningDenied == 0 {
		// The destination may open this connection, and its host knows whether it has.
		conditions = geneve.FlagUnlessGuess
	}
	return decision, conditions
}

// resolveToSource returns the path of a packet that portID sends from the destination address to remote. If a load balancer
// takes it, the source port is the backend.
func (p *Path) resolveToSource(portID uint64, remote netip.Addr) Path {
	return ResolvePinned(p.tenant, portID, p.destinationAddress, remote, p.Source.ID())
}

// decideOpeningByRoute judges a connection from the destination to the source address. A forwarded address may lead to
// another port than the source port, for which the decision is toSourcePort.
func (p *Path) decideOpeningByRoute(opening Service, toSourcePort Decision) Decision {
	if !p.Source.IPForwarding() || p.Source.HasAddress(p.sourceAddress) {
		return toSourcePort
	}
	outbound := p.resolveToSource(p.Destination.ID(), p.sourceAddress)
	if !outbound.Destination.Exists() || outbound.Destination.ID() == p.Source.ID() {
		return toSourcePort
	}
	return outbound.decideDirection(ownDirection, opening)
}

// permitsReplyToNextHop is for a reply to a routed address whose connection came through another forwarding port.
// The sender's egress rules do not apply to a reply. The next hop has no such connection, so its ingress rules do.
func (p *Path) permitsReplyToNextHop(traffic Traffic) bool {
	if !traffic.Reply || traffic.Guessed || p.Route.ID == 0 {
		return false
	}
	return p.decidePeerOpening(traffic.OpenerPortID, traffic.Opening).Allowed &&
		p.decideSide(ownDirection, ingressSide, traffic.Service).Allowed
}

// decidePeerOpening judges a connection from the destination address to the source port that came through openerPortID.
// If that port is gone or no longer forwards, the next hop of an outside address has succeeded it.
func (p *Path) decidePeerOpening(openerPortID uint64, service Service) Decision {
	opening := p.resolveToSource(openerPortID, p.sourceAddress)
	if opening.Destination.Exists() && opening.Destination.ID() == p.Source.ID() {
		return opening.decideDirection(ownDirection, service)
	}
	if opening.Outcome == UnknownSource || opening.Outcome == SpoofedSource {
		if _, isInternal := p.tenant.SubnetOf(p.destinationAddress); !isInternal {
			return p.decideDirection(reversedDirection, service)
		}
	}
	return Decision{}
}

// findErrorConditions judges an ICMP error as the connection that it quotes.
func (p *Path) findErrorConditions(traffic Traffic, quoted *Connection) geneve.Flags {
	outbound := p.resolveToSource(p.Destination.ID(), quoted.RemoteAddress)
	if traffic.Reply {
		return p.findConditions(traffic, &outbound, quoted, 0)
	}
	return p.findConditions(traffic, &outbound, quoted, traffic.OpenerPortID)
}

// findForwardedReplyConditions judges a packet from a routed address as a reply whose request left through another
// forwarding port.
func (p *Path) findForwardedReplyConditions(traffic Traffic) geneve.Flags {
	if !p.Source.IPForwarding() || traffic.Opening.Protocol != traffic.Service.Protocol {
		return 0
	}
	outbound := p.resolveToSource(p.Destination.ID(), p.sourceAddress)
	if outbound.Route.ID == 0 {
		return 0
	}
	connection := Connection{p.sourceAddress, traffic.Service.Protocol, traffic.Service.Port, traffic.Opening.Port}
	conditions := p.findConditions(traffic, &outbound, &connection, 0)
	if conditions&geneve.FlagIfDestinationOpened == 0 {
		return 0
	}
	return conditions &^ geneve.FlagIfPeerOpened
}

// findConditions returns which ends may have opened connection, whose packets leave the destination port on outbound.
// openerPortID is 0 unless the peer has opened it through another port than that of outbound.
func (p *Path) findConditions(traffic Traffic, outbound *Path, connection *Connection, openerPortID uint64) (conditions geneve.Flags) {
	if !outbound.Destination.Exists() {
		return 0
	}
	// Only a port that the connection leads to is exempt from its own egress rules.
	isThirdParty := outbound.Destination.ID() != p.Source.ID()
	if isThirdParty && !p.decideSide(ownDirection, egressSide, traffic.Service).Allowed {
		return 0
	}
	byDestination := outbound.decideDirection(ownDirection, Service{connection.Protocol, connection.RemotePort})
	peerService := Service{connection.Protocol, connection.LocalPort}
	byPeer := outbound.decideDirection(reversedDirection, peerService)
	if openerPortID != 0 {
		byPeer = outbound.decidePeerOpening(openerPortID, peerService)
	}
	if byDestination.Allowed {
		conditions |= geneve.FlagIfDestinationOpened
	}
	if byPeer.Allowed {
		conditions |= geneve.FlagIfPeerOpened
	}
	if conditions != 0 && (byDestination.isExplicitDenial() || byPeer.isExplicitDenial()) {
		conditions |= geneve.FlagUnlessGuess
	}
	return conditions
}
