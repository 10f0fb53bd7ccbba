package backoff

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestDelayDoublesUpToMax(t *testing.T) {
	delays := Exponential{Min: 3, Max: 20}
	var previous time.Duration
	for doublingCount, expected := range []time.Duration{3, 6, 12, 20, 20} {
		require.Equal(t, expected, delays.GetDelay(doublingCount))
		previous = delays.GetNextDelay(previous)
		require.Equal(t, expected, previous)
	}
	require.Equal(t, delays.Min, delays.GetDelay(-1))
	require.Equal(t, delays.Max, delays.GetDelay(1000))
}
