package machine

import (
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	statev1 "fathom.example/fathom/api/fathom/state/v1"
	"fathom.example/fathom/internal/controller/catalog"
	"fathom.example/fathom/internal/model"
)

func TestRecentVersionsNeverReturnAnIndexBeforeTheVersion(t *testing.T) {
	const writeCount, currentIndex = recentVersionCount + 100, 1 << 20
	var recent RecentVersions
	require.EqualValues(t, currentIndex, recent.FindIndex(1, 1, currentIndex))
	for number := uint64(1); number <= writeCount; number++ {
		recent.addEntry(recentVersion{tenantID: number % 2, version: (number + 1) / 2, index: 10 * number})
	}
	require.EqualValues(t, 10*2000, recent.FindIndex(0, 1000, currentIndex))
	require.EqualValues(t, 10*1999, recent.FindIndex(1, 1000, currentIndex))
	require.EqualValues(t, 10*101, recent.FindIndex(1, 50, currentIndex), "a version that has left the ring")
}

func TestRecentVersionsFindAnEvictedWriteOfTheOldestEntry(t *testing.T) {
	const entryIndex = 10
	var recent RecentVersions
	recent.addEntry(recentVersion{tenantID: 1, version: 7, index: entryIndex})
	for version := range uint64(recentVersionCount) {
		recent.addEntry(recentVersion{tenantID: 2, version: 1 + version, index: entryIndex + version})
	}
	require.EqualValues(t, entryIndex, recent.FindIndex(1, 7, 1<<20))
}

func TestPortHistoryHasEveryChangeAfterItsStart(t *testing.T) {
	type recordedWrite struct {
		tenantID uint64
		point    model.HistoryPoint
		hostIDs  []uint64
		// changesSubnets stands for a change of every host.
		changesSubnets bool
	}
	random := rand.New(rand.NewPCG(1, 2))
	var recent RecentVersions
	var writes []recordedWrite
	var versions [3]uint64
	var index uint64
	var completeCount int
	for len(writes) < 2*recentVersionCount {
		tenantID := random.Uint64N(3)
		versions[tenantID]++
		index += random.Uint64N(2) // One entry can hold several writes.
		write := recordedWrite{tenantID, model.HistoryPoint{Index: index, Version: versions[tenantID]}, nil, random.IntN(4000) == 0}
		result := &catalog.Result{TenantID: tenantID, Version: versions[tenantID], Change: &statev1.Change{}, ChangesSubnets: write.changesSubnets}
		hostCount := random.IntN(4)
		if random.IntN(4000) == 0 {
			hostCount = maxRecordedHostCount + random.IntN(2)
		}
		for range hostCount {
			hostID := 1 + random.Uint64N(1000)
			if write.hostIDs = append(write.hostIDs, hostID); random.IntN(2) == 0 {
				result.LeftHostIDs = append(result.LeftHostIDs, hostID)
			} else {
				result.Change.Mutations = append(result.Change.Mutations, &statev1.Mutation{Kind: &statev1.Mutation_PutPort{PutPort: &statev1.Port{HostId: hostID}}})
			}
		}
		recent.AddWrite(result, index)
		if writes = append(writes, write); len(writes)%50 != 0 {
			continue
		}
		end := writes[len(writes)-1-random.IntN(20)]
		distance := uint64(1) << random.IntN(13)
		start := model.HistoryPoint{Index: end.point.Index - min(end.point.Index, distance), Version: end.point.Version - min(end.point.Version, random.Uint64N(distance))}
		history := recent.ListPortChanges(end.tenantID, start, end.point)
		changes := map[model.PortChange]bool{}
		for _, change := range history.Changes {
			changes[change] = true
		}
		for _, listed := range writes {
			if listed.tenantID == end.tenantID && listed.point.Version <= end.point.Version && !history.Start.Covers(listed.point) {
				require.False(t, listed.changesSubnets)
				for _, hostID := range listed.hostIDs {
					require.True(t, changes[model.PortChange{HistoryPoint: listed.point, HostID: hostID}])
				}
			}
		}
		if start.Covers(history.Start) {
			completeCount++
		}
	}
	require.Greater(t, completeCount, len(writes)/50/2, "most histories reach the requested start")
}
