package server

import (
	"path"
	"strconv"
	"time"

	"connectrpc.com/connect"
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"fathom.example/fathom/internal/controller/apicall"
	"fathom.example/fathom/internal/controller/shards"
)

const metricPrefix = "fathom_controller_"

// callMetrics has no label that a client can choose.
type callMetrics struct {
	calls, rejectedCalls *prometheus.CounterVec
	callDuration         *prometheus.HistogramVec
}

func newCallMetrics(registerer prometheus.Registerer, s *shards.Set) *callMetrics {
	factory := promauto.With(registerer)
	addGauge := func(name, help string, labels prometheus.Labels, getValue func() int) {
		factory.NewGaugeFunc(
			prometheus.GaugeOpts{Name: name, Help: help, ConstLabels: labels},
			func() float64 { return float64(getValue()) },
		)
	}
	addGauge("hosts", "Enrolled hosts.", nil, s.System.CountHosts)
	addGauge("fenced_hosts", "Enrolled hosts that are fenced.", nil, s.System.CountFencedHosts)
	addGauge("unconfirmed_fences", "Fenced hosts that may still forward packets.", nil, s.System.CountUnconfirmedFences)
	factory.NewGaugeFunc(
		prometheus.GaugeOpts{Name: "staleness_seconds", Help: "Time since every shard was known to be current."},
		func() float64 { return s.GetClusterStaleness().Seconds() },
	)
	for _, tenants := range s.Tenants[1:] {
		labels := prometheus.Labels{"shard": strconv.Itoa(tenants.Index)}
		addGauge("tenants", "Tenants in the shard.", labels, func() int {
			tenantCount, _ := tenants.CountResources()
			return tenantCount
		})
		addGauge("ports", "Ports in the shard.", labels, func() int {
			_, portCount := tenants.CountResources()
			return portCount
		})
		addGauge("request_log_bytes", "Size of the results retained for retries.", labels, tenants.GetRequestLogSize)
	}
	return &callMetrics{
		calls: factory.NewCounterVec(
			prometheus.CounterOpts{Name: "calls_total", Help: "Unary API calls."}, []string{"method", "code"},
		),
		rejectedCalls: factory.NewCounterVec(
			prometheus.CounterOpts{
				Name: "rejected_calls_total",
				Help: "API calls rejected before their request was read.",
			},
			[]string{"code"},
		),
		callDuration: factory.NewHistogramVec(
			prometheus.HistogramOpts{
				Name:    "call_duration_seconds",
				Help:    "Duration of unary API calls.",
				Buckets: apicall.DurationBuckets,
			},
			[]string{"method"},
		),
	}
}

func (m *callMetrics) observeCall(procedure string, err error, duration time.Duration) {
	method := path.Base(procedure)
	code := "ok"
	if err != nil {
		code = connect.CodeOf(err).String()
	}
	m.calls.WithLabelValues(method, code).Inc()
	m.callDuration.WithLabelValues(method).Observe(duration.Seconds())
}
