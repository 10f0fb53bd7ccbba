package processors

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestLoadFollowsOnlyALastingCondition(t *testing.T) {
	var meter LoadMeter
	require.Zero(t, meter.GetLoad())
	usual, unusual := Load{time.Millisecond, 0.1}, Load{40 * time.Millisecond, 0.9}
	for range stallIntervalCount {
		meter.addInterval(usual)
	}
	for _, expected := range []Load{usual, {usual.Stall, unusual.Utilization}, {usual.Stall, unusual.Utilization}, unusual} {
		meter.addInterval(unusual)
		require.Equal(t, expected, meter.GetLoad())
	}
}
