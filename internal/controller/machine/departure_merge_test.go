package machine

import (
	"testing"

	"github.com/stretchr/testify/require"

	commandv1 "fathom.example/fathom/api/fathom/command/v1"
)

func listHostIDs(count int) (hostIDs []uint64) {
	for index := range count {
		hostIDs = append(hostIDs, uint64(index+1))
	}
	return hostIDs
}

// The applier runs RemoveSettled, so a table of all departures would stop the shard's writes.
func TestRemovalAfterALargeDeletionBuildsNoTable(t *testing.T) {
	const hostCount = 100_000
	var departures Departures
	departures.add(1, 1, listHostIDs(hostCount)...)
	settledID := uint64(0)
	allocationCount := testing.AllocsPerRun(3, func() {
		settledID++
		departures.RemoveSettled(0, &commandv1.SettledDepartures{HostIndexes: map[uint64]uint64{settledID: 1}})
	})
	require.Less(t, allocationCount, 10.0)
	require.Equal(t, listHostIDs(hostCount)[settledID:], departures.ListHosts(1))
}

func TestRepeatedDeparturesAtMostDoubleALongList(t *testing.T) {
	const hostCount = 2 * maxAlwaysMergedCount
	var departures Departures
	departures.add(1, 1, listHostIDs(hostCount)...)
	for index := range uint64(50) {
		departures.add(2, 2+index, listHostIDs(1000)...)
		departures.Prune(func(_, _ uint64) bool { return false })
		require.LessOrEqual(t, departures.Len(), 2*(hostCount+1000))
	}
	require.True(t, departures.HasTenant(2, 51))
}
