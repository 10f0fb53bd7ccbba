package feed

import (
	"context"
	"fmt"
	"log/slog"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	feedv1 "fathom.example/fathom/api/fathom/feed/v1"
	"fathom.example/fathom/internal/model"
	"fathom.example/fathom/internal/network/wire"
)

// subscription is the subscriber's end of one connection to a source.
type subscription struct {
	address string
	conn    *wire.Conn
	// offer is the heartbeat with which the source answered Hello.
	offer          *feedv1.Heartbeat
	offeredAt      time.Time
	barrierResults chan *feedv1.BarrierResult
	done           chan struct{}
	loader         Loader

	// readStartedAt is nil while a frame waits for room in the queue, so that a slow sink does not count against the source.
	readStartedAt atomic.Pointer[time.Time]
	// lastHeartbeat is nil until the source has started to stream batches.
	lastHeartbeat atomic.Pointer[feedv1.Heartbeat]
}

// follow applies the frames of current until it fails or is closed.
func (s *Subscriber) follow(ctx context.Context, current *subscription) error {
	subscribe := &feedv1.Subscribe{}
	if !s.needsSnapshot {
		subscribe = &feedv1.Subscribe{Positions: s.positions.Encode(), LastRecords: s.lastRecords}
	}
	if err := current.conn.WriteMessage(&feedv1.Request{Kind: &feedv1.Request_Subscribe{Subscribe: subscribe}}); err != nil {
		return err
	}
	group, ctx := errgroup.WithContext(ctx)
	context.AfterFunc(ctx, func() { current.conn.Close() })
	group.Go(func() error { return s.sendBarriers(ctx, current) })
	queue := newFrameQueue()
	s.backlog.Store(queue)
	defer s.backlog.Store(nil)
	group.Go(func() error { return current.readFrames(ctx, queue) })
	group.Go(func() error {
		defer s.sinkLock.release()
		for frame := queue.popFrame(); frame != nil; frame = queue.popFrame() {
			if err := s.applyFrame(current, frame); err != nil {
				return err
			}
			s.changed.Broadcast()
			if len(queue.frames) == 0 {
				s.sinkLock.release()
			}
		}
		return nil
	})
	return group.Wait()
}

func (c *subscription) readFrames(ctx context.Context, queue *frameQueue) error {
	defer close(queue.frames)
	for {
		frame := &feedv1.Frame{}
		c.readStartedAt.Store(new(time.Now()))
		if err := c.conn.ReadMessage(frame); err != nil {
			return err
		}
		c.readStartedAt.Store(nil)
		if err := queue.pushFrame(ctx, frame); err != nil {
			return err
		}
	}
}

func (s *Subscriber) applyFrame(current *subscription, frame *feedv1.Frame) error {
	shardCount := len(current.offer.Head.Indexes)
	switch kind := frame.Kind.(type) {
	case *feedv1.Frame_SnapshotChunk:
		if int(kind.SnapshotChunk.Shard) >= shardCount {
			return fmt.Errorf("snapshot chunk of shard %d: expected fewer than %d shards", kind.SnapshotChunk.Shard, shardCount)
		}
		return s.getLoader(current).AddChunk(int(kind.SnapshotChunk.Shard), kind.SnapshotChunk.Data)
	case *feedv1.Frame_SnapshotEnd:
		return s.installSnapshot(current, model.DecodePositions(kind.SnapshotEnd))
	case *feedv1.Frame_Batch:
		return s.applyBatch(kind.Batch)
	case *feedv1.Frame_Heartbeat:
		current.lastHeartbeat.Store(kind.Heartbeat)
		return s.applyHeartbeat(kind.Heartbeat)
	case *feedv1.Frame_BarrierResult:
		select {
		case current.barrierResults <- kind.BarrierResult:
		default:
		}
	}
	return nil
}

func (s *Subscriber) getLoader(current *subscription) Loader {
	s.sinkLock.release()
	if current.loader == nil {
		current.loader = s.config.Sink.NewLoader(len(current.offer.Head.Indexes))
	}
	return current.loader
}

func (s *Subscriber) installSnapshot(current *subscription, positions model.Positions) error {
	if len(positions.Indexes) != len(current.offer.Head.Indexes) || !positions.Covers(s.positions) {
		return fmt.Errorf("snapshot at %v is older than the replica at %v", positions, s.positions)
	}
	if err := s.getLoader(current).Install(positions.Clone()); err != nil {
		return err
	}
	current.loader = nil
	s.mutex.Lock()
	s.positions, s.needsSnapshot = positions, false
	s.lastRecords = make([]*feedv1.RecordDigest, len(positions.Indexes))
	s.mutex.Unlock()
	for shard, index := range positions.Indexes {
		s.lastRecords[shard] = &feedv1.RecordDigest{}
		if s.config.Relay != nil {
			s.config.Relay.Reset(shard, len(positions.Indexes), positions.Epoch, index)
		}
	}
	slog.Info("loaded feed snapshot", "source", current.address, "epoch", positions.Epoch)
	return nil
}

// applyBatch skips the records that the sink has, because sources divide batches differently.
func (s *Subscriber) applyBatch(batch *feedv1.Batch) error {
	shard := int(batch.Shard)
	if s.needsSnapshot || shard >= len(s.positions.Indexes) || batch.PreviousIndex > s.positions.Indexes[shard] {
		return fmt.Errorf("batch of shard %d after index %d does not continue %v", shard, batch.PreviousIndex, s.positions)
	}
	appliedIndex := s.positions.Indexes[shard]
	if batch.Index <= appliedIndex {
		return nil
	}
	records := batch.Records
	for len(records) > 0 && records[0].Index <= appliedIndex {
		records = records[1:]
	}
	for _, record := range records {
		if record.RegistryIndex > s.positions.Indexes[model.SystemShard] {
			return fmt.Errorf("record %d of shard %d needs registry index %d: replica is at %v", record.Index, shard, record.RegistryIndex, s.positions)
		}
	}
	// Records share an index, so a reader must not see the position before all of them are applied.
	s.sinkLock.acquire()
	if err := s.config.Sink.ApplyBatch(shard, batch.Index, records); err != nil {
		s.needsSnapshot = true
		return fmt.Errorf("apply shard %d up to index %d: %w", shard, batch.Index, err)
	}
	if len(records) > 0 {
		last := records[len(records)-1]
		s.lastRecords[shard].Index, s.lastRecords[shard].Checksum = last.Index, computeChecksum(last)
	}
	s.mutex.Lock()
	s.positions.Indexes[shard] = batch.Index
	s.mutex.Unlock()
	if s.config.Relay != nil {
		s.config.Relay.Publish(shard, batch.Index, records)
	}
	return nil
}

func (s *Subscriber) applyHeartbeat(heartbeat *feedv1.Heartbeat) error {
	head := model.DecodePositions(heartbeat.Head)
	if len(s.positions.Indexes) == 0 || head.Epoch != s.positions.Epoch {
		return fmt.Errorf("heartbeat at %v does not continue %v", head, s.positions)
	}
	s.mutex.Lock()
	s.status.Stable = s.status.Stable.Advance(model.Positions{Epoch: head.Epoch, Indexes: heartbeat.StableIndexes})
	s.status.StableLag = convertMilliseconds(heartbeat.StableLagMs)
	if heartbeat.Membership != nil && !heartbeat.Membership.EqualVT(s.status.Membership) {
		s.status.Membership = heartbeat.Membership
	}
	if s.positions.Covers(head) {
		s.isReady = true
		if freshAt := time.Now().Add(-convertMilliseconds(heartbeat.StalenessMs)); freshAt.After(s.freshAt) {
			s.freshAt = freshAt
		}
	}
	s.mutex.Unlock()
	s.sinkLock.acquire()
	s.config.Sink.ApplyStatus(s.status)
	if s.config.Relay != nil {
		s.config.Relay.SetStatus(s.status)
	}
	return nil
}

func convertMilliseconds(count uint64) time.Duration {
	return time.Duration(min(count, uint64(MaxStaleness.Milliseconds()))) * time.Millisecond
}
