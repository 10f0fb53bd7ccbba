package plan

import (
	"cmp"
	"fmt"
	"net/netip"
	"time"

	"fathom.example/fathom/internal/harness/bench/workload"
)

// transientSubnet holds a tenant of any permitted size.
var transientSubnet = netip.MustParsePrefix("10.0.0.0/11")

// A transient tenant has one flow, which lasts from deletionFlowMargin before its deletion until as long after it.
const (
	deletionFlowMargin           = time.Second
	deletionFlowPacketsPerSecond = 20
)

// scheduleTransientTenants adds the tenants that changes create and delete. It must follow the
// steps that draw from all tenants, because no other change or flow may select these.
func (g *generator) scheduleTransientTenants() error {
	for _, tenants := range g.workload.TransientTenants {
		interval := (cmp.Or(tenants.End, g.workload.Duration) - tenants.Start) / time.Duration(tenants.Count)
		for index := range tenants.Count {
			start := tenants.Start + interval*time.Duration(index)
			if start >= g.workload.Duration {
				break
			}
			if err := g.addTransientTenant(tenants, start); err != nil {
				return err
			}
		}
	}
	return nil
}

func (g *generator) addTransientTenant(tenants workload.TransientTenants, start time.Duration) error {
	tenant := int32(len(g.Tenants))
	specification := workload.NamedTenant{
		Name:   fmt.Sprintf("transient.%d", tenant),
		Ports:  tenants.Ports,
		Subnet: transientSubnet,
		Quota:  workload.Quota{MaxPorts: tenants.Ports},
	}
	if err := g.addTenant(specification, g.getSizeGroup(tenants.Ports)); err != nil {
		return err
	}
	g.Tenants[tenant].IsTransient = true
	var creation int32
	g.schedule(start, func() { creation = g.addChange(Change{Tenant: tenant, Kind: CreateTenant}) })
	end := start + tenants.Lifetime
	if end >= g.workload.Duration {
		return nil
	}
	g.schedule(end, func() {
		g.addChange(Change{Tenant: tenant, Kind: DeleteTenant}, creation)
		source, destination := g.drawStablePair(tenant)
		flow := g.newProbeFlow(source, destination, deletionFlowMargin)
		flow.Duration = 2 * deletionFlowMargin
		flow.PacketsPerSecond = deletionFlowPacketsPerSecond
		g.addFlow(None, flow)
	})
	return nil
}
