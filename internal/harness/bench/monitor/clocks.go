package monitor

import (
	"context"
	"sync"
	"time"

	simv1 "fathom.example/fathom/api/fathom/sim/v1"
	"fathom.example/fathom/internal/base/notify"
	"fathom.example/fathom/internal/harness/bench/target"
)

const clockInterval = time.Second

// MeasureClock measures the offset of the simulator's clock, and also stores it in the simulator.
func MeasureClock(ctx context.Context, simulator *target.Simulator) (*simv1.ClockSample, error) {
	sample, err := simulator.SampleClock(ctx, simulator.Name)
	if err == nil {
		simulator.ClockOffset.Store(sample.Offset)
	}
	return sample, err
}

// SampleClocks repeats MeasureClock until ctx ends, and skips the simulators that do not answer.
// The calls of observe for different simulators are concurrent.
func SampleClocks(ctx context.Context, simulators []*target.Simulator, observe func(*simv1.ClockSample)) {
	var samplers sync.WaitGroup
	for _, simulator := range simulators {
		samplers.Go(func() {
			for notify.Sleep(ctx, clockInterval) == nil {
				attemptContext, cancel := context.WithTimeout(ctx, 2*clockInterval)
				if sample, err := MeasureClock(attemptContext, simulator); err == nil {
					observe(sample)
				}
				cancel()
			}
		})
	}
	samplers.Wait()
}
