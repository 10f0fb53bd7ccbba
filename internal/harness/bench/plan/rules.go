package plan

import (
	"cmp"
	"net/netip"
	"slices"

	"fathom.example/fathom/internal/harness/bench/workload"
)

// Port numbers are partitioned, so that only the rules meant for a flow deny it.
const (
	// echoPort is the destination of boot and offload probes.
	echoPort = 7
	// deniedPort is denied to the traffic pattern "denied".
	deniedPort = 9
	// Random deny rules match ports from firstRulePort up to firstTrafficPort; allow rules go on to firstProbePort.
	firstRulePort    = 1000
	firstTrafficPort = 10_000
	// Each revocation probe has a port of its own, from firstProbePort up to firstSourcePort.
	firstProbePort = 20_000
	// No allow list includes a source port, so only connection tracking admits a reply.
	firstSourcePort = 60_000
)

const (
	// denyPriority precedes the priorities of all random rules, and allowListPriority follows them.
	denyPriority        = 10
	firstRandomPriority = 100
	allowListPriority   = 65_000
	// quarantineTag is above every policy.tag_count. A tenant with tag changes denies the traffic of its ports.
	quarantineTag Tag = 256
)

func (g *generator) generateInitialRules(tenant int32) {
	state := &g.tenants[tenant]
	specification := &state.specification
	state.rules = resourcePool{deleteKind: DeleteRule, unusedSlotCount: specification.ApplyDefaults().MaxRules}
	first := int32(len(g.Rules))
	if !specification.AllowList {
		state.rules.unusedSlotCount-- // The rule allow-internal occupies one slot.
	}
	for _, protocol := range []workload.Keyword{workload.ProtocolUDP, workload.ProtocolTCP} {
		if specification.AllowList {
			ports := []PortRange{{echoPort, echoPort}, {firstTrafficPort, firstSourcePort - 1}}
			g.createRule(tenant, Rule{Priority: allowListPriority, Protocol: protocol, Ports: ports})
		}
		if g.hasPattern(tenant, workload.PatternDenied) {
			ports := []PortRange{{deniedPort, deniedPort}}
			g.createRule(tenant, Rule{Priority: denyPriority, Deny: true, Protocol: protocol, Ports: ports})
		}
	}
	if g.workload.Changes.Mix.Tag > 0 || specification.Mix.Tag > 0 {
		g.createRule(tenant, Rule{Priority: denyPriority, Deny: true, TargetTags: []Tag{quarantineTag}})
		g.createRule(tenant, Rule{Priority: denyPriority, Deny: true, RemoteTags: []Tag{quarantineTag}})
	}
	if slices.ContainsFunc(specification.Calls, workload.Calls.IsWrite) {
		g.Tenants[tenant].UpdatedRule = g.createRule(tenant, g.drawRule(tenant)).index
	}
	count := g.workload.Policy.FirewallRules.SampleInt(g.random)
	if specification.FirewallRules != nil {
		count = *specification.FirewallRules
	}
	state.rules.initialSize = min(count, state.rules.unusedSlotCount)
	for range state.rules.initialSize {
		g.createRandomRule(tenant)
	}
	g.Tenants[tenant].Rules = Range{first, int32(len(g.Rules)) - first}
}

// hasPattern reports whether a traffic class with the given pattern can select tenant.
func (g *generator) hasPattern(tenant int32, pattern workload.Keyword) bool {
	return slices.ContainsFunc(g.workload.Traffic, func(class workload.TrafficClass) bool {
		return class.Pattern == pattern && (class.Tenant == "" || g.findNamedTenant(class.Tenant) == tenant)
	})
}

func (g *generator) createRandomRule(tenant int32) {
	created := g.createRule(tenant, g.drawRule(tenant))
	pool := &g.tenants[tenant].rules
	pool.random = append(pool.random, created)
}

func (g *generator) drawRule(tenant int32) Rule {
	specification := &g.tenants[tenant].specification
	policy := &g.workload.Policy
	prefixCount := cmp.Or(specification.RuleWidth.Prefixes, policy.RuleWidth.Prefixes, 1)
	rule := Rule{Priority: uint16(firstRandomPriority + g.random.IntN(allowListPriority-firstRandomPriority))}
	if specification.BlockList {
		rule.Deny = true
		for range prefixCount {
			rule.RemotePrefixes = append(rule.RemotePrefixes, g.drawOutsideAddress(tenant))
		}
		return rule
	}
	rule.Egress = g.random.IntN(5) == 0
	rule.Deny = g.random.IntN(3) == 0
	rule.Protocol = []workload.Keyword{workload.ProtocolUDP, workload.ProtocolTCP}[g.random.IntN(2)]
	endPort := firstProbePort
	if rule.Deny {
		endPort = firstTrafficPort
	}
	rule.Ports = g.drawPortRanges(cmp.Or(specification.RuleWidth.PortRanges, policy.RuleWidth.PortRanges, 1), endPort)
	if g.random.Float64() < *cmp.Or(specification.TaggedShare, &policy.TaggedShare) {
		tagCount := cmp.Or(specification.RuleWidth.Tags, policy.RuleWidth.Tags, 1)
		rule.RemoteTags = g.drawTags(tagCount)
		rule.TargetTags = g.drawTags(tagCount)
		return rule
	}
	// The first prefix contains some of the tenant's ports. The others cannot be merged with it.
	subnet := g.Tenants[tenant].Subnet
	bits := subnet.Bits() + g.random.IntN(subnet.Addr().BitLen()-subnet.Bits())
	rule.RemotePrefixes = []netip.Prefix{netip.PrefixFrom(g.GetAddress(g.drawStablePort(tenant)), bits).Masked()}
	for range prefixCount - 1 {
		rule.RemotePrefixes = append(rule.RemotePrefixes, g.drawOutsideAddress(tenant))
	}
	return rule
}

// drawOutsideAddress returns a prefix of one address that no port or flow uses.
func (g *generator) drawOutsideAddress(tenant int32) netip.Prefix {
	address := addOffset(g.getRoutedPrefix(tenant, 0, 0).Addr(), g.random.Uint64N(routePrefixCount<<8))
	return netip.PrefixFrom(address, address.BitLen())
}

// drawPortRanges returns count ranges from firstRulePort up to endPort. Several ranges are single
// ports, no two of them adjacent, which makes a permission set as large as it can be.
func (g *generator) drawPortRanges(count, endPort int) []PortRange {
	if count == 1 {
		first := firstRulePort + g.random.IntN(endPort-firstRulePort)
		last := min(first+g.random.IntN(2)*g.random.IntN(500), endPort-1)
		return []PortRange{{uint16(first), uint16(last)}}
	}
	ranges := make([]PortRange, count)
	stride := (endPort - firstRulePort) / count
	for index := range ranges {
		port := uint16(firstRulePort + index*stride + g.random.IntN(stride-1))
		ranges[index] = PortRange{port, port}
	}
	return ranges
}

func (g *generator) drawTags(count int) []Tag {
	var tags []Tag
	for len(tags) < min(count, g.workload.Policy.TagCount) {
		if tag := g.drawTag(); !slices.Contains(tags, tag) {
			tags = append(tags, tag)
		}
	}
	return tags
}

// denyFlow adds a change that denies flow, and returns its index.
func (g *generator) denyFlow(flow *Flow) int32 {
	address := g.GetAddress(flow.Source)
	rule := Rule{
		Priority:       denyPriority,
		Deny:           true,
		Protocol:       workload.ProtocolUDP,
		Ports:          []PortRange{{flow.DestinationPort, flow.DestinationPort}},
		RemotePrefixes: []netip.Prefix{netip.PrefixFrom(address, address.BitLen())},
	}
	if flow.TCP {
		rule.Protocol = workload.ProtocolTCP
	}
	tenant := g.Ports[flow.Source].Tenant
	created := g.createRule(tenant, rule)
	pool := &g.tenants[tenant].rules
	pool.aimed = append(pool.aimed, created)
	return created.change
}

// ReleaseInitialRules clears the initial rules of the tenants that are not transient, which only their creation needs.
// The garbage collector would otherwise mark their lists, most of a plan's objects, during the measurement.
func (p *Plan) ReleaseInitialRules() {
	for _, tenant := range p.Tenants {
		if !tenant.IsTransient {
			clear(p.Rules[tenant.Rules.First:tenant.Rules.End()])
		}
	}
}
