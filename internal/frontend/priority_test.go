package frontend

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestHostsPauseOnlyForLargeBacklogAndResumeDespiteIt(t *testing.T) {
	for backlogSize, expectedPause := range map[int]bool{maxFeedBacklogSize: false, maxFeedBacklogSize + 1: true} {
		var priority feedPriority
		var hasPaused bool
		priority.yieldToFeed(func() int {
			if priority.pause.TryRLock() {
				priority.pause.RUnlock()
			} else {
				hasPaused = true
			}
			return backlogSize
		})
		require.Equal(t, expectedPause, hasPaused)
		priority.waitForFeed()
	}
}
