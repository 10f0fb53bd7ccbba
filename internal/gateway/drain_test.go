package gateway

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestStallDoesNotCountAsTheIdleTimeOfADrain(t *testing.T) {
	now := time.Unix(1000, 0)
	timer := startDrainTimer(now, DefaultDrainTimeout)
	now = now.Add(2 * drainIdleTime)
	require.False(t, timer.addSample(now, false), "the workers have not read their sockets yet")

	require.False(t, timer.addSample(now, true))
	for range drainIdleTime/statusInterval - 1 {
		now = now.Add(statusInterval)
		require.False(t, timer.addSample(now, false))
	}
	require.True(t, timer.addSample(now.Add(statusInterval), false))
}

func TestDrainEndsAtItsTimeoutDespitePackets(t *testing.T) {
	now := time.Unix(1000, 0)
	timer := startDrainTimer(now, DefaultDrainTimeout)
	require.False(t, timer.addSample(now.Add(DefaultDrainTimeout), true))
	require.True(t, timer.addSample(now.Add(DefaultDrainTimeout+statusInterval), true))
}
