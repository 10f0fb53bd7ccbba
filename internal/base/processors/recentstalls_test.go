package processors

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestOnlyRepeatedStallsWithoutOwnLoadAreConclusive(t *testing.T) {
	for _, test := range []struct {
		name                     string
		stallCount               int
		period                   time.Duration
		utilization              float64
		isReported, isConclusive bool
	}{
		{"one pause", 1, 100 * time.Millisecond, 0, false, false},
		{"a few stalls", 3, 100 * time.Millisecond, 0, true, false},
		{"rare stalls", 20, 200 * time.Millisecond, 0, true, false},
		{"own load", 4, 100 * time.Millisecond, 0.9, true, false},
		{"repeated stalls", 4, 100 * time.Millisecond, 0.1, true, true},
	} {
		var recent recentStalls
		var cpuTime time.Duration
		readCPUTime := func() time.Duration { return cpuTime }
		now := time.Now()
		for range test.stallCount {
			now = now.Add(test.period)
			cpuTime += time.Duration(test.utilization * float64(MaxCount) * float64(test.period))
			recent.addProbe(now, maxProbeLateness, readCPUTime)
		}
		stall, isConclusive := recent.summarize()
		require.Equal(t, test.isReported, stall > 0, test.name)
		require.Equal(t, test.isConclusive, isConclusive, test.name)
		require.True(t, recent.addProbe(now.Add(loadInterval), 0, readCPUTime))
		require.Empty(t, recent, test.name)
	}
}
