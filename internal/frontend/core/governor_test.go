package core

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// measureMessageRate changes testTenant at every tick under pressure, and returns the messages per second.
func (c *testCluster) measureMessageRate(pressure Pressure, duration time.Duration) float64 {
	c.takeMessageCount()
	for end := c.now + duration; c.now < end; c.advanceTime(TickInterval) {
		c.frontend.ObservePressure(c.now, pressure)
		c.writeUnrelatedChange()
	}
	return float64(c.takeMessageCount()) / duration.Seconds()
}

func TestStarvedFrontendSendsLessAndRecovers(t *testing.T) {
	c := newSpreadCluster(t, minGovernedMessageRate+1)
	normalRate := c.measureMessageRate(Pressure{}, time.Second)
	starvation := Pressure{FeedLag: time.Second}
	c.measureMessageRate(starvation, time.Second)
	require.Less(t, c.measureMessageRate(starvation, 2*time.Second), normalRate/4)

	c.advanceTime(time.Second)
	c.takeMessageCount()
	c.advanceTime(slowHeartbeatInterval / 2)
	require.Zero(t, c.takeMessageCount())

	for end := c.now + 10*time.Second; c.now < end; c.advanceTime(TickInterval) {
		c.frontend.ObservePressure(c.now, Pressure{})
	}
	require.InEpsilon(t, normalRate, c.measureMessageRate(Pressure{}, time.Second), 0.2)
}

func TestHostLearnsLongerSilenceTimeoutBeforeHeartbeatsSlow(t *testing.T) {
	c := newTestCluster(t, 1)
	host := c.hosts[0]
	host.updates = nil
	c.frontend.governor.heartbeatInterval = slowHeartbeatInterval
	c.advanceTime(slowHeartbeatInterval)
	require.Len(t, host.updates, 1)
	require.Greater(t, int64(host.updates[0].Settings.GetSilenceTimeoutMs()), slowHeartbeatInterval.Milliseconds())
}
