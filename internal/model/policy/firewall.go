package policy

import "fathom.example/fathom/internal/model/ruleset"

// Service is an IP protocol and, for TCP and UDP, a destination port.
type Service struct {
	Protocol uint8
	Port     uint16
}

// Traffic is what the firewall needs to know about a packet besides its path.
type Traffic struct {
	Service Service
	// Reply marks a reply or related ICMP error of a connection that the port
	// OpenerPortID opened to the service Opening.
	Reply bool
	// Guessed marks a reply whose host did not see the connection's SYN, and so may be wrong about the opener.
	Guessed bool
	// IsOpenerUnknown marks a packet that may be a reply whose host has lost the connection's entry.
	IsOpenerUnknown bool
	OpenerPortID    uint64
	Opening         Service
}

func (t Traffic) isReplyTo(portID uint64) bool { return t.Reply && t.OpenerPortID == portID }

// mayPassAsReply reports whether a packet that its own direction denies is judged by the opening direction.
// A guess never overrides a deny rule, because a wrong one would keep a denied connection open.
func (t Traffic) mayPassAsReply(destinationPortID uint64, isExplicitlyDenied bool) bool {
	isOverruled := t.Guessed && isExplicitlyDenied
	return t.isReplyTo(destinationPortID) && !isOverruled
}

// direction selects the packet's own direction or the reversed one.
type direction uint8

const (
	ownDirection direction = iota
	reversedDirection
)

// side selects the sender's egress rules or the receiver's ingress rules.
type side uint8

const (
	egressSide side = iota
	ingressSide
)

// isAllowedByDefault gives the implied rules: allow egress, deny ingress.
func (s side) isAllowedByDefault() bool { return s == egressSide }

// setQuery sets the fields of query that describe the two ports. It returns false if the target is the outside, which has
// no rules.
func (p *Path) setQuery(query *ruleset.Query, direction direction, side side) (hasRules bool) {
	query.Egress = side == egressSide
	if isTargetSource := query.Egress == (direction == ownDirection); isTargetSource {
		query.TargetTags = p.Source.Tags()
		query.RemoteTags = p.Destination.Tags()
		query.RemoteAddress.Set(p.destinationAddress)
		query.IsRemoteInternal = p.Route.ID == 0
		query.IsRemoteExternal = p.isDestinationExternal
		return !p.isSourceExternal
	}
	query.TargetTags = p.Destination.Tags()
	query.RemoteTags = p.Source.Tags()
	query.RemoteAddress.Set(p.sourceAddress)
	query.IsRemoteInternal = p.isSourceInternal
	query.IsRemoteExternal = p.isSourceExternal
	return !p.isDestinationExternal
}

// Decision is a verdict of the firewall.
type Decision struct {
	Allowed bool
	// RuleID identifies the deciding rule, or is 0 for the implied one.
	RuleID uint64
}

func (d Decision) isExplicitDenial() bool { return !d.Allowed && d.RuleID != 0 }

// decideSide returns the verdict of one port's rules.
func (p *Path) decideSide(direction direction, side side, service Service) Decision {
	query := ruleset.Query{Protocol: service.Protocol, Port: service.Port}
	if !p.setQuery(&query, direction, side) {
		return Decision{Allowed: true}
	}
	ruleID, isDeny := p.tenant.Firewall().FindDeciding(&query)
	if ruleID == 0 {
		return Decision{Allowed: side.isAllowedByDefault()}
	}
	return Decision{Allowed: !isDeny, RuleID: ruleID}
}

// decideDirection returns the sender's denial, or else the receiver's verdict.
func (p *Path) decideDirection(direction direction, service Service) Decision {
	if direction == reversedDirection && p.lacksReturnRoute() {
		return Decision{}
	}
	if egress := p.decideSide(direction, egressSide, service); !egress.Allowed {
		return egress
	}
	return p.decideSide(direction, ingressSide, service)
}

// Judge returns whether the packet is delivered: the path is Resolved, and the rules allow the packet's own
// direction or, for a reply to the destination port, the opening direction. It does not allocate.
func (p *Path) Judge(traffic Traffic) Decision {
	if p.Outcome != Resolved {
		return Decision{}
	}
	// The opening comes first, because it alone decides nearly every reply.
	var opening Decision
	if traffic.isReplyTo(p.Destination.ID()) {
		opening = p.decideDirection(reversedDirection, traffic.Opening)
	}
	if opening.Allowed && !traffic.Guessed {
		return opening
	}
	own := p.decideDirection(ownDirection, traffic.Service)
	if !own.Allowed && opening.RuleID != 0 && traffic.mayPassAsReply(p.Destination.ID(), own.isExplicitDenial()) {
		return opening
	}
	return own
}

// Permits reports whether Judge allows the packet.
func (p *Path) Permits(traffic Traffic) bool { return p.Judge(traffic).Allowed }

// Explanation gives the reasons for the result of Permits.
type Explanation struct {
	Permitted bool
	// Egress and Ingress judge the packet's own direction, at its source and its
	// destination. They are set if Path.Destination exists.
	Egress, Ingress Decision
}

// Explain returns the result of Permits with the deciding rules.
func (p *Path) Explain(traffic Traffic) Explanation {
	explanation := Explanation{Permitted: p.Permits(traffic)}
	if p.Destination.Exists() {
		explanation.Egress = p.decideSide(ownDirection, egressSide, traffic.Service)
		explanation.Ingress = p.decideSide(ownDirection, ingressSide, traffic.Service)
	}
	return explanation
}
