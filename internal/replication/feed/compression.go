package feed

// After a restart of all servers, every frontend and gateway loads every shard at once, and the controllers' network
// limits the time for that. Compression leaves 28% of the bytes. A source compresses each snapshot once for all its
// subscribers. See journal/decisions/cold-start.md.

import (
	"bytes"
	"log/slog"

	"github.com/klauspost/compress/zstd"

	feedv1 "fathom.example/fathom/api/fathom/feed/v1"
)

const (
	maxDecompressedChunkSize = 256 << 20
	// compressionWindowSize bounds the memory of each encoder. It covers a usual chunk.
	compressionWindowSize = 256 << 10
	// minCompressedSize keeps the shards of a small cluster from allocating an encoder.
	minCompressedSize = 4 << 10
)

// The constructors of package zstd fail only for invalid options.

var chunkDecoder, _ = zstd.NewReader(nil, zstd.WithDecoderConcurrency(0), zstd.WithDecoderMaxMemory(maxDecompressedChunkSize))

// chunkCompressor compresses the chunks of one snapshot.
type chunkCompressor struct {
	encoder *zstd.Encoder
	buffer  []byte
}

// compressChunk does not retain data.
func (c *chunkCompressor) compressChunk(data []byte) storedChunk {
	if len(data) < minCompressedSize {
		return storedChunk{data: bytes.Clone(data)}
	}
	if c.encoder == nil {
		c.encoder, _ = zstd.NewWriter(nil,
			zstd.WithEncoderLevel(zstd.SpeedFastest), zstd.WithEncoderConcurrency(1), zstd.WithWindowSize(compressionWindowSize))
	}
	c.buffer = c.encoder.EncodeAll(data, c.buffer[:0])
	return storedChunk{data: bytes.Clone(c.buffer), isCompressed: true}
}

// decompressChunks modifies frames. A chunk that cannot be decompressed becomes empty, so the sink refuses its snapshot.
func decompressChunks(frames []*feedv1.Frame) {
	for _, frame := range frames {
		for _, chunk := range frame.SnapshotChunks {
			if !chunk.IsCompressed {
				continue
			}
			data, err := chunkDecoder.DecodeAll(chunk.Data, nil)
			if err != nil {
				slog.Error("cannot decompress a snapshot chunk", "shard", chunk.Shard, "error", err)
				data = nil
			}
			chunk.Data, chunk.IsCompressed = data, false
		}
	}
}
