package plan

import (
	"fmt"
	"time"

	"fathom.example/fathom/internal/harness/bench/workload"
)

// offloadLead is how long a heavy flow has run, and so is offloaded, before a fault is aimed at it.
const offloadLead = 500 * time.Millisecond

func (g *generator) scheduleFaults(targetCounts map[workload.Keyword]int) error {
	for index, timed := range g.workload.Faults.Timed {
		targetCount := targetCounts[timed.Role]
		if requested := max(timed.Index, timed.Count); requested > targetCount {
			return fmt.Errorf("faults.timed[%d]: index or count %d exceeds the %d targets of role %s", index, requested,
				targetCount, timed.Role)
		}
		if timed.At >= g.workload.Duration {
			continue
		}
		fault := Fault{
			At:              timed.At,
			Duration:        timed.Duration,
			Kind:            timed.Kind,
			Role:            timed.Role,
			FaultParameters: timed.FaultParameters,
		}
		switch {
		case timed.Zone != "":
			fault.Zone = timed.Zone
			g.addZoneFault(fault, nil)
			continue
		case timed.Leader:
			fault.SelectsLeader = timed.Role != ""
			fault.SelectsLeaderZone = timed.Role == ""
			g.addZoneFault(fault, targetCounts)
			continue
		case timed.All:
			fault.Targets = g.drawTargets(targetCount, targetCount)
		case timed.Tenant != "":
			fault.Targets = g.drawTenantHosts(timed.Tenant, timed.Count)
		case timed.Count > 0:
			fault.Targets = g.drawTargets(timed.Count, targetCount)
		default:
			fault.Targets = []uint32{uint32(timed.Index)}
		}
		g.addFault(fault)
	}
	for _, random := range g.workload.Faults.Random {
		drawGap := func() time.Duration { return convertSeconds(random.GapSeconds.Sample(g.random)) }
		for at := drawGap(); at < g.workload.Duration; at += drawGap() {
			role := random.Roles[g.random.IntN(len(random.Roles))]
			kinds := random.ListKinds(role)
			fault := Fault{
				At: at, Duration: convertSeconds(random.DurationSeconds.Sample(g.random)),
				Kind: kinds[g.random.IntN(len(kinds))], Role: role, IsRandom: true,
				Targets: g.drawRandomTargets(random, targetCounts[role]), FaultParameters: random.FaultParameters,
			}
			g.addFault(fault)
			at += fault.Duration
		}
	}
	return nil
}

// addZoneFault adds fault once for each role that it affects, with the first targetCounts[role] processes as targets.
func (g *generator) addZoneFault(fault Fault, targetCounts map[workload.Keyword]int) {
	roles := []workload.Keyword{fault.Role}
	if fault.Role == "" {
		roles = []workload.Keyword{workload.RoleController, workload.RoleFrontend, workload.RoleGateway}
	}
	for _, role := range roles {
		fault.Role = role
		fault.Targets = nil
		for index := range targetCounts[role] {
			fault.Targets = append(fault.Targets, uint32(index+1))
		}
		g.addFault(fault)
	}
}

func (g *generator) drawRandomTargets(random workload.RandomFaults, targetCount int) []uint32 {
	count := 1
	excludedCount := 0
	if !random.Count.IsZero() {
		count = random.Count.SampleInt(g.random)
	}
	if random.ExcludeFirst {
		excludedCount = 1
	}
	targets := g.drawTargets(min(count, targetCount-excludedCount), targetCount-excludedCount)
	for index := range targets {
		targets[index] += uint32(excludedCount)
	}
	return targets
}

func (g *generator) drawTargets(count, targetCount int) []uint32 {
	targets := make([]uint32, count)
	for index, value := range drawDistinct(g.random, count, targetCount) {
		targets[index] = uint32(value + 1)
	}
	return targets
}

// addFault adds fault, cut off at the end of the measured period.
func (g *generator) addFault(fault Fault) {
	fault.Duration = min(fault.Duration, g.workload.Duration-fault.At)
	g.Faults = append(g.Faults, fault)
	g.scheduleHostFault(len(g.Faults) - 1)
	if fault.ReuseAddress {
		for index := range fault.Targets {
			g.schedule(fault.At+fault.Duration/4, func() { g.aimAtOffloadedFlow(fault, &fault.Targets[index]) })
		}
	}
}

// aimAtOffloadedFlow points *target at the source host of a flow that was offloaded before fault began. The flow's
// destination address goes to another host, and to another tenant on its old host.
// Without such a flow, *target stays a random host.
func (g *generator) aimAtOffloadedFlow(fault Fault, target *uint32) {
	flow := g.drawActiveFlow(&g.heavyFlows, func(flow *Flow) bool {
		return flow.Start+offloadLead < fault.At && flow.Start+flow.Duration > g.now+fault.Duration/2 &&
			g.isMutable(flow.DestinationOwner)
	})
	if flow == nil {
		return
	}
	*target = flow.Host
	victim := flow.DestinationOwner
	host := g.ports[victim].host
	// Between a deletion and a creation one version denies the flow, which excuses any loss. After a move, none does.
	if g.random.IntN(3) == 0 {
		g.changePort(mixMove, victim)
	} else {
		g.replacePort(victim, g.drawOtherHost(host))
	}
	// The initial port with the same address in another tenant is created again on the victim's host.
	tenant := g.Ports[victim].Tenant
	offset := int32(g.Ports[victim].AddressOffset - firstAddressOffset)
	for range maxDrawCount {
		other := g.drawTenantBySize()
		ports := g.Tenants[other].Ports
		if other != tenant && g.Tenants[other].Subnet == g.Tenants[tenant].Subnet && offset < ports.Count &&
			g.isMutable(ports.First+offset) {
			g.replacePort(ports.First+offset, host)
			return
		}
	}
}

// replacePort deletes the mutable port, and creates one with the same address on host.
func (g *generator) replacePort(port int32, host uint32) {
	g.unmarkMutable(port)
	g.addPortChange(Change{Kind: DeletePort, Resources: Range{port, 1}})
	successor := g.addSuccessor(port, host)
	g.addPortChange(Change{Kind: CreatePort, Resources: Range{successor, 1}})
	g.markMutable(successor)
}
