package feed

import (
	"cmp"
	"log/slog"
	"slices"
	"time"

	"github.com/cespare/xxhash/v2"

	feedv1 "fathom.example/fathom/api/fathom/feed/v1"
	"fathom.example/fathom/internal/base/backoff"
)

const (
	// deliveryTimeout is the time in which a source must deliver what another upstream has offered.
	deliveryTimeout = 60 * time.Millisecond
	// overlapTime is how long a replaced source keeps sending, so that a move opens no gap.
	overlapTime = time.Second
	// A snapshot is expensive to repeat, so its source may be silent for longer, and take its time between chunks.
	snapshotSilenceTimeout = time.Second
	snapshotChunkTimeout   = 5 * time.Second
	// offerCollectionTime passes between a shard's first offer and the request of its snapshot. Controllers that start
	// together offer a shard within that time, and all subscribers would otherwise load it from the first.
	offerCollectionTime = 3 * HeartbeatInterval
	// maxLeaderBacklog is the number of a shard's log entries, about a second's, that a subscriber may lack when it turns to
	// the main leader. More would compete with the commits and with the feed of current subscribers.
	maxLeaderBacklog = 128
)

// rejectionDelays separates the subscriptions that are rejected in succession.
var rejectionDelays = backoff.Exponential{Min: 60 * time.Millisecond, Max: 2 * time.Second}

// assignment says from where a subscriber takes one shard.
type assignment struct {
	// source is nil while the shard has none.
	source         *Upstream
	subscriptionID uint64
	// previous, if not nil, is the replaced source, whose subscription ends at previousUntil.
	previous      *Upstream
	previousUntil time.Duration
	// expectedIndex is an index that an upstream had at expectedSince.
	expectedIndex uint64
	expectedSince time.Duration
	// rejectionCount counts the subscriptions that were rejected since the shard last reached expectedIndex.
	rejectionCount int
	retryAt        time.Duration
	// wasOffered is set once an upstream has offered the shard in this epoch.
	wasOffered bool
}

// selector keeps every shard subscribed to on an upstream that delivers it. Health is progress: a source is
// replaced when it withholds what another upstream has, whether it is silent, slow or out of touch with its quorum.
type selector struct {
	applier *applier
	meter   *roundTripMeter
	// upstreams is in order of preference.
	upstreams          []*Upstream
	assignments        []assignment
	lastSubscriptionID uint64
}

// orderUpstreams puts the main leader first, and rotates the other controllers by this member's index. That divides
// the members evenly between them, and each member takes as many shards as possible from one, which makes frames large.
func (s *selector) orderUpstreams(membership *feedv1.Membership, ownName string) {
	controllers := slices.Sorted(slices.Values(membership.GetControllerFeedAddresses()))
	members := slices.Concat(membership.GetGateways(), membership.GetFrontends())
	ownIndex := slices.IndexFunc(members, func(member *feedv1.Member) bool { return member.Name == ownName })
	getRank := func(upstream *Upstream) uint64 {
		if upstream.isMainLeader {
			return 0
		}
		index, isListed := slices.BinarySearch(controllers, upstream.Address)
		if !isListed || ownIndex < 0 {
			return xxhash.Sum64String(ownName + upstream.Address)
		}
		return uint64(1 + (index+ownIndex)%len(controllers))
	}
	slices.SortStableFunc(s.upstreams, func(a, b *Upstream) int { return cmp.Compare(getRank(a), getRank(b)) })
}

func (s *selector) removeUpstream(removed *Upstream) {
	s.upstreams = slices.DeleteFunc(s.upstreams, func(upstream *Upstream) bool { return upstream == removed })
	for shard := range s.assignments {
		assigned := &s.assignments[shard]
		if assigned.source == removed {
			assigned.source = nil
		}
		if assigned.previous == removed {
			assigned.previous = nil
		}
	}
}

// receiveFrame passes to the applier those parts of frame that belong to a current subscription.
// It returns the size of the frame's records.
func (s *selector) receiveFrame(now time.Duration, upstream *Upstream, frame *feedv1.Frame) (byteCount int) {
	for _, rejection := range frame.Rejections {
		if assigned := s.findAssignment(rejection.Shard, rejection.SubscriptionId); assigned != nil {
			slog.Warn("feed subscription ended", "source", upstream.Address, "shard", rejection.Shard,
				"reason", rejection.Reason)
			upstream.startAvoidance(now)
			assigned.source = nil
			assigned.retryAt = now + rejectionDelays.GetDelay(assigned.rejectionCount)
			assigned.rejectionCount++
		}
	}
	for _, chunk := range frame.SnapshotChunks {
		if assigned := s.findAssignment(chunk.Shard, chunk.SubscriptionId); assigned != nil {
			assigned.expectedSince = now
			s.applier.receiveChunk(chunk)
		}
	}
	for _, batch := range frame.Batches {
		byteCount += getRecordBytes(batch)
		if frame.Epoch != s.applier.epoch || int(batch.Shard) >= len(s.assignments) {
			continue
		}
		if assigned := &s.assignments[batch.Shard]; upstream == assigned.source || upstream == assigned.previous {
			s.applier.receiveBatch(batch)
		}
	}
	return byteCount
}

// recordBacklog notes that upstream sends as fast as the subscriber reads. Another would only repeat what is in flight.
func (s *selector) recordBacklog(now time.Duration, upstream *Upstream) {
	for shard := range s.assignments {
		if s.assignments[shard].source == upstream {
			s.assignments[shard].expectedSince = now
		}
	}
}

func (s *selector) findAssignment(shard uint32, subscriptionID uint64) *assignment {
	if int(shard) >= len(s.assignments) || s.assignments[shard].subscriptionID != subscriptionID {
		return nil
	}
	return &s.assignments[shard]
}

func (s *selector) selectSources(now time.Duration) {
	s.selectEpoch()
	for shard := range s.assignments {
		s.selectSource(now, shard)
	}
}

// selectEpoch follows the latest epoch that an upstream offers, but never one before that of the sink.
func (s *selector) selectEpoch() {
	epoch := s.applier.applied.Epoch
	shardCount := len(s.applier.applied.Indexes)
	for _, upstream := range s.upstreams {
		if len(upstream.offers) > 0 && (upstream.epoch > epoch || shardCount == 0) {
			epoch = upstream.epoch
			shardCount = len(upstream.offers)
		}
	}
	if shardCount == 0 || epoch == s.applier.epoch && len(s.assignments) > 0 {
		return
	}
	for shard, assigned := range s.assignments {
		s.unsubscribe(assigned.source, shard)
		s.unsubscribe(assigned.previous, shard)
	}
	s.assignments = make([]assignment, shardCount)
	s.applier.startEpoch(epoch, shardCount)
}

func (s *selector) selectSource(now time.Duration, shard int) {
	assigned := &s.assignments[shard]
	if now >= assigned.previousUntil {
		s.unsubscribe(assigned.previous, shard)
		assigned.previous = nil
	}
	s.updateExpectedIndex(now, shard)
	if !assigned.wasOffered {
		s.awaitFurtherOffers(now, shard)
	}
	switch {
	case now < assigned.retryAt:
	case assigned.source == nil || assigned.source.getOffer(s.applier.epoch, shard) == nil:
		s.subscribe(now, s.findBestUpstream(now, shard, 0), shard)
	case s.hasSourceFailed(now, shard):
		s.replaceFailedSource(now, shard)
	default:
		s.returnToPreferredSource(now, shard)
	}
}

// awaitFurtherOffers delays the first snapshot of shard by offerCollectionTime, unless every linked controller offers it.
func (s *selector) awaitFurtherOffers(now time.Duration, shard int) {
	assigned := &s.assignments[shard]
	isOfferMissing := false
	for _, upstream := range s.upstreams {
		offer := upstream.getOffer(s.applier.epoch, shard)
		assigned.wasOffered = assigned.wasOffered || offer != nil
		isOfferMissing = isOfferMissing || upstream.IsController && !isFresh(offer)
	}
	if assigned.wasOffered && isOfferMissing && !s.applier.shards[shard].canResume() {
		assigned.retryAt = now + offerCollectionTime
	}
}

// returnToPreferredSource moves shard to the first controller that is known to be fresh, unless a working source precedes it.
func (s *selector) returnToPreferredSource(now time.Duration, shard int) {
	for _, controller := range s.listFreshControllers(now, shard) {
		if controller == s.assignments[shard].source {
			return
		}
		offer := controller.getOffer(s.applier.epoch, shard)
		if !controller.isAvoided(now) && s.canResume(offer) && !s.loadsMainLeader(controller, offer) {
			s.subscribe(now, controller, shard)
			return
		}
	}
}

// updateExpectedIndex sets the next index to deliver, once the previous one has arrived.
func (s *selector) updateExpectedIndex(now time.Duration, shard int) {
	assigned := &s.assignments[shard]
	progress := &s.applier.shards[shard]
	var offeredIndex uint64
	for _, upstream := range s.upstreams {
		if !upstream.isSilent(now) {
			offeredIndex = max(offeredIndex, upstream.getOffer(s.applier.epoch, shard).GetIndex())
		}
	}
	if progress.canResume() && progress.receivedIndex >= min(assigned.expectedIndex, offeredIndex) {
		assigned.expectedIndex = offeredIndex
		assigned.expectedSince = now
		if assigned.source != nil {
			assigned.rejectionCount = 0
		}
	}
}

func (s *selector) hasSourceFailed(now time.Duration, shard int) bool {
	assigned := &s.assignments[shard]
	if !s.applier.shards[shard].canResume() {
		return now-assigned.source.lastFrameAt > s.meter.ExtendTimeout(snapshotSilenceTimeout) ||
			now-assigned.expectedSince > s.meter.ExtendTimeout(snapshotChunkTimeout)
	}
	return assigned.source.isSilent(now) || now-assigned.expectedSince >= s.meter.ExtendTimeout(deliveryTimeout)
}

// replaceFailedSource may subscribe to the same upstream again, which repairs a gap.
func (s *selector) replaceFailedSource(now time.Duration, shard int) {
	assigned := &s.assignments[shard]
	progress := &s.applier.shards[shard]
	if !assigned.source.isAvoided(now) {
		slog.Info("feed source is late", "source", assigned.source.Address, "shard", shard)
	}
	assigned.source.startAvoidance(now)
	var minIndex uint64
	if assigned.expectedIndex > progress.receivedIndex {
		minIndex = progress.receivedIndex + 1
	}
	best := s.findBestUpstream(now, shard, minIndex)
	if best == nil {
		return
	}
	isWorthSnapshot := !progress.canResume() || now-assigned.expectedSince >= s.meter.ExtendTimeout(snapshotSilenceTimeout)
	if isWorthSnapshot || s.canResume(best.getOffer(s.applier.epoch, shard)) {
		s.subscribe(now, best, shard)
	}
}

func (s *selector) canResume(offer *feedv1.ShardOffer) bool {
	progress := &s.applier.shards[offer.Shard]
	return progress.canResume() && offer.BaseIndex <= progress.receivedIndex
}

// loadsMainLeader reports whether upstream is the main leader, and would have to send a snapshot or a large backlog.
func (s *selector) loadsMainLeader(upstream *Upstream, offer *feedv1.ShardOffer) bool {
	return upstream.isMainLeader &&
		(!s.canResume(offer) || offer.Index > s.applier.shards[offer.Shard].receivedIndex+maxLeaderBacklog)
}

// The disadvantages of an upstream as a source. Each outweighs all before it.
const (
	costMainLeader = 1 << iota
	costMember
	costAvoided
	costStale
	costSnapshot
)

// findBestUpstream returns nil if no upstream offers shard at minIndex or later.
func (s *selector) findBestUpstream(now time.Duration, shard int, minIndex uint64) (best *Upstream) {
	var bestCost int
	for _, upstream := range s.upstreams {
		offer := upstream.getOffer(s.applier.epoch, shard)
		if offer == nil || offer.Index < minIndex || upstream.isSilent(now) {
			continue
		}
		cost := 0
		if !isFresh(offer) {
			// A fresh upstream that is slightly behind catches up. A stale one may never.
			if offer.Index < s.applier.shards[shard].receivedIndex {
				continue
			}
			cost += costStale
		}
		if s.loadsMainLeader(upstream, offer) {
			cost += costMainLeader
		}
		if !upstream.IsController {
			cost += costMember
		}
		if upstream.isAvoided(now) {
			cost += costAvoided
		}
		if !s.canResume(offer) {
			cost += costSnapshot
		}
		if best == nil || cost < bestCost {
			best = upstream
			bestCost = cost
		}
	}
	return best
}

// subscribe makes upstream the source of shard, unless it is nil.
func (s *selector) subscribe(now time.Duration, upstream *Upstream, shard int) {
	if upstream == nil {
		return
	}
	assigned := &s.assignments[shard]
	progress := &s.applier.shards[shard]
	if upstream != assigned.source {
		s.unsubscribe(assigned.previous, shard)
		assigned.previous = assigned.source
		assigned.previousUntil = now + s.meter.ExtendTimeout(overlapTime)
	}
	s.lastSubscriptionID++
	assigned.source = upstream
	assigned.subscriptionID = s.lastSubscriptionID
	assigned.expectedSince = now
	subscription := &feedv1.Subscription{
		Kind:  feedv1.Subscription_KIND_RESUME,
		Id:    assigned.subscriptionID,
		Shard: uint32(shard),
		Epoch: s.applier.epoch,
		Index: progress.receivedIndex,
	}
	if !s.canResume(upstream.getOffer(s.applier.epoch, shard)) {
		subscription.Kind, subscription.AcceptsCompression = feedv1.Subscription_KIND_SNAPSHOT, true
		progress.requireSnapshot()
	}
	if last := progress.lastRecord; last != nil {
		subscription.LastRecord = &feedv1.RecordDigest{Index: last.Index, Checksum: computeChecksum(last)}
	}
	sendSubscription(upstream, subscription)
}

// unsubscribe has no effect if upstream is nil.
func (s *selector) unsubscribe(upstream *Upstream, shard int) {
	if upstream != nil {
		sendSubscription(upstream, &feedv1.Subscription{Shard: uint32(shard), Epoch: s.applier.epoch})
	}
}

func sendSubscription(upstream *Upstream, subscription *feedv1.Subscription) {
	upstream.Send(func(request *feedv1.Request) { request.Subscriptions = append(request.Subscriptions, subscription) })
}

// listFreshControllers returns the responsive controllers that are current in shard, in order of preference.
func (s *selector) listFreshControllers(now time.Duration, shard int) (controllers []*Upstream) {
	for _, upstream := range s.upstreams {
		if upstream.IsController && !upstream.isSilent(now) && isFresh(upstream.getOffer(s.applier.epoch, shard)) {
			controllers = append(controllers, upstream)
		}
	}
	return controllers
}
