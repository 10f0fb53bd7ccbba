// Package monitor observes a cluster during a run: the simulators' status and clocks, and the
// resource use of each role.
package monitor

import (
	"context"
	"sync"
	"time"

	simv1 "fathom.example/fathom/api/fathom/sim/v1"
	"fathom.example/fathom/internal/base/notify"
	"fathom.example/fathom/internal/harness/bench/record"
	"fathom.example/fathom/internal/harness/bench/target"
	"fathom.example/fathom/internal/harness/history"
)

const clockInterval = time.Second

// SampleFleet sums the simulators' status every interval until ctx ends. It passes each sample to observe, and returns all.
func SampleFleet(ctx context.Context, cluster *target.Target, interval time.Duration, observe func(record.FleetSample)) (samples []record.FleetSample) {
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

// MeasureClock records the offset of the simulator's clock in writer, and in the simulator.
func MeasureClock(ctx context.Context, simulator *target.Simulator, writer *history.Writer) error {
	sample, err := simulator.SampleClock(ctx, simulator.Name)
	if err != nil {
		return err
	}
	simulator.ClockOffset.Store(sample.Offset)
	writer.AddClockSample(sample)
	return nil
}

// SampleClocks repeats MeasureClock for all simulators until ctx ends. It skips those that do not answer.
func SampleClocks(ctx context.Context, cluster *target.Target, writer *history.Writer) {
	var samplers sync.WaitGroup
	for _, simulator := range cluster.Simulators {
		samplers.Go(func() {
			for notify.Sleep(ctx, clockInterval) == nil {
				attemptContext, cancel := context.WithTimeout(ctx, 2*clockInterval)
				_ = MeasureClock(attemptContext, simulator, writer)
				cancel()
			}
		})
	}
	samplers.Wait()
}
