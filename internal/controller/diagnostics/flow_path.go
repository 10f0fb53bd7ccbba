package diagnostics

import (
	queryv1 "fathom.example/fathom/api/fathom/query/v1"
	sessionv1 "fathom.example/fathom/api/fathom/session/v1"
	"fathom.example/fathom/internal/session/sessioncodec"
)

// Values of the path of a trace or a flow.
const (
	gatewayPath = "gateway"
	directPath  = "direct"
	idlePath    = "idle"
	unknownPath = "unknown"
)

// pathPrecedence decides which of a flow's two directions describes it, so that a flow is listed as direct only if no
// direction is known or suspected to use the gateways.
var pathPrecedence = []string{gatewayPath, unknownPath, directPath, idlePath}

// describePath returns the path of the packets that the rule's own host sends.
func describePath(rule *queryv1.Flow) string {
	switch rule.GetPath() {
	case sessionv1.RulePath_RULE_PATH_GATEWAY:
		return gatewayPath
	case sessionv1.RulePath_RULE_PATH_DIRECT:
		return directPath
	case sessionv1.RulePath_RULE_PATH_IDLE:
		return idlePath
	default:
		return unknownPath
	}
}

// findPath returns the path on which the source's host, which has given the answer source, would send a permitted packet.
func (p *tracedPacket) findPath(source *queryv1.HostResponse) string {
	rule := p.findRule(source.GetFlows())
	coverage := sessioncodec.DecodeServiceSet(rule.GetCoverage())
	switch {
	case !source.GetConnected():
		// A host keeps its direct rules without a session, but no frontend knows them.
		return unknownPath
	case rule == nil || len(coverage) > 0 && !coverage.Contains(p.service):
		return gatewayPath
	case !source.GetIsConfirmed():
		return unknownPath
	case describePath(rule) == idlePath:
		return gatewayPath
	default:
		return describePath(rule)
	}
}

// findRule returns the most specific of rules that covers the packet's addresses, as the host does, or nil.
func (p *tracedPacket) findRule(rules []*queryv1.Flow) (found *queryv1.Flow) {
	maxBitCount := -1
	for _, rule := range rules {
		local, remote := decodePrefix(rule.GetLocalPrefix()), decodePrefix(rule.GetRemotePrefix())
		isMatch := rule.GetPortId() == p.sourcePortID && local.Contains(p.sourceAddress) && remote.Contains(p.destinationAddress) &&
			(p.balancer == nil || rule.GetPeerPortId() == p.destinationPortID)
		if bitCount := local.Bits() + remote.Bits(); isMatch && bitCount > maxBitCount {
			found, maxBitCount = rule, bitCount
		}
	}
	return found
}
