package checker

import (
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"
)

func TestTimelineSearchEqualsLinearSearch(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		var timeline reportTimeline
		var expectedBefore, expectedFirst report
		time := rapid.Int64Range(0, 20_000).Draw(t, "time")
		version := rapid.Uint64Range(1, 200).Draw(t, "version")
		next := report{1, 1}
		for range rapid.IntRange(0, 4*reportsPerBlock).Draw(t, "count") {
			next.time += rapid.Int64Range(0, 500).Draw(t, "timeDelta")
			next.version += rapid.Uint64Range(0, 3).Draw(t, "versionDelta")
			timeline.addReport(next)
			if next.time < time {
				expectedBefore = next
			}
			if next.version >= version && expectedFirst.version == 0 {
				expectedFirst = next
			}
		}
		require.Equal(t, expectedBefore, timeline.findLastBefore(time))
		require.Equal(t, expectedFirst, timeline.findFirstOf(version))
	})
}
