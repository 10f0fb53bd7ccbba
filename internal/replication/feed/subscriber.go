package feed

import (
	"context"
	"errors"
	"net/netip"
	"sync"
	"sync/atomic"
	"time"

	feedv1 "fathom.example/fathom/api/fathom/feed/v1"
	"fathom.example/fathom/internal/base/notify"
	"fathom.example/fathom/internal/model"
	"fathom.example/fathom/internal/network/auth"
	"fathom.example/fathom/internal/network/wire"
)

// Sink receives the feed. Its methods are called sequentially.
type Sink interface {
	// NewLoader starts a snapshot of shardCount shards. An interrupted loader is never installed.
	NewLoader(shardCount int) Loader
	// ApplyBatch applies records, possibly none, which advance shard to index.
	// After an error the subscriber loads a snapshot before any further batch.
	ApplyBatch(shard int, index uint64, records []*Record) error
	// ApplyStatus is called at each heartbeat, after the first snapshot.
	ApplyStatus(model.FeedStatus)
}

// Loader builds a new state beside the current one.
type Loader interface {
	// AddChunk receives the chunks of each shard in order, and may retain them.
	AddChunk(shard int, chunk []byte) error
	// Install replaces the whole state atomically.
	Install(model.Positions) error
}

// SubscriberConfig configures a Subscriber.
type SubscriberConfig struct {
	Credentials *auth.Credentials
	// LocalAddress, if valid, is the source address of connections.
	LocalAddress netip.Addr
	// Controllers are feed addresses. Those in the membership are used as well.
	Controllers []string
	// Peers are the feed addresses of frontends, used when no controller is fresher. Those in the membership are used as well.
	Peers []string
	Sink  Sink
	// SinkLock, if set, is held during Sink.ApplyBatch and Sink.ApplyStatus, and not during any other call.
	SinkLock sync.Locker
	// Relay, if set, republishes everything that Sink has applied.
	Relay *Source
}

// Subscriber keeps a Sink current. Its methods are safe for concurrent use.
type Subscriber struct {
	sinkLock sinkLock
	config   SubscriberConfig
	endpoint *wire.Endpoint
	changed  notify.Signal

	mutex sync.Mutex
	// Only the goroutine of the current subscription writes the fields from positions to needsSnapshot.
	positions     model.Positions
	lastRecords   []*feedv1.RecordDigest
	status        model.FeedStatus
	freshAt       time.Time
	isReady       bool
	needsSnapshot bool
	current       *subscription
	barriers      barrierState
	// backlog is the queue of the current subscription, or nil.
	backlog atomic.Pointer[frameQueue]
}

// NewSubscriber returns a subscriber that starts with Run.
func NewSubscriber(config SubscriberConfig) *Subscriber {
	endpoint := wire.NewEndpoint(config.Credentials, Protocol, auth.RoleController, auth.RoleFrontend)
	endpoint.LocalAddress = config.LocalAddress
	return &Subscriber{sinkLock: sinkLock{locker: config.SinkLock}, config: config, endpoint: endpoint, freshAt: time.Now().Add(-MaxStaleness)}
}

// GetPositions returns what the sink has applied.
func (s *Subscriber) GetPositions() model.Positions {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.positions.Clone()
}

// GetStatus returns the status that the sink last received.
func (s *Subscriber) GetStatus() model.FeedStatus {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.status
}

// GetStaleness returns the time since the sink was last known to be current with a quorum.
func (s *Subscriber) GetStaleness() time.Duration {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return time.Since(s.freshAt)
}

// GetBacklogSize returns the number of bytes that have arrived from the source and wait for the sink.
func (s *Subscriber) GetBacklogSize() int {
	if queue := s.backlog.Load(); queue != nil {
		return int(queue.byteCount.Load())
	}
	return 0
}

// CheckReadiness returns nil once the sink has caught up with a source.
func (s *Subscriber) CheckReadiness() error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if !s.isReady {
		return errors.New("replica has not caught up with the feed")
	}
	return nil
}

// WaitUntilReady returns when CheckReadiness returns nil or ctx ends.
func (s *Subscriber) WaitUntilReady(ctx context.Context) error {
	return s.changed.WaitUntil(ctx, func() bool { return s.CheckReadiness() == nil })
}

// ListControllers returns the configured and the learned feed addresses of controllers.
func (s *Subscriber) ListControllers() []string {
	return mergeAddresses(s.config.Controllers, s.GetStatus().Membership.GetControllerFeedAddresses())
}
