package raftnode

import (
	"errors"
	"log/slog"
	"strconv"
	"strings"

	"github.com/prometheus/client_golang/prometheus"
	"go.etcd.io/raft/v3"
)

type metrics struct {
	syncDuration     prometheus.Histogram
	snapshotDuration prometheus.Histogram
	electionsWon     prometheus.Counter
	storageFailures  prometheus.Counter
	containedErrors  prometheus.Counter
	transit          prometheus.Gauge
}

func newMetrics(node *Node) (*metrics, error) {
	m := &metrics{
		syncDuration: prometheus.NewHistogram(prometheus.HistogramOpts{
			Name:    "fathom_raft_sync_duration_seconds",
			Help:    "Duration of a group commit to the Raft log.",
			Buckets: prometheus.ExponentialBuckets(0.000125, 2, 16),
		}),
		snapshotDuration: prometheus.NewHistogram(prometheus.HistogramOpts{
			Name:    "fathom_raft_snapshot_duration_seconds",
			Help:    "Time to encode and store one shard's snapshot.",
			Buckets: prometheus.ExponentialBuckets(0.004, 4, 8),
		}),
		electionsWon: prometheus.NewCounter(prometheus.CounterOpts{
			Name: "fathom_raft_elections_won_total", Help: "Times that this node became the leader of a shard.",
		}),
		storageFailures: prometheus.NewCounter(prometheus.CounterOpts{
			Name: "fathom_raft_storage_failures_total", Help: "Failures after which this node reopened its storage.",
		}),
		containedErrors: prometheus.NewCounter(prometheus.CounterOpts{
			Name: "fathom_contained_errors_total", Help: "Internal errors that were limited to one shard or one call.",
		}),
		transit: prometheus.NewGauge(prometheus.GaugeOpts{
			Name: "fathom_raft_transit_seconds", Help: "Recent median round trip to the other controllers, without the waits in their queues.",
		}),
	}
	if node.config.Registerer == nil {
		return m, nil
	}
	collectors := []prometheus.Collector{m.syncDuration, m.snapshotDuration, m.electionsWon, m.storageFailures, m.containedErrors, stopCollector{node}}
	if meter := node.config.LoadMeter; meter != nil {
		collectors = append(collectors, m.transit, prometheus.NewGaugeFunc(prometheus.GaugeOpts{
			Name: "fathom_raft_stall_seconds", Help: "Recent mean time for which work waited until this process ran it.",
		}, func() float64 { return meter.GetLoad().Stall.Seconds() }))
	}
	for shardIndex, r := range node.replicas {
		collectors = append(collectors, r.newGauges(shardIndex)...)
	}
	var err error
	for _, collector := range collectors {
		err = errors.Join(err, node.config.Registerer.Register(collector))
	}
	return m, err
}

func (r *replica) newGauges(shardIndex int) []prometheus.Collector {
	newGauge := func(name, help string, getValue func() uint64) prometheus.Collector {
		options := prometheus.GaugeOpts{
			Name:        name,
			Help:        help,
			ConstLabels: prometheus.Labels{"shard": strconv.Itoa(shardIndex)},
		}
		return prometheus.NewGaugeFunc(options, func() float64 { return float64(getValue()) })
	}
	flagValues := map[bool]uint64{true: 1}
	return []prometheus.Collector{
		newGauge(
			"fathom_raft_serving",
			"1 if the replica is serving.",
			func() uint64 { return flagValues[r.getStatus().IsServing] },
		),
		newGauge(
			"fathom_raft_leader",
			"1 if the replica is the leader.",
			func() uint64 { return flagValues[r.getStatus().IsLeader] },
		),
		newGauge("fathom_raft_term", "The replica's term.", func() uint64 { return r.getStatus().Term }),
		newGauge(
			"fathom_raft_commit_index",
			"The last index known to be committed.",
			func() uint64 { return r.getStatus().CommitIndex },
		),
		newGauge(
			"fathom_raft_applied_index",
			"The last applied index.",
			func() uint64 { return r.getStatus().Applied.Index },
		),
		newGauge(
			"fathom_raft_pending_proposals",
			"Unfinished local proposals.",
			func() uint64 { return uint64(r.pendingProposalCount.Load()) },
		),
	}
}

var stoppedIndexDescription = prometheus.NewDesc("fathom_raft_stopped_index",
	"The log index at which an internal error has stopped the replica, or 0.", []string{"shard", "stage", "tenant"}, nil)

// stopCollector has a series for each replica of node. Its stage and tenant are empty unless the replica is stopped.
type stopCollector struct{ node *Node }

// Describe implements prometheus.Collector.
func (c stopCollector) Describe(descriptions chan<- *prometheus.Desc) {
	descriptions <- stoppedIndexDescription
}

// Collect implements prometheus.Collector.
func (c stopCollector) Collect(series chan<- prometheus.Metric) {
	selfID := findMemberByName(c.node.cluster.Load().Membership, c.node.name).GetId()
	failures := c.node.view.Load().members[selfID].failures
	for shardIndex := range c.node.replicas {
		var logIndex uint64
		var stage, tenant string
		for _, failure := range failures {
			if failure.IsStopped && int(failure.ShardIndex) == shardIndex {
				logIndex, stage, tenant = failure.LogIndex, failure.Stage, strings.ToValidUTF8(failure.Tenant, "?")
			}
		}
		series <- prometheus.MustNewConstMetric(stoppedIndexDescription, prometheus.GaugeValue, float64(logIndex), strconv.Itoa(shardIndex), stage, tenant)
	}
}

// newRaftLogger logs the library's messages at debug level.
func newRaftLogger(logger *slog.Logger) raft.Logger {
	return &raft.DefaultLogger{Logger: slog.NewLogLogger(logger.Handler(), slog.LevelDebug)}
}
