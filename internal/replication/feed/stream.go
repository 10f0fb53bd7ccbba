package feed

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	feedv1 "fathom.example/fathom/api/fathom/feed/v1"
)

const (
	barrierTimeout = 2 * time.Second
	// maxShardBytesPerFrame keeps one shard's backlog from delaying the other shards of a link.
	maxShardBytesPerFrame = 64 << 10
	// maxSnapshotBytesPerFrame applies to all shards together. A subscriber hears nothing until a frame is complete, and
	// on a congested link would take its source for silent, and start its snapshots again.
	maxSnapshotBytesPerFrame = 64 << 10
)

// cursor is the source's side of a subscription. Its Index is that of the last batch that was sent.
type cursor struct {
	*feedv1.Subscription
	// snapshot is nil unless one is being sent.
	snapshot       *encodedSnapshot
	isStartSent    bool
	sentChunkCount int
	// endChunkCount is the value of sentChunkCount after the next frame.
	endChunkCount int
	// catchUpEnd is catchUpTime after the last chunk of a snapshot was sent.
	catchUpEnd time.Time
}

// Stream selects what a Source sends to one subscriber. Its methods are safe for concurrent use.
type Stream struct {
	source           *Source
	wake             func()
	hasSubscriptions atomic.Bool

	// mutex is acquired before source.mutex.
	mutex          sync.Mutex
	cursors        []*cursor
	barrierResults []*feedv1.Barrier
	sentHeartbeat  *feedv1.Heartbeat
	// nextSnapshotOffset is the index in cursors at which scheduleChunks starts.
	nextSnapshotOffset int
	// subscriberClockOrigin is at or after the local time at which the subscriber's clock was 0. It is zero if unknown.
	subscriberClockOrigin time.Time
}

// OpenStream returns a stream that calls wake, which must not block, when FillFrame may have something to send.
func (s *Source) OpenStream(wake func()) *Stream {
	stream := &Stream{source: s, wake: wake}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.streams[stream] = struct{}{}
	wake()
	return stream
}

// Close releases the stream.
func (s *Stream) Close() {
	s.source.mutex.Lock()
	defer s.source.mutex.Unlock()
	delete(s.source.streams, s)
}

// HandleRequest takes the subscriptions of request, and starts its barriers, which end with ctx.
func (s *Stream) HandleRequest(ctx context.Context, request *feedv1.Request) {
	if request.SendTimeUs != 0 {
		s.mutex.Lock()
		s.subscriberClockOrigin = time.Now().Add(-time.Duration(request.SendTimeUs) * time.Microsecond)
		s.mutex.Unlock()
	}
	for _, subscription := range request.Subscriptions {
		s.subscribe(subscription)
	}
	for _, barrier := range request.Barriers {
		go s.readBarrier(ctx, barrier)
	}
}

func (s *Stream) subscribe(subscription *feedv1.Subscription) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	// The batches of a frame share one epoch, as do the shards of a subscriber.
	s.cursors = slices.DeleteFunc(s.cursors, func(c *cursor) bool {
		return c.Shard == subscription.Shard || c.Epoch != subscription.Epoch
	})
	added := &cursor{Subscription: subscription}
	switch subscription.Kind {
	case feedv1.Subscription_KIND_UNSPECIFIED:
		return
	case feedv1.Subscription_KIND_SNAPSHOT:
		added.snapshot = s.source.getSnapshot(subscription)
	}
	s.cursors = append(s.cursors, added)
	s.hasSubscriptions.Store(true)
	s.wake()
}

func (s *Stream) readBarrier(ctx context.Context, barrier *feedv1.Barrier) {
	ctx, cancel := context.WithTimeout(ctx, barrierTimeout)
	defer cancel()
	config := s.source.config
	shard := int(barrier.Shard)
	if config.ReadBarrier == nil || shard >= len(s.source.GetHead().Indexes) || config.ReadBarrier(ctx, shard) != nil {
		return
	}
	barrier.Epoch, barrier.Index = s.source.getShardHead(shard)
	// A shard that has left this process since the read is at index 0.
	if config.CheckServing(shard) != nil {
		return
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.barrierResults = append(s.barrierResults, barrier)
	s.wake()
}

// FillFrame adds what is due to frame, except for the batches: it appends their encoding to buffer.
// The caller sends the concatenation of buffer and the encoded frame as one message.
func (s *Stream) FillFrame(frame *feedv1.Frame, buffer []byte) []byte {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.source.mutex.RLock()
	defer s.source.mutex.RUnlock()
	s.scheduleChunks()
	s.cursors = slices.DeleteFunc(s.cursors, func(c *cursor) bool {
		var err error
		buffer, err = s.advanceCursor(c, frame, buffer)
		if err != nil {
			rejection := &feedv1.Rejection{SubscriptionId: c.Id, Shard: c.Shard, Reason: err.Error()}
			frame.Rejections = append(frame.Rejections, rejection)
		}
		return err != nil
	})
	s.hasSubscriptions.Store(len(s.cursors) > 0)
	if s.sentHeartbeat != s.source.heartbeat {
		s.sentHeartbeat = s.source.heartbeat
		frame.Heartbeat = s.sentHeartbeat
		if !s.subscriberClockOrigin.IsZero() {
			frame.MinSendTimeUs = uint64(time.Since(s.subscriberClockOrigin).Microseconds())
		}
	}
	frame.BarrierResults = s.barrierResults
	s.barrierResults = nil
	return buffer
}

// scheduleChunks divides maxSnapshotBytesPerFrame among the snapshots, in round-robin order across frames.
func (s *Stream) scheduleChunks() {
	byteCount, firstOffset := 0, s.nextSnapshotOffset
	for step := range s.cursors {
		offset := (firstOffset + step) % len(s.cursors)
		c := s.cursors[offset]
		for c.snapshot != nil && c.endChunkCount < len(c.snapshot.chunks) {
			if byteCount >= maxSnapshotBytesPerFrame {
				s.wake()
				return
			}
			byteCount += len(c.snapshot.chunks[c.endChunkCount].data)
			c.endChunkCount++
			s.nextSnapshotOffset = offset + 1
		}
	}
}

func (s *Stream) advanceCursor(c *cursor, frame *feedv1.Frame, buffer []byte) ([]byte, error) {
	log := s.source.getLog(int(c.Shard))
	if log == nil || log.epoch != c.Epoch {
		return buffer, fmt.Errorf("the shard is not in epoch %d", c.Epoch)
	}
	if c.Kind == feedv1.Subscription_KIND_SNAPSHOT {
		if err := s.addSnapshotChunks(c, frame); err != nil || !c.isStartSent {
			return buffer, err
		}
	}
	if c.Index < log.baseIndex {
		return buffer, fmt.Errorf("index %d is not retained: the log starts after %d", c.Index, log.baseIndex)
	}
	// A source that is behind the subscriber compares the histories once it has caught up.
	if c.LastRecord != nil && c.LastRecord.Index <= log.headIndex {
		if err := log.checkRecord(c.LastRecord); err != nil {
			return buffer, err
		}
		c.LastRecord = nil
	}
	maxLength := len(buffer) + maxShardBytesPerFrame
	for _, entry := range log.getEntriesAfter(c.Index) {
		if len(buffer) >= maxLength {
			s.wake()
			break
		}
		buffer = append(buffer, entry.encoded...)
		frame.Epoch = c.Epoch
		c.Index = entry.index
	}
	return buffer, nil
}

func (s *Stream) addSnapshotChunks(c *cursor, frame *feedv1.Frame) error {
	addChunk := func(chunk *feedv1.SnapshotChunk) {
		chunk.SubscriptionId = c.Id
		chunk.Shard = c.Shard
		frame.SnapshotChunks = append(frame.SnapshotChunks, chunk)
	}
	snapshot := c.snapshot
	switch {
	case snapshot == nil:
		return errors.New("the shard was not loaded")
	case snapshot.err != nil || snapshot.start == nil:
		return snapshot.err
	case c.isStartSent:
	case snapshot.start.Index < c.Index:
		return fmt.Errorf("the snapshot is at index %d: expected at least %d", snapshot.start.Index, c.Index)
	default:
		addChunk(&feedv1.SnapshotChunk{Start: snapshot.start})
		c.isStartSent = true
		c.Index = snapshot.start.Index
	}
	for _, stored := range snapshot.chunks[c.sentChunkCount:c.endChunkCount] {
		addChunk(&feedv1.SnapshotChunk{Data: stored.data, IsCompressed: stored.isCompressed})
	}
	c.sentChunkCount = c.endChunkCount
	if snapshot.isFinished && c.sentChunkCount == len(snapshot.chunks) {
		addChunk(&feedv1.SnapshotChunk{IsLast: true})
		c.Kind = feedv1.Subscription_KIND_RESUME
		c.snapshot = nil
		c.catchUpEnd = time.Now().Add(catchUpTime)
	}
	return nil
}
