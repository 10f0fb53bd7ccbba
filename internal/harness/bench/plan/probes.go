package plan

import (
	"cmp"
	"time"

	"fathom.example/fathom/internal/frontend/offload"
)

const (
	// A probe starts this long before its change is due. A flow that is to be revoked needs
	// time to go direct, or to leave a gateway that has failed.
	bootProbeLead       = 50 * time.Millisecond
	revocationProbeLead = 700 * time.Millisecond
	// offloadProbeFactor is the rate of an offload probe, as a multiple of the threshold.
	offloadProbeFactor = 10
	// Light probes have the smallest size, so that they stay below the threshold.
	lightProbeBytes = 64
	heavyProbeBytes = 1000
)

// countProbes converts a count from the workload's probes section to the count for the whole run.
func (g *generator) countProbes(count int) int {
	return int(float64(count) * max(1, g.workload.Duration.Minutes()))
}

// probeScope is a set of changes that needs a number of samples.
type probeScope struct {
	start, end time.Duration
	// tenant is None for all tenants.
	tenant int32
	count  int
}

// scheduleProbes selects the samples of the whole run, and then those that windows and tenants still lack.
func (g *generator) scheduleProbes(drawTenant func() int32) {
	w := g.workload
	g.selectProbes(mixBoot, probeScope{0, w.Duration, None, g.countProbes(w.Probes.Boots)}, drawTenant)
	g.selectProbes(mixFirewall, probeScope{0, w.Duration, None, g.countProbes(w.Probes.Revocations)}, drawTenant)
	var scopes []probeScope
	for _, window := range w.Windows {
		scopes = append(scopes, probeScope{window.Start, min(window.End, w.Duration), None, window.Probes})
	}
	for index, tenant := range w.Tenants.Named {
		scopes = append(scopes, probeScope{0, w.Duration, int32(index), tenant.Probes})
	}
	for _, scope := range scopes {
		g.selectProbes(mixBoot, scope, drawTenant)
		g.selectProbes(mixFirewall, scope, drawTenant)
	}
	for range g.countProbes(w.Probes.Offloads) {
		g.schedule(drawDuration(g.random, w.Duration), g.probeOffload)
	}
}

// selectProbes marks a uniform random sample of the operations of the given kind in scope.
// If there are too few, it adds the missing ones on top of the load.
func (g *generator) selectProbes(kind mixKind, scope probeScope, drawTenant func() int32) {
	if scope.count == 0 || scope.start >= scope.end {
		return
	}
	missingCount := scope.count
	var candidates []int32
	for index, arrival := range g.arrivals {
		isOfTenant := arrival.tenant == scope.tenant || scope.tenant == None && !arrival.isExtra
		if arrival.kind != kind || arrival.due < scope.start || arrival.due >= scope.end || !isOfTenant {
			continue
		}
		operationCount := 1
		if arrival.batch != nil {
			operationCount = int(arrival.batch.ports.Count)
		}
		missingCount -= arrival.probeCount
		for range operationCount - arrival.probeCount {
			candidates = append(candidates, int32(index))
		}
	}
	for len(candidates) < missingCount {
		added := arrival{
			due:    scope.start + drawDuration(g.random, scope.end-scope.start),
			tenant: scope.tenant,
			kind:   kind,
		}
		if scope.tenant == None {
			added.tenant = drawTenant()
		}
		candidates = append(candidates, int32(len(g.arrivals)))
		g.arrivals = append(g.arrivals, added)
	}
	for _, index := range drawDistinct(g.random, max(0, missingCount), len(candidates)) {
		g.arrivals[candidates[index]].probeCount++
	}
}

// probeBoot adds a flow to the new port from another host, unless the tenant's stable ports all share its host.
func (g *generator) probeBoot(change, port int32) {
	for range maxDrawCount {
		if source := g.drawStablePort(g.Ports[port].Tenant); g.ports[source].host != g.ports[port].host {
			flow := g.newProbeFlow(source, port, bootProbeLead)
			flow.Replies = true
			flow.AwaitedPort = port
			g.addProbe(ProbeBoot, flow, change)
			return
		}
	}
}

// probeRevocation adds a flow that starts before now, and a change that denies it.
func (g *generator) probeRevocation(tenant int32) {
	source, destination := g.drawStablePair(tenant)
	kind := ProbeRevocation
	flow := g.newProbeFlow(source, destination, revocationProbeLead)
	if g.random.Float64() < g.workload.Probes.OffloadedShare {
		kind = ProbeOffloadedRevocation
		flow.PacketBytes = heavyProbeBytes
		flow.PacketsPerSecond = max(flow.PacketsPerSecond, g.getOffloadProbeRate())
		g.markOffloaded(source, destination)
	}
	state := &g.tenants[tenant]
	flow.DestinationPort = uint16(firstProbePort + state.probeCount%(firstSourcePort-firstProbePort))
	state.probeCount++
	g.addProbe(kind, flow, g.denyFlow(&flow))
}

// probeOffload adds a heavy flow between two ports that cannot have a direct rule yet.
func (g *generator) probeOffload() {
	for range maxDrawCount {
		if source, destination := g.drawStablePair(g.drawTenantBySize()); g.markOffloaded(source, destination) {
			flow := g.newProbeFlow(source, destination, 0)
			flow.PacketBytes = heavyProbeBytes
			flow.PacketsPerSecond = g.getOffloadProbeRate()
			g.addProbe(ProbeOffload, flow, None)
			return
		}
	}
}

// getOffloadProbeRate returns the packets per second that make offloadProbeFactor times the threshold.
func (g *generator) getOffloadProbeRate() float64 {
	return offloadProbeFactor * cmp.Or(g.workload.Probes.OffloadThreshold,
		offload.DefaultThresholdBytesPerSecond) / heavyProbeBytes
}

// markOffloaded records that two ports carry a heavy flow, and reports whether it is their first.
func (g *generator) markOffloaded(source, destination int32) bool {
	pair := [2]int32{min(source, destination), max(source, destination)}
	isFirst := !g.offloadedPairs[pair]
	g.offloadedPairs[pair] = true
	return isFirst
}

// drawStablePair returns two distinct stable ports of tenant.
func (g *generator) drawStablePair(tenant int32) (source, destination int32) {
	ports := g.tenants[tenant].stablePorts
	offset := g.random.Int32N(ports.Count)
	return ports.First + offset, ports.First + (offset+1+g.random.Int32N(ports.Count-1))%ports.Count
}

func (g *generator) newProbeFlow(source, destination int32, lead time.Duration) Flow {
	probes := g.workload.Probes
	// The random phase keeps the due time from coinciding with a packet.
	if lead > 0 {
		lead += drawDuration(g.random, probes.Interval)
	}
	return Flow{
		Start: g.now - lead, Duration: lead + probes.Timeout,
		Source: source, Destination: g.GetAddress(destination), DestinationOwner: destination, DestinationPort: echoPort,
		PacketsPerSecond: 1 / probes.Interval.Seconds(), PacketBytes: lightProbeBytes, AwaitedPort: None,
	}
}

func (g *generator) addProbe(kind ProbeKind, flow Flow, change int32) {
	index := g.addFlow(None, flow)
	g.Probes = append(g.Probes, Probe{
		Kind: kind, Due: g.now, FlowID: g.Flows[index].ID, Tenant: g.Ports[flow.Source].Tenant,
		Change: change, Port: flow.AwaitedPort,
		Hosts: [2]uint32{g.ports[flow.Source].host, g.ports[flow.DestinationOwner].host},
	})
}

// IndexRevokedFlows returns the flow of each revocation probe, by the index of the change that denies it.
func (p *Plan) IndexRevokedFlows() map[int32]*Flow {
	changes := map[uint64]int32{}
	for _, probe := range p.Probes {
		if probe.Kind == ProbeRevocation || probe.Kind == ProbeOffloadedRevocation {
			changes[probe.FlowID] = probe.Change
		}
	}
	flows := make(map[int32]*Flow, len(changes))
	for index := range p.Flows {
		if change, found := changes[p.Flows[index].ID]; found {
			flows[change] = &p.Flows[index]
		}
	}
	return flows
}
