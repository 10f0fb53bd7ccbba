package core

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	feedv1 "fathom.example/fathom/api/fathom/feed/v1"
	sessionv1 "fathom.example/fathom/api/fathom/session/v1"
)

const pacedHostCount = 2000

// takeMessageCount returns the number of updates since the last call.
func (c *testCluster) takeMessageCount() int {
	return len(c.takeUpdates(func(*sessionv1.Update) bool { return true }))
}

func TestMessagesToAllHostsArePaced(t *testing.T) {
	const messagesPerSlot = int(minMessageRate * minTimerResolution / time.Second)
	c := newSpreadCluster(t, pacedHostCount)
	for _, event := range []struct {
		name    string
		trigger func()
	}{
		{"version", func() { c.writeUnrelatedChange() }},
		{"gateway pool", func() { c.setMembership(&feedv1.Membership{Gateways: newServingMembers("gateway", 2)}) }},
		{"stall", func() { c.now += heartbeatInterval }},
		{"snapshot", c.frontend.HandleSnapshot},
	} {
		c.advanceTime(heartbeatInterval / 2)
		c.takeMessageCount()
		event.trigger()
		c.deliverMessages()
		totalCount := c.takeMessageCount()
		require.LessOrEqual(t, totalCount, maxBurstMessageCount, event.name)
		for range minVersionInterval / minTimerResolution {
			c.advanceTime(minTimerResolution)
			messageCount := c.takeMessageCount()
			require.LessOrEqual(t, messageCount, messagesPerSlot, event.name)
			totalCount += messageCount
		}
		require.GreaterOrEqual(t, totalCount, pacedHostCount, event.name)
	}
}

func TestSlicesBeyondRateLimitDoNotStopVersions(t *testing.T) {
	c := newSpreadCluster(t, pacedHostCount)
	overloadFor := func(duration time.Duration) {
		for end := c.now + duration; c.now < end; c.advanceTime(4 * minTimerResolution) {
			for _, host := range c.hosts[:pacedHostCount/2] {
				c.loop.sessions.markWholeSlice(host.session)
			}
		}
	}
	overloadFor(TickInterval)
	result := c.writeUnrelatedChange()
	overloadFor(200 * time.Millisecond)
	require.Equal(t, pacedHostCount, c.countCurrentHosts(result))
}
