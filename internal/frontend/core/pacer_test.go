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
	const messagesPerSlot = int(minMessageRate * TimerResolution / time.Second)
	c := newSpreadCluster(t, pacedHostCount)
	for _, event := range []struct {
		name         string
		maxBurstSize int
		trigger      func()
	}{
		{"version", maxWakeUpCount, func() { c.writeUnrelatedChange() }},
		{"gateway pool", maxWakeUpCount, func() { c.setMembership(&feedv1.Membership{Gateways: newServingMembers("gateway", 2)}) }},
		{"stall", timedBurstSize, func() { c.now += heartbeatInterval }},
		{"snapshot", urgentBurstSize, c.frontend.HandleSnapshot},
	} {
		c.advanceTime(heartbeatInterval / 2)
		c.takeMessageCount()
		event.trigger()
		c.deliverMessages()
		totalCount := c.takeMessageCount()
		require.LessOrEqual(t, totalCount, event.maxBurstSize, event.name)
		for range c.frontend.config.VersionInterval / TimerResolution {
			c.advanceTime(TimerResolution)
			messageCount := c.takeMessageCount()
			require.LessOrEqual(t, messageCount, messagesPerSlot, event.name)
			totalCount += messageCount
		}
		require.GreaterOrEqual(t, totalCount, pacedHostCount, event.name)
	}
}

func TestStallDoesNotGroupLaterMessages(t *testing.T) {
	c := newSpreadCluster(t, pacedHostCount)
	interval := c.frontend.config.VersionInterval
	slotCount := int(interval / TimerResolution)
	c.writeUnrelatedChange()
	c.now += interval
	for slot := range 4 * slotCount {
		c.writeUnrelatedChange()
		c.advanceTime(TimerResolution)
		if messageCount := c.takeMessageCount(); slot >= slotCount {
			require.Less(t, messageCount, 2*pacedHostCount/slotCount)
		}
	}
}

func TestSliceChangesBeyondRateLimitDelayVersionsButNotPastSilenceTimeout(t *testing.T) {
	const busyHostCount = pacedHostCount / 2
	c := newSpreadCluster(t, pacedHostCount)
	overloadFor := func(duration time.Duration) {
		for end := c.now + duration; c.now < end; c.advanceTime(4 * TimerResolution) {
			for _, host := range c.hosts[:busyHostCount] {
				c.frontend.markWholeSlice(host.session)
			}
		}
	}
	overloadFor(TickInterval)
	result := c.writeUnrelatedChange()
	countCurrentHosts := func() (count int) {
		for _, host := range c.hosts[busyHostCount:] {
			if host.appliedVersions[result.TenantID] == result.Version {
				count++
			}
		}
		return count
	}
	overloadFor(c.frontend.config.VersionInterval)
	require.Zero(t, countCurrentHosts())
	overloadFor(maxTimedDelay + TickInterval)
	require.Equal(t, pacedHostCount-busyHostCount, countCurrentHosts())
}
