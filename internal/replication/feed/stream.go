package feed

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"time"

	"golang.org/x/sync/errgroup"

	feedv1 "fathom.example/fathom/api/fathom/feed/v1"
	"fathom.example/fathom/internal/model"
	"fathom.example/fathom/internal/network/wire"
)

const (
	// writeTimeout ends the stream of a subscriber that has stopped reading.
	writeTimeout   = 30 * time.Second
	barrierTimeout = 2 * time.Second
	maxWriteSize   = 256 << 10
)

// stream sends the feed to one subscriber.
type stream struct {
	source *Source
	conn   *wire.Conn

	sent            model.Positions
	sentStatus      model.FeedStatus
	lastHeartbeatAt time.Time
	buffer          []byte
}

func (s *stream) serve(ctx context.Context) error {
	head, err := s.source.GetHead()
	if err != nil {
		return err
	}
	if err := s.appendHeartbeat(head); err != nil {
		return err
	}
	if err := s.flush(); err != nil {
		return err
	}
	var request feedv1.Request
	if err := readWithTimeout(s.conn, &request, requestTimeout); err != nil {
		return err
	}
	if err := s.startAt(ctx, request.GetSubscribe()); err != nil {
		slog.Warn("feed subscription failed", "subscriber", s.conn.Peer.String(), "error", err)
		return err
	}
	group, ctx := errgroup.WithContext(ctx)
	context.AfterFunc(ctx, func() { s.conn.Close() })
	group.Go(func() error { return s.answerBarriers(ctx) })
	group.Go(func() error {
		return s.source.changed.RunCoalesced(ctx, s.source.flushInterval, heartbeatInterval, s.sendPending)
	})
	return group.Wait()
}

// startAt resumes from the subscriber's positions, or sends a snapshot that is not older.
func (s *stream) startAt(ctx context.Context, subscribe *feedv1.Subscribe) error {
	s.sent = model.DecodePositions(subscribe.GetPositions())
	s.sentStatus = model.FeedStatus{}
	if err := s.source.waitForHead(ctx, s.sent); err != nil {
		return fmt.Errorf("source is behind the subscriber's positions %v: %w", s.sent, err)
	}
	if s.source.canResume(s.sent) {
		return s.checkForFork(subscribe.LastRecords)
	}
	snapshot, err := s.source.getSnapshot(ctx, s.sent)
	if err != nil {
		return err
	}
	s.sent = snapshot.positions.Clone()
	if err := snapshot.visitFrames(ctx, s.appendFrame); err != nil {
		return err
	}
	return s.flush()
}

func (s *stream) checkForFork(lastRecords []*feedv1.RecordDigest) error {
	s.source.mutex.RLock()
	defer s.source.mutex.RUnlock()
	for shard := range min(len(lastRecords), len(s.source.logs)) {
		if err := s.source.logs[shard].checkRecord(lastRecords[shard]); err != nil {
			return fmt.Errorf("shard %d: %w", shard, err)
		}
	}
	return nil
}

// sendPending writes the unsent batches, the system shard's first, and a heartbeat if one is due.
func (s *stream) sendPending() error {
	head, entriesByShard, err := s.collectEntries()
	if err != nil {
		return err
	}
	for shard, entries := range entriesByShard {
		for _, entry := range entries {
			if entry.registryIndex > s.sent.Indexes[model.SystemShard] {
				break
			}
			if err := s.appendFrame(entry.frame); err != nil {
				return err
			}
			s.sent.Indexes[shard] = entry.index
		}
	}
	if err := s.appendHeartbeat(head); err != nil {
		return err
	}
	return s.flush()
}

func (s *stream) collectEntries() (model.Positions, [][]logEntry, error) {
	s.source.mutex.RLock()
	defer s.source.mutex.RUnlock()
	head, err := s.source.getHeadLocked()
	if err != nil {
		return head, nil, err
	}
	entriesByShard := make([][]logEntry, len(head.Indexes))
	for shard := range entriesByShard {
		log := &s.source.logs[shard]
		if head.Epoch != s.sent.Epoch || s.sent.Indexes[shard] < log.baseIndex {
			return head, nil, fmt.Errorf("shard %d no longer retains index %d of epoch %d", shard, s.sent.Indexes[shard], s.sent.Epoch)
		}
		entriesByShard[shard] = log.getEntriesAfter(s.sent.Indexes[shard])
	}
	return head, entriesByShard, nil
}

// appendHeartbeat buffers a heartbeat if the status has changed or heartbeatInterval has passed.
func (s *stream) appendHeartbeat(head model.Positions) error {
	s.source.mutex.RLock()
	status := s.source.status
	s.source.mutex.RUnlock()
	isMembershipChanged := status.Membership != s.sentStatus.Membership
	if !isMembershipChanged && s.sentStatus.Stable.Covers(status.Stable) && time.Since(s.lastHeartbeatAt) < heartbeatInterval {
		return nil
	}
	if checkServing := s.source.config.CheckServing; checkServing != nil {
		if err := checkServing(); err != nil {
			return err
		}
	}
	heartbeat := &feedv1.Heartbeat{
		Head:        head.Encode(),
		StalenessMs: uint64(min(max(s.source.config.GetStaleness(), 0), MaxStaleness).Milliseconds()),
		StableLagMs: uint64(status.StableLag.Milliseconds()),
	}
	if status.Stable.Epoch == head.Epoch {
		heartbeat.StableIndexes = status.Stable.Indexes
	}
	if isMembershipChanged {
		heartbeat.Membership = status.Membership
	}
	s.buffer = wire.AppendFrame(s.buffer, &feedv1.Frame{Kind: &feedv1.Frame_Heartbeat{Heartbeat: heartbeat}})
	s.sentStatus, s.lastHeartbeatAt = status, time.Now()
	return nil
}

func (s *stream) appendFrame(frame []byte) error {
	s.buffer = append(s.buffer, frame...)
	if len(s.buffer) < maxWriteSize {
		return nil
	}
	return s.flush()
}

func (s *stream) flush() error {
	if len(s.buffer) == 0 {
		return nil
	}
	frames := s.buffer
	s.buffer = s.buffer[:0]
	return errors.Join(s.conn.SetWriteDeadline(time.Now().Add(writeTimeout)), s.conn.WriteFrames(frames))
}

func (s *stream) answerBarriers(ctx context.Context) error {
	for {
		var request feedv1.Request
		if err := s.conn.ReadMessage(&request); err != nil {
			return err
		}
		result := &feedv1.BarrierResult{BarrierId: request.GetBarrierId(), Positions: s.readBarrier(ctx)}
		if err := s.conn.WriteMessage(&feedv1.Frame{Kind: &feedv1.Frame_BarrierResult{BarrierResult: result}}); err != nil {
			return err
		}
	}
}

// readBarrier returns nil if the source cannot read linearizably.
func (s *stream) readBarrier(ctx context.Context) *feedv1.Positions {
	ctx, cancel := context.WithTimeout(ctx, barrierTimeout)
	defer cancel()
	if s.source.config.ReadBarrier == nil || s.source.config.ReadBarrier(ctx) != nil {
		return nil
	}
	head, err := s.source.GetHead()
	if err != nil {
		return nil
	}
	return head.Encode()
}
