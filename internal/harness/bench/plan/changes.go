package plan

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"time"

	"fathom.example/fathom/internal/harness/bench/workload"
)

// maxScheduledCount bounds the changes, and the flows, of one plan.
const maxScheduledCount = 30_000_000

// mixKind indexes the weights of changes.mix.
type mixKind uint8

const (
	mixBoot mixKind = iota
	mixDelete
	mixFirewall
	mixRoute
	mixMove
	mixTag
)

// arrival is a change whose time, tenant and kind are fixed, and whose resources are chosen when it is due.
type arrival struct {
	due    time.Duration
	tenant int32
	kind   mixKind
	// isExtra marks a change of a surge, of an extra_change_rate or of a heavy tenant's burst.
	// These are not probed, because they would take nearly all samples.
	isExtra bool
	// batch is set for a batch of a burst.
	batch *burstBatch
	// probeCount is the number of sampled boots; for a firewall change, 1 if it is a sampled revocation.
	probeCount int
}

// burstBatch is shared by the arrivals that boot and delete one batch. ports.First is set by the boot.
type burstBatch struct {
	ports     Range
	isDeleted bool
}

func newMixChoice(mix workload.Mix) weightedChoice {
	return newWeightedChoice(mix.Boot, mix.Delete, mix.Firewall, mix.Route, mix.Move, mix.Tag)
}

// changeStream is a source of arrivals.
type changeStream struct {
	rate       float64
	start, end time.Duration
	drawTenant func() int32
}

func (g *generator) scheduleChanges() error {
	w := g.workload
	tenantChoice := g.newTenantChoice()
	drawTenant := func() int32 { return int32(tenantChoice.draw(g.random)) }
	streams := []changeStream{{w.Changes.Rate, -w.Warmup, w.Duration, drawTenant}}
	for _, surge := range w.Changes.Surges {
		rate := w.Changes.Rate * (surge.Factor - 1)
		streams = append(streams, changeStream{rate, surge.Start, min(surge.End, w.Duration), drawTenant})
	}
	// mixChoices has one element per named tenant, and a last one for the others.
	var mixChoices []weightedChoice
	for index, tenant := range w.Tenants.Named {
		getTenant := func() int32 { return int32(index) }
		streams = append(streams, changeStream{tenant.ExtraChangeRate, -w.Warmup, w.Duration, getTenant})
		mixChoices = append(mixChoices, newMixChoice(cmp.Or(tenant.Mix, w.Changes.Mix)))
	}
	mixChoices = append(mixChoices, newMixChoice(w.Changes.Mix))
	for index, stream := range streams {
		count := max(0, int(stream.rate*(stream.end-stream.start).Seconds()))
		if len(g.arrivals)+count > maxScheduledCount {
			return fmt.Errorf("changes.rate: %v for %v makes %d changes; the limit is %d",
				stream.rate, w.Duration, len(g.arrivals)+count, maxScheduledCount)
		}
		g.arrivals = slices.Grow(g.arrivals, count+count/100)
		seconds := stream.start.Seconds() + g.drawGap(stream.rate)
		for ; seconds < stream.end.Seconds(); seconds += g.drawGap(stream.rate) {
			next := arrival{due: convertSeconds(seconds), tenant: stream.drawTenant(), isExtra: index > 0}
			next.kind = mixKind(mixChoices[min(int(next.tenant), len(mixChoices)-1)].draw(g.random))
			g.arrivals = append(g.arrivals, next)
		}
	}
	for _, burst := range w.Bursts {
		g.scheduleBurst(burst)
	}
	g.scheduleProbes(drawTenant)
	return nil
}

// newTenantChoice weighs named tenants by change_share, and divides the rest among the others by Zipf's law.
func (g *generator) newTenantChoice() weightedChoice {
	named := g.workload.Tenants.Named
	weights := make([]float64, len(g.Tenants))
	otherShare := 1.0
	zipfTotal := 0.0
	for index, tenant := range named {
		weights[index] = tenant.ChangeShare
		otherShare -= tenant.ChangeShare
	}
	others := weights[len(named):]
	for rank := range others {
		others[rank] = math.Pow(float64(rank+1), -g.workload.Changes.ZipfExponent)
		zipfTotal += others[rank]
	}
	for rank := range others {
		others[rank] *= max(0, otherShare) / zipfTotal
	}
	return newWeightedChoice(weights...)
}

// drawGap returns the seconds until the next arrival; infinity if rate is 0.
func (g *generator) drawGap(rate float64) float64 {
	if g.workload.Changes.Arrival == "poisson" {
		return g.random.ExpFloat64() / rate
	}
	return 1 / rate
}

func (g *generator) scheduleBurst(burst workload.Burst) {
	tenant := g.findNamedTenant(burst.Tenant)
	batchCount := (burst.Ports + burst.BatchSize - 1) / burst.BatchSize
	for index := range batchCount {
		spread := func(duration time.Duration) time.Duration {
			return duration / time.Duration(batchCount) * time.Duration(index)
		}
		bootTime := burst.Start + spread(burst.Duration)
		deletionTime := burst.Start + burst.Duration + spread(burst.DeleteDuration)
		portCount := min(burst.BatchSize, burst.Ports-index*burst.BatchSize)
		callCount := 1
		if burst.ConcurrentCalls {
			callCount = portCount
		}
		for range callCount {
			batch := &burstBatch{ports: Range{Count: int32(portCount / callCount)}}
			next := arrival{tenant: tenant, batch: batch, isExtra: g.tenants[tenant].specification.Heavy}
			if bootTime < g.workload.Duration {
				next.due = bootTime
				next.kind = mixBoot
				g.arrivals = append(g.arrivals, next)
			}
			if deletionTime < g.workload.Duration && burst.DeleteDuration > 0 {
				next.due = deletionTime
				next.kind = mixDelete
				g.arrivals = append(g.arrivals, next)
			}
		}
	}
}

func (g *generator) runArrival(arrival *arrival) {
	for len(g.probedPorts) > 0 && g.now-g.ports[g.probedPorts[0]].changedAt > g.workload.Probes.Timeout {
		g.markMutable(removeFirst(&g.probedPorts))
	}
	g.addArrivalChange(arrival)
	if g.err == nil && g.now >= 0 && !arrival.isExtra {
		isRevocationProbe := arrival.kind == mixFirewall && arrival.probeCount > 0
		g.Changes[len(g.Changes)-1].Waits = g.drawWait() || isRevocationProbe
	}
}

// drawWait decides whether the change that is due now waits until it is in force.
func (g *generator) drawWait() bool {
	probes := &g.workload.Probes
	if probes.WaitInterval > 0 && g.now >= g.nextWaitTime {
		g.nextWaitTime = g.now.Truncate(probes.WaitInterval) + probes.WaitInterval
		return true
	}
	return g.random.Float64() < probes.WaitShare
}

// addArrivalChange adds exactly one change, unless it fails.
func (g *generator) addArrivalChange(arrival *arrival) {
	isOrdinary := arrival.batch == nil && arrival.probeCount == 0 && arrival.kind != mixBoot
	if isOrdinary && g.random.Float64() < g.workload.Changes.ActiveFlowShare && g.changeActiveFlow(arrival.kind) {
		return
	}
	tenant := arrival.tenant
	kind := arrival.kind
	mutablePorts := g.tenants[tenant].mutablePorts
	switch {
	case arrival.batch != nil && kind == mixBoot:
		arrival.batch.ports.First = int32(len(g.Ports))
		g.bootPorts(tenant, int(arrival.batch.ports.Count), arrival.probeCount)
		g.bootedBatches = append(g.bootedBatches, arrival.batch)
	case arrival.batch != nil:
		g.deletePorts(arrival.batch.ports)
		arrival.batch.isDeleted = true
	case arrival.probeCount > 0 && kind == mixFirewall:
		g.probeRevocation(tenant)
	case kind == mixFirewall:
		g.changePool(tenant, &g.tenants[tenant].rules, g.createRandomRule)
	case kind == mixRoute:
		g.changePool(tenant, &g.tenants[tenant].routes, g.createRandomRoute)
	case kind == mixBoot && len(mutablePorts) > 0 && g.mustDeleteInstead(arrival):
		g.deletionDeficit--
		g.changePort(mixDelete, mutablePorts[g.random.IntN(len(mutablePorts))])
	case kind != mixBoot && len(mutablePorts) > 0:
		g.changePort(kind, mutablePorts[g.random.IntN(len(mutablePorts))])
	default:
		if kind != mixBoot {
			g.deletionDeficit++
		}
		port := int32(len(g.Ports))
		g.bootPorts(tenant, 1, arrival.probeCount)
		if arrival.probeCount > 0 {
			g.probedPorts = append(g.probedPorts, port)
		} else if g.err == nil {
			g.markMutable(port)
		}
	}
}

// mustDeleteInstead reports whether boot has no free address, or makes up for a deletion that became a boot.
func (g *generator) mustDeleteInstead(boot *arrival) bool {
	return g.countFreeAddresses(boot.tenant) == 0 || g.deletionDeficit > 0 && boot.probeCount == 0
}

// changeActiveFlow aims a change at an active flow, and reports whether it found one.
func (g *generator) changeActiveFlow(kind mixKind) bool {
	candidates := &g.heavyFlows
	if g.random.IntN(2) == 0 {
		candidates = &g.lightFlows
	}
	isSuitable := func(flow *Flow) bool { return kind == mixFirewall || g.isMutable(flow.DestinationOwner) }
	if kind == mixRoute {
		candidates = &g.routedFlows
		isSuitable = g.canReroute
	}
	flow := g.drawActiveFlow(candidates, isSuitable)
	switch {
	case flow == nil:
		return false
	case kind == mixFirewall:
		g.denyFlow(flow)
	case kind == mixRoute:
		g.rerouteFlow(flow)
	case kind == mixTag:
		port := flow.DestinationOwner
		if g.isMutable(flow.Source) && g.random.IntN(2) == 0 {
			port = flow.Source
		}
		g.addPortChange(Change{Kind: UpdatePortTag, Resources: Range{port, 1}, Tag: quarantineTag})
	default:
		g.changePort(kind, flow.DestinationOwner)
	}
	return true
}

// changePort deletes, moves or retags a mutable port.
func (g *generator) changePort(kind mixKind, port int32) {
	if kind == mixDelete {
		g.unmarkMutable(port)
		g.deletePorts(Range{port, 1})
		return
	}
	if kind == mixTag {
		g.addPortChange(Change{Kind: UpdatePortTag, Resources: Range{port, 1}, Tag: g.drawTag()})
		return
	}
	g.movePort(port)
}

// bootPorts adds one change that creates count ports, and probes the first probeCount of them.
func (g *generator) bootPorts(tenant int32, count, probeCount int) {
	if g.countFreeAddresses(tenant) < count {
		g.err = fmt.Errorf("addresses: subnet %s of tenant %q lacks addresses or quota for %d more ports at %v",
			g.Tenants[tenant].Subnet, g.Tenants[tenant].Name, count, g.now)
		return
	}
	ports := Range{int32(len(g.Ports)), int32(count)}
	for range count {
		g.addPort(tenant, g.placePort(tenant))
	}
	change := g.addPortChange(Change{Kind: CreatePort, Resources: ports})
	for index := range int32(probeCount) {
		g.probeBoot(change, ports.First+index)
	}
}

func (g *generator) deletePorts(ports Range) {
	g.addPortChange(Change{Kind: DeletePort, Resources: ports})
	g.freeAddresses(ports)
}

func (g *generator) freeAddresses(ports Range) {
	state := &g.tenants[g.Ports[ports.First].Tenant]
	for port := ports.First; port < ports.End(); port++ {
		state.freedAddresses = append(state.freedAddresses, port)
	}
}

// addPortChange adds change after the last change of each of its ports, or of their predecessors.
func (g *generator) addPortChange(change Change) int32 {
	change.Tenant = g.Ports[change.Resources.First].Tenant
	prerequisites := make([]int32, 0, 1)
	for port := change.Resources.First; port < change.Resources.End(); port++ {
		previous := port
		if change.Kind == CreatePort && g.Ports[port].Predecessor != None {
			previous = g.Ports[port].Predecessor
		}
		prerequisites = append(prerequisites, g.ports[previous].lastChange)
		g.ports[port].lastChange = int32(len(g.Changes))
	}
	return g.addChange(change, prerequisites...)
}

// addChange adds change at the current time, and returns its index. An element of prerequisites may be None.
func (g *generator) addChange(change Change, prerequisites ...int32) int32 {
	change.Due = g.now
	change.prerequisites.First = int32(len(g.prerequisites))
	for _, prerequisite := range slices.Compact(prerequisites) {
		if prerequisite != None {
			g.prerequisites = append(g.prerequisites, prerequisite)
			change.prerequisites.Count++
		}
	}
	g.Changes = append(g.Changes, change)
	return int32(len(g.Changes) - 1)
}
