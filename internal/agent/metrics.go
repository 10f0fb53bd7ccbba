package agent

import (
	"cmp"

	"github.com/prometheus/client_golang/prometheus"

	"fathom.example/fathom/internal/agent/core"
	"fathom.example/fathom/internal/network/packet"
)

func describeMetric(name, help string, labels ...string) *prometheus.Desc {
	return prometheus.NewDesc("fathom_agent_"+name, help, labels, nil)
}

var (
	packetsMetric = describeMetric(
		"packets_total",
		"Packets by event: sent_gateway, sent_direct, delivered_gateway, delivered_direct, returned, held.",
		"event",
	)
	bytesMetric  = describeMetric("bytes_total", "Bytes of the guests' IP packets by event: sent, delivered.", "event")
	eventsMetric = describeMetric("events_total",
		"Other events: connection_evictions, direct_fallbacks, gateway_failures, hinted_ports, "+
			"dns_queries, dns_retries, dns_forwarded, dns_refusals, dns_failures.", "event")
	dropsMetric       = describeMetric("dropped_packets_total", "Dropped packets by reason.", "reason")
	portsMetric       = describeMetric("ports", "Ports by state: attached, detached, inactive.", "state")
	connectionsMetric = describeMetric("connections", "Tracked connections of all ports.")
	backendsMetric    = describeMetric("backends", "Pairs of a port and one of its load balancers by health: healthy, unhealthy, unknown.", "health")
	rulesMetric       = describeMetric("direct_rules", "Installed direct rules.")
	gatewaysMetric    = describeMetric("working_gateways", "Known gateways that have not failed.")
	underlayMetric    = describeMetric("underlay_fault", "1 with the name of the underlay's fault, or 0 with none.", "fault")
	sessionMetric     = describeMetric("session_up", "1 while the agent has a session with a frontend that answers.")
)

// collector exports the host's totals. No label has a port or a tenant, so the cardinality is fixed.
type collector struct{ agent *hostAgent }

// Describe implements prometheus.Collector. It describes nothing, because some series appear with their first event.
func (collector) Describe(chan<- *prometheus.Desc) {}

// Collect implements prometheus.Collector.
func (c collector) Collect(metrics chan<- prometheus.Metric) {
	addCounter := func(metric *prometheus.Desc, value uint64, label string) {
		metrics <- prometheus.MustNewConstMetric(metric, prometheus.CounterValue, float64(value), label)
	}
	addGauge := func(metric *prometheus.Desc, value int, labels ...string) {
		metrics <- prometheus.MustNewConstMetric(metric, prometheus.GaugeValue, float64(value), labels...)
	}
	status := c.agent.buildStatus()
	counters := c.agent.table.host.SumCounters()
	metricsByUnit := map[string]*prometheus.Desc{
		core.UnitPackets: packetsMetric,
		core.UnitBytes:   bytesMetric,
		"":               eventsMetric,
	}
	for event, count := range counters.IterateEvents {
		addCounter(metricsByUnit[event.Unit], count, event.Name)
	}
	for reason := packet.DropNone + 1; reason < packet.DropReasonCount; reason++ {
		addCounter(dropsMetric, counters.GetDropCount(reason), reason.String())
	}

	portCounts := map[string]int{stateAttached: 0, stateDetached: 0, stateInactive: 0}
	var connectionCount, gatewayCount int
	for _, port := range status.Ports {
		portCounts[port.State]++
		connectionCount += int(port.ConnectionCount)
	}
	for state, count := range portCounts {
		addGauge(portsMetric, count, state)
	}
	for _, gateway := range status.Gateways {
		if !gateway.Failed {
			gatewayCount++
		}
	}
	for health, count := range c.agent.table.host.CountBackends() {
		addGauge(backendsMetric, count, health)
	}
	addGauge(connectionsMetric, connectionCount)
	addGauge(rulesMetric, len(status.DirectRules))
	addGauge(gatewaysMetric, gatewayCount)
	addGauge(underlayMetric, min(len(status.UnderlayFault), 1), cmp.Or(status.UnderlayFault, "none"))
	addGauge(sessionMetric, min(len(status.Frontend), 1))
}
