package feed

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"time"

	feedv1 "fathom.example/fathom/api/fathom/feed/v1"
	"fathom.example/fathom/internal/base/daemon"
	"fathom.example/fathom/internal/base/notify"
	"fathom.example/fathom/internal/model"
)

const (
	defaultRetainedBytes = 128 << 20
	// retainedBytesPerShard bounds what one tenant adds to the memory of a controller.
	retainedBytesPerShard = 16 << 20
	// flushInterval is the minimum time between two frames of changes to one subscriber; see journal/decisions/feed.md.
	flushInterval = 2 * time.Millisecond
	// maxLeaderSendRate, in bytes per second, is the most that the main leader offers to send to all subscribers together.
	// Above it they spread over the controllers, until the rate has fallen by a third. See journal/decisions/stable-leaders.md.
	maxLeaderSendRate = 64 << 20
	// rateSmoothing is the number of heartbeats over which that rate is averaged.
	rateSmoothing = 40
)

// SourceConfig connects a Source to the state that it serves. Its functions are called concurrently.
type SourceConfig struct {
	// CaptureShard captures the current state of shard.
	CaptureShard func(shard int) (ShardSnapshot, error)
	// GetStaleness returns the time since this process last knew that it had published
	// everything that the quorum of shard had committed, or UnknownStaleness.
	GetStaleness func(shard int) time.Duration
	// CheckServing, if set, returns an error while this process must not offer shard.
	CheckServing func(shard int) error
	// ReadBarrier, if set, returns after everything that shard committed before the call has been published.
	ReadBarrier func(ctx context.Context, shard int) error
	// IsMainLeader, if set, reports whether this process leads most shards. Subscribers then prefer it.
	IsMainLeader func() bool
	// HasPortLabels, if set, returns feedv1.Heartbeat.HasPortLabels.
	HasPortLabels func() bool
	// WaitForRound, if set, returns when the changes that are being published together are complete.
	WaitForRound func()
	// RetainedBytes bounds the logs of all shards together; 0 selects 128 MiB.
	RetainedBytes int
}

// Source holds the changes that a process offers. Its methods are safe for concurrent
// use, but the calls of Reset and Publish for one shard must be sequential.
type Source struct {
	config    SourceConfig
	published notify.Signal
	// flushedCount is publishedCount at the last flush. Only wakeSubscribedStreams uses it.
	flushedCount uint64
	// encoderSlots holds a token for each chunk of a snapshot that is being encoded.
	encoderSlots chan struct{}

	mutex sync.RWMutex
	// logs is indexed by shard. An element is nil until that shard's first Reset.
	logs []*shardLog
	// publishedCount is the sequence of the latest entry.
	publishedCount uint64
	// newByteCount is the size of the entries since the last heartbeat, and publishRate its average per second.
	newByteCount    int
	publishRate     float64
	exceedsSendRate bool
	// heartbeat is immutable, and replaced every HeartbeatInterval.
	heartbeat *feedv1.Heartbeat
	streams   map[*Stream]struct{}
}

// NewSource returns a source that offers no shard before Reset, and sends nothing before Run.
func NewSource(config SourceConfig) *Source {
	config.RetainedBytes = cmp.Or(config.RetainedBytes, defaultRetainedBytes)
	if config.CheckServing == nil {
		config.CheckServing = func(int) error { return nil }
	}
	return &Source{config: config, streams: map[*Stream]struct{}{}, encoderSlots: make(chan struct{}, countEncoderSlots())}
}

// Reset declares that shard, one of shardCount, is at index of epoch, and discards its log.
// Call it at start, after restoring a snapshot and at the start of an epoch.
func (s *Source) Reset(shard, shardCount int, epoch, index uint64) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if len(s.logs) != shardCount {
		s.logs = make([]*shardLog, shardCount)
	}
	s.logs[shard] = &shardLog{epoch: epoch, baseIndex: index, headIndex: index}
}

// Publish declares that shard has advanced to index through records, which are in
// order and may be empty. It never blocks on a subscriber and does not retain records.
func (s *Source) Publish(shard int, index uint64, records []*Record) {
	_, previousIndex := s.getShardHead(shard)
	if index <= previousIndex {
		return
	}
	daemon.RecordChanges(len(records))
	entry := encodeEntry(&feedv1.Batch{Shard: uint32(shard), PreviousIndex: previousIndex, Index: index, Records: records})
	s.mutex.Lock()
	log := s.logs[shard]
	s.publishedCount++
	entry.sequence = s.publishedCount
	s.newByteCount += len(entry.encoded)
	log.appendEntry(entry)
	s.discardOldestEntries()
	s.mutex.Unlock()
	s.published.Broadcast()
}

// discardOldestEntries enforces RetainedBytes, of which busy shards thus get more. It keeps the latest entry.
// A log whose oldest entry a subscriber needs after a snapshot counts only toward a higher limit.
func (s *Source) discardOldestEntries() {
	for {
		var oldest, oldestNeeded *shardLog
		var byteCount, neededByteCount int
		for _, log := range s.logs {
			if log == nil || len(log.entries) == 0 {
				continue
			}
			if log.isOldestNeeded() {
				neededByteCount += log.byteCount
				oldestNeeded = selectOlderLog(oldestNeeded, log)
			} else {
				byteCount += log.byteCount
				oldest = selectOlderLog(oldest, log)
			}
		}
		if neededByteCount > catchUpRetentionFactor*s.config.RetainedBytes {
			oldest = oldestNeeded
		} else if byteCount <= s.config.RetainedBytes {
			return
		}
		if oldest.entries[0].sequence == s.publishedCount {
			return
		}
		oldest.discardOldest()
	}
}

// selectOlderLog returns the log whose first entry is older. a may be nil.
func selectOlderLog(a, b *shardLog) *shardLog {
	if a == nil || b.entries[0].sequence < a.entries[0].sequence {
		return b
	}
	return a
}

// getLog returns nil for a shard that has not been reset. s.mutex must be held.
func (s *Source) getLog(shard int) *shardLog {
	if shard >= len(s.logs) {
		return nil
	}
	return s.logs[shard]
}

func (s *Source) getShardHead(shard int) (epoch, index uint64) {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	if log := s.getLog(shard); log != nil {
		return log.epoch, log.headIndex
	}
	return 0, 0
}

// GetHead returns the published positions in the latest epoch. A shard that is not in that epoch here has index 0.
func (s *Source) GetHead() model.Positions {
	heartbeat := s.describeLogs()
	head := model.Positions{Epoch: heartbeat.Epoch, Indexes: make([]uint64, heartbeat.ShardCount)}
	for _, offer := range heartbeat.Offers {
		head.Indexes[offer.Shard] = offer.Index
	}
	return head
}

// describeLogs offers every shard that is in the latest epoch, without its staleness.
func (s *Source) describeLogs() *feedv1.Heartbeat {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	heartbeat := &feedv1.Heartbeat{ShardCount: uint32(len(s.logs))}
	for shard, log := range s.logs {
		if log == nil || log.epoch < heartbeat.Epoch {
			continue
		}
		if log.epoch > heartbeat.Epoch {
			heartbeat.Epoch = log.epoch
			heartbeat.Offers = nil
		}
		offer := &feedv1.ShardOffer{Shard: uint32(shard), BaseIndex: log.baseIndex, Index: log.headIndex}
		heartbeat.Offers = append(heartbeat.Offers, offer)
	}
	return heartbeat
}

// updateHeartbeat reads each staleness before the index, so that the index is at least as recent as it claims.
func (s *Source) updateHeartbeat() {
	stalenessByShard := map[uint32]time.Duration{}
	for _, offer := range s.describeLogs().Offers {
		if s.config.CheckServing(int(offer.Shard)) == nil {
			stalenessByShard[offer.Shard] = min(max(s.config.GetStaleness(int(offer.Shard)), 0), UnknownStaleness)
		}
	}
	heartbeat := s.describeLogs()
	heartbeat.Offers = slices.DeleteFunc(heartbeat.Offers, func(offer *feedv1.ShardOffer) bool {
		_, isServing := stalenessByShard[offer.Shard]
		return !isServing
	})
	for _, offer := range heartbeat.Offers {
		offer.StalenessMs = uint64(stalenessByShard[offer.Shard].Milliseconds())
	}
	heartbeat.HasPortLabels = s.config.HasPortLabels != nil && s.config.HasPortLabels()
	isMainLeader := s.config.IsMainLeader != nil && s.config.IsMainLeader()
	catchUpIndexes := s.findCatchUpIndexes()
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for shard, log := range s.logs {
		if log != nil {
			log.catchUpIndex, log.hasCatchUp = catchUpIndexes[uint32(shard)]
		}
	}
	s.publishRate += (float64(s.newByteCount)/HeartbeatInterval.Seconds() - s.publishRate) / rateSmoothing
	s.newByteCount = 0
	sendRate := s.publishRate * float64(len(s.streams))
	s.exceedsSendRate = sendRate > maxLeaderSendRate || s.exceedsSendRate && sendRate > maxLeaderSendRate*2/3
	heartbeat.IsMainLeader = isMainLeader && !s.exceedsSendRate
	s.heartbeat = heartbeat
	for stream := range s.streams {
		stream.wake()
	}
}

func (s *Source) wakeSubscribedStreams() error {
	if s.config.WaitForRound != nil {
		s.config.WaitForRound()
	}
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	if s.flushedCount == s.publishedCount {
		return nil
	}
	s.flushedCount = s.publishedCount
	for stream := range s.streams {
		if stream.hasSubscriptions.Load() {
			stream.wake()
		}
	}
	return nil
}

// Run wakes the streams for changes and heartbeats until ctx ends. One timer serves all of them.
func (s *Source) Run(ctx context.Context) {
	var flushes sync.WaitGroup
	defer flushes.Wait()
	flushes.Go(func() { _ = s.published.RunCoalesced(ctx, flushInterval, time.Hour, s.wakeSubscribedStreams) })
	s.updateHeartbeat()
	for notify.Sleep(ctx, HeartbeatInterval) == nil {
		s.updateHeartbeat()
	}
}
