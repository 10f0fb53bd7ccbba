// Package monitor observes a cluster during a run: the simulators' status and clocks, and the
// resource use of each role.
package monitor

import (
	"context"
	"time"

	simv1 "fathom.example/fathom/api/fathom/sim/v1"
	"fathom.example/fathom/internal/base/notify"
	"fathom.example/fathom/internal/harness/bench/record"
	"fathom.example/fathom/internal/harness/bench/target"
	"fathom.example/fathom/internal/harness/history"
)

// SampleFleet sums the simulators' status every interval until ctx ends.
// It passes each sample to observe, and returns all.
func SampleFleet(
	ctx context.Context, cluster *target.Target, interval time.Duration, observe func(record.FleetSample),
) (samples []record.FleetSample) {
	previous := cluster.GetStatuses(ctx)
	for notify.Sleep(ctx, interval) == nil {
		sample := record.FleetSample{Time: history.Now()}
		for index, status := range cluster.GetStatuses(ctx) {
			if status == nil {
				continue
			}
			sample.ConnectedHostCount += int(status.ConnectedHostCount)
			sample.FlowCount += int(status.FlowCount)
			sample.DirectRuleCount += int(status.DirectRuleCount)
			sample.MaxDirectRulesPerHost = max(sample.MaxDirectRulesPerHost, int(status.MaxDirectRulesPerHost))
			addPacketCounts(&sample, status, previous[index])
			previous[index] = status
		}
		if ctx.Err() == nil {
			observe(sample)
			samples = append(samples, sample)
		}
	}
	return samples
}

// addPacketCounts adds the packets of one simulator between two of its statuses to sample.
func addPacketCounts(sample *record.FleetSample, status, previous *simv1.GetStatusResponse) {
	// The totals of a restarted simulator start again at 0.
	sentCount := max(0, int64(status.SentPacketCount-previous.GetSentPacketCount()))
	lateCount := max(0, int64(status.LatePacketCount-previous.GetLatePacketCount()))
	skippedCount := max(0, int64(status.SkippedPacketCount-previous.GetSkippedPacketCount()))
	// A late packet of a VM that no longer exists is counted as late, but not as sent.
	sample.SentPacketCount += max(sentCount, lateCount) + skippedCount
	sample.LatePacketCount += lateCount + skippedCount
}
