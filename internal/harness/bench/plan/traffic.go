package plan

import (
	"cmp"
	"fmt"
	"time"

	"fathom.example/fathom/internal/harness/bench/workload"
)

const (
	// staggerPeriod spreads the first flows of a class that starts in the warm-up.
	staggerPeriod = time.Second
	// minimumSourceAge is how long a port has been on its host before a flow uses it. The driver
	// needs the port's ID, which the creation returns, to schedule the flow.
	minimumSourceAge = 2 * time.Second
	// serverStreamDelay is the time from a connection's SYN until its server starts to send.
	serverStreamDelay = 500 * time.Millisecond
)

// portPair is the source and destination of a flow.
type portPair struct{ source, destination int32 }

// scheduleTraffic schedules, for each concurrent flow of each class, one flow after another.
func (g *generator) scheduleTraffic() error {
	for classIndex := range g.workload.Traffic {
		class := &g.workload.Traffic[classIndex]
		pairs, err := g.generateGroupPairs(classIndex)
		if err != nil {
			return err
		}
		end := min(cmp.Or(class.End, g.workload.Duration), g.workload.Duration)
		for slot := range class.Flows {
			start := class.Start
			firstFraction := 1.0
			if start == 0 {
				// The first flow is partly over, as it would be in a steady state.
				start = -g.workload.Warmup + drawDuration(g.random, staggerPeriod)
				firstFraction = 1 - g.random.Float64()
			}
			for fraction := firstFraction; start < end; fraction = 1 {
				duration := end - start
				if !class.DurationSeconds.IsZero() {
					duration = min(duration,
						convertSeconds(max(class.DurationSeconds.Min, fraction*class.DurationSeconds.Sample(g.random))))
				}
				g.schedule(start, func() { g.startFlow(classIndex, pairs, slot, duration) })
				start += duration
			}
			if len(g.events) > 2*maxScheduledCount {
				return fmt.Errorf("traffic[%d].flows: %d makes the plan exceed the limit of %d changes and flows",
					classIndex, class.Flows, 2*maxScheduledCount)
			}
		}
	}
	return nil
}

func (g *generator) drawClassTenant(class *workload.TrafficClass) int32 {
	if class.Tenant != "" {
		return g.findNamedTenant(class.Tenant)
	}
	return g.drawTenantBySize()
}

// generateGroupPairs returns the fixed endpoints of each concurrent flow, for the patterns that have groups.
func (g *generator) generateGroupPairs(classIndex int) ([]portPair, error) {
	class := &g.workload.Traffic[classIndex]
	memberCount := class.GroupSize
	destinationCount := class.GroupSize
	switch class.Pattern {
	case workload.PatternAllToAll:
	case workload.PatternIncast:
		memberCount = class.GroupSize + 1
		destinationCount = 1
	default:
		return nil, nil
	}
	var pairs []portPair
	for failureCount := 0; len(pairs) < class.Flows; {
		ports := g.tenants[g.drawClassTenant(class)].stablePorts
		if int(ports.Count) < memberCount {
			failureCount++
			if failureCount > maxDrawCount*class.Flows {
				return nil, fmt.Errorf("traffic[%d].group_size: %d needs a tenant with %d ports", classIndex,
					class.GroupSize, memberCount*workload.StablePortDivisor)
			}
			continue
		}
		members := drawDistinct(g.random, memberCount, int(ports.Count))
		for _, destination := range members[:destinationCount] {
			for _, source := range members {
				if source != destination && len(pairs) < class.Flows {
					pairs = append(pairs, portPair{ports.First + int32(source), ports.First + int32(destination)})
				}
			}
		}
	}
	return pairs, nil
}

func (g *generator) startFlow(classIndex int, groupPairs []portPair, slot int, duration time.Duration) {
	class := &g.workload.Traffic[classIndex]
	var pair portPair
	switch {
	case groupPairs != nil:
		pair = groupPairs[slot]
	case class.MeasureGaps:
		pair.source, pair.destination = g.drawStablePair(g.drawClassTenant(class))
	case class.Pattern == workload.PatternSameHost:
		pair, g.err = g.drawSameHostPair(classIndex)
		if g.err != nil {
			return
		}
	case class.Pattern == workload.PatternRouted:
		tenant := g.drawClassTenant(class)
		pair.destination = g.tenants[tenant].stablePorts.First
		pair.source = g.drawPort(tenant, pair.destination)
	default:
		tenant := g.drawClassTenant(class)
		pair.source = g.drawPort(tenant, None)
		pair.destination = g.drawPort(tenant, pair.source)
	}
	flow := Flow{
		Start: g.now, Duration: duration, On: class.On, Off: class.Off,
		Source: pair.source, DestinationOwner: pair.destination, Destination: g.GetAddress(pair.destination),
		DestinationPort:  uint16(firstTrafficPort + g.random.IntN(firstProbePort-firstTrafficPort)),
		PacketsPerSecond: class.PacketsPerSecond.Sample(g.random), PacketBytes: uint16(class.PacketBytes),
		TCP: class.Protocol == workload.ProtocolTCP, BestEffort: class.BestEffort, AwaitedPort: None,
	}
	flow.Replies = class.Replies || flow.TCP
	switch tenant := g.Ports[pair.source].Tenant; class.Pattern {
	case workload.PatternDenied:
		flow.DestinationPort = deniedPort
	case workload.PatternRouted:
		flow.Destination = addOffset(g.getAppliancePrefix(tenant).Addr(), g.random.Uint64N(1<<16))
	case workload.PatternForged:
		flow.ForgedSource = g.GetAddress(g.drawPort(tenant, pair.source))
	case workload.PatternScan:
		flow.Destination = addOffset(g.Tenants[tenant].Subnet.Addr(), firstAddressOffset)
		flow.DestinationCount = uint32(class.GroupSize)
		flow.DestinationOwner = None
	}
	index := g.addFlow(classIndex, flow)
	if class.ServerPacketsPerSecond > 0 {
		g.addServerStream(classIndex, g.Flows[index])
	}
	if class.Pattern == workload.PatternRouted {
		g.routedFlows = append(g.routedFlows, index)
	}
	if class.BackgroundPacketsPerSecond > 0 {
		flow.PacketsPerSecond = class.BackgroundPacketsPerSecond
		flow.PacketBytes = lightProbeBytes
		flow.On = 0
		flow.Off = 0
		g.addFlow(classIndex, flow)
	}
	if class.Heavy {
		g.markOffloaded(pair.source, pair.destination)
	}
	switch {
	case class.MeasureGaps:
	case class.Heavy:
		g.heavyFlows = append(g.heavyFlows, index)
	default:
		g.lightFlows = append(g.lightFlows, index)
	}
}

// addServerStream adds the packets that the destination of the TCP flow opener sends on its own.
// They end before the opener's last packet, which closes the connection.
func (g *generator) addServerStream(classIndex int, opener Flow) {
	duration := opener.Duration - serverStreamDelay - convertSeconds(1/opener.PacketsPerSecond)
	if duration <= 0 {
		return
	}
	g.addFlow(classIndex, Flow{
		Start:            opener.Start + serverStreamDelay,
		Duration:         duration,
		Source:           opener.DestinationOwner,
		SourcePort:       opener.DestinationPort,
		Destination:      g.GetAddress(opener.Source),
		DestinationOwner: opener.Source,
		DestinationPort:  opener.SourcePort,
		PacketsPerSecond: g.workload.Traffic[classIndex].ServerPacketsPerSecond,
		PacketBytes:      opener.PacketBytes,
		TCP:              true,
		BestEffort:       opener.BestEffort,
		AwaitedPort:      None,
	})
}

// drawPort returns a port of tenant, other than excluded, that is stable or older than minimumSourceAge.
func (g *generator) drawPort(tenant, excluded int32) int32 {
	state := &g.tenants[tenant]
	for {
		port := g.drawStablePort(tenant)
		index := g.random.IntN(len(state.mutablePorts) + int(state.stablePorts.Count))
		if index < len(state.mutablePorts) {
			port = state.mutablePorts[index]
		}
		if port != excluded && g.now-g.ports[port].changedAt >= minimumSourceAge {
			return port
		}
	}
}

func (g *generator) drawSameHostPair(classIndex int) (portPair, error) {
	class := &g.workload.Traffic[classIndex]
	for range 100 * maxDrawCount {
		tenant := g.drawClassTenant(class)
		port := g.drawStablePort(tenant)
		if port+1 < g.tenants[tenant].stablePorts.End() && g.ports[port].host == g.ports[port+1].host {
			return portPair{port, port + 1}, nil
		}
	}
	return portPair{}, fmt.Errorf("traffic[%d].pattern: %q needs placement.ports_per_host of 2 or more", classIndex,
		class.Pattern)
}

// addFlow assigns the ID, the host and a missing source port of flow, and returns its index.
func (g *generator) addFlow(classIndex int, flow Flow) int32 {
	number := g.earlierFlowCount + len(g.Flows)
	flow.ID = uint64(classIndex+1)<<flowClassShift | uint64(number+1)
	flow.Host = g.ports[flow.Source].host
	flow.SourcePort = cmp.Or(flow.SourcePort, uint16(firstSourcePort+number%(1<<16-firstSourcePort)))
	index := int32(len(g.Flows))
	g.Flows = append(g.Flows, flow)
	if g.isMutable(flow.Source) {
		g.sentFlows[flow.Source] = append(g.sentFlows[flow.Source], index)
	}
	return index
}

// drawActiveFlow returns a random flow of candidates that has not ended and that isSuitable accepts, or nil.
func (g *generator) drawActiveFlow(candidates *[]int32, isSuitable func(*Flow) bool) *Flow {
	for drawCount := 0; drawCount < maxDrawCount && len(*candidates) > 0; {
		index := g.random.IntN(len(*candidates))
		switch flow := &g.Flows[(*candidates)[index]]; {
		case flow.Start+flow.Duration <= g.now:
			removeAt(candidates, index)
		case isSuitable(flow):
			return flow
		default:
			drawCount++
		}
	}
	return nil
}
