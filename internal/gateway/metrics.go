package gateway

import (
	"github.com/prometheus/client_golang/prometheus"

	"fathom.example/fathom/internal/network/namequery"
	"fathom.example/fathom/internal/network/packet"
)

func describeMetric(name, help string, labels ...string) *prometheus.Desc {
	return prometheus.NewDesc("fathom_gateway_"+name, help, labels, nil)
}

var (
	packetsMetric = describeMetric("packets_total",
		"Packets by event: received, forwarded, returned (by a host), held, passed (to a peer), answered (probes), "+
			"inbound and outbound (through the uplink), refused (by a backend), final_attempt (accepted by no backend).", "event")
	bytesMetric      = describeMetric("forwarded_bytes_total", "Bytes of tenant IP packets sent to hosts.")
	dropsMetric      = describeMetric("dropped_packets_total", "Dropped packets by reason.", "reason")
	busyMetric       = describeMetric("worker_busy_seconds_total", "Time that workers spent on packets.")
	heldMetric       = describeMetric("held_packets", "Packets that wait for a newer tenant version, or for the first answer of a backend's host.")
	overloadedMetric = describeMetric(
		"overloaded_workers", "Workers that queue packets by tenant because they cannot keep up.",
	)
	nameAnswersMetric    = describeMetric("name_answers_total", "Answers to the hosts' DNS queries by status.", "status")
	unnamedShardsMetric  = describeMetric("shards_without_names", "Tenant shards whose port names the gateway has not loaded.")
	uplinkMetric         = describeMetric("uplink_state", "1 while the uplink is open, and while its pools are announced.", "state")
	markedBackendsMetric = describeMetric("marked_backends", "Backends that load balancers avoid, by mark: unhealthy, silent.", "mark")
	watchUsageMetric     = describeMetric("backend_watch_usage_ratio", "Used share of the limit of backends whose health the gateway queries.")
	loadMetric           = describeMetric("load_ratio", "Used share of the gateway's capacity, as reported to controllers.")
)

// collector exports the datapath's counters. No label has a tenant, so the cardinality is fixed.
type collector struct {
	datapath                 *Datapath
	load                     *loadMeter
	uplink                   *uplinkManager
	countShardsWithoutLabels func() int
}

// Describe implements prometheus.Collector.
func (c *collector) Describe(descriptions chan<- *prometheus.Desc) {
	prometheus.DescribeByCollect(c, descriptions)
}

// Collect implements prometheus.Collector.
func (c *collector) Collect(metrics chan<- prometheus.Metric) {
	statistics := c.datapath.GetStatistics()
	for event, count := range map[string]uint64{
		"received": statistics.Received, "forwarded": statistics.Forwarded, "returned": statistics.Returned,
		"held": statistics.Held, "passed": statistics.Passed, "answered": statistics.Answered,
		"inbound": statistics.Inbound, "outbound": statistics.Outbound, "refused": statistics.Refused, "final_attempt": statistics.FinalAttempts,
	} {
		metrics <- prometheus.MustNewConstMetric(packetsMetric, prometheus.CounterValue, float64(count), event)
	}
	for status, count := range statistics.NameAnswers {
		metrics <- prometheus.MustNewConstMetric(nameAnswersMetric, prometheus.CounterValue, float64(count), namequery.Status(status).String())
	}
	metrics <- prometheus.MustNewConstMetric(unnamedShardsMetric, prometheus.GaugeValue, float64(c.countShardsWithoutLabels()))
	metrics <- prometheus.MustNewConstMetric(bytesMetric, prometheus.CounterValue, float64(statistics.ForwardedBytes))
	metrics <- prometheus.MustNewConstMetric(busyMetric, prometheus.CounterValue, statistics.BusyTime.Seconds())
	metrics <- prometheus.MustNewConstMetric(heldMetric, prometheus.GaugeValue, float64(c.datapath.GetHeldCount()))
	metrics <- prometheus.MustNewConstMetric(overloadedMetric, prometheus.GaugeValue, float64(statistics.OverloadedWorkerCount))
	metrics <- prometheus.MustNewConstMetric(loadMetric, prometheus.GaugeValue, c.load.get())
	backends := c.datapath.CountBackends()
	metrics <- prometheus.MustNewConstMetric(markedBackendsMetric, prometheus.GaugeValue, float64(backends.Unhealthy), "unhealthy")
	metrics <- prometheus.MustNewConstMetric(markedBackendsMetric, prometheus.GaugeValue, float64(backends.Silent), "silent")
	metrics <- prometheus.MustNewConstMetric(watchUsageMetric, prometheus.GaugeValue, backends.UsageRatio)
	if c.uplink.device != nil {
		values := map[bool]float64{true: 1}
		metrics <- prometheus.MustNewConstMetric(uplinkMetric, prometheus.GaugeValue, values[c.uplink.isOpen.Load()], "open")
		metrics <- prometheus.MustNewConstMetric(uplinkMetric, prometheus.GaugeValue, values[c.uplink.isAnnounced.Load()], "announced")
	}

	counts, err := c.datapath.ReadDropCounts()
	if err != nil {
		metrics <- prometheus.NewInvalidMetric(dropsMetric, err)
		return
	}
	var totals [packet.DropReasonCount]uint64
	for key, count := range counts {
		totals[key.Reason] += count
	}
	for reason := packet.DropNone + 1; reason < packet.DropReasonCount; reason++ {
		metrics <- prometheus.MustNewConstMetric(dropsMetric, prometheus.CounterValue, float64(totals[reason]), reason.String())
	}
}
