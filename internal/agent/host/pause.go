package host

import (
	"context"
	"sync/atomic"
	"time"

	"fathom.example/fathom/internal/agent/core"
	"fathom.example/fathom/internal/base/notify"
)

const (
	pauseCheckInterval = 100 * time.Millisecond
	// minPauseDuration is the time without a check that shows that the process did not run.
	minPauseDuration = 3 * pauseCheckInterval
)

// pauseDetector knows when the process last resumed, and so had not read its guests' packets. It is safe for concurrent use.
type pauseDetector struct {
	checkedAt, resumedAt atomic.Int64
}

func (d *pauseDetector) runChecks(ctx context.Context, getTime func() core.Time) {
	for err := ctx.Err(); err == nil; err = notify.Sleep(ctx, pauseCheckInterval) {
		d.recordCheck(getTime())
	}
}

func (d *pauseDetector) recordCheck(now core.Time) {
	d.resumedAt.Store(int64(d.getResumeTime(now)))
	d.checkedAt.Store(int64(now))
}

// getResumeTime returns the end of the last pause, also before the first check that follows it.
func (d *pauseDetector) getResumeTime(now core.Time) core.Time {
	if now-core.Time(d.checkedAt.Load()) >= minPauseDuration {
		return now
	}
	return core.Time(d.resumedAt.Load())
}
