package feed

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	feedv1 "fathom.example/fathom/api/fathom/feed/v1"
	"fathom.example/fathom/internal/base/notify"
	"fathom.example/fathom/internal/model"
)

const (
	// tickInterval is the period at which a subscriber judges its sources.
	tickInterval = 20 * time.Millisecond
	// minBacklogFrameCount frames that waited for the sink together show that the subscriber is behind its link.
	minBacklogFrameCount = 16
)

// SubscriberConfig configures a Subscriber.
type SubscriberConfig struct {
	// Name is that of this process in the membership.
	Name string
	Sink Sink
	// Relay, if set, republishes everything that Sink has applied.
	Relay *Source
}

// Subscriber keeps a Sink current. Its methods are safe for concurrent use. GetStatus,
// CheckReadiness and the methods that return a staleness never wait for the sink.
type Subscriber struct {
	freshness
	roundTripMeter
	name string
	// startTime is the origin of the send times in requests and frames.
	startTime time.Time
	changed   notify.Signal
	status    atomic.Pointer[model.FeedStatus]
	// relayedControllers and relayedGateways are memberships from other members, which have only those roles.
	relayedControllers, relayedGateways atomic.Pointer[feedv1.Membership]
	lastBarrierID                       atomic.Uint64

	// mutex is held during calls of the sink.
	mutex sync.Mutex
	// clock stands still while the sink works or the process is stalled, because no source is to blame for that time.
	clock         time.Duration
	sinkTime      time.Duration
	applier       applier
	selector      selector
	statusTracker statusTracker
	// barrierResults holds the result with the highest ID of each shard.
	barrierResults map[uint32]*feedv1.Barrier
}

// NewSubscriber returns a subscriber that starts with Run.
func NewSubscriber(config SubscriberConfig) *Subscriber {
	s := &Subscriber{
		name:           config.Name,
		startTime:      time.Now(),
		applier:        applier{sink: config.Sink, relay: config.Relay},
		barrierResults: map[uint32]*feedv1.Barrier{},
	}
	s.selector.applier, s.selector.meter = &s.applier, &s.roundTripMeter
	s.status.Store(&model.FeedStatus{})
	return s
}

// Run selects the sources until ctx ends.
func (s *Subscriber) Run(ctx context.Context) {
	lastTickAt := time.Now()
	for notify.Sleep(ctx, tickInterval) == nil {
		now := time.Now()
		s.tick(now.Sub(lastTickAt))
		lastTickAt = now
	}
}

func (s *Subscriber) tick(elapsed time.Duration) {
	defer s.changed.Broadcast()
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if elapsed > silenceTimeout {
		s.recordStall(time.Now(), s.selector.upstreams)
	}
	if elapsed > 2*tickInterval {
		// The readers of the links have been delayed like this tick.
		elapsed = 0
	}
	s.clock += max(elapsed-s.sinkTime, tickInterval/10)
	s.sinkTime = 0
	s.updateRoundTrip(s.clock, s.selector.upstreams)
	s.selector.orderUpstreams(s.statusTracker.status.Membership, s.name)
	s.selector.selectSources(s.clock)
	s.statusTracker.selectSource(s.clock, s.selector.upstreams)
}

// AddUpstream makes a new link available as a source.
func (s *Subscriber) AddUpstream(upstream *Upstream) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	upstream.lastFrameAt, upstream.meter = s.clock, &s.roundTripMeter
	upstream.startAvoidance(s.clock)
	s.selector.upstreams = append(s.selector.upstreams, upstream)
}

// RemoveUpstream moves the shards of a link that has ended to the other links.
func (s *Subscriber) RemoveUpstream(upstream *Upstream) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.selector.removeUpstream(upstream)
	s.selector.selectSources(s.clock)
	if s.statusTracker.source == upstream {
		s.statusTracker.source = nil
	}
}

// SetSendTime is called just before request is sent.
func (s *Subscriber) SetSendTime(request *feedv1.Request) {
	request.SendTimeUs = uint64(time.Since(s.startTime).Microseconds()) + 1
}

// getSendTime returns the earliest time at which frame may have been sent, or receivedAt if its sender does not say.
func (s *Subscriber) getSendTime(frame *feedv1.Frame, receivedAt time.Time) time.Time {
	sentAt := s.startTime.Add(time.Duration(frame.MinSendTimeUs) * time.Microsecond)
	if frame.MinSendTimeUs == 0 || sentAt.After(receivedAt) {
		return receivedAt
	}
	return sentAt
}

// HandleFrames applies consecutive frames that upstream has received, with one call of the sink for all
// their batches. It retains their parts.
func (s *Subscriber) HandleFrames(upstream *Upstream, frames ...*feedv1.Frame) {
	defer s.changed.Broadcast()
	receivedAt := time.Now()
	decompressChunks(frames)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	startedAt := time.Now()
	var heartbeatSentAt time.Time
	var byteCount int
	for _, frame := range frames {
		upstream.recordFrame(s.clock, frame)
		byteCount += s.selector.receiveFrame(s.clock, upstream, frame)
		if !upstream.IsController {
			s.receiveRelayedMembership(frame.Membership)
		}
		if frame.Heartbeat != nil {
			heartbeatSentAt = s.getSendTime(frame, receivedAt)
		}
		if frame.MinSendTimeUs != 0 {
			s.recordHeartbeat(upstream, heartbeatSentAt, receivedAt)
		}
	}
	if len(frames) >= minBacklogFrameCount || byteCount >= maxShardBytesPerFrame {
		s.selector.recordBacklog(s.clock, upstream)
	} else if !heartbeatSentAt.IsZero() && receivedAt.Sub(heartbeatSentAt) > silenceTimeout {
		upstream.startAvoidance(s.clock)
	}
	s.applier.applyReceived()
	if upstream.IsController {
		for _, frame := range frames {
			s.receiveStatus(upstream, frame)
		}
	}
	s.publishStatus()
	if !heartbeatSentAt.IsZero() {
		s.recordFreshness(upstream, heartbeatSentAt)
	}
	s.sinkTime += time.Since(startedAt)
}

// receiveRelayedMembership takes that of another member's frame, or nil. An earlier release relays no gateways.
func (s *Subscriber) receiveRelayedMembership(membership *feedv1.Membership) {
	if len(membership.GetControllerFeedAddresses()) > 0 {
		s.relayedControllers.Store(membership)
	}
	if len(membership.GetGateways()) > 0 && s.GetGatewayMembership() == nil {
		s.relayedGateways.Store(membership)
		s.statusTracker.isChanged = true
	}
}

// receiveStatus takes the status and the barrier results from a controller's frame.
func (s *Subscriber) receiveStatus(upstream *Upstream, frame *feedv1.Frame) {
	s.statusTracker.receiveFrame(s.clock, upstream, frame)
	for _, result := range frame.BarrierResults {
		if result.Id >= s.barrierResults[result.Shard].GetId() {
			s.barrierResults[result.Shard] = result
		}
	}
}

func (s *Subscriber) publishStatus() {
	if !s.statusTracker.isChanged {
		return
	}
	s.status.Store(new(s.statusTracker.status))
	if len(s.applier.applied.Indexes) > 0 {
		s.statusTracker.isChanged = false
		s.applier.sink.ApplyStatus(s.statusTracker.status)
	}
}

// recordFreshness accepts the evidence of any controller, but of a member only if that is the source. A heartbeat's
// staleness is up to HeartbeatInterval old, so members that all confirmed each other would appear fresher than they are.
func (s *Subscriber) recordFreshness(upstream *Upstream, sentAt time.Time) {
	if !s.applier.isEpochInstalled() {
		return
	}
	if slices.ContainsFunc(upstream.offers, isFresh) {
		s.recordFreshOffer()
	}
	applied := s.applier.applied
	for shard, index := range applied.Indexes {
		offer := upstream.getOffer(applied.Epoch, shard)
		isSource := s.selector.assignments[shard].source == upstream
		if offer == nil || offer.Index > index || !isSource && !upstream.IsController {
			continue
		}
		s.record(shard, len(applied.Indexes), sentAt.Add(-getOfferStaleness(offer)))
		if isSource {
			s.markCaughtUp(shard)
		}
	}
}

// GetStatus returns the latest status.
func (s *Subscriber) GetStatus() model.FeedStatus { return *s.status.Load() }

// ListControllers returns the controllers' feed addresses, as a controller or, until then, another member named them.
func (s *Subscriber) ListControllers() []string {
	return cmp.Or(s.GetStatus().Membership, s.relayedControllers.Load()).GetControllerFeedAddresses()
}

// GetGatewayMembership returns a controller's membership or, until then, the first relayed one that has gateways, or nil.
// The sink's ApplyStatus follows each change of the result.
func (s *Subscriber) GetGatewayMembership() *feedv1.Membership {
	return cmp.Or(s.GetStatus().Membership, s.relayedGateways.Load())
}

// WaitUntilReady returns when CheckReadiness returns nil or ctx ends.
func (s *Subscriber) WaitUntilReady(ctx context.Context) error {
	return s.changed.WaitUntil(ctx, func() bool { return s.CheckReadiness() == nil })
}

// NeedsMemberSources reports whether some shard has no current controller, so that a member may be ahead of this one.
func (s *Subscriber) NeedsMemberSources() bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for shard := range max(1, len(s.applier.shards)) {
		if len(s.selector.listFreshControllers(s.clock, shard)) == 0 {
			return true
		}
	}
	return false
}

// IsBehindSources reports whether the process is stale although an open link offers it current shards. It is then
// overloaded, and neither cut off nor without a quorum.
func (s *Subscriber) IsBehindSources() bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	hasFreshOffer := func(upstream *Upstream) bool { return slices.ContainsFunc(upstream.offers, isFresh) }
	return s.isBehindOffers() && slices.ContainsFunc(s.selector.upstreams, hasFreshOffer)
}

// IsSource reports whether some shard is taken from upstream.
func (s *Subscriber) IsSource(upstream *Upstream) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return slices.ContainsFunc(s.selector.assignments, func(assigned assignment) bool { return assigned.source == upstream })
}
