package plan

import (
	"cmp"
	"time"

	"fathom.example/fathom/internal/frontend/offload"
)

const (
	// A probe starts this long before its change is due. A flow that is to be revoked needs
	// time to be delivered, or to go direct.
	bootProbeLead       = 50 * time.Millisecond
	revocationProbeLead = 250 * time.Millisecond
	offloadedProbeLead  = 700 * time.Millisecond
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

// selectProbes marks a uniform random sample of the operations of the given kind in the measured period.
// If there are too few, it appends the missing ones on top of the load.
func (g *generator) selectProbes(arrivals []arrival, kind mixKind, count int, drawTenant func() int32) []arrival {
	count = g.countProbes(count)
	var candidates []int32
	for index, arrival := range arrivals {
		if arrival.kind != kind || arrival.due < 0 || arrival.isExtra {
			continue
		}
		operationCount := int32(1)
		if arrival.batch != nil {
			operationCount = arrival.batch.ports.Count
		}
		for range operationCount {
			candidates = append(candidates, int32(index))
		}
	}
	for len(candidates) < count {
		candidates = append(candidates, int32(len(arrivals)))
		arrivals = append(arrivals, arrival{due: drawDuration(g.random, g.workload.Duration), tenant: drawTenant(), kind: kind})
	}
	for _, index := range drawDistinct(g.random, count, len(candidates)) {
		arrivals[candidates[index]].probeCount++
	}
	return arrivals
}

// probeBoot adds a flow to the new port from another host, unless the tenant's stable ports all share its host.
func (g *generator) probeBoot(change, port int32) {
	for range maxDrawCount {
		if source := g.drawStablePort(g.Ports[port].Tenant); g.ports[source].host != g.ports[port].host {
			flow := g.newProbeFlow(source, port, bootProbeLead)
			flow.Replies, flow.AwaitedPort = true, port
			g.addProbe(ProbeBoot, flow, change)
			return
		}
	}
}

// probeRevocation adds a flow that starts before now, and a change that denies it.
func (g *generator) probeRevocation(tenant int32) {
	source, destination := g.drawStablePair(tenant)
	kind, flow := ProbeRevocation, g.newProbeFlow(source, destination, revocationProbeLead)
	if g.random.Float64() < g.workload.Probes.OffloadedShare {
		kind, flow = ProbeOffloadedRevocation, g.newProbeFlow(source, destination, offloadedProbeLead)
		flow.PacketBytes = heavyProbeBytes
		flow.PacketsPerSecond = max(flow.PacketsPerSecond, g.getOffloadProbeRate())
		g.markOffloaded(source, destination)
	}
	state := &g.tenants[tenant]
	flow.DestinationPort = uint16(firstProbePort + state.probeCount%(endProbePort-firstProbePort))
	state.probeCount++
	g.addProbe(kind, flow, g.denyFlow(source, flow.DestinationPort))
}

// probeOffload adds a heavy flow between two ports that cannot have a direct rule yet.
func (g *generator) probeOffload() {
	for range maxDrawCount {
		if source, destination := g.drawStablePair(g.drawTenantBySize()); g.markOffloaded(source, destination) {
			flow := g.newProbeFlow(source, destination, 0)
			flow.PacketBytes, flow.PacketsPerSecond = heavyProbeBytes, g.getOffloadProbeRate()
			g.addProbe(ProbeOffload, flow, None)
			return
		}
	}
}

// getOffloadProbeRate returns the packets per second that make offloadProbeFactor times the threshold.
func (g *generator) getOffloadProbeRate() float64 {
	return offloadProbeFactor * cmp.Or(g.workload.Probes.OffloadThreshold, offload.DefaultThresholdBytesPerSecond) / heavyProbeBytes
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
		Kind: kind, Due: g.now, FlowID: g.Flows[index].ID, Tenant: g.Ports[flow.Source].Tenant, Change: change, Port: flow.AwaitedPort,
	})
}
