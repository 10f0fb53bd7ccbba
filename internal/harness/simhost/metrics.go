package simhost

import (
	"sync"
	"sync/atomic"

	"github.com/prometheus/client_golang/prometheus"

	"fathom.example/fathom/internal/network/packet"
)

func (s *simulator) registerMetrics(registry *prometheus.Registry) {
	addGauge := func(name, help string, getValue func() int) {
		registry.MustRegister(prometheus.NewGaugeFunc(prometheus.GaugeOpts{Name: name, Help: help},
			func() float64 { return float64(getValue()) }))
	}
	addCounter := func(name, help string, value *atomic.Uint64) {
		registry.MustRegister(prometheus.NewCounterFunc(prometheus.CounterOpts{Name: name, Help: help},
			func() float64 { return float64(value.Load()) }))
	}
	registry.MustRegister(&dropCollector{simulator: s, hostCounts: map[*simulatedHost]dropCounts{}})
	addGauge("fathom_simhost_hosts", "Simulated hosts.", func() int { return len(s.hosts) })
	addGauge("fathom_simhost_connected_hosts", "Simulated hosts that have a session.", s.countConnectedHosts)
	addGauge("fathom_simhost_flows", "Scheduled flows.", s.flows.countFlows)
	addCounter("fathom_simhost_sent_packets_total", "Generated packets and their replies that VMs sent.",
		&s.recorder.sendCount)
	addCounter("fathom_simhost_delivered_packets_total", "Generated packets and their replies that VMs received.",
		&s.recorder.deliveryCount)
	addCounter("fathom_simhost_late_packets_total", "Packets sent more than 10 ms after their due time.",
		&s.flows.lateCount)
	addCounter("fathom_simhost_skipped_packets_total", "Packets not sent because they were more than 1 s late.",
		&s.flows.skippedCount)
	addCounter("fathom_simhost_version_reports_total", "Tenant versions that hosts reported.", &s.recorder.reportCount)
}

var dropsMetric = prometheus.NewDesc("fathom_simhost_dropped_packets_total",
	"Packets that the agents of all hosts dropped, by reason.", []string{"reason"}, nil)

type dropCounts [packet.DropReasonCount]uint64

// addIncrease adds the difference between two readings of a host, whose counters start again at 0 when it restarts.
func (c *dropCounts) addIncrease(current, previous dropCounts) {
	for reason, count := range current {
		if count >= previous[reason] {
			count -= previous[reason]
		}
		c[reason] += count
	}
}

// dropCollector sums the drop counters of a simulator's agents.
type dropCollector struct {
	simulator *simulator

	mutex  sync.Mutex
	totals dropCounts
	// hostCounts holds the last reading of each host that has dropped a packet.
	hostCounts map[*simulatedHost]dropCounts
}

func (c *dropCollector) Describe(descriptions chan<- *prometheus.Desc) { descriptions <- dropsMetric }

func (c *dropCollector) Collect(metrics chan<- prometheus.Metric) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for _, h := range c.simulator.hosts {
		counters := h.agent.SumCounters()
		var current dropCounts
		for reason := range current {
			current[reason] = counters.GetDropCount(packet.DropReason(reason))
		}
		if previous := c.hostCounts[h]; current != previous {
			c.totals.addIncrease(current, previous)
			c.hostCounts[h] = current
		}
	}
	for reason := packet.DropNone + 1; reason < packet.DropReasonCount; reason++ {
		count := float64(c.totals[reason])
		metrics <- prometheus.MustNewConstMetric(dropsMetric, prometheus.CounterValue, count, reason.String())
	}
}
