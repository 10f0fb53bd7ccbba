package analysis

import (
	"sync"
	"sync/atomic"
	"time"

	"fathom.example/fathom/internal/harness/bench/record"
	"fathom.example/fathom/internal/harness/bench/stats"
	"fathom.example/fathom/internal/harness/checker"
	"fathom.example/fathom/internal/harness/history"
)

const (
	// BinLength is the resolution of Timeline.Traffic.
	BinLength = 100 * time.Millisecond
	// longFlowDuration is the shortest flow in Traffic.HeavyGatewayByteShare.
	longFlowDuration = 30 * time.Second
)

// TrafficBin counts the tenant traffic of one BinLength. Bytes are those delivered.
type TrafficBin struct {
	SentPackets, DirectPackets, GatewayBytes, DirectBytes int64
}

// trafficTotals sums flows. Packets and bytes are those of the measured period.
type trafficTotals struct {
	flowCount, pathChangeCount              int
	maxPathChanges, maxPathChangesPerMinute int
	maxUnfilteredPathChangesPerMinute       int
	sentPackets, deliveredPackets           int64
	gatewayBytes, directBytes               int64
	// firstDirect has one element per offloaded flow.
	firstDirect []stats.Sample
}

func (t *trafficTotals) add(other *trafficTotals) {
	t.flowCount += other.flowCount
	t.pathChangeCount += other.pathChangeCount
	t.maxPathChanges = max(t.maxPathChanges, other.maxPathChanges)
	t.maxPathChangesPerMinute = max(t.maxPathChangesPerMinute, other.maxPathChangesPerMinute)
	t.maxUnfilteredPathChangesPerMinute = max(t.maxUnfilteredPathChangesPerMinute, other.maxUnfilteredPathChangesPerMinute)
	t.sentPackets += other.sentPackets
	t.deliveredPackets += other.deliveredPackets
	t.gatewayBytes += other.gatewayBytes
	t.directBytes += other.directBytes
	t.firstDirect = append(t.firstDirect, other.firstDirect...)
}

func (t *trafficTotals) summarize(duration time.Duration) *TrafficFigures {
	return &TrafficFigures{
		PacketsPerSecond:                  float64(t.sentPackets) / duration.Seconds(),
		DeliveredShare:                    divide(t.deliveredPackets, t.sentPackets),
		GatewayByteShare:                  divide(t.gatewayBytes, t.gatewayBytes+t.directBytes),
		OffloadedFlowShare:                divide(len(t.firstDirect), t.flowCount),
		PathChangesPerMinute:              float64(t.pathChangeCount) / duration.Minutes(),
		MaxPathChanges:                    t.maxPathChanges,
		MaxPathChangesPerMinute:           t.maxPathChangesPerMinute,
		MaxUnfilteredPathChangesPerMinute: t.maxUnfilteredPathChangesPerMinute,
		FirstDirect:                       stats.NewSeries(t.firstDirect).Summarize(0, duration),
	}
}

// trafficCollector sums the flows of the traffic classes. addFlow is safe for concurrent use.
type trafficCollector struct {
	run *record.Run
	// bins is updated atomically.
	bins []TrafficBin

	mutex     sync.Mutex
	classes   []trafficTotals
	longHeavy trafficTotals
	// gaps holds the runs of lost packets; Due is the time of the first.
	gaps []stats.Sample
}

func newTrafficCollector(run *record.Run) *trafficCollector {
	return &trafficCollector{
		run:     run,
		bins:    make([]TrafficBin, run.Duration/BinLength),
		classes: make([]trafficTotals, len(run.Classes)),
	}
}

// findBin returns nil for a time outside the measured period.
func (c *trafficCollector) findBin(time int64) *TrafficBin {
	if index := (time - c.run.StartTime) / int64(BinLength); time >= c.run.StartTime && index < int64(len(c.bins)) {
		return &c.bins[index]
	}
	return nil
}

func (c *trafficCollector) addFlow(classIndex int, trace *checker.FlowTrace) {
	if len(trace.Sends) == 0 {
		return
	}
	flow := trafficTotals{flowCount: 1, pathChangeCount: trace.PathChangeCount, maxPathChanges: trace.PathChangeCount}
	size := int64(trace.Flow.Size)
	flow.maxPathChangesPerMinute, flow.maxUnfilteredPathChangesPerMinute = countPathChangesPerMinute(trace)
	for _, send := range trace.Sends {
		if bin := c.findBin(send.Time); bin != nil {
			flow.sentPackets++
			atomic.AddInt64(&bin.SentPackets, 1)
		}
	}
	for _, delivery := range trace.Deliveries {
		bin := c.findBin(delivery.Time)
		if bin == nil {
			continue
		}
		flow.deliveredPackets++
		if delivery.Path == history.PathDirect {
			flow.directBytes += size
			atomic.AddInt64(&bin.DirectBytes, size)
			atomic.AddInt64(&bin.DirectPackets, 1)
		} else {
			flow.gatewayBytes += size
			atomic.AddInt64(&bin.GatewayBytes, size)
		}
	}
	firstSendTime := trace.Sends[0].Time
	lastSendTime := trace.Sends[len(trace.Sends)-1].Time
	if latency := measureOffload(trace); latency != stats.Infinite {
		flow.firstDirect = []stats.Sample{{Due: max(0, time.Duration(firstSendTime-c.run.StartTime)), Latency: latency}}
	}
	class := c.run.Classes[classIndex]
	var gaps []stats.Sample
	if class.MeasureGaps {
		gaps = findGaps(trace, c.run.StartTime)
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.classes[classIndex].add(&flow)
	c.gaps = append(c.gaps, gaps...)
	if class.Heavy && time.Duration(lastSendTime-firstSendTime) >= longFlowDuration {
		c.longHeavy.add(&flow)
	}
}

// countPathChangesPerMinute returns the largest number of path changes of the flow's requests in any 60 s in which
// the flow was steady, and in any 60 s at all. It is not steady across a change of its receiver, or across packets that
// the tenant's state denied.
func countPathChangesPerMinute(trace *checker.FlowTrace) (steadyCount, unfilteredCount int) {
	if trace.PathChangeCount <= 1 {
		return trace.PathChangeCount, trace.PathChangeCount
	}
	var previous *history.Delivery
	var changeTimes []int64
	steadyChangeCount := 0
	for index := range trace.Deliveries {
		delivery := &trace.Deliveries[index]
		isDuplicate := previous != nil && previous.Send.Sequence == delivery.Send.Sequence
		if delivery.Send.Reply || delivery.Send.Hop > 0 || isDuplicate {
			continue
		}
		if previous == nil {
			previous = delivery
		}
		wasDenied := len(trace.Losses) == 0 && delivery.Send.Sequence > previous.Send.Sequence+1
		if wasDenied || delivery.Receiver != previous.Receiver {
			steadyChangeCount = 0
		}
		if previous.Path != delivery.Path {
			changeTimes = append(changeTimes, delivery.Send.Time)
			for changeTimes[0] <= delivery.Send.Time-int64(time.Minute) {
				changeTimes = changeTimes[1:]
			}
			steadyChangeCount++
			steadyCount = max(steadyCount, min(steadyChangeCount, len(changeTimes)))
			unfilteredCount = max(unfilteredCount, len(changeTimes))
		}
		previous = delivery
	}
	return steadyCount, unfilteredCount
}

// measureRoundTrips returns the time from each answered request until its reply arrived, and the number of excluded
// samples by reason. A request that was lost, or whose reply was, is infinite; if that is excused, no promise applies to it.
func measureRoundTrips(trace *checker.FlowTrace, e *exclusions) (samples []stats.Sample, excludedCounts map[string]int) {
	excludedCounts = map[string]int{}
	add := func(send history.Send, latency, allowance time.Duration, hosts ...uint32) {
		sample := stats.Sample{Due: time.Duration(send.Time - e.run.StartTime), Latency: latency, TenantID: trace.TenantID}
		if reason := e.findForwardingReason(sample, hosts...); reason != "" {
			excludedCounts[reason]++
			return
		}
		sample.Allowance = max(allowance, e.getDelayAllowance(sample, hosts...))
		samples = append(samples, sample)
	}
	for _, loss := range trace.Losses {
		var allowance time.Duration
		if loss.Exemption != "" {
			allowance = stats.Infinite
		}
		if trace.Flow.Echo && loss.IsCertain() {
			add(loss.Send, stats.Infinite, allowance, loss.Send.Sender.Host, loss.DestinationHost)
		}
	}
	sends := trace.Sends
	for _, delivery := range trace.Deliveries {
		if !delivery.Send.Reply {
			continue
		}
		for len(sends) > 0 && sends[0].Sequence < delivery.Send.Sequence {
			sends = sends[1:]
		}
		if len(sends) > 0 && sends[0].Sequence == delivery.Send.Sequence && !sends[0].Reply {
			latency := time.Duration(delivery.Time - sends[0].Time)
			if holdingHost, isHeld := trace.HoldingHosts[sends[0].Sequence]; isHeld {
				add(sends[0], latency, 0, delivery.Send.Sender.Host, delivery.Receiver.Host, sends[0].Sender.Host, holdingHost)
			} else {
				add(sends[0], latency, 0, delivery.Send.Sender.Host, delivery.Receiver.Host)
			}
			sends = sends[1:]
		}
	}
	return samples, excludedCounts
}

// findGaps returns, for each run of lost requests, the time from the first until the next one that
// was delivered was sent, or until the flow ended.
func findGaps(trace *checker.FlowTrace, startTime int64) (gaps []stats.Sample) {
	isDelivered := map[uint32]bool{}
	for _, delivery := range trace.Deliveries {
		isDelivered[delivery.Send.Sequence] = true
	}
	var gapStart int64
	for index, send := range trace.Sends {
		if gapStart != 0 && (isDelivered[send.Sequence] || index == len(trace.Sends)-1) {
			gaps = append(gaps, stats.Sample{
				Due:     time.Duration(gapStart - startTime),
				Latency: time.Duration(send.Time - gapStart),
			})
			gapStart = 0
		} else if gapStart == 0 && !isDelivered[send.Sequence] {
			gapStart = send.Time
		}
	}
	return gaps
}

func (c *trafficCollector) summarize() (Traffic, map[string]*TrafficFigures) {
	var total trafficTotals
	classes := map[string]*TrafficFigures{}
	for index, class := range c.run.Classes {
		total.add(&c.classes[index])
		classes[class.Name] = c.classes[index].summarize(c.run.Duration)
	}
	traffic := Traffic{
		TrafficFigures:        *total.summarize(c.run.Duration),
		HeavyGatewayByteShare: c.longHeavy.summarize(c.run.Duration).GatewayByteShare,
		HeavyFlowCount:        c.longHeavy.flowCount,
	}
	for _, bin := range c.bins {
		rate := bin.GetGatewayPacketsPerSecond()
		traffic.PeakGatewayPacketsPerSecond = max(traffic.PeakGatewayPacketsPerSecond, rate)
		if c.run.GatewayCapacity > 0 && rate > c.run.GatewayCapacity {
			traffic.GatewayOverloadMilliseconds += stats.ToMilliseconds(BinLength)
		}
	}
	sampleCount := 0
	flowCount := 0
	ruleCount := 0
	for _, sample := range c.run.Fleet {
		if c.findBin(sample.Time) != nil {
			sampleCount++
			flowCount += sample.FlowCount
			ruleCount += sample.DirectRuleCount
			traffic.MaxDirectRulesPerHost = max(traffic.MaxDirectRulesPerHost, sample.MaxDirectRulesPerHost)
		}
	}
	traffic.ConcurrentFlows = divide(flowCount, sampleCount)
	traffic.DirectRulesPerHost = divide(ruleCount, sampleCount*c.run.HostCount)
	return traffic, classes
}

// GetGatewayPacketsPerSecond returns the rate that was offered to the gateways: all packets but those
// delivered directly.
func (b TrafficBin) GetGatewayPacketsPerSecond() float64 {
	return float64(max(0, b.SentPackets-b.DirectPackets)) / BinLength.Seconds()
}
