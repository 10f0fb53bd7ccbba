package core

import (
	"net/netip"
	"slices"
	"time"

	sessionv1 "fathom.example/fathom/api/fathom/session/v1"
	"fathom.example/fathom/internal/base/densemap"
	"fathom.example/fathom/internal/network/packet"
)

const (
	// maxMeterCount is the limit per port. An empty bucket holds no information and is freed, so metering is exact
	// unless more flows than this have sent a packet within the time that one packet takes to drain.
	maxMeterCount = 4096
	// meterSampleSize is the number of buckets that an insertion examines.
	meterSampleSize = 4
	// minRateDuration is the shortest time over which a rate is computed.
	minRateDuration = 10 * time.Millisecond
	// minFlowReportInterval bounds Settings.flow_report_interval_ms from below.
	minFlowReportInterval = 10 * time.Millisecond
)

// bucket is a leaky bucket that drains at the reporting threshold.
type bucket struct {
	level     float64
	updatedAt Time
	// byteCount covers the time from countedSince: the last report, or else when the bucket was last empty.
	byteCount    uint64
	countedSince Time
	// reportedRate is 0 before the first report.
	reportedRate uint64
}

// meterTable meters the flows of one port that match no direct rule. The key with a zero remote address is the total
// that a local address sends out of its subnet.
type meterTable struct {
	buckets densemap.Map[addressPair, bucket]
	cursor  int
}

func (b *bucket) getLevel(now Time, settings *sessionv1.Settings) float64 {
	return b.level - float64(now-b.updatedAt)*1e-9*float64(settings.GetReportBytesPerSecond())
}

func computeRate(byteCount uint64, duration time.Duration) uint64 {
	return uint64(float64(byteCount) / max(duration, minRateDuration).Seconds())
}

func getFlowReportInterval(settings *sessionv1.Settings) time.Duration {
	return max(time.Duration(settings.GetFlowReportIntervalMs())*time.Millisecond, minFlowReportInterval)
}

// addPacket meters length bytes, and returns the flow's rate if it is to be reported now, otherwise 0.
func (t *meterTable) addPacket(now Time, key addressPair, length int, settings *sessionv1.Settings) uint64 {
	b := t.buckets.Find(key)
	if b == nil {
		t.evictBuckets(now, settings)
		b = t.buckets.Set(key, bucket{})
	}
	level := b.getLevel(now, settings)
	if level <= 0 {
		// The first packet starts the measured time, so it is not counted in the rate.
		*b = bucket{level: float64(length), updatedAt: now, countedSince: now}
		return 0
	}
	// The cap lets the reports end soon after the rate falls.
	burst := float64(settings.ReportBurstBytes)
	b.level = min(level, 2*burst) + float64(length)
	b.updatedAt = now
	b.byteCount += uint64(length)
	if b.level <= burst || b.reportedRate != 0 && now-b.countedSince < getFlowReportInterval(settings) {
		return 0
	}
	b.reportedRate = max(computeRate(b.byteCount, now-b.countedSince), 1)
	b.byteCount = 0
	b.countedSince = now
	return b.reportedRate
}

// evictBuckets frees the empty buckets among the next few, or the lowest of them if the table is full.
func (t *meterTable) evictBuckets(now Time, settings *sessionv1.Settings) {
	lowestIndex := -1
	lowestLevel := 0.0
	for count := min(meterSampleSize, t.buckets.Len()); count > 0; count-- {
		t.cursor = (t.cursor + 1) % t.buckets.Len()
		if level := t.buckets.Entries()[t.cursor].Value.getLevel(now, settings); level <= 0 {
			t.buckets.DeleteAt(t.cursor)
		} else if lowestIndex < 0 || level < lowestLevel {
			lowestIndex = t.cursor
			lowestLevel = level
		}
	}
	if t.buckets.Len() >= maxMeterCount {
		t.buckets.DeleteAt(lowestIndex)
	}
}

func (t *meterTable) removeEmpty(now Time, settings *sessionv1.Settings) {
	t.buckets.DeleteFunc(func(_ addressPair, b *bucket) bool {
		return settings.GetReportBytesPerSecond() == 0 || b.getLevel(now, settings) <= 0
	})
}

func (t *meterTable) getReportedRate(key addressPair) uint64 { return t.buckets.Get(key).reportedRate }

// meterPacket meters an outbound packet that matches no direct rule, and reports its flow if that is heavy. The backends
// of a load balancer share one meter, so the reports name each in proportion to its traffic.
func (o *offloader) meterPacket(now Time, p *port, info *packet.Info, pinnedPortID uint64, services servicePair, length int) {
	if o.settings.GetReportBytesPerSecond() == 0 {
		return
	}
	o.scheduleSweep(now)
	key := makeAddressPair(info.Source, info.Destination)
	reportFlow := func(kind sessionv1.FlowReport_Kind, rate uint64) {
		flow := portFlow{p.ID, makeExactKey(info.Source, info.Destination)}
		o.report.setFlow(pendingFlowKey{flow, kind, pinnedPortID}, flowMeasurement{rate, services})
	}
	if rate := p.meters.addPacket(now, key, length, o.settings); rate != 0 {
		reportFlow(sessionv1.FlowReport_KIND_UNSPECIFIED, rate)
	}
	if slices.ContainsFunc(p.Subnets, func(subnet netip.Prefix) bool { return subnet.Contains(info.Destination) }) {
		return
	}
	if rate := p.meters.addPacket(now, addressPair{local: key.local}, length, o.settings); rate != 0 {
		reportFlow(sessionv1.FlowReport_KIND_ROUTED_TOTAL, rate)
	}
}

func (o *offloader) scheduleRuleReport(now Time) {
	if o.ruleReportAt == 0 && o.ruleCount > 0 {
		o.ruleReportAt = now + getFlowReportInterval(o.settings)
	}
}

// reportRules reports the rate of each direct rule that was used. A rule that is younger than half an interval waits
// for the next report, because its rate would be imprecise.
func (o *offloader) reportRules(now Time) {
	for _, entry := range o.ports.Entries() {
		for rule := range entry.Value.rules.all() {
			o.reviewReportedPath(now, rule)
			duration := now - rule.meteredSince
			if duration < getFlowReportInterval(o.settings)/2 {
				continue
			}
			byteCount := max(rule.sentBytes, rule.receivedBytes)
			rule.bytesPerSecond = computeRate(byteCount, duration)
			if byteCount > 0 || rule.isSolicited {
				o.report.addFlow(sessionv1.FlowReport_KIND_RULE, entry.Key, rule.key,
					flowMeasurement{rule.bytesPerSecond, rule.services})
			}
			if rule.sentBytes > 0 {
				rule.activeAt = now
			}
			rule.sentBytes = 0
			rule.receivedBytes = 0
			rule.isSolicited = false
			rule.meteredSince = now
		}
	}
	o.report.arePathsDue = o.report.paths.Len() > 0
	o.scheduleRuleReport(now)
}
