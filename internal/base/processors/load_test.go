package processors

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestLoadFollowsOnlyALastingCondition(t *testing.T) {
	var meter LoadMeter
	require.Zero(t, meter.GetLoad())
	usual, unusual := Load{time.Millisecond, 0.1, 0.01}, Load{40 * time.Millisecond, 0.9, 0.3}
	for range stallIntervalCount {
		meter.addInterval(usual)
	}
	partial := Load{usual.Stall, unusual.Utilization, usual.StolenShare}
	for _, expected := range []Load{usual, partial, partial, unusual} {
		meter.addInterval(unusual)
		require.Equal(t, expected, meter.GetLoad())
	}
}
