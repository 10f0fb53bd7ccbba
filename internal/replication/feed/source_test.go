package feed

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestRetentionIsBoundedPerShardAndInTotal(t *testing.T) {
	const shardCount = 4
	source := NewSource(SourceConfig{RetainedBytes: 2 * retainedBytesPerShard})
	// Four of these fill a shard's part.
	records := []*Record{{Data: make([]byte, retainedBytesPerShard/4-1024)}}
	for shard, batchCount := range [shardCount]uint64{2, 10, 3, 0} {
		source.Reset(shard, shardCount, 1, 0)
		for index := range batchCount {
			source.Publish(shard, index+1, records)
		}
	}
	var baseIndexes []uint64
	for _, offer := range source.describeLogs().Offers {
		baseIndexes = append(baseIndexes, offer.BaseIndex)
	}
	require.Equal(t, []uint64{1, 6, 0, 0}, baseIndexes)
}
