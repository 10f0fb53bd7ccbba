package core

import (
	"time"

	"fathom.example/fathom/internal/model"
)

// maxPositionSampleCount bounds the samples of a loop that makes no progress.
const maxPositionSampleCount = int(time.Minute / TimerInterval)

// Progress says how far the slowest loop is behind the replica.
type Progress struct {
	// The loop has sent the ports of all changes up to Positions, except to hosts that do not acknowledge updates and for
	// tenants beyond their budgets.
	Positions model.Positions
	// Delay is the time since the replica was at Positions.
	Delay time.Duration
}

type positionSample struct {
	sampledAt time.Duration
	positions model.Positions
}

// MeasureProgress is called after each RunTimers.
func (f *Frontend) MeasureProgress() Progress {
	if len(f.positionSamples) == maxPositionSampleCount {
		f.positionSamples = f.positionSamples[:maxPositionSampleCount-1]
	}
	f.positionSamples = append(f.positionSamples, positionSample{f.now, f.state.Positions.Clone()})
	queuedAt := never
	for _, loop := range f.loops {
		queuedAt = min(queuedAt, loop.scheduler.findOldestTaskTime(classPorts))
	}
	for len(f.positionSamples) > 1 && f.positionSamples[1].sampledAt <= queuedAt {
		f.positionSamples = f.positionSamples[1:]
	}
	served := f.positionSamples[0]
	return Progress{Positions: served.positions, Delay: f.now - served.sampledAt}
}
