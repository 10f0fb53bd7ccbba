package feed

import (
	"context"
	"errors"
	"fmt"
	"iter"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/singleflight"

	feedv1 "fathom.example/fathom/api/fathom/feed/v1"
	"fathom.example/fathom/internal/base/notify"
	"fathom.example/fathom/internal/model"
	"fathom.example/fathom/internal/network/wire"
)

// snapshotRetention is the time for which an encoded snapshot serves further subscribers.
const snapshotRetention = 5 * time.Second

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

// encodedSnapshot holds the frames of a snapshot of all shards. Streams send them while later ones are encoded.
type encodedSnapshot struct {
	positions model.Positions
	changed   notify.Signal

	mutex      sync.Mutex
	frames     [][]byte
	isFinished bool
	err        error
}

func (s *encodedSnapshot) addFrame(frame *feedv1.Frame) {
	encoded := wire.AppendFrame(nil, frame)
	s.mutex.Lock()
	s.frames = append(s.frames, encoded)
	s.mutex.Unlock()
	s.changed.Broadcast()
}

// finish ends the snapshot with the result of its encoding.
func (s *encodedSnapshot) finish(err error) {
	if err == nil {
		s.addFrame(&feedv1.Frame{Kind: &feedv1.Frame_SnapshotEnd{SnapshotEnd: s.positions.Encode()}})
	}
	s.mutex.Lock()
	s.isFinished, s.err = true, err
	s.mutex.Unlock()
	s.changed.Broadcast()
}

func (s *encodedSnapshot) hasFailed() bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.err != nil
}

// visitFrames calls visit with every frame, each as soon as it exists.
func (s *encodedSnapshot) visitFrames(ctx context.Context, visit func([]byte) error) (err error) {
	visitedCount := 0
	waitError := s.changed.WaitUntil(ctx, func() bool {
		s.mutex.Lock()
		frames, isFinished := s.frames, s.isFinished
		err = s.err
		s.mutex.Unlock()
		for ; err == nil && visitedCount < len(frames); visitedCount++ {
			err = visit(frames[visitedCount])
		}
		return err != nil || isFinished
	})
	return errors.Join(err, waitError)
}

// snapshotCache lets subscribers that start together share one encoding.
type snapshotCache struct {
	builds singleflight.Group
	latest atomic.Pointer[encodedSnapshot]
}

// getSnapshot returns a snapshot that covers minimum and that the log continues.
func (s *Source) getSnapshot(ctx context.Context, minimum model.Positions) (*encodedSnapshot, error) {
	for isFirstAttempt := true; ctx.Err() == nil; isFirstAttempt = false {
		// A failed encoding is replaced once; after that the stream reports its error.
		latest := s.snapshots.latest.Load()
		if latest != nil && (!isFirstAttempt || !latest.hasFailed()) && latest.positions.Covers(minimum) && s.canResume(latest.positions) {
			return latest, nil
		}
		_, err, _ := s.snapshots.builds.Do("", func() (any, error) {
			snapshot, err := s.startSnapshot(ctx)
			if err == nil {
				s.snapshots.latest.Store(snapshot)
				time.AfterFunc(snapshotRetention, func() { s.snapshots.latest.CompareAndSwap(snapshot, nil) })
			}
			return nil, err
		})
		if err != nil {
			return nil, err
		}
	}
	return nil, ctx.Err()
}

// canResume reports whether the log holds everything after positions.
func (s *Source) canResume(positions model.Positions) bool {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	if len(positions.Indexes) != len(s.logs) {
		return false
	}
	for shard := range s.logs {
		if s.logs[shard].epoch != positions.Epoch || positions.Indexes[shard] < s.logs[shard].baseIndex {
			return false
		}
	}
	return true
}

// startSnapshot starts the encoding of every shard. It captures the system shard last, once it holds every host that the tenant shards name.
func (s *Source) startSnapshot(ctx context.Context) (*encodedSnapshot, error) {
	head, err := s.GetHead()
	if err != nil {
		return nil, err
	}
	snapshot := &encodedSnapshot{positions: head}
	var encoders errgroup.Group
	required := model.Positions{Epoch: head.Epoch, Indexes: make([]uint64, len(head.Indexes))}
	for shard := len(head.Indexes) - 1; shard >= model.SystemShard; shard-- {
		if shard == model.SystemShard {
			if err := s.waitForHead(ctx, required); err != nil {
				return nil, err
			}
		}
		captured, err := s.config.CaptureShard(shard)
		if err != nil {
			return nil, fmt.Errorf("capture shard %d: %w", shard, err)
		}
		if captured.Epoch != head.Epoch {
			return nil, fmt.Errorf("shard %d moved from epoch %d to %d during the snapshot", shard, head.Epoch, captured.Epoch)
		}
		snapshot.positions.Indexes[shard] = captured.Index
		required.Indexes[model.SystemShard] = max(required.Indexes[model.SystemShard], captured.RegistryIndex)
		encoders.Go(func() error {
			return captured.Encode(func(data []byte) error {
				chunk := &feedv1.Frame_SnapshotChunk{SnapshotChunk: &feedv1.SnapshotChunk{Shard: uint32(shard), Data: data}}
				snapshot.addFrame(&feedv1.Frame{Kind: chunk})
				return nil
			})
		})
	}
	go func() { snapshot.finish(encoders.Wait()) }()
	return snapshot, nil
}

// waitForHead returns when the published positions cover positions, or after requestTimeout.
func (s *Source) waitForHead(ctx context.Context, positions model.Positions) error {
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	return s.changed.WaitUntil(ctx, func() bool {
		head, err := s.GetHead()
		return err == nil && head.Covers(positions)
	})
}
