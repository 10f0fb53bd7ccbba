package sessionorder

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestZonesTakeTurns(t *testing.T) {
	zoneByAddress := map[string]string{}
	for index := range 9 {
		zoneByAddress[fmt.Sprintf("192.0.2.%d:7100", index)] = fmt.Sprint("zone-", index%3)
	}
	for rackKey := range uint64(100) {
		order := OrderFrontends(rackKey, zoneByAddress, "")
		for _, other := range order[1:] {
			require.Greater(t, ComputeWeight(rackKey, HashAddress(order[0])), ComputeWeight(rackKey, HashAddress(other)))
		}
		afterFailure := OrderFrontends(rackKey, zoneByAddress, order[0])
		require.Equal(t, order[1:3], afterFailure[:2])
		require.Equal(t, order[0], afterFailure[8])
		zones := []string{zoneByAddress[order[0]], zoneByAddress[order[1]], zoneByAddress[order[2]]}
		require.ElementsMatch(t, []string{"zone-0", "zone-1", "zone-2"}, zones)
	}
}

func TestDegradedFrontendsPrecedeOnlyTheAvoidedOne(t *testing.T) {
	zoneByAddress := map[string]string{"a1": "a", "a2": "a", "b1": "b", "b2": "b", "c1": "c"}
	for rackKey := range uint64(50) {
		order := OrderFrontends(rackKey, zoneByAddress, "a1", "b1", "c1", "a1")
		require.Equal(t, []string{"b2", "a2"}, order[:2])
		require.ElementsMatch(t, []string{"b1", "c1"}, order[2:4])
		require.Equal(t, "a1", order[4])
	}
}
