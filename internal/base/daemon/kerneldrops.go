package daemon

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/procfs"
)

var (
	socketDropsMetric = prometheus.NewDesc("fathom_socket_dropped_packets_total",
		"UDP datagrams that the kernel dropped, for all processes of the network namespace.", []string{"reason"}, nil)
	deviceDropsMetric = prometheus.NewDesc("fathom_device_dropped_packets_total",
		"Packets that the devices of the network namespace, or the kernel's backlog, dropped.", []string{"reason"}, nil)
)

// kernelDropCollector exports the losses that no daemon can count, because the packets never reach it.
// It omits the counters that /proc does not provide.
type kernelDropCollector struct{}

func (kernelDropCollector) Describe(descriptions chan<- *prometheus.Desc) {
	descriptions <- socketDropsMetric
	descriptions <- deviceDropsMetric
}

func (kernelDropCollector) Collect(metrics chan<- prometheus.Metric) {
	addCounter := func(metric *prometheus.Desc, reason string, count *float64) {
		if count != nil {
			metrics <- prometheus.MustNewConstMetric(metric, prometheus.CounterValue, *count, reason)
		}
	}
	proc, err := procfs.NewDefaultFS()
	if err != nil {
		return
	}
	process, err := proc.Self()
	if err != nil {
		return
	}
	if snmp, err := process.Snmp(); err == nil {
		addCounter(socketDropsMetric, "receive_buffer_full", snmp.Udp.RcvbufErrors)
		addCounter(socketDropsMetric, "send_buffer_full", snmp.Udp.SndbufErrors)
		addCounter(socketDropsMetric, "no_socket", snmp.Udp.NoPorts)
	}
	if devices, err := process.NetDev(); err == nil {
		total := devices.Total()
		addCounter(deviceDropsMetric, "receive", new(float64(total.RxDropped+total.RxFIFO)))
		addCounter(deviceDropsMetric, "transmit", new(float64(total.TxDropped+total.TxFIFO)))
	}
	if processors, err := proc.NetSoftnetStat(); err == nil {
		var count float64
		for _, processor := range processors {
			count += float64(processor.Dropped)
		}
		addCounter(deviceDropsMetric, "backlog_full", &count)
	}
}
