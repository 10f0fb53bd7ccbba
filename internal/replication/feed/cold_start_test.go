package feed

import (
	"bytes"
	"context"
	"math/rand/v2"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	feedv1 "fathom.example/fathom/api/fathom/feed/v1"
)

// Each subscriber prefers another controller, so the load of a cold start is divided only if none takes the first offer.
func TestFirstSnapshotsComeFromThePreferredControllerAlthoughAnotherOffersThemFirst(t *testing.T) {
	runWithCluster(t, 3, func(c *testCluster) {
		setAbsent := func(source *testSource, isAbsent bool) {
			for shard := range testShardCount {
				source.isAbsent[shard] = isAbsent
			}
		}
		for _, source := range c.sources {
			setAbsent(source, true)
		}
		c.advanceTime(2 * avoidanceTime)
		preferred := c.subscriber.selector.upstreams[0]
		for _, source := range c.sources {
			setAbsent(source, source.upstream == preferred)
		}
		c.advanceTime(2 * HeartbeatInterval)
		for _, source := range c.sources {
			setAbsent(source, false)
		}
		c.advanceTime(10 * HeartbeatInterval)
		for _, source := range c.sources {
			for shard, log := range source.logs {
				require.Equal(t, source.upstream == preferred, log.snapshot != nil, "%s, shard %d", source.upstream.Address, shard)
			}
		}
		c.requireCurrent()
	})
}

// receiveSnapshots returns the frames that carry the snapshots of all shards of source.
func receiveSnapshots(source *Source) (frames []*feedv1.Frame) {
	stream := source.OpenStream(func() {})
	defer stream.Close()
	request := &feedv1.Request{}
	for shard := range uint32(len(source.logs)) {
		request.Subscriptions = append(request.Subscriptions,
			&feedv1.Subscription{Kind: feedv1.Subscription_KIND_SNAPSHOT, Shard: shard})
	}
	stream.HandleRequest(context.Background(), request)
	synctest.Wait()
	for {
		frame := &feedv1.Frame{}
		if stream.FillFrame(frame, nil); len(frame.SnapshotChunks) == 0 {
			return frames
		}
		frames = append(frames, frame)
	}
}

func TestSnapshotsAreCompressedAndShareTheSizeOfAFrame(t *testing.T) {
	const shardCount, chunkCount = 30, 3
	chunk := bytes.Repeat([]byte("port"), maxSnapshotBytesPerFrame/4)
	synctest.Test(t, func(t *testing.T) {
		source := NewSource(SourceConfig{CaptureShard: func(int) (ShardSnapshot, error) {
			return ShardSnapshot{Encode: NewChunkEncoder(func(yield func([]byte, error) bool) {
				for range chunkCount {
					yield(chunk, nil)
				}
			})}, nil
		}})
		for shard := range shardCount {
			source.Reset(shard, shardCount, 0, 0)
		}
		requireAllChunks := func(frames []*feedv1.Frame) {
			var chunkCounts [shardCount]int
			for _, frame := range frames {
				for _, received := range frame.SnapshotChunks {
					if received.IsLast {
						require.Equal(t, chunkCount, chunkCounts[received.Shard])
					} else if received.Start == nil {
						require.True(t, bytes.Equal(chunk, received.Data))
						chunkCounts[received.Shard]++
					}
				}
			}
			require.Equal(t, chunkCount, chunkCounts[shardCount-1])
		}
		compressed := receiveSnapshots(source)
		require.Len(t, compressed, 1)
		decompressChunks(compressed)
		requireAllChunks(compressed)

		_, _ = rand.NewChaCha8([32]byte{}).Read(chunk) // It never fails. Random bytes do not shrink.
		for shard := range shardCount {
			source.Reset(shard, shardCount, 0, 0)
		}
		plain := receiveSnapshots(source)
		decompressChunks(plain)
		requireAllChunks(plain)
		require.Len(t, plain, shardCount*chunkCount)
		require.EqualValues(t, 1, plain[1].SnapshotChunks[0].Shard, "the shards take turns")
	})
}
