package feed

import (
	"context"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	feedv1 "fathom.example/fathom/api/fathom/feed/v1"
	"fathom.example/fathom/internal/model"
)

const backlogRecordSize = 1 << 20

func TestChangesWaitForTheSnapshotOfAnotherShardWithoutRestartingTheirOwn(t *testing.T) {
	const busyShard, lateShard = 1, 2
	runWithCluster(t, 1, func(c *testCluster) {
		source := c.sources[0]
		source.config.RetainedBytes = defaultRetainedBytes
		source.isAbsent[lateShard] = true
		c.advanceTime(time.Second)
		snapshot := c.subscriber.applier.shards[busyShard].snapshot
		require.NotNil(t, snapshot)
		data := make([]byte, backlogRecordSize)
		for range 2 * (maxQueuedBytes + retainedBytesPerShard) / backlogRecordSize {
			c.commitRecord(busyShard)
			c.committed[busyShard][len(c.committed[busyShard])-1].Data = data
			c.advanceTime(2 * stepDuration)
		}
		require.Same(t, snapshot, c.subscriber.applier.shards[busyShard].snapshot)
		source.isAbsent[lateShard] = false
		c.advanceTime(time.Second)
		require.Same(t, snapshot, c.subscriber.applier.shards[busyShard].snapshot)
		c.requireCurrent()
	})
}

func TestQueuesAreBoundedByTheSizeOfTheSnapshots(t *testing.T) {
	a := &applier{sink: &testCluster{}}
	a.startEpoch(0, testShardCount)
	const shard, snapshotBytes = model.SystemShard + 1, 100 << 20
	a.receiveChunk(&feedv1.SnapshotChunk{Shard: shard, Start: &feedv1.SnapshotStart{}})
	a.shards[shard].snapshotBytes = snapshotBytes
	data := make([]byte, backlogRecordSize)
	for index := range uint64(1000) {
		a.receiveBatch(&feedv1.Batch{
			Shard: shard, PreviousIndex: index, Index: index + 1, Records: []*Record{{Index: index + 1, Data: data}},
		})
	}
	require.InDelta(t, minSnapshotBacklogBytes+snapshotBytes, a.shards[shard].queuedBytes, 2*backlogRecordSize)
}

func TestSourceRetainsChangesWhileItsSubscriberInstallsASnapshot(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		source := NewSource(SourceConfig{
			RetainedBytes: retainedBytesPerShard,
			GetStaleness:  func(int) time.Duration { return 0 },
			CaptureShard: func(int) (ShardSnapshot, error) {
				return ShardSnapshot{Encode: func(func([]byte) error) error { return nil }}, nil
			},
		})
		source.Reset(0, 1, 0, 0)
		log := source.logs[0]
		publishBytes := func(byteCount int) {
			source.updateHeartbeat()
			for range byteCount / backlogRecordSize {
				source.Publish(0, log.headIndex+1, []*Record{{Data: make([]byte, backlogRecordSize)}})
			}
		}
		stream := source.OpenStream(func() {})
		stream.HandleRequest(context.Background(), &feedv1.Request{
			Subscriptions: []*feedv1.Subscription{{Kind: feedv1.Subscription_KIND_SNAPSHOT}},
		})
		synctest.Wait()
		var frame feedv1.Frame
		stream.FillFrame(&frame, nil)
		require.True(t, frame.SnapshotChunks[len(frame.SnapshotChunks)-1].IsLast)

		publishBytes(3 * retainedBytesPerShard)
		require.NotEmpty(t, stream.FillFrame(&frame, nil))
		require.Empty(t, frame.Rejections)

		publishBytes(3 * retainedBytesPerShard)
		require.LessOrEqual(t, log.byteCount, catchUpRetentionFactor*retainedBytesPerShard)

		time.Sleep(catchUpTime)
		publishBytes(backlogRecordSize)
		require.LessOrEqual(t, log.byteCount, retainedBytesPerShard)
	})
}

func TestSlowSnapshotsAreEncodedOnceAndOnFewCores(t *testing.T) {
	const chunkCount = 3
	shardCount := countEncoderSlots() + 3
	synctest.Test(t, func(t *testing.T) {
		var captureCount, encoderCount atomic.Int32
		source := NewSource(SourceConfig{CaptureShard: func(int) (ShardSnapshot, error) {
			captureCount.Add(1)
			return ShardSnapshot{Encode: NewChunkEncoder(func(yield func([]byte, error) bool) {
				for range chunkCount {
					assert.LessOrEqual(t, int(encoderCount.Add(1)), countEncoderSlots())
					time.Sleep(snapshotRetention)
					encoderCount.Add(-1)
					yield(nil, nil)
				}
			})}, nil
		}})
		for shard := range shardCount {
			source.Reset(shard, shardCount, 0, 0)
		}
		receiveSnapshots(source)
		time.Sleep(2 * snapshotRetention)
		receiveSnapshots(source)
		time.Sleep(time.Hour)
		require.EqualValues(t, shardCount, captureCount.Load())
	})
}
