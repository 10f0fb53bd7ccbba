package writes

import (
	"strconv"
	"time"

	"connectrpc.com/connect"
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	queryv1 "fathom.example/fathom/api/fathom/query/v1"
	fathomv1 "fathom.example/fathom/api/fathom/v1"
	"fathom.example/fathom/internal/base/hoptrace"
	"fathom.example/fathom/internal/controller/apicall"
)

var outcomeLabels = map[fathomv1.Outcome]string{
	fathomv1.Outcome_OUTCOME_NOT_SAVED: "not_saved",
	fathomv1.Outcome_OUTCOME_UNKNOWN:   "unknown",
	fathomv1.Outcome_OUTCOME_REFUSED:   "refused",
}

// writeMetrics has no label that a client can choose.
type writeMetrics struct {
	failedWrites  *prometheus.CounterVec
	refusedWrites *prometheus.CounterVec
	writeDuration prometheus.Histogram
	operations    prometheus.Counter
}

func newWriteMetrics(factory promauto.Factory) *writeMetrics {
	return &writeMetrics{
		failedWrites: factory.NewCounterVec(
			prometheus.CounterOpts{Name: "failed_writes_total", Help: "Write attempts that returned an error."},
			[]string{"outcome", "code"},
		),
		refusedWrites: factory.NewCounterVec(
			prometheus.CounterOpts{Name: "refused_writes_total", Help: "Write attempts that a rate limit or an overload refused."},
			[]string{"reason"},
		),
		writeDuration: factory.NewHistogram(prometheus.HistogramOpts{
			Name:    "write_duration_seconds",
			Help:    "Time from the receipt of a successful write to its result.",
			Buckets: apicall.DurationBuckets,
		}),
		operations: factory.NewCounter(prometheus.CounterOpts{
			Name: "operations_total",
			Help: "Operations in the successful writes that this controller received.",
		}),
	}
}

func (p *Pipeline) addWriteGauges(factory promauto.Factory) {
	factory.NewGaugeFunc(prometheus.GaugeOpts{
		Name: "replica_lag_seconds",
		Help: "Lag of the slowest frontend or gateway outside the worst zone.",
	},
		func() float64 { return p.getReplicaLag().Seconds() })
	factory.NewGaugeFunc(prometheus.GaugeOpts{
		Name: "write_share", Help: "Cost per second up to which a tenant's writes are admitted; below 1 in an overload.",
	}, func() float64 { return p.Admission.GetWriteShare().Seconds() })
	factory.NewGaugeFunc(prometheus.GaugeOpts{
		Name: "replica_bytes", Help: "Estimated memory of all tenants in each frontend and gateway.",
	}, func() float64 { return float64(p.replicaSize.sizeMiB.Load() << 20) })
	for index, proposer := range p.proposers[1:] {
		factory.NewGaugeFunc(prometheus.GaugeOpts{
			Name:        "queued_writes",
			Help:        "Writes that wait to be proposed.",
			ConstLabels: prometheus.Labels{"shard": strconv.Itoa(index + 1)},
		}, func() float64 { return float64(proposer.getQueueLength()) })
	}
}

func (m *writeMetrics) observeWrite(failure *fathomv1.WriteError, operationCount int, duration time.Duration) {
	if failure != nil {
		m.failedWrites.WithLabelValues(outcomeLabels[failure.GetOutcome()],
			connect.Code(failure.GetCode()).String()).Inc()
		return
	}
	m.writeDuration.Observe(duration.Seconds())
	m.operations.Add(float64(operationCount))
}

// recordHops records the receipt and the commit of a saved write.
func (p *Pipeline) recordHops(response *fathomv1.WriteResponse, receiptTime time.Time) {
	event := hoptrace.Event{TenantID: response.TenantId, Subject: response.Version}
	event.Stage = queryv1.HopEvent_STAGE_WRITE_RECEIVED
	if p.Hops.Record(event, receiptTime) {
		event.Stage = queryv1.HopEvent_STAGE_WRITE_SAVED
		p.Hops.Record(event, time.Now())
	}
}
