package writes

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestBatchIntervalExceedsItsUsualBoundOnlyForSlowCommitsAtAHighRate(t *testing.T) {
	var pacer batchPacer
	now := time.Unix(0, 0)
	for _, phase := range []struct {
		writesPerSecond                  float64
		commitDuration, expectedInterval time.Duration
	}{
		{5_000, 2 * time.Millisecond, 2 * time.Millisecond},
		{30_000, 50 * time.Millisecond, 5 * time.Millisecond},
		{60_000, 50 * time.Millisecond, 7500 * time.Microsecond},
		{80_000, 3 * time.Millisecond, 3 * time.Millisecond},
		{300_000, 50 * time.Millisecond, 10 * time.Millisecond},
		{5_000, 50 * time.Millisecond, 5 * time.Millisecond},
	} {
		var interval time.Duration
		for range 1000 {
			pacer.recordCommit(phase.commitDuration)
			interval = pacer.recordBatch(int(phase.writesPerSecond*interval.Seconds()), now).Sub(now)
			now = now.Add(interval)
		}
		require.InEpsilon(t, phase.expectedInterval, interval, 0.03, "%+v", phase)
	}
}
