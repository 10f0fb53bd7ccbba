package core

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	fathomv1 "fathom.example/fathom/api/fathom/v1"
)

// queuePort creates a port of testTenant without polling the loop.
func (c *testCluster) queuePort() {
	creation := &fathomv1.CreatePort{Name: fmt.Sprint("queued-", c.frontend.changeCount), Host: formatHostName(0)}
	_, err := c.tryWrite(testTenant, newCreatePort(creation))
	require.NoError(c.t, err)
}

// measureNextProgress runs the next timers without polling the loop.
func (c *testCluster) measureNextProgress() Progress {
	c.now += TimerInterval
	c.frontend.RunTimers(c.now, 0)
	return c.frontend.MeasureProgress()
}

func TestProgressStopsAtTheOldestUnsentPort(t *testing.T) {
	c := newSpreadCluster(t, 2)
	expected := c.measureNextProgress()
	require.Equal(t, Progress{Positions: c.state.Positions}, expected)
	for range 10 {
		c.queuePort()
		expected.Delay += TimerInterval
		require.Equal(t, expected, c.measureNextProgress())
	}
	c.deliverMessages()
	require.Equal(t, Progress{Positions: c.state.Positions}, c.measureNextProgress())
}

func TestLoopWithAQueuedPortAtEverySampleHasNoGrowingDelay(t *testing.T) {
	c := newSpreadCluster(t, 2)
	c.measureNextProgress()
	for range 40 {
		c.queuePort()
		require.Equal(t, TimerInterval, c.measureNextProgress().Delay)
		c.deliverMessages()
	}
}

func TestExhaustedBudgetsAndQueuedVersionsAreNoDelay(t *testing.T) {
	c := newSpreadCluster(t, 2)
	tenantID := c.createPort("first", 0, "10.0.200.1").GetTenantId()
	c.loop.scheduler.queues[tenantID].budget.charge(c.now, time.Minute)
	c.queuePort()
	c.loop.scheduler.enqueueJob(immediateQueueID, classVersions, func() {})
	for range 10 {
		require.Equal(t, Progress{Positions: c.state.Positions}, c.measureNextProgress())
	}
	require.True(t, c.hosts[0].session.hasPortChange)
}
