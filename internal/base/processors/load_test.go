package processors

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestLoadFollowsOnlyALastingCondition(t *testing.T) {
	var meter LoadMeter
	require.Zero(t, meter.GetLoad())
	usual, unusual := Load{Stall: time.Millisecond, Utilization: 0.1}, Load{Stall: 40 * time.Millisecond, Utilization: 0.9}
	for range stallIntervalCount {
		meter.addInterval(usual)
	}
	for _, expected := range []Load{usual, {Stall: usual.Stall, Utilization: unusual.Utilization}, {Stall: usual.Stall, Utilization: unusual.Utilization}, unusual} {
		meter.addInterval(unusual)
		require.Equal(t, expected, meter.GetLoad())
	}
}
