package policy

import "fathom.example/fathom/internal/model"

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
	Reply        bool
	OpenerPortID uint64
	Opening      Service
}

func (t Traffic) isReplyTo(portID uint64) bool { return t.Reply && t.OpenerPortID == portID }

// setQuery selects the sender's egress rules or the receiver's ingress rules, of
// the packet's own direction or of the reversed one.
func (p *Path) setQuery(query *model.RuleQuery, isReversed, isEgress bool) {
	query.Egress = isEgress
	if isTargetSource := isEgress != isReversed; isTargetSource {
		query.TargetTags, query.RemoteTags, query.RemoteAddress = p.Source.Tags(), p.Destination.Tags(), p.destinationAddress
	} else {
		query.TargetTags, query.RemoteTags, query.RemoteAddress = p.Destination.Tags(), p.Source.Tags(), p.sourceAddress
	}
}

// Permits reports whether the packet is delivered: the path is Resolved, and the
// rules allow the packet's own direction or, for a reply to the destination port,
// the opening direction. It does not allocate.
func (p *Path) Permits(traffic Traffic) bool {
	return p.Outcome == Resolved &&
		(traffic.isReplyTo(p.Destination.ID()) && p.allowsDirection(true, traffic.Opening) ||
			p.allowsDirection(false, traffic.Service))
}

func (p *Path) allowsDirection(isReversed bool, service Service) bool {
	return p.decide(isReversed, true, service).Allowed && p.decide(isReversed, false, service).Allowed
}

// Decision is the verdict of one port's rules for one direction.
type Decision struct {
	Allowed bool
	// RuleID identifies the deciding rule, or is 0 for the implied one.
	RuleID uint64
}

// isAllowedByDefault gives the implied rules: allow egress, deny ingress.
func isAllowedByDefault(isEgress bool) bool { return isEgress }

func (p *Path) decide(isReversed, isEgress bool, service Service) Decision {
	query := model.RuleQuery{Protocol: service.Protocol, Port: service.Port}
	p.setQuery(&query, isReversed, isEgress)
	var best model.Rule
	p.tenant.VisitCandidateRules(&query, func(rule model.Rule) {
		if (!best.Exists() || precedes(rule, best)) && matchesService(rule, service) && matchesEndpoints(rule, &query) {
			best = rule
		}
	})
	if !best.Exists() {
		return Decision{Allowed: isAllowedByDefault(isEgress)}
	}
	return Decision{Allowed: !best.Deny(), RuleID: best.ID()}
}

// precedes orders rules by priority number, then deny before allow, then by age.
func precedes(a, b model.Rule) bool {
	switch {
	case a.Priority() != b.Priority():
		return a.Priority() < b.Priority()
	case a.Deny() != b.Deny():
		return a.Deny()
	default:
		return a.ID() < b.ID()
	}
}

func matchesService(rule model.Rule, service Service) bool {
	if rule.Protocol() != 0 && rule.Protocol() != service.Protocol {
		return false
	}
	ranges := rule.PortRanges()
	for _, packed := range ranges {
		if first, last := model.UnpackPortRange(packed); first <= service.Port && service.Port <= last {
			return true
		}
	}
	return len(ranges) == 0
}

func matchesEndpoints(rule model.Rule, query *model.RuleQuery) bool {
	if !matchesTarget(rule, query.TargetTags) {
		return false
	}
	tags, prefixCount := rule.RemoteTags(), rule.RemotePrefixCount()
	for i := range prefixCount {
		if rule.RemotePrefix(i).Contains(query.RemoteAddress) {
			return true
		}
	}
	return len(tags) == 0 && prefixCount == 0 || hasCommonTag(tags, query.RemoteTags)
}

func matchesTarget(rule model.Rule, portTags []model.TagID) bool {
	tags := rule.TargetTags()
	return len(tags) == 0 || hasCommonTag(tags, portTags)
}

func hasCommonTag(ruleTags []uint32, portTags []model.TagID) bool {
	for _, ruleTag := range ruleTags {
		for _, portTag := range portTags {
			if ruleTag == uint32(portTag) {
				return true
			}
		}
	}
	return false
}

// Explanation gives the reasons for the result of Permits.
type Explanation struct {
	Permitted bool
	// Egress and Ingress judge the packet's own direction, at its source and its
	// destination. They are set if Path.Destination exists.
	Egress, Ingress Decision
	// IsReply is set for a reply whose opener is the destination port.
	// OpeningEgress and OpeningIngress then judge the opening direction.
	IsReply                       bool
	OpeningEgress, OpeningIngress Decision
}

// Explain returns the result of Permits with the deciding rules.
func (p *Path) Explain(traffic Traffic) Explanation {
	explanation := Explanation{Permitted: p.Permits(traffic)}
	if !p.Destination.Exists() {
		return explanation
	}
	explanation.Egress = p.decide(false, true, traffic.Service)
	explanation.Ingress = p.decide(false, false, traffic.Service)
	if explanation.IsReply = traffic.isReplyTo(p.Destination.ID()); explanation.IsReply {
		explanation.OpeningEgress = p.decide(true, true, traffic.Opening)
		explanation.OpeningIngress = p.decide(true, false, traffic.Opening)
	}
	return explanation
}
