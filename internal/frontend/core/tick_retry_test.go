package core

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// A host probes after 2.5 intervals without a tick, and then waits for about one more.
func TestHostWhoseReceiptsAreLostGetsNoTickUntilItHasNoticed(t *testing.T) {
	for phase := range tickRetryPeriod {
		c := newTickedCluster(t, 1)
		host, interval := c.hosts[0], c.loop.groups.interval
		c.advanceTime(time.Duration(phase) * interval)
		host.losesReceipts = true
		c.advanceTime(maxMissedTickCount * interval)
		tickCount := host.tickCount
		c.advanceTime(4 * interval)
		require.Equal(t, tickCount, host.tickCount, "phase %d", phase)
		c.advanceTime((tickRetryPeriod + 1) * interval)
		require.Greater(t, host.tickCount, tickCount, "phase %d", phase)
	}
}
