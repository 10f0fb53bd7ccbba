package plan

import (
	"fmt"
	"math"
	"slices"
	"time"

	"fathom.example/fathom/internal/harness/bench/workload"
)

// maxScheduledCount bounds the changes, and the flows, of one plan.
const maxScheduledCount = 30_000_000

// mixKind indexes the weights of changes.mix.
type mixKind int

const (
	mixBoot mixKind = iota
	mixDelete
	mixFirewall
	mixRoute
	mixMove
)

// arrival is a change whose time, tenant and kind are fixed, and whose resources are chosen when it is due.
type arrival struct {
	due    time.Duration
	tenant int32
	kind   mixKind
	// isExtra marks a change of a surge or of an extra_change_rate. These are not probed, because they would take nearly all samples.
	isExtra bool
	// batch is set for a batch of a burst.
	batch *burstBatch
	// probeCount is the number of sampled boots; for a firewall change, 1 if it is a sampled revocation.
	probeCount int
}

// burstBatch is shared by the arrivals that boot and delete one batch. ports.First is set by the boot.
type burstBatch struct{ ports Range }

func (g *generator) scheduleChanges() error {
	w := g.workload
	mix := w.Changes.Mix
	kindChoice := newWeightedChoice(mix.Boot, mix.Delete, mix.Firewall, mix.Route, mix.Move)
	tenantChoice := g.newTenantChoice()
	drawTenant := func() int32 { return int32(tenantChoice.draw(g.random)) }
	type stream struct {
		rate       float64
		start, end time.Duration
		drawTenant func() int32
	}
	streams := []stream{{w.Changes.Rate, -w.Warmup, w.Duration, drawTenant}}
	for _, surge := range w.Changes.Surges {
		streams = append(streams, stream{w.Changes.Rate * (surge.Factor - 1), surge.Start, min(surge.End, w.Duration), drawTenant})
	}
	for index, tenant := range w.Tenants.Named {
		streams = append(streams, stream{tenant.ExtraChangeRate, -w.Warmup, w.Duration, func() int32 { return int32(index) }})
	}
	var arrivals []arrival
	for index, stream := range streams {
		if count := float64(len(arrivals)) + stream.rate*(stream.end-stream.start).Seconds(); count > maxScheduledCount {
			return fmt.Errorf("changes.rate: %v for %v makes %.0f changes; the limit is %d", stream.rate, w.Duration, count, maxScheduledCount)
		}
		for seconds := stream.start.Seconds() + g.drawGap(stream.rate); seconds < stream.end.Seconds(); seconds += g.drawGap(stream.rate) {
			arrivals = append(arrivals, arrival{due: convertSeconds(seconds), tenant: stream.drawTenant(), kind: mixKind(kindChoice.draw(g.random)), isExtra: index > 0})
		}
	}
	for _, burst := range w.Bursts {
		arrivals = g.appendBurst(arrivals, burst)
	}
	arrivals = g.selectProbes(arrivals, mixBoot, w.Probes.Boots, drawTenant)
	arrivals = g.selectProbes(arrivals, mixFirewall, w.Probes.Revocations, drawTenant)
	for index := range arrivals {
		g.schedule(arrivals[index].due, func() { g.runArrival(&arrivals[index]) })
	}
	for range g.countProbes(w.Probes.Offloads) {
		g.schedule(drawDuration(g.random, w.Duration), g.probeOffload)
	}
	return nil
}

// newTenantChoice weighs named tenants by change_share, and divides the rest among the others by Zipf's law.
func (g *generator) newTenantChoice() weightedChoice {
	named := g.workload.Tenants.Named
	weights := make([]float64, len(g.Tenants))
	otherShare, zipfTotal := 1.0, 0.0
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

func (g *generator) appendBurst(arrivals []arrival, burst workload.Burst) []arrival {
	tenant := g.findNamedTenant(burst.Tenant)
	batchCount := (burst.Ports + burst.BatchSize - 1) / burst.BatchSize
	for index := range batchCount {
		batch := &burstBatch{Range{Count: int32(min(burst.BatchSize, burst.Ports-index*burst.BatchSize))}}
		spread := func(duration time.Duration) time.Duration {
			return duration / time.Duration(batchCount) * time.Duration(index)
		}
		if due := burst.Start + spread(burst.Duration); due < g.workload.Duration {
			arrivals = append(arrivals, arrival{due: due, tenant: tenant, kind: mixBoot, batch: batch})
		}
		if due := burst.Start + burst.Duration + spread(burst.DeleteDuration); due < g.workload.Duration && burst.DeleteDuration > 0 {
			arrivals = append(arrivals, arrival{due: due, tenant: tenant, kind: mixDelete, batch: batch})
		}
	}
	return arrivals
}

func (g *generator) runArrival(arrival *arrival) {
	for len(g.probedPorts) > 0 && g.now-g.ports[g.probedPorts[0]].changedAt > g.workload.Probes.Timeout {
		g.markMutable(g.probedPorts[0])
		g.probedPorts = g.probedPorts[1:]
	}
	tenant, kind := arrival.tenant, arrival.kind
	mutablePorts := g.tenants[tenant].mutablePorts
	switch {
	case arrival.batch != nil && kind == mixBoot:
		arrival.batch.ports.First = int32(len(g.Ports))
		g.bootPorts(tenant, int(arrival.batch.ports.Count), arrival.probeCount)
	case arrival.batch != nil:
		g.deletePorts(arrival.batch.ports)
	case arrival.probeCount > 0 && kind == mixFirewall:
		g.probeRevocation(tenant)
	case kind != mixBoot && kind != mixRoute && g.random.Float64() < g.workload.Changes.ActiveFlowShare && g.changeActiveFlow(kind):
	case kind == mixFirewall:
		g.changeFirewall(tenant)
	case kind == mixRoute:
		g.changeRoutes(tenant)
	case kind == mixBoot && len(mutablePorts) > 0 && (g.countFreeAddresses(tenant) == 0 || g.deletionDeficit > 0 && arrival.probeCount == 0):
		g.deletionDeficit--
		g.changePort(mixDelete, mutablePorts[g.random.IntN(len(mutablePorts))])
	case kind != mixBoot && len(mutablePorts) > 0:
		g.changePort(kind, mutablePorts[g.random.IntN(len(mutablePorts))])
	default:
		if kind != mixBoot {
			g.deletionDeficit++
		}
		port := int32(len(g.Ports))
		if g.bootPorts(tenant, 1, arrival.probeCount); arrival.probeCount > 0 {
			g.probedPorts = append(g.probedPorts, port)
		} else if g.err == nil {
			g.markMutable(port)
		}
	}
}

// changeActiveFlow aims a change at an active flow, and reports whether it found one.
func (g *generator) changeActiveFlow(kind mixKind) bool {
	candidates := &g.heavyFlows
	if g.random.IntN(2) == 0 {
		candidates = &g.lightFlows
	}
	flow := g.drawActiveFlow(candidates, func(flow *Flow) bool { return kind == mixFirewall || g.isMutable(flow.DestinationOwner) })
	switch {
	case flow == nil:
		return false
	case kind == mixFirewall:
		g.denyFlow(flow.Source, flow.DestinationPort)
	default:
		g.changePort(kind, flow.DestinationOwner)
	}
	return true
}

// changePort deletes or moves a mutable port.
func (g *generator) changePort(kind mixKind, port int32) {
	if kind == mixDelete {
		g.unmarkMutable(port)
		g.deletePorts(Range{port, 1})
		return
	}
	state := &g.ports[port]
	state.host, state.changedAt = g.drawOtherHost(state.host), g.now
	g.addPortChange(Change{Kind: MovePort, Resources: Range{port, 1}, Host: state.host})
}

// bootPorts adds one change that creates count ports, and probes the first probeCount of them.
func (g *generator) bootPorts(tenant int32, count, probeCount int) {
	if g.countFreeAddresses(tenant) < count {
		g.err = fmt.Errorf("addresses: subnet %s of tenant %q has no room for %d more ports at %v", g.Tenants[tenant].Subnet, g.Tenants[tenant].Name, count, g.now)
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
	state := &g.tenants[g.Ports[ports.First].Tenant]
	for port := ports.First; port < ports.End(); port++ {
		state.freedAddresses = append(state.freedAddresses, port)
	}
}

// addPortChange adds change after the last change of each of its ports, or of their predecessors.
func (g *generator) addPortChange(change Change) int32 {
	change.Tenant = g.Ports[change.Resources.First].Tenant
	for port := change.Resources.First; port < change.Resources.End(); port++ {
		previous := port
		if change.Kind == CreatePort && g.Ports[port].Predecessor != None {
			previous = g.Ports[port].Predecessor
		}
		change.Prerequisites = addPrerequisite(change.Prerequisites, g.ports[previous].lastChange)
		g.ports[port].lastChange = int32(len(g.Changes))
	}
	return g.addChange(change)
}

func addPrerequisite(prerequisites []int32, change int32) []int32 {
	if change == None || slices.Contains(prerequisites, change) {
		return prerequisites
	}
	return append(prerequisites, change)
}

func (g *generator) addChange(change Change) int32 {
	change.Due = g.now
	g.Changes = append(g.Changes, change)
	return int32(len(g.Changes) - 1)
}
