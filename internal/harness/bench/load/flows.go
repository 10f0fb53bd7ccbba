package load

import (
	"context"
	"time"

	"connectrpc.com/connect"

	simv1 "fathom.example/fathom/api/fathom/sim/v1"
	"fathom.example/fathom/internal/harness/bench/plan"
	"fathom.example/fathom/internal/harness/bench/target"
	"fathom.example/fathom/internal/harness/history"
)

const (
	// FlowLead is the longest time before its start at which a flow is passed to its simulator.
	FlowLead = 900 * time.Millisecond
	// flowBatchPeriod is the span of the start times in one call.
	flowBatchPeriod = 200 * time.Millisecond
	// maxFlowsPerCall is below the control API's limit.
	maxFlowsPerCall = 20_000
)

// RunFlows passes each flow of the plan to its simulator shortly before it starts. A simulator
// that does not answer misses those flows. The error is for a flow that a simulator refuses as invalid.
func (d *Driver) RunFlows(ctx context.Context, origin int64) error {
	return d.target.ForEachSimulator(func(_ int, simulator *target.Simulator) error {
		var flows []*plan.Flow
		for index := range d.plan.Flows {
			if simulator.HasHost(d.plan.Flows[index].Host) {
				flows = append(flows, &d.plan.Flows[index])
			}
		}
		for len(flows) > 0 && sleepUntil(ctx, origin+int64(flows[0].Start-FlowLead+flowBatchPeriod)) {
			request := &simv1.StartFlowsRequest{}
			horizon := time.Duration(history.Now()-origin) + FlowLead
			for len(flows) > 0 && flows[0].Start <= horizon && len(request.Flows) < maxFlowsPerCall {
				flow := d.buildFlow(flows[0], origin+simulator.ClockOffset.Load())
				flows = flows[1:]
				if flow.PortId != 0 {
					request.Flows = append(request.Flows, flow)
				} else {
					d.skippedFlowCount.Add(1)
				}
			}
			response, err := simulator.StartFlows(ctx, request)
			switch {
			case err == nil:
				d.lateFlowCount.Add(int64(response.LateCount))
			case connect.CodeOf(err) == connect.CodeInvalidArgument:
				return err
			case ctx.Err() == nil:
				d.unansweredFlowCount.Add(int64(len(request.Flows)))
			}
		}
		return nil
	})
}

// buildFlow converts flow. origin is the start of the measured period on the simulator's clock.
func (d *Driver) buildFlow(flow *plan.Flow, origin int64) *simv1.Flow {
	result := &simv1.Flow{
		Id: flow.ID, Host: flow.Host, PortId: d.portIDs[flow.Source].Load(),
		DestinationAddress: flow.Destination.String(),
		DestinationPort:    uint32(flow.DestinationPort),
		DestinationCount:   flow.DestinationCount,
		PacketsPerSecond:   flow.PacketsPerSecond,
		Size:               uint32(flow.PacketBytes),
		Echo:               flow.Replies,
		BestEffort:         flow.BestEffort,
		StartTime:          origin + int64(flow.Start),
		Duration:           int64(flow.Duration),
		OnPeriod:           int64(flow.On),
		OffPeriod:          int64(flow.Off),
	}
	result.SourcePort = uint32(flow.SourcePort)
	if flow.TCP {
		result.Protocol = simv1.Protocol_PROTOCOL_TCP
	}
	if flow.ForgedSource.IsValid() {
		result.SourceAddress = flow.ForgedSource.String()
	}
	if flow.AwaitedPort != plan.None {
		// Port IDs increase, so the awaited port's is above that of each earlier holder of its address.
		// If the last holder has no ID yet, the probe runs until its timeout.
		if predecessor := d.plan.Ports[flow.AwaitedPort].Predecessor; predecessor == plan.None {
			result.StopOnReplyAbovePortId = new(uint64(0))
		} else if id := d.portIDs[predecessor].Load(); id != 0 {
			result.StopOnReplyAbovePortId = &id
		}
	}
	return result
}

// StopFlows ends all flows in all simulators.
func (d *Driver) StopFlows(ctx context.Context) error {
	return d.target.ForEachSimulator(func(_ int, simulator *target.Simulator) error {
		_, err := simulator.StopFlows(ctx, &simv1.StopFlowsRequest{All: true})
		return err
	})
}
