package frontend

import "github.com/prometheus/client_golang/prometheus"

// collector exports the core's statistics. No metric has a tenant or host label.
type collector struct{ *server }

func (c collector) Describe(descriptions chan<- *prometheus.Desc) {
	prometheus.DescribeByCollect(c, descriptions)
}

func (c collector) Collect(metrics chan<- prometheus.Metric) {
	c.follower.RLock()
	statistics, invalidDatagramCount := c.core.CollectStatistics(), c.invalidDatagramCount
	c.follower.RUnlock()
	emit := func(kind prometheus.ValueType, name, help string, value float64) {
		metrics <- prometheus.MustNewConstMetric(prometheus.NewDesc("fathom_frontend_"+name, help, nil, nil), kind, value)
	}
	emitCounter := func(name, help string, value uint64) { emit(prometheus.CounterValue, name, help, float64(value)) }
	emitGauge := func(name, help string, value int) { emit(prometheus.GaugeValue, name, help, float64(value)) }

	emitCounter("changes_total", "Tenant changes applied to the replica.", statistics.ChangeCount)
	emitCounter("slice_changes_total", "Ports and direct rules of connected hosts that tenant changes altered.", statistics.SliceChangeCount)
	emitCounter("hosts_reprogrammed_total", "Updates that changed a host's ports or direct rules.", statistics.SliceUpdateCount)
	emitCounter("slice_replacements_total", "Updates that held a host's whole slice.", statistics.ReplaceUpdateCount)
	emitCounter("version_messages_total", "Coalesced updates that changed no port or direct rule.", statistics.VersionUpdateCount)
	emitCounter("late_messages_total", "Version messages and heartbeats that overload delayed by more than 50 ms.", statistics.LateMessageCount)
	emitCounter("datagrams_total", "Version messages sent as datagrams.", statistics.DatagramCount)
	emitCounter("datagram_timeouts_total", "Datagrams that were not acknowledged in time.", statistics.DatagramTimeoutCount)
	emitCounter("invalid_datagrams_total", "Received datagrams that belong to no open session.", invalidDatagramCount)
	emitCounter("heartbeats_total", "Heartbeats sent to idle hosts.", statistics.HeartbeatCount)
	emitCounter("sent_bytes_total", "Bytes of updates sent to hosts, without TLS, TCP and UDP.", c.sender.sentByteCount.Load())
	emitCounter("reprogramming_bytes_total", "Encoded size of the updates that hosts_reprogrammed_total counts.", statistics.SliceUpdateByteCount)
	emitCounter("reports_total", "Reports received from hosts.", statistics.ReportCount)
	emitCounter("sessions_opened_total", "Sessions opened.", statistics.OpenedSessionCount)
	emitCounter("refusals_total", "Connections and sessions that the frontend refused or ended.", statistics.RefusalCount)
	emitCounter("connections_rejected_total", "Connections closed before the TLS handshake.", c.listener.rejectedCount.Load())
	emitCounter("redirects_total", "Requests that a host move to another frontend.", statistics.RedirectCount)
	emitCounter("flow_reports_total", "Flow measurements received from hosts.", statistics.FlowReportCount)
	emitCounter("flows_rejected_total", "Reported flows that were too light or met a rule cap.", statistics.RejectedFlowCount)
	emitCounter("rules_installed_total", "Direct rules installed.", statistics.InstalledRuleCount)
	emitCounter("rules_withdrawn_total", "Direct rules withdrawn.", statistics.WithdrawnRuleCount)
	emitCounter("rule_resolutions_total", "Times that a direct rule was resolved.", statistics.RuleResolutionCount)
	emitGauge("sessions", "Connected hosts.", statistics.SessionCount)
	emitGauge("waiting_sessions", "Connected hosts that wait for the replica or for a linearizable read.", statistics.WaitingSessionCount)
	emitGauge("ports", "Ports on connected hosts.", statistics.PortCount)
	emitGauge("direct_rules", "Direct rules on connected hosts.", statistics.RuleCount)
	emitGauge("max_entries_per_host", "Largest number of ports and direct rules on one connected host.", statistics.MaxEntryCount)
	emitGauge("offload_threshold_bytes_per_second", "Rate at which a flow is offloaded.", int(statistics.OffloadRate))
}
