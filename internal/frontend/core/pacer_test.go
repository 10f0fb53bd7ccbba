package core

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	feedv1 "fathom.example/fathom/api/fathom/feed/v1"
	sessionv1 "fathom.example/fathom/api/fathom/session/v1"
)

const (
	pacedHostCount = 2000
	pacedSlot      = 2 * time.Millisecond
)

// takeMessageCount returns the number of updates since the last call.
func (c *testCluster) takeMessageCount() int {
	return len(c.takeUpdates(func(*sessionv1.Update) bool { return true }))
}

func TestMessagesToAllHostsArePaced(t *testing.T) {
	const messagesPerSlot = int(pacedSlot / pacerPeriod)
	c := newSpreadCluster(t, pacedHostCount)
	for _, event := range []struct {
		name    string
		trigger func()
	}{
		{"version", func() { c.writeUnrelatedChange() }},
		{"gateway pool", func() { c.setMembership(&feedv1.Membership{Gateways: newServingMembers("gateway", 2)}) }},
		{"stall", func() { c.now += heartbeatInterval }},
		{"snapshot", func() { c.frontend.HandleSnapshot([]int{0}) }},
	} {
		c.advanceTime(heartbeatInterval * 2 / 3)
		c.takeMessageCount()
		event.trigger()
		c.deliverMessages()
		totalCount := c.takeMessageCount()
		require.LessOrEqual(t, totalCount, int(pacerBurst/pacerPeriod)+1, event.name)
		for slot := range int(170 * time.Millisecond / pacedSlot) {
			c.advanceTime(pacedSlot)
			messageCount := c.takeMessageCount()
			if event.name != "version" { // Versions travel in the ticks of whole groups.
				require.LessOrEqual(t, messageCount, messagesPerSlot, event.name)
			}
			totalCount += messageCount
			require.LessOrEqual(t, totalCount, int(pacerBurst/pacerPeriod)+1+(slot+1)*messagesPerSlot, event.name)
		}
		require.GreaterOrEqual(t, totalCount, pacedHostCount, event.name)
	}
}

func TestSlicesBeyondRateLimitDoNotStopVersions(t *testing.T) {
	c := newTickedCluster(t, pacedHostCount)
	overloadFor := func(duration time.Duration) {
		for end := c.now + duration; c.now < end; c.advanceTime(4 * pacedSlot) {
			for _, host := range c.hosts[:pacedHostCount/2] {
				c.loop.sessions.markWholeSlice(host.session)
			}
		}
	}
	overloadFor(TimerInterval)
	result := c.writeUnrelatedChange()
	overloadFor(430 * time.Millisecond) // One tick interval, and one TimerInterval.
	require.Equal(t, pacedHostCount, c.countCurrentHosts(result))
}
