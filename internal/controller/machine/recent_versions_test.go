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
		recent.add(number%2, (number+1)/2, 10*number)
	}
	require.EqualValues(t, 10*2000, recent.FindIndex(0, 1000, currentIndex))
	require.EqualValues(t, 10*1999, recent.FindIndex(1, 1000, currentIndex))
	require.EqualValues(t, 10*101, recent.FindIndex(1, 50, currentIndex), "a version that has left the ring")
}

func TestRecentVersionsFindAnEvictedWriteOfTheOldestEntry(t *testing.T) {
	const entryIndex = 10
	var recent RecentVersions
	recent.add(1, 7, entryIndex)
	for version := range uint64(recentVersionCount) {
		recent.add(2, 1+version, entryIndex+version)
	}
	require.EqualValues(t, entryIndex, recent.FindIndex(1, 7, 1<<20))
}
