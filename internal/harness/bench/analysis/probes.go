package analysis

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"fathom.example/fathom/internal/harness/bench/plan"
	"fathom.example/fathom/internal/harness/bench/record"
	"fathom.example/fathom/internal/harness/bench/stats"
	"fathom.example/fathom/internal/harness/checker"
	"fathom.example/fathom/internal/harness/history"
)

// minimumDeniedPeriod is how long the packets of a probe must stay undelivered for its revocation to count as observed.
const minimumDeniedPeriod = 100 * time.Millisecond

var probeFigures = map[plan.ProbeKind]string{
	plan.ProbeBoot: FigureBoot, plan.ProbeOffload: FigureOffload, plan.ProbePublicAddress: FigurePublicAddress,
	plan.ProbeRevocation: FigureRevocation, plan.ProbeOffloadedRevocation: FigureRevocation,
}

type probeResult struct {
	latency time.Duration
	// wasDirect is set for a revocation whose last packet before the due time was delivered directly.
	wasDirect bool
}

func measureProbe(probe record.Probe, trace *checker.FlowTrace) probeResult {
	switch probe.Kind {
	case plan.ProbeBoot, plan.ProbePublicAddress:
		return probeResult{latency: measureBoot(probe, trace)}
	case plan.ProbeOffload:
		return probeResult{latency: measureOffload(trace)}
	default:
		return measureRevocation(probe, trace)
	}
}

// trimStalledPackets ends a revocation's trace at the first packet that a fault of its hosts delayed beyond the flow's end.
// The plan may permit the flow again by then. The checker still judges such a delivery.
func trimStalledPackets(probe record.Probe, trace *checker.FlowTrace, e *exclusions) *checker.FlowTrace {
	if probeFigures[probe.Kind] != FigureRevocation || len(trace.Sends) == 0 {
		return trace
	}
	lastSendTime := trace.Sends[len(trace.Sends)-1].Time
	endTime := lastSendTime + 1
	trimmed := *trace
	trimmed.Deliveries = slices.DeleteFunc(slices.Clone(trace.Deliveries), func(delivery history.Delivery) bool {
		transit := stats.Sample{
			Due: time.Duration(delivery.Send.Time - e.run.StartTime), Latency: time.Duration(delivery.Time - delivery.Send.Time),
		}
		isStalled := delivery.Time > lastSendTime && e.findHostReason(transit, probe.Hosts[:]) != ""
		if isStalled {
			endTime = min(endTime, delivery.Send.Time)
		}
		return isStalled
	})
	trimmed.Sends = slices.DeleteFunc(slices.Clone(trace.Sends), func(send history.Send) bool { return send.Time >= endTime })
	return &trimmed
}

// probePackets summarizes the packets of one probe.
type probePackets struct {
	sent, delivered int
	lastSendTime    int64
	lastDelivery    history.Delivery
}

func summarizeProbePackets(trace *checker.FlowTrace) probePackets {
	packets := probePackets{sent: len(trace.Sends), delivered: len(trace.Deliveries)}
	if packets.sent > 0 {
		packets.lastSendTime = trace.Sends[packets.sent-1].Time
	}
	if packets.delivered > 0 {
		packets.lastDelivery = slices.MaxFunc(trace.Deliveries, func(a, b history.Delivery) int {
			return cmp.Compare(a.Time, b.Time)
		})
	}
	return packets
}

// describeProbe tells a late write from a late packet, a late enforcement and a flow that ended early.
func describeProbe(probe record.Probe, packets probePackets, startTime int64) string {
	getOffset := func(unixTime int64) stats.Milliseconds {
		return stats.ToMilliseconds(time.Duration(unixTime - probe.DueTime))
	}
	description := fmt.Sprintf("%s of tenant %d, flow %d from host-%d to host-%d, due at %.3f s: "+
		"%d packets sent and %d delivered; in ms after the due time, the write returned at %s",
		probeFigures[probe.Kind], probe.TenantID, probe.FlowID, probe.Hosts[0], probe.Hosts[1],
		time.Duration(probe.DueTime-startTime).Seconds(), packets.sent, packets.delivered,
		stats.ToMilliseconds(probe.WriteLatency))
	if packets.sent > 0 {
		description += fmt.Sprintf(", the last packet was sent at %s", getOffset(packets.lastSendTime))
	}
	if last := packets.lastDelivery; packets.delivered > 0 {
		description += fmt.Sprintf(", and the last delivery (%s) was sent at %s and arrived at %s", last.Path,
			getOffset(last.Send.Time), getOffset(last.Time))
	}
	return description
}

// explainInfiniteLatency returns a key of Result.InfiniteProbes.
func explainInfiniteLatency(probe record.Probe, packets probePackets) string {
	cause := "timed out"
	switch {
	case probe.Refused:
		cause = "change refused"
	case packets.sent == 0:
		cause = "no packet sent"
	case packets.delivered == 0:
		cause = "no packet delivered"
	}
	return probeFigures[probe.Kind] + ": " + cause
}

// measureBoot returns the time until the first reply from the booted port. Replies from other
// holders of its address do not count.
func measureBoot(probe record.Probe, trace *checker.FlowTrace) time.Duration {
	latency := stats.Infinite
	for _, delivery := range trace.Deliveries {
		if delivery.Send.Reply && delivery.Send.Sender.PortID == probe.PortID {
			latency = min(latency, max(0, time.Duration(delivery.Time-probe.DueTime)))
		}
	}
	return latency
}

// measureOffload returns the time from the first packet to the first direct delivery.
func measureOffload(trace *checker.FlowTrace) time.Duration {
	latency := stats.Infinite
	for _, delivery := range trace.Deliveries {
		if delivery.Path == history.PathDirect && len(trace.Sends) > 0 {
			latency = min(latency, time.Duration(delivery.Time-trace.Sends[0].Time))
		}
	}
	return latency
}

// measureRevocation returns the time until the first packet from which the flow stays denied was sent, or
// until the last delivery if that is later. It is infinite if the flow was never delivered, or was still
// being delivered at its end.
func measureRevocation(probe record.Probe, trace *checker.FlowTrace) probeResult {
	result := probeResult{latency: stats.Infinite}
	if len(trace.Deliveries) == 0 {
		return result
	}
	endTime := probe.DueTime
	for _, delivery := range trace.Deliveries {
		endTime = max(endTime, delivery.Time)
		if delivery.Time <= probe.DueTime {
			result.wasDirect = delivery.Path == history.PathDirect
		}
	}
	lastSequence := trace.Deliveries[len(trace.Deliveries)-1].Send.Sequence
	firstDenied := slices.IndexFunc(trace.Sends, func(send history.Send) bool { return send.Sequence > lastSequence })
	if firstDenied >= 0 && trace.Sends[len(trace.Sends)-1].Time >= endTime+int64(minimumDeniedPeriod) {
		result.latency = time.Duration(max(endTime, trace.Sends[firstDenied].Time) - probe.DueTime)
	}
	return result
}
