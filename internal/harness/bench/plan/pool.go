package plan

import (
	"fmt"
	"time"
)

// pooledResource is a rule or route, and the last change of it (None for an initial one).
type pooledResource struct {
	index, change int32
}

// resourcePool holds a tenant's deletable rules or routes. Each occupies a slot of the tenant's quota. A
// creation deletes the slot's previous occupant if that still exists, so no refusal makes a tenant exceed its quota.
type resourcePool struct {
	deleteKind ChangeKind
	// random holds the resources that affect no flow. Changes keep it at initialSize.
	random      []pooledResource
	initialSize int
	// aimed holds the resources that were created to affect one flow, oldest first.
	aimed []pooledResource
	// deleted holds the resources whose slots have not been reused, oldest first.
	deleted         []pooledResource
	unusedSlotCount int
}

// takeSlot returns the previous occupant of the slot for a new resource. If the quota is
// exhausted, that is an existing resource, which the creation replaces.
func (g *generator) takeSlot(tenant int32, pool *resourcePool) pooledResource {
	switch {
	case pool.unusedSlotCount > 0:
		pool.unusedSlotCount--
	case len(pool.deleted) > 0:
		return removeFirst(&pool.deleted)
	case len(pool.random) > 0:
		return removeAt(&pool.random, g.random.IntN(len(pool.random)))
	default:
		g.err = fmt.Errorf("max_rules or max_routes of tenant %q is too small for its probes and flows",
			g.Tenants[tenant].Name)
	}
	return pooledResource{None, None}
}

// createRule adds a change that creates rule.
func (g *generator) createRule(tenant int32, rule Rule) pooledResource {
	previous := g.takeSlot(tenant, &g.tenants[tenant].rules)
	rule.Predecessor = previous.index
	g.Rules = append(g.Rules, rule)
	return g.changeResource(tenant, CreateRule, pooledResource{int32(len(g.Rules) - 1), previous.change})
}

// createRoute adds a change that creates route.
func (g *generator) createRoute(tenant int32, route Route) pooledResource {
	previous := g.takeSlot(tenant, &g.tenants[tenant].routes)
	route.Predecessor = previous.index
	g.Routes = append(g.Routes, route)
	return g.changeResource(tenant, CreateRoute, pooledResource{int32(len(g.Routes) - 1), previous.change})
}

// changeResource adds a change of resource after resource.change, except while the initial state is generated.
func (g *generator) changeResource(tenant int32, kind ChangeKind, resource pooledResource) pooledResource {
	if g.now != longAgo {
		change := Change{Tenant: tenant, Kind: kind, Resources: Range{resource.index, 1}}
		resource.change = g.addChange(change, resource.change)
	}
	return resource
}

// isObserved reports whether the probes of change have ended. change is None for one of an earlier run.
func (g *generator) isObserved(change int32) bool {
	return change == None || g.now-g.Changes[change].Due > g.workload.Probes.Timeout+time.Second
}

// changePool deletes an aimed resource whose effect has been observed, or else deletes or creates a random one.
func (g *generator) changePool(tenant int32, pool *resourcePool, createRandom func(tenant int32)) {
	var resource pooledResource
	switch {
	case len(pool.aimed) > 0 && g.isObserved(pool.aimed[0].change):
		resource = removeFirst(&pool.aimed)
	case len(pool.random) > pool.initialSize:
		resource = removeAt(&pool.random, g.random.IntN(max(1, len(pool.random)-1)))
	default:
		createRandom(tenant)
		return
	}
	pool.deleted = append(pool.deleted, g.changeResource(tenant, pool.deleteKind, resource))
}
