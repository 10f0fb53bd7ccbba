package checker

import (
	"cmp"
	"fmt"
	"math"
	"net/netip"
	"slices"
	"strconv"
	"strings"

	fathomv1 "fathom.example/fathom/api/fathom/v1"
)

const (
	anyProtocol    = -1
	protocolICMP   = 1
	protocolTCP    = 6
	protocolUDP    = 17
	protocolICMPv6 = 58

	defaultPriority       = 1000
	allowInternalPriority = 65534
	internalKeyword       = "internal"
)

var protocolNumbers = map[string]int{
	"":       anyProtocol,
	"any":    anyProtocol,
	"icmp":   protocolICMP,
	"tcp":    protocolTCP,
	"udp":    protocolUDP,
	"icmpv6": protocolICMPv6,
	"all":    anyProtocol,
	"gre":    47,
	"esp":    50,
	"ah":     51,
	"sctp":   132,
}

type portRange struct{ first, last uint16 }

type ruleState struct {
	lifetime
	name           string
	ingress, allow bool
	priority       uint32
	protocol       int
	ports          []portRange
	remotePrefixes []netip.Prefix
	// matchesInternal is set by the remote prefix "internal", which stands for the tenant's subnets.
	matchesInternal bool
	// matchesExternal is set by the remote prefix "external", which stands for the outside.
	matchesExternal bool
	remoteTags      []string
	targetTags      []string
}

// party is one end of a packet: the port, and the address in the packet.
type party struct {
	port    *portState
	address netip.Addr
	// isInternal is set if address is in one of the tenant's subnets.
	isInternal bool
}

// The values of findRule's parameter ingress.
const (
	directionEgress  = false
	directionIngress = true
)

// applyFirewall reports whether the rules at version allow from to open a
// connection to to. If not, it returns the rule that denies it, or nil for the implied rule.
func (t *tenant) applyFirewall(from, to party, opened service, version uint64, until *uint64) (bool, *ruleState) {
	egress := t.findRule(directionEgress, from.port, to, opened, version, until)
	if egress != nil && !egress.allow {
		return false, egress
	}
	if to.port == outsidePort {
		return true, egress
	}
	ingress := t.findRule(directionIngress, to.port, from, opened, version, until)
	return ingress != nil && ingress.allow, ingress
}

// findRule returns the rule that decides one direction of local at version, or
// nil, and lowers *until to the version at which another rule could decide it.
func (t *tenant) findRule(
	ingress bool, local *portState, remote party, opened service, version uint64, until *uint64,
) *ruleState {
	if local == outsidePort {
		return nil
	}
	var winner *ruleState
	// Rules are ordered by lifetime.from, so the winner is final when the first future rule is reached.
	for _, rule := range t.rules {
		if rule.to <= version || rule.ingress != ingress || (winner != nil && !rule.precedes(winner)) {
			continue
		}
		if rule.from >= *until {
			break
		}
		if !rule.matches(local, remote, opened) {
			continue
		}
		if rule.from > version {
			*until = rule.from
			break
		}
		winner = rule
	}
	if winner != nil {
		*until = min(*until, winner.to)
	}
	return winner
}

func (r *ruleState) precedes(other *ruleState) bool {
	return r.priority < other.priority || (r.priority == other.priority && !r.allow && other.allow)
}

func (r *ruleState) matches(local *portState, remote party, opened service) bool {
	if r.protocol != anyProtocol && r.protocol != int(opened.protocol) {
		return false
	}
	if len(r.ports) > 0 &&
		!slices.ContainsFunc(r.ports, func(p portRange) bool {
			return p.first <= opened.port && opened.port <= p.last
		}) {
		return false
	}
	if len(r.targetTags) > 0 && !haveCommonTag(r.targetTags, local.tags) {
		return false
	}
	matchesAll := len(r.remotePrefixes)+len(r.remoteTags) == 0 && !r.matchesInternal && !r.matchesExternal
	return matchesAll || r.matchesInternal && remote.isInternal || r.matchesExternal && remote.port == outsidePort ||
		haveCommonTag(r.remoteTags, remote.port.tags) ||
		slices.ContainsFunc(r.remotePrefixes, func(prefix netip.Prefix) bool { return prefix.Contains(remote.address) })
}

func haveCommonTag(a, b []string) bool {
	return slices.ContainsFunc(a, func(tag string) bool { return slices.Contains(b, tag) })
}

// parseRule converts a rule that the API accepted or returned.
func parseRule(rule *fathomv1.FirewallRule) (*ruleState, error) {
	state := &ruleState{
		name:       strings.TrimSpace(rule.GetName()),
		priority:   defaultPriority,
		ingress:    normalizeKeyword(rule.GetDirection()) == "ingress",
		allow:      normalizeKeyword(rule.GetAction()) == "allow",
		remoteTags: normalizeTags(rule.GetRemoteTags()),
		targetTags: normalizeTags(rule.GetTargetTags()),
	}
	if rule != nil && rule.Priority != nil {
		state.priority = *rule.Priority
	}
	var known bool
	var err error
	state.protocol, known = protocolNumbers[normalizeKeyword(rule.GetProtocol())]
	if !known {
		state.protocol, err = strconv.Atoi(normalizeKeyword(rule.GetProtocol()))
		if err != nil {
			return nil, fmt.Errorf("protocol: %w", err)
		}
	}
	state.ports, err = parseEach(rule.GetPorts(), parsePortRange)
	if err != nil {
		return nil, err
	}
	isInternal := func(text string) bool { return normalizeKeyword(text) == internalKeyword }
	state.matchesInternal = slices.ContainsFunc(rule.GetRemotePrefixes(), isInternal)
	isExternal := func(text string) bool { return normalizeKeyword(text) == externalKeyword }
	state.matchesExternal = slices.ContainsFunc(rule.GetRemotePrefixes(), isExternal)
	isKeyword := func(text string) bool { return isInternal(text) || isExternal(text) }
	state.remotePrefixes, err = parseEach(slices.DeleteFunc(slices.Clone(rule.GetRemotePrefixes()), isKeyword), parsePrefix)
	return state, err
}

func normalizeKeyword(text string) string { return strings.ToLower(strings.TrimSpace(text)) }

func normalizeTags(tags []string) []string {
	normalized := make([]string, len(tags))
	for index, tag := range tags {
		normalized[index] = strings.TrimSpace(tag)
	}
	slices.Sort(normalized)
	return slices.Compact(normalized)
}

func parseEach[Value any](texts []string, parse func(string) (Value, error)) ([]Value, error) {
	values := make([]Value, len(texts))
	for index, text := range texts {
		var err error
		values[index], err = parse(strings.TrimSpace(text))
		if err != nil {
			return nil, err
		}
	}
	return values, nil
}

// parsePrefix parses a prefix, or an address as the prefix that contains only it.
func parsePrefix(text string) (netip.Prefix, error) {
	text = strings.TrimSpace(text)
	if address, err := netip.ParseAddr(text); err == nil {
		return netip.PrefixFrom(address, address.BitLen()), nil
	}
	return netip.ParsePrefix(text)
}

func parsePortRange(text string) (portRange, error) {
	firstText, lastText, _ := strings.Cut(text, "-")
	first, firstErr := strconv.Atoi(strings.TrimSpace(firstText))
	last, lastErr := strconv.Atoi(strings.TrimSpace(cmp.Or(lastText, firstText)))
	if firstErr != nil || lastErr != nil || last > math.MaxUint16 {
		return portRange{}, fmt.Errorf("ports %q: expected a port or a range", text)
	}
	return portRange{uint16(first), uint16(last)}, nil
}
