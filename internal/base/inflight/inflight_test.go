package inflight

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestBacklogFollowsTheSpeedOfTheStage(t *testing.T) {
	const minSize, maxSize = 10, 5000
	for workPerMillisecond, expectedBacklog := range map[int64]int64{0: minSize, 1: minSize + 100, 10: minSize + 1000, 100: maxSize} {
		window := NewWindow(minSize, maxSize, 100*time.Millisecond)
		var backlog int64
		for step := range int64(1000) {
			now := time.UnixMilli(step)
			finishedWork := min(backlog, workPerMillisecond)
			window.FinishWork(finishedWork, now)
			for backlog -= finishedWork; window.HasRoom(now); backlog++ {
				window.StartWork(1)
			}
		}
		require.InEpsilon(t, expectedBacklog, backlog, 0.02, "%d per ms", workPerMillisecond)
	}
}
