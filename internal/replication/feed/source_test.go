package feed

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestMainLeaderAttractsSubscribersOnlyAtALowRate(t *testing.T) {
	const streamCount = 1024
	source := NewSource(SourceConfig{
		IsMainLeader: func() bool { return true },
		GetStaleness: func(int) time.Duration { return 0 },
	})
	source.Reset(0, 1, 1, 0)
	for range streamCount {
		source.OpenStream(func() {})
	}
	var index uint64
	for _, step := range []struct {
		utilization          float64
		expectedIsMainLeader bool
	}{{0.8, true}, {1.2, false}, {0.8, false}, {0.5, true}} {
		byteCount := step.utilization * maxLeaderSendRate * HeartbeatInterval.Seconds() / streamCount
		for range 4 * rateSmoothing {
			index++
			source.Publish(0, index, []*Record{{Data: make([]byte, int(byteCount))}})
			source.updateHeartbeat()
		}
		require.Equal(t, step.expectedIsMainLeader, source.heartbeat.IsMainLeader, "utilization %v", step.utilization)
	}
}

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
