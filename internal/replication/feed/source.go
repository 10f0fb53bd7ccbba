package feed

import (
	"cmp"
	"context"
	"fmt"
	"log/slog"
	"net"
	"sync"
	"time"

	feedv1 "fathom.example/fathom/api/fathom/feed/v1"
	"fathom.example/fathom/internal/base/notify"
	"fathom.example/fathom/internal/model"
	"fathom.example/fathom/internal/network/auth"
	"fathom.example/fathom/internal/network/wire"
)

const (
	defaultRetainedBytes = 16 << 20
	// defaultFlushInterval is the minimum time between two writes to one subscriber; see journal/feed.md.
	defaultFlushInterval = 2 * time.Millisecond
	requestTimeout       = 10 * time.Second
)

// SourceConfig connects a Source to the state that it serves.
type SourceConfig struct {
	Credentials *auth.Credentials
	// CaptureShard captures the current state of shard. It is called concurrently for different shards.
	CaptureShard func(shard int) (ShardSnapshot, error)
	// GetStaleness returns the time since this process last knew that it had applied
	// everything that a quorum of every shard had committed; MaxStaleness if never.
	GetStaleness func() time.Duration
	// CheckServing, if set, returns an error while the process must not serve.
	CheckServing func() error
	// ReadBarrier, if set, returns after everything that was committed before the call has been published.
	ReadBarrier func(context.Context) error
	// HandleLink, if set, receives the connections of member links.
	HandleLink func(context.Context, *wire.Conn)
	// RetainedBytes bounds the log of each shard; 0 selects 16 MiB.
	RetainedBytes int
}

// Source serves the feed. Its methods are safe for concurrent use, but the calls
// of Reset and Publish for one shard must be sequential.
type Source struct {
	config        SourceConfig
	flushInterval time.Duration
	changed       notify.Signal
	snapshots     snapshotCache

	mutex  sync.RWMutex
	logs   []shardLog
	status model.FeedStatus
}

// NewSource returns a source that refuses subscribers until every shard has been reset in one epoch.
func NewSource(config SourceConfig) *Source {
	config.RetainedBytes = cmp.Or(config.RetainedBytes, defaultRetainedBytes)
	return &Source{config: config, flushInterval: defaultFlushInterval}
}

// Reset declares that shard, one of shardCount, is at index of epoch, and discards its log.
// Call it at start, after restoring a snapshot and at the start of an epoch.
func (s *Source) Reset(shard, shardCount int, epoch, index uint64) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if len(s.logs) != shardCount {
		s.logs = make([]shardLog, shardCount)
	}
	s.logs[shard] = shardLog{isStarted: true, epoch: epoch, baseIndex: index, headIndex: index}
	s.changed.Broadcast()
}

// Publish declares that shard has advanced to index through records, which are in
// order and may be empty. It never blocks on a subscriber and does not retain records.
func (s *Source) Publish(shard int, index uint64, records []*Record) {
	s.mutex.RLock()
	previousIndex := s.logs[shard].headIndex
	s.mutex.RUnlock()
	if index <= previousIndex {
		return
	}
	entry := encodeEntry(&feedv1.Batch{Shard: uint32(shard), PreviousIndex: previousIndex, Index: index, Records: records})
	s.mutex.Lock()
	s.logs[shard].appendEntry(entry, s.config.RetainedBytes)
	s.mutex.Unlock()
	s.changed.Broadcast()
}

// SetStatus replaces the status that subscribers receive.
func (s *Source) SetStatus(status model.FeedStatus) {
	s.mutex.Lock()
	isChanged := status.Membership != s.status.Membership || !s.status.Stable.Covers(status.Stable)
	s.status = status
	s.mutex.Unlock()
	if isChanged {
		s.changed.Broadcast()
	}
}

// GetHead returns the published positions, or an error while the shards are not all in one epoch.
func (s *Source) GetHead() (model.Positions, error) {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	return s.getHeadLocked()
}

func (s *Source) getHeadLocked() (model.Positions, error) {
	if len(s.logs) == 0 {
		return model.Positions{}, fmt.Errorf("no shard is loaded")
	}
	head := model.Positions{Epoch: s.logs[model.SystemShard].epoch, Indexes: make([]uint64, len(s.logs))}
	for shard := range s.logs {
		if !s.logs[shard].isStarted || s.logs[shard].epoch != head.Epoch {
			return model.Positions{}, fmt.Errorf("shard %d is not loaded in epoch %d", shard, head.Epoch)
		}
		head.Indexes[shard] = s.logs[shard].headIndex
	}
	return head, nil
}

// Serve answers subscribers and member links on listener until ctx ends.
func (s *Source) Serve(ctx context.Context, listener net.Listener) error {
	endpoint := wire.NewEndpoint(s.config.Credentials, Protocol, auth.RoleFrontend, auth.RoleGateway)
	return endpoint.Serve(ctx, listener, func(ctx context.Context, conn *wire.Conn) {
		var hello feedv1.Hello
		if err := readWithTimeout(conn, &hello, requestTimeout); err != nil {
			return
		}
		if !hello.IsMemberLink {
			err := (&stream{source: s, conn: conn}).serve(ctx)
			slog.Debug("feed stream ended", "subscriber", conn.Peer.String(), "error", err)
		} else if s.config.HandleLink != nil {
			s.config.HandleLink(ctx, conn)
		}
	})
}

// readWithTimeout reads one message and leaves conn without a read deadline.
func readWithTimeout(conn *wire.Conn, message wire.Message, timeout time.Duration) error {
	if err := conn.ReadMessageWithTimeout(message, timeout); err != nil {
		return err
	}
	return conn.SetReadDeadline(time.Time{})
}
