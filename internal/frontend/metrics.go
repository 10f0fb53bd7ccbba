package frontend

import (
	"context"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"fathom.example/fathom/internal/frontend/core"
	"fathom.example/fathom/internal/session/sessionfailure"
)

const (
	metricPrefix      = "fathom_frontend_"
	collectionTimeout = 5 * time.Second
)

// metrics exports the frontend's statistics. It describes none in advance, because collecting needs a running loop.
type metrics struct {
	server           *server
	failures         *sessionfailure.Recorder
	iterationSeconds prometheus.Histogram
}

func registerMetrics(server *server, registry prometheus.Registerer) *metrics {
	m := &metrics{
		server:   server,
		failures: sessionfailure.NewRecorder(metricPrefix + "refusals_total"),
		iterationSeconds: prometheus.NewHistogram(prometheus.HistogramOpts{
			Name:    metricPrefix + "iteration_seconds",
			Help:    "Time for which an event loop held the replica's read lock.",
			Buckets: prometheus.ExponentialBuckets(0.000_25, 2, 8),
		}),
	}
	registry.MustRegister(m, m.failures, m.iterationSeconds)
	return m
}

func (m *metrics) Describe(chan<- *prometheus.Desc) {}

// sumStatistics visits every loop and every session.
func (m *metrics) sumStatistics() (metricSums, error) {
	ctx, cancel := context.WithTimeout(context.Background(), collectionTimeout)
	defer cancel()
	sums := metricSums{}
	for _, loop := range m.server.loops {
		statistics, err := callLoop(ctx, loop, func(_ time.Duration, complete func(core.Statistics)) {
			complete(loop.core.GetStatistics())
		})
		if err != nil {
			return nil, err
		}
		sums.addLoop(loop, statistics)
	}
	var totalPortCount, maxEntryCount int
	if err := m.server.visitSessions(ctx, 0, func(session *core.Session) {
		portCount, ruleCount := session.CountEntries()
		totalPortCount += portCount
		maxEntryCount = max(maxEntryCount, portCount+ruleCount)
	}); err != nil {
		return nil, err
	}
	sums.addGauge("max_entries_per_host", "Largest number of ports and direct rules on one connected host.", maxEntryCount)
	sums.addGauge("ports", "Ports on connected hosts.", totalPortCount)
	return sums, nil
}

func (m *metrics) Collect(collected chan<- prometheus.Metric) {
	sums, err := m.sumStatistics()
	if err != nil {
		collected <- prometheus.NewInvalidMetric(prometheus.NewInvalidDesc(err), err)
		return
	}
	const delayHelp = "Time by which the sending of ports is behind the replica."
	sums[metricKey{"loop_delay_seconds", delayHelp, prometheus.GaugeValue}] = time.Duration(m.server.loopDelay.Load()).Seconds()
	sums.addServer(m.server)
	for key, value := range sums {
		description := prometheus.NewDesc(metricPrefix+key.name, key.help, nil, nil)
		collected <- prometheus.MustNewConstMetric(description, key.kind, value)
	}
}

type metricKey struct {
	name, help string
	kind       prometheus.ValueType
}

type metricSums map[metricKey]float64

func (sums metricSums) addCounter(name, help string, value uint64) {
	sums[metricKey{name, help, prometheus.CounterValue}] += float64(value)
}

func (sums metricSums) addGauge(name, help string, value int) {
	sums[metricKey{name, help, prometheus.GaugeValue}] += float64(value)
}

func (sums metricSums) addServer(s *server) {
	sums.addCounter("connections_rejected_total", "Connections closed before the TLS handshake.",
		s.listener.rejectedCount.Load())
	sums.addGauge("standby_connections", "Connections of hosts that have their session elsewhere.",
		s.listener.countStandbys())
	s.follower.RLock()
	defer s.follower.RUnlock()
	sums.addCounter("gateway_suspicions_total", "Announcements that hosts cannot reach a gateway.",
		s.core.GetGatewaySuspicionCount())
	var slowCount int
	if s.core.IsSlow() {
		slowCount = 1
	}
	sums.addGauge("slow", "1 if the process stalls far more than other frontends, and so passes its hosts on.", slowCount)
	sums.addGauge("registrars", "Frontends through which a wait can skip this one; 0 if every wait needs it.", s.core.CountRegistrars())
	sums.addCounter("changes_total", "Tenant changes applied to the replica.", s.core.GetChangeCount())
	sums.addGauge("offload_threshold_bytes_per_second", "Rate at which a flow is offloaded.", int(s.core.GetOffloadRate()))
}

func (sums metricSums) addLoop(driver *eventLoop, loop core.Statistics) {
	const intervalHelp = "Period of the ticks that carry versions to each group of hosts."
	sums[metricKey{"version_interval_seconds", intervalHelp, prometheus.GaugeValue}] = loop.VersionInterval.Seconds()
	sums.addCounter("invalid_datagrams_total", "Received datagrams without a valid, new receipt.",
		driver.datagrams.invalidCount.Load())
	sums.addCounter("sent_bytes_total", "Bytes of updates and ticks sent to hosts, without TLS, TCP and UDP.",
		driver.sentByteCount.Load())
	sums.addCounter("slice_changes_total", "Ports and direct rules of connected hosts that tenant changes altered.",
		loop.SliceChangeCount)
	sums.addCounter("hosts_reprogrammed_total", "Updates that changed a host's ports or direct rules.",
		loop.SliceUpdateCount)
	sums.addCounter("slice_replacements_total", "Updates that held a host's whole slice.", loop.ReplaceUpdateCount)
	sums.addCounter("version_messages_total", "Updates on connections that changed no port or direct rule.",
		loop.VersionUpdateCount)
	sums.addCounter("hints_total", "Datagrams for hosts that have a standby connection here.", loop.HintCount)
	sums.addCounter("datagrams_total", "Datagrams with ticks, for a group or for one host.", loop.DatagramCount)
	sums.addCounter("ticks_total", "Ticks, counted once for each host.", loop.TickCount)
	sums.addCounter("datagram_timeouts_total", "Intervals in which a host returned no receipt.", loop.MissedTickCount)
	sums.addCounter("heartbeats_total", "Unsequenced messages on connections.", loop.HeartbeatCount)
	sums.addCounter("reprogramming_bytes_total", "Encoded size of the updates that hosts_reprogrammed_total counts.",
		loop.SliceUpdateByteCount)
	sums.addCounter("reports_total", "Reports received from hosts.", loop.ReportCount)
	sums.addCounter("sessions_opened_total", "Sessions opened.", loop.OpenedSessionCount)
	sums.addCounter("redirects_total", "Requests that a host move to another frontend.", loop.RedirectCount)
	sums.addCounter("flow_reports_total", "Flow measurements received from hosts.", loop.FlowReportCount)
	sums.addCounter("flows_rejected_total", "Reported flows that were too light or met a rule cap.",
		loop.RejectedFlowCount)
	sums.addCounter("rules_installed_total", "Direct rules installed.", loop.InstalledRuleCount)
	sums.addCounter("rules_withdrawn_total", "Direct rules withdrawn.", loop.WithdrawnRuleCount)
	sums.addCounter("rule_resolutions_total", "Times that a direct rule was resolved.", loop.RuleResolutionCount)
	sums.addGauge("sessions", "Connected hosts.", loop.SessionCount)
	sums.addGauge("waiting_sessions", "Connected hosts that wait for the replica or for a linearizable read.",
		loop.WaitingSessionCount)
	sums.addGauge("direct_rules", "Direct rules on connected hosts.", loop.RuleCount)
	sums.addCounter("rules_over_budget_total", "Direct rules withdrawn for their tenant's time or memory budget.",
		loop.OverBudgetRuleCount)
	sums.addCounter("rules_unregistered_total", "Direct rules withdrawn because no registrar answered in time.", loop.UnregisteredRuleCount)
	sums.addCounter("rules_narrowed_total", "Direct rules sent for only the services in use.", loop.NarrowedRuleCount)
	sums.addGauge("throttled_tenants", "Tenants whose work waits for their budget.",
		loop.ThrottledTenantCount)
	sums.addGauge("groups", "Groups of hosts that are ticked together.", loop.GroupCount)
}
