package processors

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestLoadFollowsOnlyALastingCondition(t *testing.T) {
	var meter LoadMeter
	require.Zero(t, meter.GetLoad())
	usual := Load{Stall: time.Millisecond, Utilization: 0.1, StolenShare: 0.01}
	unusual := Load{Stall: 40 * time.Millisecond, Utilization: 0.9, StolenShare: 0.3}
	for range stallIntervalCount {
		meter.addInterval(usual)
	}
	partial := Load{Stall: usual.Stall, Utilization: unusual.Utilization, StolenShare: usual.StolenShare}
	for _, expected := range []Load{usual, partial, partial, unusual} {
		meter.addInterval(unusual)
		require.Equal(t, expected, meter.GetLoad())
	}
}
