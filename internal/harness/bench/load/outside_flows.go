package load

import (
	"cmp"
	"context"
	"math/rand/v2"
	"net/netip"
	"slices"
	"time"

	simv1 "fathom.example/fathom/api/fathom/sim/v1"
	"fathom.example/fathom/internal/harness/bench/plan"
	"fathom.example/fathom/internal/harness/bench/target"
	"fathom.example/fathom/internal/harness/bench/workload"
	"fathom.example/fathom/internal/harness/history"
)

const (
	// serverCount is small, so that the connections of a port compete for its block.
	serverCount = 2
	// flowRetryInterval follows a draw for which no port had the required access.
	flowRetryInterval = 100 * time.Millisecond
	// The source ports of consecutive flows differ, and are below those that the simulators select.
	firstOutsideSourcePort = 1024
	outsideSourcePortCount = 30_000
)

// flowSlot is one of the concurrent flows of a class.
type flowSlot struct {
	class      *workload.OutsideTrafficClass
	classIndex int
	random     *rand.Rand
}

// drawServer returns an address of the outside with the family of peer.
func drawServer(random *rand.Rand, peer netip.Addr) netip.Addr {
	prefix := workload.OutsideServerPrefixes[0]
	if peer.Is6() {
		prefix = workload.OutsideServerPrefixes[1]
	}
	return history.GetDestination(prefix.Addr().Next(), serverCount, random.Uint32())
}

// runFlows runs the flows of slot one after another.
func (o *OutsideDriver) runFlows(ctx context.Context, slot *flowSlot) error {
	class := slot.class
	startTime := o.origin + int64(class.Start)
	if class.Start == 0 {
		startTime -= slot.random.Int64N(int64(o.workload.Warmup))
	}
	endTime := o.origin + int64(min(cmp.Or(class.End, o.workload.Duration), o.workload.Duration))
	for startTime < endTime && sleepUntil(ctx, startTime) {
		number := o.lastFlowNumber.Add(1)
		flow := &simv1.Flow{
			Id: plan.MakeOutsideFlowID(slot.classIndex, number), StartTime: startTime, Duration: endTime - startTime,
			SourcePort: uint32(firstOutsideSourcePort + number%outsideSourcePortCount), DestinationPort: trafficPort,
			PacketsPerSecond: class.PacketsPerSecond, Size: uint32(class.PacketBytes),
		}
		if !class.DurationSeconds.IsZero() {
			flow.Duration = min(flow.Duration, int64(class.DurationSeconds.Sample(slot.random)*float64(time.Second)))
		}
		if class.Protocol == workload.ProtocolTCP {
			flow.Protocol = simv1.Protocol_PROTOCOL_TCP
		}
		isStarted, err := o.runFlow(ctx, slot, flow)
		if err != nil {
			return err
		}
		if startTime += int64(flowRetryInterval); isStarted {
			startTime = flow.StartTime + flow.Duration
		}
	}
	return nil
}

// listActiveTenants leaves out the target of a flood.
func (o *OutsideDriver) listActiveTenants() []*outsideTenant {
	isFlood := func(class workload.OutsideTrafficClass) bool { return class.Pattern == workload.PatternFlood }
	if slices.ContainsFunc(o.settings.Traffic, isFlood) {
		return o.tenants[1:]
	}
	return o.tenants
}

// runFlow completes flow for the pattern of slot, and returns at its end. It returns false if the drawn port lacks access.
func (o *OutsideDriver) runFlow(ctx context.Context, slot *flowSlot, flow *simv1.Flow) (isStarted bool, err error) {
	random, pattern, tenant := slot.random, slot.class.Pattern, drawElement(slot.random, o.listActiveTenants())
	port := drawElement(random, tenant.ports[:o.settings.PublicPorts])
	switch pattern {
	case workload.PatternNAT:
		port = drawElement(random, tenant.ports[o.settings.PublicPorts:])
	case workload.PatternFlood:
		tenant, port = o.tenants[0], o.tenants[0].ports[0]
	}
	tenant.mutex.Lock()
	publicAddresses, privateAddresses := port.publicAddresses, port.privateAddresses
	tenant.mutex.Unlock()
	if pattern == workload.PatternNAT {
		publicAddresses = privateAddresses[:1]
	}
	if len(publicAddresses) == 0 {
		return false, nil
	}
	family := random.IntN(len(publicAddresses))
	server := drawServer(random, publicAddresses[family])
	flow.SourceAddress, flow.DestinationAddress = server.String(), publicAddresses[family].String()
	switch pattern {
	case workload.PatternOutbound, workload.PatternNAT, workload.PatternBetweenTenants:
		if pattern == workload.PatternBetweenTenants {
			other := o.tenants[(slices.Index(o.tenants, tenant)+1)%len(o.tenants)]
			server = other.ports[0].publicAddresses[family]
		}
		flow.SourceAddress, flow.DestinationAddress, flow.Echo = "", server.String(), true
		o.runOutboundFlow(ctx, slot, tenant, port, flow)
		return true, nil
	case workload.PatternInbound:
		flow.Echo = true
	case workload.PatternFlood:
		flow.BestEffort = true
	case workload.PatternForged:
		neighbor := tenant.ports[0]
		flow.SourceAddress = drawElement(random, []netip.Addr{neighbor.privateAddresses[family], neighbor.publicAddresses[family]}).String()
	case workload.PatternUnsolicited:
		client := o.endpoint.GetLastClient()
		if !client.IsValid() {
			return false, nil
		}
		source := drawServer(random, client.Addr())
		if random.IntN(2) == 0 {
			source, flow.SourcePort = history.GetDestination(source, 2*serverCount, serverCount), trafficPort
		}
		flow.SourceAddress, flow.DestinationAddress, flow.DestinationPort = source.String(), client.Addr().String(), uint32(client.Port())
	}
	return true, o.endpoint.RunFlow(ctx, flow)
}

// runOutboundFlow returns at the end of flow.
func (o *OutsideDriver) runOutboundFlow(
	ctx context.Context, slot *flowSlot, tenant *outsideTenant, port *outsidePort, flow *simv1.Flow,
) {
	tenant.mutex.Lock()
	flow.Host, flow.PortId = port.host, port.id
	port.flows[slot] = flow
	tenant.mutex.Unlock()
	o.driver.startFlow(ctx, flow)
	sleepUntil(ctx, flow.StartTime+flow.Duration)
	tenant.mutex.Lock()
	defer tenant.mutex.Unlock()
	delete(port.flows, slot)
}

// moveFlows continues the outbound flows of port on host, with the same addresses and ports and without a second handshake.
func (o *OutsideDriver) moveFlows(ctx context.Context, tenant *outsideTenant, port *outsidePort, host uint32) {
	tenant.mutex.Lock()
	defer tenant.mutex.Unlock()
	port.host = host
	now := history.Now()
	for slot, previous := range port.flows {
		next := previous.CloneVT()
		next.Id, next.Host = plan.MakeOutsideFlowID(slot.classIndex, o.lastFlowNumber.Add(1)), host
		next.StartTime, next.Duration = now, max(1, previous.StartTime+previous.Duration-now)
		next.Echo = next.Protocol != simv1.Protocol_PROTOCOL_TCP
		port.flows[slot] = next
		o.tasks.Go(func() error {
			o.driver.startFlow(ctx, next)
			o.driver.callSimulator(ctx, previous.Host, func(ctx context.Context, simulator *target.Simulator) error {
				_, err := simulator.StopFlows(ctx, &simv1.StopFlowsRequest{FlowIds: []uint64{previous.Id}})
				return err
			})
			return nil
		})
	}
}

// startFlow passes flow to its simulator.
func (d *Driver) startFlow(ctx context.Context, flow *simv1.Flow) {
	d.callSimulator(ctx, flow.Host, func(ctx context.Context, simulator *target.Simulator) error {
		_, err := simulator.StartFlows(ctx, &simv1.StartFlowsRequest{Flows: []*simv1.Flow{flow}})
		return err
	})
}

// callSimulator counts a failed call to the simulator of host, which may have a fault.
func (d *Driver) callSimulator(ctx context.Context, host uint32, call func(context.Context, *target.Simulator) error) {
	ctx, cancel := context.WithTimeout(ctx, inForceTimeout)
	defer cancel()
	for _, simulator := range d.target.Simulators {
		if simulator.HasHost(host) && call(ctx, simulator) != nil {
			d.unansweredFlowCount.Add(1)
		}
	}
}
