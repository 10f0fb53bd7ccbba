package load

import (
	"context"
	"math/rand/v2"
	"net/netip"
	"slices"

	simv1 "fathom.example/fathom/api/fathom/sim/v1"
	"fathom.example/fathom/internal/harness/bench/plan"
	"fathom.example/fathom/internal/harness/bench/target"
	"fathom.example/fathom/internal/harness/bench/workload"
	"fathom.example/fathom/internal/harness/history"
)

// serverCount is small, so that the connections of a port compete for its block.
const serverCount = 2

// drawServer returns an address of the outside with the family of peer.
func drawServer(random *rand.Rand, peer netip.Addr) netip.Addr {
	prefix := workload.OutsideServerPrefixes[0]
	if peer.Is6() {
		prefix = workload.OutsideServerPrefixes[1]
	}
	return history.GetDestination(prefix.Addr().Next(), serverCount, random.Uint32())
}

// listActiveTenants leaves out the target of a flood.
func (o *OutsideDriver) listActiveTenants() []*outsideTenant {
	isFlood := func(class workload.DrawnTrafficClass) bool { return class.Pattern == workload.PatternFlood }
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
