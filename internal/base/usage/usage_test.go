package usage

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/require"
)

func TestRatesFollowRecentCharges(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var meter Meter
		for range 35 {
			meter.Charge(1, time.Second/4, 1000)
			meter.Charge(2, time.Second/2, 10)
			time.Sleep(time.Second)
		}
		require.Equal(t, []Rate{{2, 0.5, 10}, {1, 0.25, 1000}}, meter.ListHighest(5))
		time.Sleep(2 * Window)
		require.Empty(t, meter.ListHighest(5))
	})
}

func TestManyTenantsKeepMemoryAndLabelsBounded(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var meter Meter
		meter.Charge(1, time.Minute, 0)
		for tenantID := range uint64(10 * maxTenantCount) {
			meter.Charge(2+tenantID, time.Second+time.Duration(tenantID), 0)
		}
		require.LessOrEqual(t, len(meter.current), maxTenantCount)
		require.EqualValues(t, 1, meter.ListHighest(1)[0].TenantID)
		metrics := make(chan prometheus.Metric, 2*maxTenantCount)
		meter.Collect(metrics)
		require.Len(t, metrics, 2*MetricTenantCount)
	})
}
