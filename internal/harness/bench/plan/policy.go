package plan

import (
	"net/netip"
	"slices"
	"time"

	"fathom.example/fathom/internal/harness/bench/workload"
)

// Destination ports are partitioned, so that only the rules meant for a flow deny it.
const (
	// deniedPort is denied to the traffic pattern "denied".
	deniedPort = 9
	// Random deny rules match ports from firstRulePort up to firstTrafficPort; allow rules go on to firstProbePort.
	firstRulePort    = 1000
	firstTrafficPort = 10_000
	// Each revocation probe has a port of its own, from firstProbePort up to endProbePort.
	firstProbePort = 20_000
	endProbePort   = 60_000
	// echoPort is the destination of boot and offload probes.
	echoPort = 7
)

const (
	// denyPriority precedes the priorities of all random rules.
	denyPriority = 10
	// routePrefixCount is the number of distinct prefixes of random routes. They precede the appliance's prefix.
	routePrefixCount = 16_000
)

// createdResource is a rule or route, and the change that creates it (None for an initial one).
type createdResource struct {
	index, change int32
}

// resourcePool holds a tenant's deletable rules or routes. Random changes keep it at its initial size.
type resourcePool struct {
	resources   []createdResource
	initialSize int
}

func (g *generator) generateInitialPolicy(tenant int32, specification workload.NamedTenant) {
	ruleCount, routeCount := g.workload.Policy.FirewallRules.SampleInt(g.random), g.workload.Policy.Routes.SampleInt(g.random)
	if specification.FirewallRules != nil {
		ruleCount = *specification.FirewallRules
	}
	if specification.Routes != nil {
		routeCount = *specification.Routes
	}
	state := &g.tenants[tenant]
	state.rules.initialSize, state.routes.initialSize = ruleCount, routeCount
	firstRule, firstRoute := int32(len(g.Rules)), int32(len(g.Routes))
	for range ruleCount {
		state.rules.resources = append(state.rules.resources, createdResource{g.addRule(g.drawRule(tenant)), None})
	}
	for range routeCount {
		state.routes.resources = append(state.routes.resources, createdResource{g.addRandomRoute(tenant), None})
	}
	if g.hasPattern(tenant, workload.PatternDenied) {
		g.addRule(Rule{Priority: denyPriority, FirstPort: deniedPort, LastPort: deniedPort, Deny: true})
	}
	if g.hasPattern(tenant, workload.PatternRouted) {
		appliance := state.stablePorts.First
		g.Ports[appliance].IPForwarding = true
		g.Routes = append(g.Routes, Route{Prefix: g.getAppliancePrefix(tenant), NextHop: appliance})
	}
	g.Tenants[tenant].Rules = Range{firstRule, int32(len(g.Rules)) - firstRule}
	g.Tenants[tenant].Routes = Range{firstRoute, int32(len(g.Routes)) - firstRoute}
}

// hasPattern reports whether a traffic class with the given pattern can select tenant.
func (g *generator) hasPattern(tenant int32, pattern workload.Keyword) bool {
	return slices.ContainsFunc(g.workload.Traffic, func(class workload.TrafficClass) bool {
		return class.Pattern == pattern && (class.Tenant == "" || g.findNamedTenant(class.Tenant) == tenant)
	})
}

func (g *generator) addRule(rule Rule) int32 {
	g.Rules = append(g.Rules, rule)
	return int32(len(g.Rules) - 1)
}

func (g *generator) drawRule(tenant int32) Rule {
	rule := Rule{
		Priority: uint16(100 + g.random.IntN(60_000)),
		Egress:   g.random.IntN(5) == 0,
		Deny:     g.random.IntN(3) == 0,
		TCP:      g.random.IntN(2) == 0,
	}
	endPort := firstProbePort
	if rule.Deny {
		endPort = firstTrafficPort
	}
	rule.FirstPort = uint16(firstRulePort + g.random.IntN(endPort-firstRulePort))
	rule.LastPort = uint16(min(int(rule.FirstPort)+g.random.IntN(2)*g.random.IntN(500), endPort-1))
	if g.random.Float64() < g.workload.Policy.TaggedShare {
		rule.RemoteTag, rule.TargetTag = g.drawTag(), g.drawTag()
	} else {
		subnet := g.Tenants[tenant].Subnet
		bits := subnet.Bits() + g.random.IntN(subnet.Addr().BitLen()-subnet.Bits())
		rule.RemotePrefix = netip.PrefixFrom(g.GetAddress(g.drawStablePort(tenant)), bits).Masked()
	}
	return rule
}

// getRoutedPrefix returns the part of the routed range that starts at block number firstBlock
// and holds 2^blockBits blocks. A block is 256 addresses.
func (g *generator) getRoutedPrefix(tenant int32, firstBlock, blockBits int) netip.Prefix {
	base := workload.RoutedRanges[0].Addr()
	if g.Tenants[tenant].Subnet.Addr().Is6() {
		base = workload.RoutedRanges[1].Addr()
	}
	return netip.PrefixFrom(addOffset(base, uint64(firstBlock)<<8), base.BitLen()-8-blockBits)
}

// getAppliancePrefix returns the 65,536 addresses that the traffic pattern "routed" sends to.
func (g *generator) getAppliancePrefix(tenant int32) netip.Prefix {
	return g.getRoutedPrefix(tenant, 1<<14-1<<8, 8)
}

func (g *generator) addRandomRoute(tenant int32) int32 {
	state := &g.tenants[tenant]
	route := Route{Prefix: g.getRoutedPrefix(tenant, state.routeCount%routePrefixCount, 0), NextHop: None}
	state.routeCount++
	if g.random.IntN(4) != 0 {
		route.NextHop = g.drawStablePort(tenant)
	}
	g.Routes = append(g.Routes, route)
	return int32(len(g.Routes) - 1)
}

// changeFirewall deletes a deny rule that has served its purpose, or else creates or deletes a random rule.
func (g *generator) changeFirewall(tenant int32) {
	state := &g.tenants[tenant]
	if len(state.denyRules) > 0 && g.now-g.Changes[state.denyRules[0].change].Due > g.workload.Probes.Timeout+time.Second {
		g.deleteResource(tenant, DeleteRule, state.denyRules[0])
		state.denyRules = state.denyRules[1:]
		return
	}
	g.changePool(tenant, &state.rules, CreateRule, DeleteRule, func() int32 { return g.addRule(g.drawRule(tenant)) })
}

func (g *generator) changeRoutes(tenant int32) {
	g.changePool(tenant, &g.tenants[tenant].routes, CreateRoute, DeleteRoute, func() int32 { return g.addRandomRoute(tenant) })
}

func (g *generator) changePool(tenant int32, pool *resourcePool, createKind, deleteKind ChangeKind, addResource func() int32) {
	if len(pool.resources) > pool.initialSize {
		g.deleteResource(tenant, deleteKind, removeAt(&pool.resources, g.random.IntN(max(1, len(pool.resources)-1))))
		return
	}
	index := addResource()
	change := g.addChange(Change{Tenant: tenant, Kind: createKind, Resources: Range{index, 1}})
	pool.resources = append(pool.resources, createdResource{index, change})
}

func (g *generator) deleteResource(tenant int32, kind ChangeKind, resource createdResource) {
	g.addChange(Change{Tenant: tenant, Kind: kind, Resources: Range{resource.index, 1}, Prerequisites: addPrerequisite(nil, resource.change)})
}

// denyFlow adds a change that denies the packets from source to destinationPort, and returns its index.
func (g *generator) denyFlow(source int32, destinationPort uint16) int32 {
	tenant, address := g.Ports[source].Tenant, g.GetAddress(source)
	rule := g.addRule(Rule{
		Priority: denyPriority, Deny: true, FirstPort: destinationPort, LastPort: destinationPort,
		RemotePrefix: netip.PrefixFrom(address, address.BitLen()),
	})
	change := g.addChange(Change{Tenant: tenant, Kind: CreateRule, Resources: Range{rule, 1}})
	g.tenants[tenant].denyRules = append(g.tenants[tenant].denyRules, createdResource{rule, change})
	return change
}
