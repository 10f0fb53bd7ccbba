package raftnode

import (
	"math"
	"testing"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"
	"pgregory.net/rapid"
)

func TestMemoryLogAgreesWithTheLibrary(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		var log memoryLog
		reference := raft.NewMemoryStorage()
		for term := range uint64(10) {
			firstIndex, _ := reference.FirstIndex()
			lastIndex, _ := reference.LastIndex()
			lastIndex = rapid.Uint64Range(firstIndex-1, lastIndex).Draw(t, "last retained index")
			var entries []*raftpb.Entry
			for range rapid.IntRange(1, 5).Draw(t, "entry count") {
				lastIndex++
				entries = append(entries, &raftpb.Entry{
					Term:  &term,
					Index: new(lastIndex),
					Type:  raftpb.EntryType(term % 2).Enum(),
					Data:  []byte{byte(lastIndex)},
				})
			}
			log.appendEntries(entries)
			require.NoError(t, reference.Append(entries))
			discardedIndex := rapid.Uint64Range(0, lastIndex).Draw(t, "discarded index")
			log.discardEntries(discardedIndex, 0)
			if discardedIndex >= firstIndex {
				require.NoError(t, reference.Compact(discardedIndex))
			}
			requireEqualLogs(t, reference, &log, lastIndex)
		}
	})
}

func requireEqualLogs(t *rapid.T, reference *raft.MemoryStorage, log *memoryLog, lastIndex uint64) {
	for index := range lastIndex + 2 {
		expectedTerm, expectedErr := reference.Term(index)
		term, err := log.Term(index)
		require.Equal(t, expectedErr, err)
		require.Equal(t, expectedTerm, term)
	}
	for index := range lastIndex + 1 {
		expected, expectedErr := reference.Entries(index, lastIndex+1, math.MaxUint64)
		for maxSize, expectedCount := range map[uint64]int{0: 1, 2: 2, math.MaxUint64: len(expected)} {
			entries, err := log.Entries(index, lastIndex+1, maxSize)
			require.Equal(t, expectedErr, err)
			require.Len(t, entries, min(expectedCount, len(expected)))
			for offset, entry := range entries {
				require.True(t, proto.Equal(expected[offset], entry))
			}
		}
	}
}
