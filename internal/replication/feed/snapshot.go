package feed

import (
	"fmt"
	"iter"
	"time"

	feedv1 "fathom.example/fathom/api/fathom/feed/v1"
	"fathom.example/fathom/internal/base/processors"
)

// snapshotRetention is the time for which an encoded snapshot serves further subscribers, after its last chunk.
const snapshotRetention = 5 * time.Second

// countEncoderSlots leaves two cores for Raft and the links. With a runnable encoder per shard, the heartbeats would be so late
// that subscribers replaced their links, and asked for all snapshots again.
func countEncoderSlots() int { return max(1, processors.MaxCount-2) }

// ShardSnapshot is the captured state of one shard.
type ShardSnapshot struct {
	Epoch uint64
	Index uint64
	// RegistryIndex is at or above the RegistryIndex of every record in the state.
	RegistryIndex uint64
	// Encode emits the state in chunks, while the shard keeps changing. emit does not retain a chunk.
	Encode func(emit func(chunk []byte) error) error
}

// NewChunkEncoder adapts a sequence of chunks to ShardSnapshot.Encode.
func NewChunkEncoder(chunks iter.Seq2[[]byte, error]) func(emit func([]byte) error) error {
	return func(emit func([]byte) error) error {
		for chunk, err := range chunks {
			if err == nil {
				err = emit(chunk)
			}
			if err != nil {
				return err
			}
		}
		return nil
	}
}

type storedChunk struct {
	data         []byte
	isCompressed bool
}

// encodedSnapshot holds the chunks of a shard's snapshot, which subscribers that start together share.
// Streams send chunks while later ones are encoded. Source.mutex guards it.
type encodedSnapshot struct {
	// minIndex is the head of the log before the capture.
	minIndex uint64
	// start is nil until the shard has been captured.
	start      *feedv1.SnapshotStart
	chunks     []storedChunk
	isFinished bool
	err        error
}

// getSnapshot returns a snapshot that the shard's log continues, or nil if there is no log.
// It is at or after the index of subscription, unless this source is behind that.
func (s *Source) getSnapshot(subscription *feedv1.Subscription) *encodedSnapshot {
	shard, minIndex := int(subscription.Shard), subscription.Index
	s.mutex.Lock()
	defer s.mutex.Unlock()
	log := s.getLog(shard)
	if log == nil {
		return nil
	}
	if latest := log.snapshot; latest != nil && latest.err == nil && latest.minIndex >= max(minIndex, log.baseIndex) {
		return latest
	}
	snapshot := &encodedSnapshot{minIndex: log.headIndex}
	log.snapshot = snapshot
	go func() {
		err := s.encodeSnapshot(shard, log.epoch, snapshot)
		s.updateSnapshot(func() {
			snapshot.isFinished = true
			snapshot.err = err
		})
		time.AfterFunc(snapshotRetention, func() {
			s.updateSnapshot(func() {
				if log.snapshot == snapshot {
					log.snapshot = nil
				}
			})
		})
	}()
	return snapshot
}

func (s *Source) updateSnapshot(update func()) {
	s.mutex.Lock()
	update()
	s.mutex.Unlock()
	s.published.Broadcast()
}

func (s *Source) encodeSnapshot(shard int, epoch uint64, snapshot *encodedSnapshot) error {
	captured, err := s.config.CaptureShard(shard)
	if err != nil {
		return err
	}
	// This check follows the capture, because a shard that leaves this process becomes empty.
	if err := s.config.CheckServing(shard); err != nil {
		return err
	}
	if captured.Epoch != epoch {
		return fmt.Errorf("the shard moved from epoch %d to %d during the snapshot", epoch, captured.Epoch)
	}
	s.updateSnapshot(func() {
		snapshot.start = &feedv1.SnapshotStart{Index: captured.Index, RegistryIndex: captured.RegistryIndex}
	})
	var compressor chunkCompressor
	s.encoderSlots <- struct{}{}
	defer func() { <-s.encoderSlots }()
	return captured.Encode(func(data []byte) error {
		chunk := compressor.compressChunk(data)
		s.updateSnapshot(func() { snapshot.chunks = append(snapshot.chunks, chunk) })
		// The shards take turns, because a subscriber leaves a source that sends no chunk of a shard.
		<-s.encoderSlots
		s.encoderSlots <- struct{}{}
		return nil
	})
}
