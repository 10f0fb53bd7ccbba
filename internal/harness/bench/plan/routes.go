package plan

import (
	"net/netip"
	"slices"

	"fathom.example/fathom/internal/harness/bench/workload"
)

// routePrefixCount is the number of distinct prefixes of random routes. They precede the appliance's prefix.
const routePrefixCount = 16_000

func (g *generator) generateInitialRoutes(tenant int32) {
	state := &g.tenants[tenant]
	state.routes = resourcePool{deleteKind: DeleteRoute, unusedSlotCount: state.specification.ApplyDefaults().MaxRoutes}
	first := int32(len(g.Routes))
	if g.hasPattern(tenant, workload.PatternRouted) {
		appliance := state.stablePorts.First
		g.Ports[appliance].IPForwarding = true
		g.createRoute(tenant, Route{Prefix: g.getAppliancePrefix(tenant), NextHop: appliance})
	}
	count := g.workload.Policy.Routes.SampleInt(g.random)
	if state.specification.Routes != nil {
		count = *state.specification.Routes
	}
	state.routes.initialSize = min(count, state.routes.unusedSlotCount)
	for range state.routes.initialSize {
		g.createRandomRoute(tenant)
	}
	g.Tenants[tenant].Routes = Range{first, int32(len(g.Routes)) - first}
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

// createRandomRoute reuses the prefix of the slot's previous route. Any other used prefix
// could still belong to a route whose deletion was refused.
func (g *generator) createRandomRoute(tenant int32) {
	state := &g.tenants[tenant]
	created := g.createRoute(tenant, Route{NextHop: None})
	state.routes.random = append(state.routes.random, created)
	route := &g.Routes[created.index]
	if g.random.IntN(4) != 0 {
		route.NextHop = g.drawStablePort(tenant)
	}
	if route.Predecessor != None && !g.Routes[route.Predecessor].Prefix.IsSingleIP() {
		route.Prefix = g.Routes[route.Predecessor].Prefix
		return
	}
	route.Prefix = g.getRoutedPrefix(tenant, state.routeCount%routePrefixCount, 0)
	state.routeCount++
}

// rerouteFlow adds a host route that drops a routed flow, or sends it to another port.
func (g *generator) rerouteFlow(flow *Flow) {
	tenant := g.Ports[flow.Source].Tenant
	state := &g.tenants[tenant]
	route := Route{Prefix: netip.PrefixFrom(flow.Destination, flow.Destination.BitLen()), NextHop: None}
	if nextHop := g.drawStablePort(tenant); nextHop != flow.Source && g.random.IntN(2) == 0 {
		route.NextHop = nextHop
	}
	state.reroutedAddresses = append(state.reroutedAddresses, flow.Destination)
	state.routes.aimed = append(state.routes.aimed, g.createRoute(tenant, route))
}

// canReroute reports whether the destination of flow has never had a host route.
func (g *generator) canReroute(flow *Flow) bool {
	return !slices.Contains(g.tenants[g.Ports[flow.Source].Tenant].reroutedAddresses, flow.Destination)
}
