package machine

import (
	"testing"

	"github.com/stretchr/testify/require"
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
