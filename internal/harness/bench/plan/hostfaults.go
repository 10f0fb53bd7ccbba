package plan

import (
	"math"
	"slices"
	"time"

	"fathom.example/fathom/internal/harness/bench/workload"
)

// cordonLead is how long before a fault of hosts the plan stops binding ports to them, so that no such write is in
// progress when a fence would refuse it.
const cordonLead = time.Second

// drawTenantHosts returns up to count distinct hosts that have an initial port of the named tenant.
func (g *generator) drawTenantHosts(name string, count int) []uint32 {
	ports := g.Tenants[g.findNamedTenant(name)].Ports
	var hosts []uint32
	for _, port := range g.Ports[ports.First:ports.End()] {
		hosts = append(hosts, port.Host)
	}
	slices.Sort(hosts)
	hosts = slices.Compact(hosts)
	targets := g.drawTargets(min(count, len(hosts)), len(hosts))
	for index, number := range targets {
		targets[index] = hosts[number-1]
	}
	return targets
}

// scheduleHostFault adds the changes that accompany the fault of hosts at the given index of g.Faults.
func (g *generator) scheduleHostFault(index int) {
	fault := g.Faults[index]
	isFence := workload.IsFence(fault.Kind)
	if !isFence && !fault.Cordon && !fault.RevokePair {
		return
	}
	changeTime := fault.At + fault.Duration/4
	var revoked []Flow
	g.schedule(fault.At-cordonLead, func() {
		if fault.RevokePair {
			revoked = g.aimAtOffloadedPairs(&g.Faults[index], changeTime)
		}
		for _, host := range g.Faults[index].Targets {
			if isFence {
				g.cordonEnds[host] = math.MaxInt64
			} else if fault.Cordon {
				g.cordonEnds[host] = max(g.cordonEnds[host], fault.At+fault.Duration)
			}
		}
	})
	g.schedule(changeTime, func() {
		firstChange := len(g.Changes)
		for _, flow := range revoked {
			g.denyFlow(&flow)
		}
		if isFence {
			g.evacuateHosts(g.Faults[index].Targets)
		}
		for change := firstChange; change < len(g.Changes); change++ {
			g.Changes[change].Waits = true
		}
	})
}

// aimAtOffloadedPairs replaces each target of fault by both hosts of a heavy flow that runs until after changeTime,
// and returns those flows. A target for which there is no such flow is dropped.
func (g *generator) aimAtOffloadedPairs(fault *Fault, changeTime time.Duration) (flows []Flow) {
	pairCount := len(fault.Targets)
	fault.Targets = nil
	for range pairCount {
		flow := g.drawActiveFlow(&g.heavyFlows, func(flow *Flow) bool {
			return flow.Start+flow.Duration > changeTime+fault.Duration/4 && flow.DestinationOwner != None &&
				!g.revokedPairFlows[flow.ID] && g.isExisting(flow.Source) && g.isExisting(flow.DestinationOwner)
		})
		if flow != nil {
			g.revokedPairFlows[flow.ID] = true
			flows = append(flows, *flow)
			fault.Targets = append(fault.Targets, g.ports[flow.Source].host, g.ports[flow.DestinationOwner].host)
		}
	}
	slices.Sort(fault.Targets)
	fault.Targets = slices.Compact(fault.Targets)
	return flows
}

// isExisting reports whether port is stable or mutable. It is false for the ports of a burst and of a running probe.
func (g *generator) isExisting(port int32) bool {
	stable := g.tenants[g.Ports[port].Tenant].stablePorts
	return g.isMutable(port) || stable.First <= port && port < stable.End()
}

// evacuateHosts moves the ports of hosts to others, as an operator does after a fence.
func (g *generator) evacuateHosts(hosts []uint32) {
	for port := range int32(len(g.ports)) {
		if slices.Contains(hosts, g.ports[port].host) && g.isExisting(port) && !g.Tenants[g.Ports[port].Tenant].IsTransient {
			g.movePort(port)
		}
	}
}

// skipCordonedHosts returns host, or the next one that is neither cordoned nor excluded, if there is one.
func (g *generator) skipCordonedHosts(host, excluded uint32) uint32 {
	for range len(g.cordonEnds) + 1 {
		if end, isCordoned := g.cordonEnds[host]; (!isCordoned || end <= g.now) && host != excluded {
			break
		}
		host = host%uint32(g.workload.Fleet.Hosts) + 1
	}
	return host
}
