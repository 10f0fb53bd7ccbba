package server

import (
	"path"
	"strconv"
	"time"

	"connectrpc.com/connect"
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	fathomv1 "fathom.example/fathom/api/fathom/v1"
)

const metricPrefix = "fathom_controller_"

var outcomeLabels = map[fathomv1.Outcome]string{
	fathomv1.Outcome_OUTCOME_NOT_SAVED: "not_saved",
	fathomv1.Outcome_OUTCOME_UNKNOWN:   "unknown",
	fathomv1.Outcome_OUTCOME_REFUSED:   "refused",
}

// metrics has no label that a client can choose.
type metrics struct {
	factory                            promauto.Factory
	calls, rejectedCalls, failedWrites *prometheus.CounterVec
	callDuration                       *prometheus.HistogramVec
	writeDuration                      prometheus.Histogram
	operations                         prometheus.Counter
}

func newMetrics(registerer prometheus.Registerer, s *Shards) *metrics {
	factory := promauto.With(prometheus.WrapRegistererWithPrefix(metricPrefix, registerer))
	buckets := prometheus.ExponentialBuckets(0.00025, 2, 16)
	addGauge := func(name, help string, labels prometheus.Labels, getValue func() int) {
		factory.NewGaugeFunc(
			prometheus.GaugeOpts{Name: name, Help: help, ConstLabels: labels},
			func() float64 { return float64(getValue()) },
		)
	}
	addGauge("hosts", "Enrolled hosts.", nil, s.countHosts)
	addGauge("fenced_hosts", "Enrolled hosts that are fenced.", nil, s.countFencedHosts)
	factory.NewGaugeFunc(
		prometheus.GaugeOpts{Name: "staleness_seconds", Help: "Time since every shard was known to be current."},
		func() float64 { return s.GetClusterStaleness().Seconds() },
	)
	for _, tenants := range s.tenantShards[1:] {
		labels := prometheus.Labels{"shard": strconv.Itoa(tenants.index)}
		addGauge("tenants", "Tenants in the shard.", labels, func() int {
			tenantCount, _ := tenants.countResources()
			return tenantCount
		})
		addGauge("ports", "Ports in the shard.", labels, func() int {
			_, portCount := tenants.countResources()
			return portCount
		})
		addGauge("request_log_bytes", "Size of the results retained for retries.", labels, tenants.GetRequestLogSize)
	}
	return &metrics{
		factory: factory,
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
		failedWrites: factory.NewCounterVec(
			prometheus.CounterOpts{Name: "failed_writes_total", Help: "Write attempts that returned an error."},
			[]string{"outcome", "code"},
		),
		callDuration: factory.NewHistogramVec(
			prometheus.HistogramOpts{
				Name:    "call_duration_seconds",
				Help:    "Duration of unary API calls.",
				Buckets: buckets,
			},
			[]string{"method"},
		),
		writeDuration: factory.NewHistogram(prometheus.HistogramOpts{
			Name:    "write_duration_seconds",
			Help:    "Time from the receipt of a successful write to its result.",
			Buckets: buckets,
		}),
		operations: factory.NewCounter(prometheus.CounterOpts{
			Name: "operations_total",
			Help: "Operations in the successful writes that this controller received.",
		}),
	}
}

func (m *metrics) addWriteGauges(writes *writePipeline) {
	m.factory.NewGaugeFunc(prometheus.GaugeOpts{
		Name: "replica_lag_seconds",
		Help: "Lag of the slowest frontend or gateway outside the worst zone.",
	},
		func() float64 { return writes.getReplicaLag().Seconds() })
	m.factory.NewGaugeFunc(prometheus.GaugeOpts{
		Name: "write_share", Help: "Cost per second up to which a tenant's writes are admitted; below 1 in an overload.",
	}, func() float64 { return writes.admission.GetWriteShare().Seconds() })
	m.factory.NewGaugeFunc(prometheus.GaugeOpts{
		Name: "replica_bytes", Help: "Estimated memory of all tenants in each frontend and gateway.",
	}, func() float64 { return float64(writes.replicaSize.sizeMiB.Load() << 20) })
	for index, proposer := range writes.proposers[1:] {
		m.factory.NewGaugeFunc(prometheus.GaugeOpts{
			Name:        "queued_writes",
			Help:        "Writes that wait to be proposed.",
			ConstLabels: prometheus.Labels{"shard": strconv.Itoa(index + 1)},
		}, func() float64 { return float64(proposer.getQueueLength()) })
	}
}

func (m *metrics) observeCall(procedure string, err error, duration time.Duration) {
	method := path.Base(procedure)
	code := "ok"
	if err != nil {
		code = connect.CodeOf(err).String()
	}
	m.calls.WithLabelValues(method, code).Inc()
	m.callDuration.WithLabelValues(method).Observe(duration.Seconds())
}

func (m *metrics) observeWrite(failure *fathomv1.WriteError, operationCount int, duration time.Duration) {
	if failure != nil {
		m.failedWrites.WithLabelValues(outcomeLabels[failure.GetOutcome()],
			connect.Code(failure.GetCode()).String()).Inc()
		return
	}
	m.writeDuration.Observe(duration.Seconds())
	m.operations.Add(float64(operationCount))
}
