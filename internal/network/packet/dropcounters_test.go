package packet_test

import (
	"maps"
	"testing"

	"github.com/stretchr/testify/require"

	"fathom.example/fathom/internal/network/packet"
)

func TestDropCountersAreBoundedAndKeepTotals(t *testing.T) {
	counters := packet.DropCounters{MaxKeyCount: 100}
	for tenantID := uint64(1); tenantID <= 1000; tenantID++ {
		key := packet.DropKey{TenantID: tenantID, Reason: packet.DropFirewall + packet.DropReason(tenantID%2)}
		counters.Add(key, 1)
		counters.Add(key, 2)
		require.EqualValues(t, 3, counters.Get(key))
	}
	require.Len(t, maps.Collect(counters.All()), 100)
	totals := map[packet.DropReason]uint64{}
	for key, count := range counters.All() {
		totals[key.Reason] += count
	}
	require.Equal(t, map[packet.DropReason]uint64{packet.DropFirewall: 1500, packet.DropTTLExpired: 1500}, totals)
}
