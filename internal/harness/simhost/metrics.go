package simhost

import (
	"sync/atomic"

	"github.com/prometheus/client_golang/prometheus"
)

func (s *simulator) registerMetrics(registry *prometheus.Registry) {
	addGauge := func(name, help string, getValue func() int) {
		registry.MustRegister(prometheus.NewGaugeFunc(prometheus.GaugeOpts{Name: name, Help: help}, func() float64 { return float64(getValue()) }))
	}
	addCounter := func(name, help string, value *atomic.Uint64) {
		registry.MustRegister(prometheus.NewCounterFunc(prometheus.CounterOpts{Name: name, Help: help}, func() float64 { return float64(value.Load()) }))
	}
	addGauge("fathom_simhost_hosts", "Simulated hosts.", func() int { return len(s.hosts) })
	addGauge("fathom_simhost_connected_hosts", "Simulated hosts that have a session.", s.countConnectedHosts)
	addGauge("fathom_simhost_flows", "Scheduled flows.", s.flows.countFlows)
	addCounter("fathom_simhost_sent_packets_total", "Generated packets and their replies that VMs sent.", &s.recorder.sendCount)
	addCounter("fathom_simhost_delivered_packets_total", "Generated packets and their replies that VMs received.", &s.recorder.deliveryCount)
	addCounter("fathom_simhost_late_packets_total", "Packets sent more than 10 ms after their due time.", &s.flows.lateCount)
	addCounter("fathom_simhost_skipped_packets_total", "Packets not sent because they were more than 1 s late.", &s.flows.skippedCount)
	addCounter("fathom_simhost_version_reports_total", "Tenant versions that hosts reported.", &s.recorder.reportCount)
}
